# B9: a snapshot never arrived at 10 KB/s

**Finder.** An independent tester (a model), on real processes.

**Symptom.** A restarted frontend had no epoch after 60 s. At 5 KB/s, an edge had none either.

**Cause.** Progress was recorded for each 16 KiB of a message, and the first such part spans two TLS records. Those took longer than the silence timeout,
so each connection was closed and the transfer began again.

**Fix.** Before frontends and planners close their connection, or a node one with the long timeout, they ask the kernel when its last byte arrived.

**Cost.** A node keeps a connection that only receives until the frontend closes it, and for up to 5 s more.

**Test.** `test_snapshot_arrives_if_its_tls_records_outlast_the_timeout` in `tests/end_to_end/test_snapshot_over_slow_connection.py`.
