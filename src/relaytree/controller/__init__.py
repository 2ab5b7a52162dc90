"""The planner replica and frontend processes."""
