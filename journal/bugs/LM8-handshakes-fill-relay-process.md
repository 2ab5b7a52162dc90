# LM8: handshakes without a token filled an edge's relay process

**Finder.** An independent tester (a model).

**Symptom.** Ten sequential clients took over 80% of the relay process, and joins got 503 `capacity`.

**Cause.** Under 25 connections stay in the relay process, whose handshakes had no budget, but counted as required CPU time.

**Fix.** [Unauthenticated connections](../connection-floods.md) get a fifth of a CPU. If reads take over a fifth of the relay process, new connections
go to a worker process, and that time does not count against joins. A connection that sends 64 KiB of TLS records without content is closed.

**Cost.** An address starts at most 170 HTTPS or 1,000 HTTP connections a second that never authenticate. The budget assumes 1 ms for a handshake, which
a large RSA key exceeds.

**Test.** The last two of `tests/runtime/test_connection_floods.py`.
