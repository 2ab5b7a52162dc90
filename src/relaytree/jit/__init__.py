"""Compilation of numba kernels."""
