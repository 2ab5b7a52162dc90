"""The planner and frontend processes: listeners, status and metrics."""
