# XA1: after a pause of its origin, a publisher that writes in batches is backdated without limit

- **Found by** an independent tester (a model), as a regression of [LM1's fix](LM1-unread-publishers.md).
- **Symptom.** 3 to 11 s after a pause of 0.3 to 1 s, timely streams got `late` records and ended, and resumes were refused.
- **Cause.** A publisher's backlog lasts while the wait of its frames falls. The wait falls within every batch, and it was compared with its maximum, which each batch raised again.
- **Fix.** Only a frame that the origin has left unread, or whose window was full, raises that maximum.
- **Result.** The finder's script failed in all 4 channels, and now in none.
- **Cost.** None measured.
- **Test.** `test_backlog_of_a_publisher_that_writes_in_batches_ends`.
