"""An edge's HTTP connections. Workers own the sockets and TLS; the relay process handles every request.

One worker runs inside the relay process. The others are processes that `pool` starts on demand.
See journal/viewer-workers.md.
"""
