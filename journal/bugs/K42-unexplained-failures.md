# K42: unexplained failures of tests (not reproduced)

**Found by** the project's own runs. `test_random_overlapping_faults[1-3-with slowdowns]` once shed a stream although a trunk had capacity.

**Attempt.** That case passed all 7 runs under the lighter load of `C1-fault-tests-under-steal.md`. Its cause is unknown, and nothing was changed.
The other recorded failures were not run again.

**Also seen.** `test_frames_of_every_size_cross_a_relay[True]` once lacked frames after 10 s, at idle priority on busy cores. That failure is untraced.
