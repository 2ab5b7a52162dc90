# N8: a snapshot never arrived over a slow connection

**Found by** an independent tester (a model).

**How it showed.** At 0.8 Mbit/s, a restarted edge or frontend abandoned its 1 MB snapshot again and again.

**Cause.** Both silence timeouts counted complete messages.

**Fix.** Each 16 KiB of a message counts as progress.

**Cost.** One more copy of each large message. A frontend still requires 66 kbit/s.

**Test.** `tests/end_to_end/test_snapshot_over_slow_connection.py`.
