# L8: the origin confirmed frames of a removed channel

**Found by:** an independent tester (a model).

**Symptom:** After `apply` had removed the channel, its publisher stayed connected and got 200.

**Cause:** `_check_origin` ignored `is_removed`.

**Fix:** It answers 404 `unknown_channel`, which ends an open publication too.

**Cost:** None.

**Test:** `tests/end_to_end/test_publisher_edge_cases.py::test_frames_of_a_removed_channel_are_not_confirmed`
