# DJ1: a gradual backlog of many publishers ends streams on an idle trunk (open)

- **Found by** an independent tester (a model), on real processes. It also occurs before the fix of [DE2](DE2-slow-backlog-makes-a-stream-variable.md).
- **Symptom.** 30 publishers of 400 kbit/s stalled for 20 s, and then sent at three times that rate over a trunk of 1 Gbit/s. Frames were over 5 s late,
  22 to 29 streams ended with `capacity`, and most resumes had a gap. A stall of 12 s with twice the rate had no late frame.
- **Cause.** The link's reservation stayed at 24 Mbit/s, without any temporary rate. Why is untraced. The forwarding simulation does request that rate.
  The budget of 30% would not cover the 36 Mbit/s either.
- **Not fixed.** No fix was attempted.
- **Related.** DE2's fix widens [B4](B4-backlog-on-empty-network.md). One backlog of 20 s at ten times the rate has delays of up to 1.1 s, instead of 0.36 s.
