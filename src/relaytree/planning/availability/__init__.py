"""Which nodes and trunks are usable, and the planner's memory of lost, slow and drained ones."""
