"""Which record each viewer of a channel gets, and when."""
