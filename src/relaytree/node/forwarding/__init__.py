"""Subscriptions and the forwarding of frames (sans-I/O)."""
