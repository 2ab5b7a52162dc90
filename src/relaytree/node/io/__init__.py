"""Sockets, polling and memory of the data plane."""
