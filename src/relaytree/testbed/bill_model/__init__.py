"""Virtual-time runs of the real planner against a model of the nodes."""
