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

## 400 channels

With 2,100 viewers of 400 channels, an edge delivered a third of the parts. It then has 12,000 frames, 2,000 new parts and 21,000 requests a second.
The relay process must read and decrypt 200 MB/s, and copy it into a part and into the frame store. By the profile's kernel, libcrypto and `memmove`, that limit is
0.2 core. It took 0.35 core for 80 channels, 60% of it in the interpreter. I expected the work per frame to dominate, but it was 3%. The time went to the
work per part: two `Fetch` messages for each worker, each with a wake-up, the parsing of a query and a budget, and a whole playlist.

All figures are from `python -m benchmarks.hls.capacity` on a shared Intel Xeon, whose speed varied by a third. Single runs unless several values are given.

| change | its gain |
| --- | --- |
| A blocking reload subscribes its worker to the next 25 parts. A playlist reuses the text of its complete segments, a lease the check of its signature, and workers share one copy in the store. | The relay process with 80 channels and 420 viewers: 0.35 to 0.22 core. The four were not measured apart. |
| A worker parses only the resource of a request that is otherwise like the previous one, and reads one TLS record without two failing calls. | 300 viewers of one channel, alternating: 7,353, 9,036 and 5,787 parts per CPU second before, and 9,375, 6,726 and 7,772 after. **That is within the noise.** nginx had 7,853, 8,721 and 10,638. |
| Parts are written into reused blocks with `MADV_DONTFORK`, instead of being joined in the heap. | Steady: 0.61 to 0.59 core, within the noise. In a script with 4 GB of parts, three runs: a fork takes 1 to 2 ms instead of 71 to 94, a part after it 13 to 15 µs instead of 65 to 77, and the child keeps 14 MB instead of 3.9 GB. |
| The read of a session's request counts as a worker's load. | At full size, the workers went from 0.99, 0.63 and 0.06 core to 0.96, 0.47 and 0.18, and in a second run 0.69, 0.49 and 0.29. The parts went from 94.7% to 96.0 and 100%. So it was not the main cause. |
| Sessions that wait for their first playlist do not count in a worker's measured cost. | The first worker had got 1,047 sessions while it was almost idle. It now gets 695 to 823. The parts: 100, 100 and 99.6%. |

With 500 viewers of 400 channels, in alternating runs, the relay process took 0.85, 0.95 and 0.87 core before, and 0.55, 0.48 and 0.99 after the first three changes.
The second run before and the third run after **collapsed**, to a fifth and a quarter of the parts. Their origins, publishers and players shared three CPUs. Those had no idle time
in a like run that I sampled, but I did not trace the two. No run with more CPUs for the load collapsed.

A subscription handles only the case that the next part has media. In any other, and after 1 s without a change, its resources become ordinary requests. So gaps,
errors and timeouts still exist once. **Its cost:** a worker gets up to 25 parts after its last player of the channel has left, and a blocking reload's timeout counts from the previous part.

| rejected | reason |
| --- | --- |
| packaging in the workers | Not built. Each would retain 4 GB, and have its own history and gaps, so a player with two connections could get different playlists. |
| a kernel for the frames without a stamp | Not built. Apart from their copy, they take about a tenth of the process. |
| a worker sends from the frame store, without its copy | Not built. A paused worker or a blocked connection could send overwritten bytes. |
| at most 64 blocks in a history, instead of blocks of 16 KiB | A cold channel took 4.0 to 5.0 ms instead of 5.2 to 6.0, with one copy less that was kept. But two of three cold edges started 10 to 30 ms later. |

**What remains.** The relay process takes 0.57 to 0.76 core, three to four times its limit, and up to 1.0 while 140 sessions start in each second. In that time, its largest items are the
copy into the parts with its page faults (17%), reading and decrypting (16%), and sending parts and playlists (11%). A worker spends a quarter of its time in AES-GCM.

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

## 400 channels against the release

Alternating runs of 2,100 viewers, with 4 CPUs for the edge. **On a quiet host the release delivers the parts too,** so its third came from a slower or shared one.
Beside other load on the edge's CPUs, both versions refuse viewers and shed channels.

| | 9b0c0df9 | 2d35c2f7 |
| --- | --- | --- |
| quiet: parts delivered, % | 100, 99.5, 100 | 100, 100, 99.8 |
| relay process, cores | 0.75, 0.63, 0.56 | 0.56, 0.66, 0.53 |
| p99 after a part's listing, ms | 57, 42, 27 | 16, 22, 16 |
| refused requests | 31, 0, 0 | 0, 0, 0 |
| beside uncontrolled other load: parts delivered, % | 67, 1, 25 | 38, 27, 75 |
