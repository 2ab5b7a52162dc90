# The history of a cold edge

## Problem

Chromium's player failed on the prototype's live playlists of under three segments. A cold edge has only the frames since the
latest keyframe, and needs 4 to 6 s for the rest.

A longer replay buffer would cost every node 2.7 times its memory, for every channel. A copy from a peer over HTTP would bypass the
reservations. So the origin retains the segments, and sends them down the tree at the priority of a keyframe replay.

## Steps

The time from the request to the multivariant playlist, on virtual time: 2.9 Mbit/s, segments of 2 s, three hops with 13 to 27 Mbit/s reserved.

| version | time |
| --- | ---: |
| one request, not repeated | 4.7 s |
| repeated at a new parent, from the next block | 1.8 s |
| one transfer for each node, whose request replaces the previous one; the newest segment first | 0.8 s |

The first version assumed that a path lasts for the transfer. But a join begins at a standby, and moves to its primary parent after 0.5 s. The
second sent the blocks twice on the first link, because the transfer for the former child continued.

The third sends the stamps of all segments and the newest segment first. A request for an older segment waits for its bytes.

A session that came from a crashed edge then still waited 1.1 s for its first playlist, because that waited for the newest segment. So the
*outline*, which has only the stamps, is now a section of its own, and such a session is answered from it. A new session still waits for the
newest segment: if that takes over 1.5 s, the older ones would be too late for a player that has been promised them.

## The rate

A player in `test_cold_edges_start_from_the_origins_history_and_serve_the_publishers_bytes` waited 0.583 to 0.600 s for older segments, by x264's thread count, against a limit of 0.6 s.
The planner's grants showed why. Its ten free branches were those of the *median* channel, so a channel of 2.9 Mbit/s beside small ones got 2.6 Mbit/s above its lease.
And only the origin requested rate for the whole history. Each relay requested it once blocks had queued there.

The test's clip with 11 threads, on virtual time. Each step includes the earlier ones, and the limit for the first answer is 1 s.

| step | slowest first answer | longest wait |
| --- | ---: | ---: |
| none | 0.75 s | 0.585 s |
| ten branches of the largest channel; the answer waits for the whole history | 1.05 s | 0.21 s |
| a relay requests rate for the blocks that it awaits | 1.05 s; the mean falls from 1.00 s to 0.89 s | 0.21 s |
| the answer waits for twice as many segments as are pending | 0.91 s | 0.21 s |
| **it waits for two segments** | 0.75 s | 0.20 s |

With GOPs of 6 s, ffmpeg then had its segments after 1.8 to 2.6 s. So a channel counts as larger by its keyframe interval, up to three times, and that takes under 2 s.

The budget limits the rate of replays, not their volume. The bill rises only while viewers request more than the former budget, by at most ten such branches.

## Not done

- The planner's budget for keyframe replays still limits the rate in a small cluster. The budget for resumes is ten times larger, but the two share one
  debt, so histories would then leave nothing for joins of `stream.ts`.
- Only the origin answers. A warm edge on the path could, if it kept the stamps beside its parts.
