"""The read-only dashboard, which every planner replica serves from its own copy of the state."""
