"""Limits and reservations of links."""
