# F8: simultaneous takeovers by backup encoders give gaps

Found by an independent tester (a model). Twenty backups took over 1.3 s after their keyframes, and viewers got gap markers.

**Cause.** The retained GOPs exceeded the envelopes, were demoted, and expired before the budget for temporary rate had carried them.

**Fix.** They wait at the origin; see [F1](F1-publisher-backlog-loses-frames.md). **Cost.** The channels are late until they have caught up.

**Test.** `test_pacing.py::test_backlogs_of_all_channels_at_once_lose_no_frame`.
