# B2: a keyframe that had expired upstream was requested

**Finder.** An independent tester (a model), on real processes.

**Symptom.** With a 10 s GOP, `start=keyframe` at an edge without the channel got 503 `capacity` on an idle network, instead of `no_keyframe`.

**Cause.** `get_keyframe_sequence` compared the keyframe only with the edge's own expired frames, not with the grant's replay limit.

**Fix.** A keyframe counts only if it is buffered or not below the replay limit.

**Test.** `tests/node/forwarding/test_request_starts.py`.
