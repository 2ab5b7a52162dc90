# U6: a released link still carried its channel

**Found by:** an independent tester (a model).

**Symptom:** A partition held an origin and both ends of a trunk link. After the failover to the backup origin, a trunk of 7 Mbit/s carried 8.

**Cause:** The fix of N3 released every link between two lost nodes of working sites, although the origin still supplied this one.

**Fix:** A link stays reserved while its sender has a path of reserved links from an origin through lost nodes.

**Cost:** If the hosts of such an origin and of both ends all go silent, the trunk stays full until one of them returns or is removed.

**Test:** `tests/planning/test_abandoned_links.py::test_link_that_a_lost_origin_may_still_feed_stays_reserved`
