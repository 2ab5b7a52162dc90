# AD7: a leader's restart lost the day's peak

**Finder.** An independent tester (a model).

**Symptom.** After SIGTERM of the leader, the day's peak had 1 pair instead of 12.

**Cause.** Only the leader sampled the demand. It added a peak to an unrelated epoch, at least 10 s after the previous peak, so up to 40 s later.

**Fix.** Followers sample too, and a new leader proposes what it saw. That covers a crash as well, which saving on SIGTERM would not. A leader requests an epoch
if none has followed within one sample, and the interval between two peaks follows their size: 10 s for 500,000 pairs.
A stop of all planners still loses the growth of the last two samples.

**Cost.** A follower spends up to 2% of a core on the samples. A growing demand without other epochs causes one every 2 s.

**Test.** `test_leader_saves_a_peak_that_no_other_epoch_follows` and `test_new_leader_saves_the_peak_that_it_saw_as_a_follower` in `tests/controller/test_usage_history.py`.
