# X8: joins far below a real capacity were put on trial, and refused on long paths

- **Found by** an independent tester (a model), as a regression of [K2](K2-new-join-displaces-older-stream.md): 5 of 16 joins over 250 ms, at 25% of the capacity.
- **Cause.** One keyframe that arrived in several reads started trials, whatever the utilization. Round trips and a trial exceeded the time for an answer.
- **Fix.** No such trial runs if a recent burst has reached 1.5 times the load, or on a link of over 120 ms.
- **Cost.** On those long links, the first joins above an unmeasured capacity are admitted and then shed again.
- **Remains.** Near its capacity, a long path of shorter links still runs the trial. On the virtual clock, a join over 250 ms is still refused, because a lag of 16 to 34 ms
  is taken for a capacity. The code before the regression refuses it too.
- **Test.** `test_join_far_below_the_real_capacity_has_no_trial`.
