# TL5: a stalled encoder returns inside its GOP

Found by an independent tester (a model).

**Symptom.** The main encoder stalled, and its backup took over and disconnected. The main's next pictures were decoded against the
backup's.

**Cause.** A publisher began to stand by only when one of its frames was not published.

**Fix.** It also does when another publisher's frame is published.

**Cost.** The stream continues at its next keyframe.

**Test.** `tests/node/ingest/test_stalled_publisher.py`
