"""Threads and prefetching for the kernels of the planner."""
