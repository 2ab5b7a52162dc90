# FA6, U14: a takeover after a disconnection ended the streams behind a busy trunk

**Found by** an independent tester (a model), on real processes. The main encoders of 8 channels were reset, on a trunk that was 92% full. The backups' GOPs kept 3 streams late until they ended.

**Cause.** The origin skips a replay that some path cannot drain, but learns the paths' spare rates only from the poll during a stall. A disconnection has no stall, so it always replayed.

| option | decision |
| --- | --- |
| Always wait for a keyframe that is due within the 2 s | Not built. Wide paths would freeze for up to 1.7 s, and longer GOPs would keep the bug. |
| Poll every channel with a standby publisher all the time | Not built. The answer needs temporary rate, which is billed. |
| **Treat the disconnection as the start of a stall** | Chosen. The replay waits for the same 0.3 s of polls. |

A replay also had to end only within the 10 s of a late stream. If the next keyframe keeps the 2 s, the replay must now keep them too.
A publisher at the other origin suppressed the poll, in favour of a failover. It no longer does if this origin has a backup encoder.

**Gain.** The script's 8 streams lose no frame and stay open.

**Cost.** After a disconnection, a replay of over 0.3 s starts 0.3 s later.

**Limit.** The replay does not wait if frames are over 0.6 s apart ([XE3](XE3-batched-backup-replays-without-poll.md)), or if the wait would outlast the retained GOP. It is then the backlog of K23.

**Tests.** `test_takeover_after_a_disconnection_*` in `tests/node/core/test_pacing.py`.
