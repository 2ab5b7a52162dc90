"""The operator calls of a planner: status, explanations, drains, changes, the bill, export and backup."""
