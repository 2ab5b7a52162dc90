# CP1: a confirmed change was lost, and the leader exited

**Finder.** An independent tester (a model).

**Symptom.** The leader's worker stalled for 1.5 s while no follower could lead. A drain that arrived meanwhile was answered 200 with an epoch that
lacked it. The leader then exited with "proposed epoch 4 does not follow epoch 4".

**Cause.** The leader had two proposers. While the worker was unready, it saved epochs without planning, also beside a running engine. Such an
epoch answered every waiting request, and took the number that the engine's step had planned.

**Fix.** A running engine is the only proposer. A change waits in the list of the engine that took it, and the end of that engine or of the leadership
fails it. The alternative was to keep the unplanned epochs and discard the engine after each. A stall of 0.4 s would then cost a whole new engine.

Two other calls read the saved plan while an earlier change was still being planned. A site's drain missed the edge that an unsaved `apply` added,
and an `apply` that undid an unsaved one found no difference. Both now read the plan after the earlier changes.

**Cost.** If the leader's worker stalls and no follower can lead, a starting origin waits until the worker resumes or is replaced, at most 4 s. Edges start as before.

**Test.** `tests/controller/test_change_confirmation.py`.
