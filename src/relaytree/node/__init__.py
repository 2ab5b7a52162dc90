"""The origin and edge process."""
