# M8: a lower capacity ended the most watched channel

**Found by** an independent tester (a model). 300 viewers ended and 100 stayed.

**Cause.** Saved routes were admitted by viewers per kbit/s.

**Fix.** They are admitted by viewers, as the manual says.

**Cost.** One large channel can displace several small ones that have more viewers together.

**Tests.** tests/planning/test_applied_changes.py, tests/end_to_end/test_apply_keeps_most_watched_channel.py.
