"""Recovery of missing and late frames (sans-I/O)."""
