"""One edge at full load, with TLS. See `python -m benchmarks.edge --help`."""
