# DP1: one publisher's backlog ends another, newly admitted channel

- **Found by** an independent tester (a model), on real processes, in 3 of 5 runs. It also shows without DJ1's fix.
- **Symptom.** On a nearly full trunk, a conforming channel joins 12 s into another's backlog. It gets 2 to 3 s of frames, and then `end` with `capacity`.
- **Cause.** Untraced. The edge probably admits it just as the stalled channel's descriptor grows, and the planner then refuses the pair, as in [Z3](Z3-growing-stream-ends-viewers.md).
- **Fix.** See [capacity-refusals.md](../capacity-refusals.md).
- **Lead.** If the stalled channel ends instead, it is still refused 20 s after its rate has returned to normal.
- **Test.** In `tests/end_to_end/test_gradual_backlog.py`, which failed in 5 of 6 runs.
