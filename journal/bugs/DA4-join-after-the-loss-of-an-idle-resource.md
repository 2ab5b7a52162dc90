# DA4: a first viewer is refused after the silent loss of an idle origin or trunk

**Finder.** An independent tester (a model), on real processes.

**Symptom.** On a ring of 40 ms trunks, a channel's first viewer got 503 when it joined 3 s after the isolation of the active origin, or the cut of an idle trunk.

**Cause.** No child suspects an idle resource. The join had to wait for a suspicion, a verdict, an epoch and new links, which exceeded its 1.65 s.

**Fix for origins.** The leader already pinged them. One that misses a ping for 1.05 s is now investigated from another site, and is not lost while its data
address answers. That is later than a child's suspicion, whose probes thus come first. Refusals fell from 5 of 6 to 0 of 6.

**Cost.** A standby origin that pauses for over about 2 s is lost until it answers, which takes two epochs.

**Fix for trunks.** An idle trunk was lost after up to 5 s: the 2 s between checks, and two probes of over 1 s in a row. Shorter probes would declare
congested trunks lost. Each trunk is now checked every second, and the confirming probes start once the first is 0.35 s overdue. All must still fail, with the same timeouts.
By these timeouts, the verdict takes up to about 3 s. On virtual time, a first viewer 2 s after the cut was refused in 3 of 4 phases before, and in none of them after.

**Cost.** Twice as many checks, within the same limit of 100 a second. With over 100 pairs of sites, that limit lengthens the interval.

**Tests.** `tests/controller/test_verdict_deadlines.py` and `tests/virtual_time/test_long_trunk_cuts.py`.
