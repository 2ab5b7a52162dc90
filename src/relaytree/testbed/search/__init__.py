"""The search for failures: seeds draw runs on virtual time, and a failed run is reduced to a small scenario."""
