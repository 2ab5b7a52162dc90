"""What every server process needs: configuration, TLS, message framing, HTTP access control and logs."""
