"""Pure planning: forecast, trees, placement, reservations and transitions."""
