# V9: `stream.ts` with an expired `after` got no answer

**Found by:** an independent tester (a model).

**Symptom:** There was no status line for as long as the channel had no keyframe.

**Cause:** The feed started the stream with a gap, which ended its timeout. The response has no gap marker, and wrote nothing
before a keyframe.

**Fix:** Such a request drops `after`, and waits for a keyframe like any other. A started response whose first output is a
keepalive or an empty frame answers with a null packet.

**Cost:** None.

**Test:** `tests/node/viewers/test_edge_limits.py::test_player_with_an_expired_after_is_refused_if_no_keyframe_comes`
