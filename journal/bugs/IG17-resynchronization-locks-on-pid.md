# IG17: resynchronization locks on a PID's byte

Found by an independent tester (a model).

**Symptom.** With the PID 0x147, one wrong sync byte gave viewers 157 shifted packets.

**Cause.** The search took the first run of 0x47, which was the PID's low byte.

**Fix.** The former phase is tried first.

**Cost.** None.

**Test.** `tests/node/ingest/listeners/test_running_inputs.py`
