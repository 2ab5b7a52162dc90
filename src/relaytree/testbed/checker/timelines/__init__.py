"""What was published, subscribed, saved and broken at each time of a run."""
