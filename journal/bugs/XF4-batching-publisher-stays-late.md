# XF4: a publisher that writes in batches stays late (partly fixed)

**Finder.** An independent tester (a model), as a regression of [OF1](OF1-stall-raises-lease.md).

**Symptom.** A publisher of 3 Mbit/s writes every 2 s, alone behind a lease of 10 Mbit/s with a term. Its p99 stayed at 0.6 s, and the lease never rose. Before OF1's fix it was 0.13 s.
Without a lease, it went from 0.13 s to between 0.31 and 0.39 s on a trunk of 8 ms. On idle trunks of 20 and 45 ms it is late with and without that fix.

**Cause.** A batch counts for a floor once catch-ups have recurred for 5 s, but only a measurement records a catch-up, and a sender without a floor measures only after a burst.
A link that gets the rate for each catch-up in advance shows no burst. In a trace, the measurements stopped 4 s after the first one.
On virtual time, with 4 Mbit/s, bursts still triggered them, and the stream was on time after 10 to 17 s.

**Fix.** The sender keeps measuring for 5 s after it has seen a catch-up start. This is a further condition at the end of `FloorMonitor._measure_links`. One run each, with real processes and sizes of 10, 30 and 1,000 Mbit/s:

| batch interval | p99 before | p99 with the change | lease with the change |
| ---: | ---: | ---: | ---: |
| 1 s | 243 ms | 103 ms | 30 Mbit/s |
| 2 s | 595 ms | 127 ms | 1,000 Mbit/s |
| 3 s | 905 ms | 438 ms | 30 Mbit/s |

**Cost.** Nodes do not know the tariffs, so it also gives such publishers a floor of up to ten times their rate on trunks without a lease, whose bill was not measured. On an idle trunk of 20 ms without a lease, p99 is now 149 ms for 2 s and 483 ms for 3 s. The trunk of 45 ms was not run again.

**Behind a lease with a term.** On virtual time, batches of 3 s behind a lease of 10 Mbit/s stayed at 0.93 s, and no floor raised the lease. The planner now treats backlogs that have not fitted a lease for 60 s,
with pauses under 10 s, as lasting demand: the lease gets room for one replay, as without a term. With a next size of 30 Mbit/s, its batches then take 0.33 to 0.35 s, and single ones just over 0.4 s. With 100 Mbit/s, which the test has, it is on time. The 60 s are meant to outlast one stall's backlog and the resumes that follow it.
The first minute stays late, and a lease without sizes has that room already, so it does not rise.

**Test.** `test_only_recurring_batches_give_a_floor` in `tests/node/core/test_floors.py`, `test_only_recurring_backlogs_raise_a_lease_with_a_term` in `tests/planning/test_leases.py`,
and the last of `tests/virtual_time/test_leases.py`, whose case for the first minute is expected to fail.
