# IG5: an SRT publication loses its last pictures

Found by an independent tester (a model).

**Symptom.** With a latency of 1 s, the last 24 pictures never arrived, although the origin had acknowledged them.

**Cause.** libsrt reports the caller's close at once, and releases the remaining messages only when they are due. The listener closed at
that first error.

**Fix.** The listener reads until libsrt's buffer is empty. It accepts the next caller after that, because a reconnection would replace the
draining publisher.

**Cost.** A new caller waits for at most the previous one's latency. Messages behind a packet that is still missing at the close remain
lost.

**Test.** `tests/node/ingest/listeners/test_srt_close.py`
