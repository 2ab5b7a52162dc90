# DC1: a planner outage was billed at the rate of an epoch that was saved only after it (partly open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Joins in the outage's first second made its bill 10 times as high (QUORUM-1, OPS-15).
- **Cause.** An epoch was charged from its proposal.
- **Fix.** A leader that saves an epoch over 2 s after its proposal records that delay and the previous links in the next entry. For an earlier term's entry it
  does so only if the proposer's vote says that it was not saved, because a replica can also learn late of an epoch that was in force.
- **Rejected.** Discarding the proposal changes the rules that safety depends on. The frontends' epochs are unknown to a leader that has just healed.
- **Cost.** One entry with a table of links. A replica of an earlier release ignores it, and keeps the higher figure.
- **Second fix.** Frontends report the age of their epoch. Without that vote, a leader that has applied its last entry late takes the earliest time at which a
  frontend received it. It waits up to 0.5 s for their reports before its first proposal. The entry also has the previous topology, if that differs.
- **Open.** The error remains if the proposer does not vote, and no frontend that held the previous epoch reports within that time. If only a frontend that was
  itself cut off reports, an epoch that was in force elsewhere counts as late.
- **Test.** `tests/end_to_end/test_bill_of_late_epoch.py`.
