# Q1: one full link kept all viewers of a channel late (partly open)

Found by an independent tester (a model), as a regression from the fix of [F1](F1-publisher-backlog-loses-frames.md). A 2 Mbit/s channel had one viewer behind
a trunk of 2.12 Mbit/s and one behind 1 Gbit/s. After a publisher's stall of 1.5 s, both were late for 21 s, without an `end`.

**Cause.** The origin sends a backlog at the least spare rate of the tree. Its limit of 10 s applied to one frame's wait, which a shorter backlog never reaches.

**Fix.** Nodes also report the spare rate of their widest path to a viewer, in a trailing field of `UpdateDemand`. If a frame has waited 1 s for a full link and
that path could carry the backlog, the origin sends it as a replay. The 10 s now count from the first late frame. The viewer on the idle trunk is on time within 2 s.

**Failed attempt.** A link that was still sending an earlier burst counted as full, and 2 of 1,000 random schedules failed.
Without planners every link seemed full, and a stall ended a stream on an idle trunk, so both new rules now need a leader.

**Cost.** The viewers behind the full link get `end` with `capacity` instead of every frame late. Release 679ea37 gave them a gap.

**Open.** A backlog under 1 s still delays all viewers (6 s after a stall of 0.7 s), because ending a stream for it would be worse. So does one that no path
can carry in 1 s. A full fix needs a queue for each subscription.

**Tests.** `test_pacing.py::test_full_link_does_not_keep_the_viewers_of_other_paths_late` and `::test_stream_that_stays_late_behind_a_full_link_ends`; two expected failures
with the reason Q1. The chaos schedules exempt the wait at the origin only if there is a backlog, and only for the time that the planned links need for it.
