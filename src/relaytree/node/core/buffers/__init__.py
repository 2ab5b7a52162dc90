"""The containers that hold frames and fragments."""
