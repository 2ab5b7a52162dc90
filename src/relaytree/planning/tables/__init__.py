"""The arrays on which the planner works, and their conversion to and from a plan."""
