# N6: a planned move lost a batching publisher's frames

**Finder.** An independent tester (a model).

**Symptom.** A move from a 240 ms path to a short one turned up to 7 frames into a gap, with frames sent in batches every 0.21 s.

**Cause.** That of [O9](O9-second-gap-with-mpegts.md): the edge took the publisher's pauses for outages. The gap deadline of the move's overlap
counted from such an outage, and could pass before the old path had delivered.

**Fix.** O9's, in commit 8f727a3. With only its condition in `LivenessEstimator.record_frame` undone, the first test below fails in every run.
The live test passed 3 of 3 runs even then, so it is the weaker one.

**Tests.** `tests/node/forwarding/test_moves_with_irregular_publishers.py::test_move_to_a_shorter_path_*`, `tests/end_to_end/test_move_with_batching_publisher.py`.
