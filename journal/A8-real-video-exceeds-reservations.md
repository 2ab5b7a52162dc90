# A8: real video exceeds reservations

Found by an independent tester (a model).

**Symptom.** `simulate curlew --seed 3 --duration 90` with the traces had 6 overloaded links and 1 late pair. With one minute in
ten at twice the frame size, it had 59 and 1,241.

**Cause.** A descriptor grew on a link with a join that the planner did not know yet, and the raise waited for a release on a full
resource. In busy minutes, traffic alone fills some relays, and a doubled scene exceeds its descriptor before the next epoch.

**Fix.** Partial. Join headroom leaves 1% of a resource free, and [A11](A11-short-bound-is-admitted-and-late.md) shortens the
queues. Seed 3 and the new seeds 11 to 15 then pass.

**Still open.** With busy minutes, seed 3 has 60 overloaded links and 44 late pairs. This was not run on a live cluster.

**Failed attempt.** Adding lane relays as soon as a relay's planned load exceeded 92% gave 52 overloaded links, and moved 26,794
branches instead of 3,115: the moves' overlaps filled the same relays.

**Cost.** That of A11.

**Test.** `tests/simulation/test_headroom.py::test_scene_change_that_doubles_the_frame_sizes_delays_no_keyframe`, which is
expected to fail.
