# NB1: the checker rejected a switchover whose successor numbered no frame

**Found by** `relaytree search`, seed 8132: `numbering`, "a frame was dropped, repeated or renumbered".

**Trace.** An `apply` moved the channel from origin A to B, and A stopped at frame *F*. Before B's keyframe, the loss of a relay moved it back. B stopped at *F* too,
and A continued at *F* + 1 with its next keyframe. Viewers got consecutive numbers, and no frame twice. A's 20 frames in the pause were omitted, as in every switchover. So the answer was right.

**Cause.** The checker permitted a new numbering of one connection only if numbers were skipped, and the other origin had granted a subscription. B did neither.

**Fix.** An origin logs `channel_stopped` with its final sequence number. The checker accepts the change only if the other origin stopped at exactly *F*, and the connection
continues at a later keyframe. Accepting every jump to a keyframe would have hidden an origin that drops the rest of a GOP.

That rule still accepted a skip of any number of GOPs, and a stop at any time. The stop must now lie between the two frames, and no skipped keyframe may follow the first skipped frame by over 2 s. Seed 8132 passes.

**Test.** `test_origin_continues_at_a_later_keyframe_if_the_other_origin_numbered_no_frame` in `tests/testbed/checker/test_operations.py`, with seven cases that must be rejected.
