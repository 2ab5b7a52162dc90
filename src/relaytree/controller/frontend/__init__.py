"""The frontend process, which connects nodes to the planner replicas."""
