"""HLS at an edge. The relay process keeps segments and sessions, and workers answer requests from their caches."""
