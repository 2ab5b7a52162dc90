# R1: a move to a path near the bound ended the stream

- **Found by** an independent tester (a model): after a cut or a drain, a 335 ms path delivered every frame in time, yet the edge sent `end`.
- **Cause.** After a silence, a frame counted as live only if it was 80 ms within the bound, or about as fast as before.
  The planner admits paths up to 20 ms below the bound.
- **Fix.** The edge uses the planner's margin of 20 ms.
- **Wall clocks.** See `K35-forwarding-uses-wall-clocks.md`.
- **Test.** `tests/planning/test_long_paths.py::test_move_to_a_path_near_the_bound_ends_no_stream`.
