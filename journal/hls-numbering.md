# Who numbers HLS segments, and how the numbers travel

## Problem

A playlist needs consecutive media sequence numbers, and a discontinuity sequence number that rises by one at each tag. A
player can continue at another edge only if both agree there. A cold edge cannot count earlier keyframes, so the origin must
number. A restarted or newly active origin knows nothing of its predecessor.

## Carrying the numbers

| option | result |
| --- | --- |
| a null packet in the payload, as in the prototype | Viewers of `stream.ts` and of records would get other bytes than before. |
| 16 bytes in every link header | Every channel pays, also without MPEG-TS: 3.8 kbit/s at 30 frames/s. |
| a control message for each part | Relays would leave their steady path 2.5 times a second for each channel. Repairs and replays would need their own copy. |
| **a trailer on the first frame of each part, marked by the record kind** | Relays see an ordinary frame. About 0.7 kbit/s for each MPEG-TS channel, which its meter counts. An edge copies those frames once more to remove it. |

## Numbers after a change of origin

These were compared on paper; only the last was built.

| option | why not |
| --- | --- |
| lock the index to the wall clock, one for each 2 s | GOPs of 1.92 or 2.002 s drift against it, and need cuts inside GOPs. It gives no discontinuity number. |
| the standby origin learns the active one's numbers | In a partition both origins continue, and give one number to different bytes. A restart without a standby still needs another rule. |
| each edge renumbers | A cold edge disagrees with a warm one. |
| start at the frame's sequence number | It exceeds 2^53, which JavaScript cannot hold. |
| **start both counters at the wall clock, in half seconds** | The numbers jump, so an edge begins a new playlist. It needs that anyway after a long outage. |

Two details make the jump playable. A reload that does not block gets the former playlist until the new one has a segment, so
that no player loses the last segment. And hls.js answers a playlist with only parts with `levelEmptyError`, so such a playlist
begins with one `EXT-X-GAP` segment.

## Renditions

Renditions arrive over separate requests, with any skew. They share a timeline, found by their timestamps, on which the first
to reach a keyframe decides whether it begins a segment. The first version recorded only the boundaries. A rendition that
lagged then added a boundary that the leader had passed, and three of its segments were misaligned in a test. The timeline now
also records the last keyframe that was declined.

A rule of "the first keyframe after 1.25 s" cuts inside a GOP after each early scene change. The rule in use cuts when the longest
recent keyframe interval would not fit any more.
