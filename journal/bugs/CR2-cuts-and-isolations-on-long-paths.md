# CR2, CR3: two leads on long paths (not reproduced)

- **Found by** an independent tester (a model), as leads.
- **CR2: a ring's cut with a bound of 250 ms leaves frames late, or ends a stream.** None of 72 simulated cuts did, on rings of 3 to 7 sites whose detour
  takes 60 to 90% of the bound.
- **CR3: the isolation of a transit site beside a 150 ms trunk ends streams that have a path.** None of 84 simulations on 7 topologies did, with or without a planner.
  One without a planner had late frames until 2.3 s after the fault.
- **Not covered.** The simulation replaces the failure detector by a delay of 0.7 s, and long trunks lengthen the real one. Neither lead was tried on real processes.
