"""Viewers' requests at an edge."""
