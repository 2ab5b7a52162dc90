# DC1: a planner outage was billed at the rate of an epoch that was saved only after it

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Joins in the outage's first second made its bill 10 times as high.
- **Cause.** An epoch was charged from its proposal.
- **First fix, now deleted.** A leader that saves an epoch over 2 s after its proposal records that delay and the previous links in the next entry. For an earlier term's entry it
  does so only if the proposer's vote says that it was not saved, because a replica can also learn late of an epoch that was in force.
- **Rejected.** Discarding the proposal changes the rules that safety depends on. The frontends' epochs are unknown to a leader that has just healed.
- **Cost.** One entry with a table of links. A replica of an earlier release ignores it, and keeps the higher figure.
- **Its limit.** The error remained if the proposer has restarted or does not vote, if the epoch changes the topology, or if another replica proposes the next one.
- **Undone.** A second fix took the time at which the frontends had received the epoch, and corrected a killed proposer's bill. It delayed a leader's first epoch
  after an outage by up to 0.5 s, and by reading would bill an epoch as late if only a cut-off frontend reported. A delayed repair is the worse bug.
- **Test.** `tests/end_to_end/test_bill_of_late_epoch.py`. Its first form resumed both followers at once, and failed once on a saturated host, probably
  because they elected one of them without the proposer. The required case now resumes one first, and passed 12 of 12 runs.
- **Final fix.** Frontends report when they received each epoch. The longest time for which any held an epoch bounds its time in force, and a later entry
  moves the rest of its charge to its predecessor, with both epochs' links and costs. No epoch waits, no two clocks are compared, and a cut-off frontend
  cannot lower a maximum. All three forms of the test pass. If every frontend restarts too, nothing is corrected.
