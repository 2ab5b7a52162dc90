# CB4: a resume of a batch that expires during the join gets a gap (open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With a publisher that sends once a second, 3 of 32 resumes that were 2.6 to 2.85 s old got a gap instead of their frames or 503 `capacity`.
- **Cause.** An edge that lacks the channel dates an expiry by the declared frame rate, but a batch expires at once.
- **Open.** No fix was built. The edge cannot tell such a batch from one that expired just before the request, so refusing it would also refuse expired
  resumes. `Grant` and `ReplayLimit` would have to carry the time of the expiry.
- **Test.** `tests/node/forwarding/test_resume_of_batches.py`, expected to fail.
