# DJ1: a gradual backlog of many publishers ends streams on an idle trunk (partly fixed)

- **Found by** an independent tester (a model), on real processes. It also occurs before the fix of [DE2](DE2-slow-backlog-makes-a-stream-variable.md).
- **Symptom.** 30 publishers of 400 kbit/s stalled for 20 s, and then sent at three times that rate over a trunk of 1 Gbit/s. Frames were over 5 s late,
  22 to 29 streams ended with `capacity`, and most resumes had a gap. A stall of 12 s with twice the rate had no late frame.
- **Causes.** A grant was the link's lease plus 30%, and a lease omits the scene headroom. So the grant was below the 24 Mbit/s that the link had anyway.
  The origin also abandoned a backlog after 10 s of late frames, however fast it drained.
- **Fix.** The budget of running streams starts above the scene headroom, so the link gets 31.5 Mbit/s. While a path carries twice the mean rate,
  the 10 s start later by the length of the stall. On real processes, the case then had no end and no gap, and delays of up to 2.3 s.
- **Cost.** Such a backlog now does raise the bill by the documented 30%. Viewers can be late for up to 70 s after a stall of 60 s, instead of getting `end`.
  No frame waits longer than before.
- **Failed attempts.** With the grant alone, a simulated stall of 30 s still ended all 30 streams. Extending the timeout from a spare rate of 25%
  saved no stream behind a trunk of 18 Mbit/s, and delayed their `end` from 12 to about 20 s.
- **Remains.** With little scene headroom, 30% of the bill is too little for the backlog of all streams at once. That limit is a promise too.
- **Related.** DE2's fix widens [B4](B4-backlog-on-empty-network.md). One backlog of 20 s at ten times the rate has delays of up to 1.1 s, instead of 0.36 s.
- **Tests.** `tests/end_to_end/test_gradual_backlog.py`, `test_scene_headroom_is_not_charged_to_the_budget_of_running_streams`, and
  `tests/planning/test_gradual_backlog_rates.py`, where the remainder is expected to fail.
