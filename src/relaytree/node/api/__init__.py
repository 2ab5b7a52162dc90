"""The HTTP API of a node: viewers, publishers and status."""
