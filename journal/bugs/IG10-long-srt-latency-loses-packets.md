# IG10: a long SRT latency loses packets

Found by an independent tester (a model).

**Symptom.** 25 Mbit/s with a latency of 4 s lost up to 377 of 500 pictures on loopback.

**Cause.** libsrt's default buffer has 8,192 packets.

**Fix.** The listener sets 65,536, and the same flow window.

**Cost.** A caller can make the origin hold about 100 MB instead of 12. A still larger product of rate and latency loses packets, which
count as `lost_datagrams`.

**Test.** `tests/node/ingest/listeners/test_running_inputs.py`
