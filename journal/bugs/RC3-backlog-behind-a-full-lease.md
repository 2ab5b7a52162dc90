# RC3: a backlog behind a nearly full lease ends its stream

**Finder.** An independent tester (a model), as a regression of [OF1](OF1-stall-raises-lease.md).

**Symptom.** On virtual time, with channels of 4 Mbit/s on a trunk of 10 Gbit/s, and one stalled publisher:

| channels | lease | stall | stream |
| ---: | ---: | ---: | --- |
| 1 | 7 Mbit/s | 4 or 6 s | late, and continues |
| 1 | 7 Mbit/s | 9 or 12 s | ends |
| 1 | 100 Mbit/s | 9 or 12 s | continues |
| 4 | 17 Mbit/s | 4 s | ends, and so does its next request |

**Cause.** Temporary rate raises no lease, so the backlog has only the lease's free part, and the stream stays late for 10 s.
The backlog's floor hid that in some runs, by raising the lease to its next size. Since that part of OF1 is fixed, a stall of 4 s ends the stream behind a lease of 5 Mbit/s too.

**Fixed without a term.** There a rise is billed for 120 s, so ending a stream saves almost nothing. Such a lease now also covers temporary rate, up to three times a channel's rate.
A lease that has that much free does not change. The stalls of the table pass, and so does a resume after an edge's crash.

**Open with a term, where no fix keeps every rule.** A stall of 4 s at 4 Mbit/s leaves 16 Mbit, and a lease of 5 Mbit/s has 0.9 free, so the backlog takes 18 s.

| option | why not |
| --- | --- |
| Lease the next size when the backlog would not pass | That is OF1: here 200 times the cost for a whole term, for one stall. |
| Always lease room for one replay, as without sizes | The same cost without any stall, and a nearly full commitment would be exceeded at once. |
| Let a stream that is catching up stay late for over 10 s | The promise on delay forbids it. |
| Drop the backlog | A gap without a fault. |
| Lend the failure spare to the backlog | An edge's failure without planners would then end other streams. A site with one edge has none. |

So the lease counts as capacity. The viewer gets `late` after 0.4 s and `end` after 10 s. Its first resume joins the same backlog and ends, its second is refused, and its third has a gap marker and continues.

**Test.** `test_stream_survives_a_backlog_behind_a_nearly_full_lease` and `test_resume_is_served_behind_a_nearly_full_lease` in `tests/virtual_time/test_leases.py`. Their cases with a term and a full lease are expected to fail.
