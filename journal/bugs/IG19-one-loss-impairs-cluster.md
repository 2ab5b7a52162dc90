# IG19: one lost datagram makes the cluster impaired

Found by an independent tester (a model).

**Symptom.** The datagram held a packet of the SDT, whose continuity error followed 0.5 s later.

**Cause.** Errors in two samples counted as repeated, however close they were.

**Fix.** Each error has a period in which it must have occurred, and errors are repeated if those are over a second apart. For a continuity error the period begins
with its PID's previous packet. The time of detection would not do: a DVB multiplex shows one loss on its SDT 2 s later.

**Cost.** One store for each packet.

**Test.** `tests/node/ingest/test_input_monitor.py`
