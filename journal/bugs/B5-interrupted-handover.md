# B5: a planner outage during a handover stops a healthy channel

**Finder.** An independent tester (a model), on real processes.

**Symptom.** Two of three planners were paused for 10 s just after a drained origin had stopped publishing. The viewer got `end`, and no frame for 10.8 s.

**Cause.** The first epoch of a handover stops the old origin irrevocably, and the new one needs a second epoch.

**Fix.** The old origin cannot know whether the second epoch was saved, so it asks the successor never to continue from the reported number. A successor
that has not adopted that epoch agrees, and would then treat it as a failover. So does one that starts or is named during a handover, because it may not have been asked.
The old origin asks 0.6 s after its report without a leader, and after 1.2 s with one. It then publishes again, and the next leader repeats the handover.
A leader that hears no majority does not plan the second epoch, because that proposal would be saved after the outage.

**Cost.** One new request between origins, and one report field. A change whose successor is named during it gives a gap marker.
While a leader answers, only the first handover is canceled, or a slow leader would complete none.

**Open.** An epoch that was proposed just before the outage is still saved after it, and gives a gap marker. The stream continues at a keyframe, which can be late
or up to a GOP away. The channel still stops if the successor is unreachable, or the origin has adopted a topology or snapshot since the handover began.

**Designs for the gap, none implemented.**

| design | obstacle |
| --- | --- |
| The successor continues from the former origin's real last frame. | Edges leave that origin when they adopt the epoch, and only it has the frames that were in flight. No reserved link joins the origins. |
| The fenced successor never publishes, and the next epoch returns the channel. | A new leader can need 2 to 5 s to plan, so streams would end instead of getting a gap. |
| The same with a timeout. | The former origin must then fence the successor a second time, or numbers could decrease. A timeout adds to the pause before the gap. |

An origin that cannot reach its successor cannot tell a lost epoch from one that the successor has adopted, so publishing could give one number two frames.

**Tests.** `tests/node/forwarding/test_handover_cancellation.py`, and `test_drain_outlasts_a_planner_outage_during_its_handover` in `tests/end_to_end/test_origin_changes.py`.

**Closed** by [a change of origin without an epoch in its pause](../origin-switchover.md).
