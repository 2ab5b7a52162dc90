# DE4: an unpaced backlog raises floors for its whole size (fixed)

- **Found by** a developer (a model), on 24 edges whose processes shared one CPU for 20 s. The bill rose from 240 to 1,420, and was 720 a minute after the overload.
  Origins' links had most of the rise. This may be the fivefold bill of [K32](K32-site-loss-on-300-nodes.md), whose runs left no histories.
- **Cause.** An origin does not pace a channel without a subscription, so a backlog enters the replay buffer with nearly equal origin times.
  When viewers return, `FloorMonitor` takes it for the link's traffic.
- **Test.** `test_backlog_that_precedes_the_first_viewer_gives_no_floor_for_its_whole_size`.
- **Fix.** A floor counts only the frames since the channel has had a child. It was not repeated in a live run.

**Attempt, not kept.** `_read_bins` omitted the video that arrived at over three times its speed, beyond the burst and jitter that `FramePacer` sends at once.
The test's floor fell from 38 to 7.5 times the rule. In live runs, origins and clients were paused for 5 s, on 4 CPUs beside other load:

| two runs each | mean bill of 40 s | late frames | longest stall, s |
| --- | --- | --- | --- |
| without the change | 759, 551 | 10,551, 3,192 | 14.0, 12.8 |
| with it | 379, 409 | 9,482, 18,667 | 14.9, 18.0 |

A third run with it was saturated before the pause. The resumes may be using the floors' rate, so the change needs a comparison on a quiet host.
