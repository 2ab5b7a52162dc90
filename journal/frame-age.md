# One frame age (K21, Q1, F8, K34, K35, B1, E3)

**Problem.** An edge inferred a frame's age from two wall clocks, subtracted the wait in a catch-up, and ignored jitter. A pair could be
late for 1, 10, 43 or 70 s, or without end, and neither its viewers nor `status` showed it. Clock steps had needed four mechanisms.

## Decision

A frame has its ingest time on the origin's monotonic clock. Each link estimates its clock offset, and nodes sum the offsets along the path.

| option | result |
| --- | --- |
| Each relay adds its own delay to the frame. | Not built: relays forward runs of frames without a copy. |
| The offset is a field of `Grant` and `PathNotice`. | Not built: a notice follows the frames of the same read, and a buffer can hold two origins' frames. `ClockNotice` is keyed by sequence number and sent at once. |
| A ping when a link connects | The sample is old by the first request. Two tests whose delay changes in between ended streams. |
| **A ping ahead of the first request** | Its answer precedes the grant, so it costs no round trip. |
| A fixed hold before the end of lateness | Not built: it would delay joins after every repair. Only a relapse within 0.5 s is held (`UNSTABLE`). |

Deleted: `liveness`, `clock_steps`, `standing_backlog`, and the four rules that abandoned a backlog. Kept, because the age does not replace them:
`expiry_history` (about frames that the edge never had), `stale_frames` (protects other channels' tokens), `missed_failovers` (repeated content), and
`note_slow_path` (says that losses will continue). The node's source did not shrink: 798 lines were added and 778 deleted.

## Measurements

| | before | after |
| --- | ---: | ---: |
| CPU time of a feed for one steady frame, three alternating runs on a busy machine | 6.3, 10.0, 7.7 µs | 3.3, 3.0, 2.5 µs |
| bytes of a link's frame header | 33 | 41 |
| failed runs of 100 outages of about 1 s, with batches of 1 to 5 frames | 6 | 6 |
| the same with a step of -0.7 s of the origin's wall clock (K35) | 22 | 6 |
| both, once an old backlog no longer counts as a publisher's burst | | 0 |
| failed seeds of `relaytree search`, 61000 to 61039 | 12 | 14 |

The sizing already allowed 48 bytes for a header, so reservations are unchanged. The search shows no gain: most failures are changes of origin, and
the former checker had no rule for silent lateness. Seeds 61013 and 61030 newly fail, each by one keyframe, of 463 and 402 ms.

A rule that dropped any backlog whose first frame was late gained nothing: the backlog had been classified as a burst.

**Defects that the shifted random draws exposed.** Each was fixed in the node.

| symptom | cause |
| --- | --- |
| a gap 2.4 s after a cut | A replay that preceded the first live frame started no outage, so it extended the deadline. |
| a stream ended although rate had become free | The retry interval returned to 0.4 s in the stream's last 0.2 s. |
| two gaps for one outage | One late frame lay between two holes. |
| nine channels shed for a full ingress, behind two slow links | The variation from whole segments counted as evidence. |
| without planners, a viewer never returned | A repair that a queue had ended did not count as shed, so its retry had no failure spare. |

**Costs.** Behind a link that can never drain a backlog, viewers are now late, and new ones refused, for 10 s instead of 1 s. Without planners,
and after a takeover, a stream that is late for 10 s now ends. After a failover, an edge without the former origin's frames refuses a resume for up to 2.5 s (E3).

## What cannot be removed

- **K21, Q1.** A link with spare rate s needs b / s for an unannounced excess of b bits, and no finite reservation bounds b. Without a fault no frame may be
  dropped, so the frames are late. That is now announced, refused and bounded. The aligned keyframes are listed under K22.
- **K34.** Jitter cannot be known before it has delayed a frame, so the first late frames cannot be refused.
- **F8.** A takeover after a stall waits for the next keyframe if the narrowest path cannot drain the GOP in time; the stall's speculative request has measured that path.
  A disconnection gives no such measurement. Waiting for one would freeze every viewer for 0.6 s, so it replays, and streams behind a full link can end. This is a choice, listed under K23.
- **B1.** An edge that is partitioned with the former origin cannot tell a failover from an outage of the planners, during which it must keep serving (promise 3).
  It cannot know the new sequence numbers before the heal, so its gap marker cannot come earlier. If the next keyframe is over 2 s away, a player either freezes for longer or repeats frames.
- **Asymmetry.** Without synchronized clocks, only the sum of the two directions' delays is observable. A change after the first ping is measured correctly until the allowance for drift absorbs it.

**Still open.** K26: its late `end` comes from a second round of shedding, and not from a wrong age.
