"""Compilation and execution of numba kernels."""
