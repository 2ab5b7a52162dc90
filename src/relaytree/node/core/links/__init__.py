"""The handshake, parser, shaper and measurements of one link."""
