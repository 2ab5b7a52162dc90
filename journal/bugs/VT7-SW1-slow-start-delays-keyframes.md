# VT7, SW1: slow start makes a link's first keyframe late

- **Found by** `relaytree search`.
- **Symptom.** Without a fault, the first keyframe after a join or a switchover exceeded the delay bound behind trunks of about 50 ms or more.
- **Cause.** The frames before it were too small to open TCP's congestion window.
- **Fix.** [Padding opens it, and a join waits for that](../cold-links.md). That page has the figures and the cost.
- **Still open.** A repair on a link that has lost its window while idle.
- **Tests.** `tests/virtual_time/test_cold_links.py`, `tests/node/core/test_warm_up.py`, the stored scenario `first-keyframe-during-slow-start`, and `test_first_keyframe_on_long_new_links_is_on_time`.
