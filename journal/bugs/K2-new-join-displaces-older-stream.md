# K2, R5: a join above the real capacity displaced older streams

- **Found by** the project's own runs. On a trunk that carries 10 Mbit/s, the sixth 2 Mbit/s channel was kept and the fourth was ended.
- **Cause.** New joins are shed first. A join that had used the headroom moved to its primary parent within 0.2 s, and a move never counted
  as new. Among equally watched older channels, the oldest went first.
- **Fix.** A channel stays new for 2 s after its join, on any parent, and of equal channels the newest goes first. In 24 runs on the virtual
  clock (9 to 11 Mbit/s, a join every 0.2 to 1 s), the ends of the four oldest streams fell from 25 to 11, and all ends from 48 to 41.
  The ends in 120 runs with a throttled gateway stayed at 35.
- **Tried and left out.** Cancelling pending joins on an overloaded link saved 3 more ends. Also denying a shed join its detour saved 10, but
  would end new viewers behind a throttled relay who have another path.
- **Test.** `test_join_that_has_moved_to_its_primary_parent_displaces_no_older_stream`.

## Joins above the capacity were admitted first

- **Cause.** Only a lag started trials, and a path has none below its capacity. A join also escaped its trial by moving to its primary parent.
- **Fix.** A bottleneck cuts keyframes long before it lags: reads end inside a message. In the emulator that began at 60% of the limit, and did not
  happen without one. A node that sees it puts joins on trial, and a trial fails once the link waits 80% of the time. Waits that the sender's
  token bucket can explain do not count. A load that has saturated the link is refused without a trial while the cuts continue.
- **Result.** In `benchmarks.overload --case excess-demand`, 8 pairs were ended instead of 36, one run each.
- **Cost.** Such a join's first frame takes 0.4 to 0.8 s longer. TCP pacing also cuts messages, so thin wide-area links may pay that without a shortage;
  this was not measured.
- **Failed.** A threshold of half a check interval saw nothing before the limit. Refusing every load that had once saturated a link also refused
  feasible joins, because replays and moves saturate it too.
- **Remains.** A trial cannot see an excess of under about 3%: in 0.8 s it uses up no more than a limiter's burst of 20 ms. Five channels of 2.012 Mbit/s
  on 10 Mbit/s add 6 ms of queue a second. They are now shed at 240 ms instead of 120, which only postpones the end. Joins 0.2 s apart can also outrun the signal.
- **Test.** `test_joins_above_the_real_capacity_are_refused_before_they_start`.
