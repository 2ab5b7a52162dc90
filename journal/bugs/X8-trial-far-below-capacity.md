# X8: joins far below a real capacity were put on trial, and refused on long paths

- **Found by** an independent tester (a model), as a regression of [K2](K2-new-join-displaces-older-stream.md): 5 of 16 joins over 250 ms, at 25% of the capacity.
- **Cause.** One keyframe that arrived in several reads started trials, whatever the utilization. Round trips and a trial exceeded the time for an answer.
- **Fix.** No such trial runs if a recent burst has reached 1.5 times the load, or on a link of over 120 ms.
- **Cost.** On those long links, the first joins above an unmeasured capacity are admitted and then shed again.
- **Remains.** Near its capacity, a long path of shorter links still runs the trial.
- **On real processes,** 16 joins over 250 ms each took 1.1 s before the fix, and 0.53 s after it (one run each).
- **Second cause.** Jitter. A link learned it only from samples below the threshold, which began at 0, so lasting jitter was a queue, and the load its capacity.
  Jitter also separates the parts of a message, which looked like saturation.
- **Second fix.** The transit times of pings, which do not pass the frames' queue, measure the jitter too. On the virtual clock, with 15 to 50 ms of jitter, 16 of 40 joins
  were refused before, and none after.
  Behind a proxy of 9 Mbit/s with 60 ms of jitter, real processes served one of four feasible channels before, and all four after. A fifth was admitted and ended (one run each).
- **Its cost.** On a path with jitter, a small excess takes longer to show, so more such joins can be admitted and then shed.
- **Still open.** With 125 ms of jitter, 6 of 8 joins are refused. The estimate needs four pings, and misses jitter in one direction.
- **Tests.** `test_join_far_below_the_real_capacity_has_no_trial`, `test_jitter_refuses_no_join_far_below_the_real_capacity`.
