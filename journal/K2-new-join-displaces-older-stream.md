# K2, R5: a join above the real capacity displaced older streams

- **Found by** the project's own runs. On a trunk that carries 10 Mbit/s, the sixth 2 Mbit/s channel was kept and the fourth was ended.
- **Cause.** New joins are shed first. A join that had used the headroom moved to its primary parent within 0.2 s, and a move never counted
  as new. Among equally watched older channels, the oldest went first.
- **Fix.** A channel stays new for 2 s after its join, on any parent, and of equal channels the newest goes first. In 24 runs on the virtual
  clock (9 to 11 Mbit/s, a join every 0.2 to 1 s), the ends of the four oldest streams fell from 25 to 11, and all ends from 48 to 41.
  The ends in 120 runs with a throttled gateway stayed at 35.
- **Tried and left out.** Cancelling pending joins on an overloaded link saved 3 more ends. Also denying a shed join its detour saved 10, but
  would end new viewers behind a throttled relay who have another path.
- **Remains.** A rate limiter shows no queue until it is exceeded, so the joins that first exceed it are admitted and then ended. Several
  within half a second still end older streams too.
- **Tests.** In `tests/planning/test_shortages.py`: `test_join_that_has_moved_to_its_primary_parent_displaces_no_older_stream`, and for the
  remainder `test_joins_above_the_real_capacity_are_refused_before_they_start`.
