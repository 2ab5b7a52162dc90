"""Headroom, limits and reservations of links."""
