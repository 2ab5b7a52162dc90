# LM8: handshakes without a token filled an edge's relay process

**Finder.** An independent tester (a model).

**Symptom.** Ten sequential clients took over 80% of the relay process, and joins got 503 `capacity`.

**Cause.** Under 25 connections stay in the relay process, whose handshakes had no budget, but counted as required CPU time.

**Fix.** [Unauthenticated connections](../connection-floods.md) have a budget. If reads take over a tenth of the relay process, new connections
go to a worker process, and that time does not count against joins. A connection that sends 64 KiB of TLS records without content is closed.

**Cost.** An edge starts at most 1,000 connections a second that never authenticate, and fewer with HTTPS and under three CPUs. On a single CPU, their handshakes can take
two fifths of the relay process, and more with a large RSA key.

**Test.** The last two of `tests/runtime/test_connection_floods.py`.
