"""An overlay that carries live channels from origins to edges over cheap, delay-bounded trees."""

__version__ = "0.3.0"
