"""A planner replica and its planning worker."""
