# CD2: a drain delivered keyframes late if the successor was 120 ms away

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** In 7 drains of 20 channels, 11 handovers delivered their first keyframe after up to 1.0 s.
- **Cause.** The planner may use an acceptance that is 0.5 s old, and the active origin stopped whenever that epoch arrived.
- **Fix.** That of [K24](K24-late-gop-after-handover.md). The same 7 drains then had no keyframe later than 0.22 s.
- **Test.** `tests/node/forwarding/test_handover_deferrals.py`.
