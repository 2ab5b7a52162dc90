"""HLS in a real browser, and its cost at an edge."""
