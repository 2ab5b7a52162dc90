"""Moves of running channels: their acknowledgement, transfers across full resources, and evacuation."""
