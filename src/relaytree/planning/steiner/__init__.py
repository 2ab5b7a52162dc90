"""Delay-bounded Steiner trees, and the lower bound on their cost."""
