"""Current and forecast demand, and the rates of channels."""
