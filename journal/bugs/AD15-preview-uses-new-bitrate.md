# AD15: the preview of `apply` gave a running stream its new bitrate

Found by an independent tester (a model).

**Symptom.** A lower `bitrate_kbps` with a lower trunk previewed no ended viewer, and ended one. A higher one named viewers that stayed.

**Cause.** A new topology replaced every descriptor that only repeated its declaration. A running origin then reported the old rate again, but an estimate had no reports. For the same reason, estimates knew no backup origin.

**Fix.** The planner keeps the descriptor of a channel with a publisher. The estimates of `apply` and `explain` get the origins' reported publishers, so they also fail over as the leader does.

**Cost.** The preview shows the bill of a new bitrate only for a channel without a publisher.

**Tests.** `test_new_bitrate_applies_only_to_a_channel_without_a_publisher` in `tests/controller/test_previews.py`, and the last of `tests/controller/test_origin_previews.py`.
