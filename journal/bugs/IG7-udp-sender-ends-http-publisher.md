# IG7: a replaced UDP sender ends the HTTP publisher (also IG8)

Found by an independent tester (a model).

**Symptom.** A sender returned and ended its replacement with 409, if that took over 1 s for its first picture, or had connected during the
sender's outage.

**Cause.** A publisher without a first frame counted as stopped, and a sender that was replaced while silent counted as new.

**Fix.** A publisher has 10 s for its first frame. Only another socket or synchronization source is a new sender.

**Cost.** A request that never sends a frame keeps the sender out for 10 s.

**Test.** `test_http_publisher_replaces_a_sender_until_it_leaves` in `tests/node/ingest/listeners/test_udp.py`
