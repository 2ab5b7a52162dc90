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
In other runs, depending on their timing, the backlog's floor raises the lease to its next size, which hides the defect. That is the open part of OF1.

**Still open.** No fix was tried. The rate exists only in the next size, and leasing that for a whole term because of one stall is OF1.
Dropping the backlog would be a gap without a fault.

**Test.** `test_stream_survives_a_backlog_behind_a_nearly_full_lease` in `tests/virtual_time/test_leases.py` is expected to fail for 7 Mbit/s.
The refused resume has no test.
