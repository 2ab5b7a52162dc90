# E1: an unresponsive edge in its list made `follow_channel` lose frames

**Found by:** an independent tester (a model).

**Symptom:** The next edge of `edge_urls` had been paused for 8 s. After a kill of the serving edge, the client was live after 3.0 to 3.1 s.
After a pause of it, the client took 4.3 s and lost 128 frames.

**Cause:** It asked one edge at a time, and waited the whole timeout of 2.5 s for each.

**Fix:** After 0.75 s without any response it also asks the next edge or address, and takes the first stream. A redirected request is not hedged.
The two cases now take 0.94 s and 2.65 s, without loss (one run each).

**Cost:** Up to three more requests per resume at edges that answer slowly.

**Test:** `test_unanswered_resume_is_hedged_and_then_closed` in `tests/test_client_resumption.py`
