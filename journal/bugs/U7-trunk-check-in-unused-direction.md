# U7: a working trunk was lost every few seconds

**Found by:** an independent tester (a model).

**Symptom:** While an origin accepted connections but could open none to edges, its trunk was declared lost and returned every 2 to 6 s. Streams continued.

**Cause:** The periodic check of N11 probed in a random direction, although only children open links.

**Fix:** A one-way trunk is checked from its target site, if a node there has a control connection.

**Cost:** None.

**Test:** `tests/controller/test_failure_detector.py::test_one_way_trunk_is_checked_from_its_target_site`
