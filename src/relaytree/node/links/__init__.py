"""The link protocol and the shaping of each link (sans-I/O)."""
