# HL1: the second edge's first playlist took over 1 s

**How it showed.** After less scene headroom was reserved, a session from a crashed edge waited 1.2 s for its playlist. The headroom was
first taken for the cause. A trace showed that the 1.2 s was the timeout for the outline, after which the playlist had no older segments.

**Cause.** The outline kept the first 1,880 bytes of every part, although only a keyframe's are used, so it grew with the shorter
parts. It also shared a block of 64 KiB with the media that follows, and each relay forwards whole blocks. At a spare rate of 2 Mbit/s,
each of the four hops took 0.25 s.

**Fix.** The outline keeps those bytes only for keyframes, and blocks have 16 KiB. No reservation or budget has changed. The two
were measured only together.

Virtual time, 450 kbit/s, twelve instants of the crash within a GOP; the time from the crash to the playlist:

| | shortest | median | longest |
| --- | ---: | ---: | ---: |
| before | 0.82 s | 1.01 s | 1.25 s |
| after | 0.17 s | 0.37 s | 0.54 s |

What remains is mostly the replay from the latest keyframe.

**Test.** `tests/virtual_time/test_hls.py`. Both bounds are 1 s again.
