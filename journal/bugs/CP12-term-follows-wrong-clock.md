# CP12: a lease's term followed a wrong clock

**Finder.** An independent tester (a model).

**Symptom.** A lease with a term of 10 s rose while the leader's clock was 40 days ahead. After the correction it was bound for 40 days. A step forward would have ended a term early.

**Cause.** A term's end was a fixed Unix time.

**Fix.** The ends and the hold times move with each step of the wall clock of 2 s or more. A new leader finds the step from the last entry's time and its monotonic age, which the
ledger already uses, and its first epoch applies it. Bounding the remaining time by `min_term_s` was rejected, because it does nothing against a step forward.
After a restore or a reboot that age comes from the wall clock, so a later step back of up to that age counts as its correction.

**Cost.** A step causes one epoch. A term grows by the time for which the leader's machine is suspended. A clock that is far ahead at a restore still ends terms early, unless it is
corrected within the hold time.

**Test.** `tests/controller/test_lease_clock.py`.
