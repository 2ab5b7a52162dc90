# Y3: a drain takes the rate of a catch-up

Found by an independent tester (a model), on real processes. A 2 Mbit/s publisher stalled for 1.2 s before a trunk of 2.3 Mbit/s. The viewers behind it were late for 3.7 s.
With a drain of their gateway, which could not finish, they were late for over 9 s (2 of 2). A kill of the gateway had a similar effect. No frame was lost.

**Cause.** After the drain, the trunk's spare 0.23 Mbit/s went from the link of the catch-up to that of another edge, where it fits no channel.
In `capacity/link_rates.py`, failure spare preceded every replay, also without a drain.

**Fix.** On a link without traffic, a share of failure spare below the smallest channel follows the replays, except for the rate of the heartbeats.

**Test.** `test_temporary_rates.py::test_catch_up_precedes_failure_spare_that_fits_no_channel`.
