"""A node's protocols (sans-I/O). `forwarding_core` combines the packages, which operate on `state`."""
