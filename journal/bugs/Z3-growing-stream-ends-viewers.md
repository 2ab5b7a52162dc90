# Z3: a growing stream ended viewers whose traffic fitted

- **Found by** an independent tester (a model), in 2 of 100 simulations of tight networks with traces. 679ea37 kept those viewers.
- **Cause.** When a descriptor grew on a full trunk, the queues grew to at most 1.6 times their allowance, although the delay bound permitted more.
- **Fix.** If that does not fit, they grow to twice the allowance. This was not run on real processes.
- **Cost.** Keyframes on such a link come closer to the bound.
- **Remains.** One of the two had another cause: the planner withdrew an unstarted pair just as the nodes admitted it, and its stream ended 3 s later.
  It did not recur in over 350 simulations of tight networks with joins and departures, and with periodic or synthetic variable frames.
  Nor did it in 180 more, whose nodes were 25 to 300 ms from the leader to widen that race.
  Nor did it in 71 with 40 joins and departures at most 0.3 s apart, so no test shows it.
- **Test.** `tests/planning/test_growing_streams.py`.
