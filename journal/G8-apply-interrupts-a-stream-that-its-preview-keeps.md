# G8: `apply` interrupts a stream that its preview keeps (open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two lower `egress_mbps` on a nearly full ring, and a preview without ended pairs. In 10 of 11 runs, one or two of 25 streams got
`end` with `capacity`, or a gap (4 runs). With `--dry-run` none did.

**Cause.** The leader refuses the pair in the change's first epoch, which revokes its stream, and serves it again after 1.3 to 1.9 s. The
viewer gets a gap if that precedes its `end`. The estimate instead moves other channels at once, and withholds the refusal meanwhile.
Why the leader's first search differs from the estimate's is untraced.

**Failed attempt.** The engine withheld new refusals for capacity during the first 3 s of a topology. The stream then ended 3 s later in
5 of 6 runs, so the moves probably require the capacity that it holds. The attempt was reverted.

**Test.** tests/end_to_end/test_apply_on_full_ring.py, which failed in 3 of 4 runs.
