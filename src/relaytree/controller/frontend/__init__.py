"""The frontend, which connects nodes to the planner replicas."""
