# How an edge answers HLS requests

## Problem

A full edge with low-latency players gets 10,000 requests a second, and retains 2.6 GB of segments. The relay process decides
every other request, at about 200 µs each.

## Options

Only the last was built.

| option | cost |
| --- | --- |
| the relay process answers through aiohttp | The prototype measured 3,000 parts per CPU second, on the process that also forwards. |
| each worker keeps its own windows | The retention times the number of workers. |
| windows in shared memory | A second allocator, with blocks that outlive a paused publisher, and a check against overwriting. |
| **workers as caching proxies** | One message pair for each resource and worker, through the existing frame store. Blocking reloads, gaps and errors exist once, in the relay process. |

Media playlists have relative URIs, so one text serves all sessions. They are never cached, only coalesced: otherwise a player with
connections to two workers could see the playlist go back.

## Sessions

A worker serves a session under a *lease* of 2 s, of time or of media. The request for the next lease is the only message that a session
causes. It verifies the signature, counts as activity, tells the rendition, and charges one token bucket for all workers.
The bucket counts seconds of media, so a variable bitrate needs no margin.

A player keeps its media playlist's URL for hours, so the URL cannot carry a short expiry. It expires with its session instead, and the
second edge asks the first.

Chromium's player moved to the second edge after two segments in every run that listed one: it takes the last of two equal variants. That
counts each viewer twice for 20 s, and starts a branch at a standby. ffmpeg opens every variant. Neither fails over, so both get a playlist
with one edge. They are recognized by `Range: bytes=0-`, which no script-based player sends.

Chromium's player also failed after an outage of 4 s, with "Unable to seek past gap in buffered ranges", although the missing segments had
`EXT-X-GAP`. A discontinuity avoids that, but edges with different gaps would count differently. A player that never changes its edge can
have them, so those two get a media playlist of their own.
It still hung in 2 of 13 outages: it had stalled, and then got a segment of one part before the hole, which was too little to restart it. That
playlist now lists such a remainder as a gap.
