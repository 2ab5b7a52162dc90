"""Current and forecast demand."""
