# CB4: a resume of a batch that expired during the join got a gap

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With a publisher that sends once a second, 3 of 32 resumes that were 2.6 to 2.85 s old got a gap instead of their frames or 503 `capacity`.
- **Cause.** An edge that lacked the channel dated an expiry by the declared frame rate, but a batch expires at once. For the same reason, a resume at the
  end of a batch that had expired before the request could get 503 instead of its gap.
- **Fix.** Each node keeps the expiries of the last 1.65 s, and `Grant` and `ReplayLimit` carry their frame counts and ages. The estimate remains for older
  frames, for a parent of an earlier release, and for the grant of a repair, where the added bytes ended a stream in a test of long rings.
  The case then had 0 gaps in 32 resumes.
- **Cost.** About 170 bytes in each of those messages at 30 frames per second.
- **Test.** `tests/node/forwarding/test_resume_of_batches.py`.
