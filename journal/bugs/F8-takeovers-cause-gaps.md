# F8: simultaneous takeovers by backup encoders give gaps

Found by an independent tester (a model). Twenty backups took over 1.3 s after their keyframes, and viewers got gap markers.

**Cause.** The retained GOPs exceeded the envelopes, were demoted, and expired before the budget for temporary rate had carried them.

**Fix.** They wait at the origin; see [F1](F1-publisher-backlog-loses-frames.md). **Cost.** The channels are late until they have caught up.

**Second fix.** A full link abandoned the GOP, which ended its streams. Keepalives now mark a takeover, and its backlog is kept while no frame has waited 3 s
(`test_pacing.py::test_takeover_behind_a_full_link_ends_no_stream`). Those viewers stay late instead: for up to 43 s with a GOP of 1.3 s and 3% spare.
On real processes, behind a trunk with 6% spare, the stream had ended after 1.5 s. Now it is 1.1 s late at first, and 0.5 s after 14 s.

**Open.** Behind a full link, a takeover cannot start at the latest keyframe, lose no frame and be live within 2 s. A GOP of 1.3 s at 2 Mbit/s is 2.6 Mbit.
The bucket (0.7 Mbit), the bound (0.8 Mbit) and 2 s of 10% spare (0.4 Mbit) cover 1.9. Since [Q1](Q1-full-link-delays-all-viewers.md), other paths are not affected.

**Test.** `test_pacing.py::test_backlogs_of_all_channels_at_once_lose_no_frame`.
