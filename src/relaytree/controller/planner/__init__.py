"""The planner replica process and its planning worker."""
