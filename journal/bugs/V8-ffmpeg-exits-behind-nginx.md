# V8: behind nginx, `ffmpeg -reconnect` exited at an edge's restart

**Found by:** an independent tester (a model).

**Symptom:** ffmpeg exited with status 0.

**Cause:** nginx asks with HTTP/1.0, in which a close is the regular end of a body, so it sent the final chunk.

**Fix:** A `stream.ts` response without chunks has `SO_LINGER` 0 and no TLS `close_notify`, so every end is a reset, also after
SIGKILL.

**Cost:** An HTTP/1.0 player loses the bytes that were still unsent at the end.

**Test:** `tests/node/viewers/test_edge_limits.py::test_transport_stream_without_chunks_ends_with_a_reset`
