# HS4: a change of origin skips listed segments

Found by an independent tester (a model).

**Symptom.** At a drain of the origin, `ffmpeg -re` lost 3.6 s of pictures that had been listed.

**Cause.** The numbers jump, so a playlist lists only one origin's segments. It changed once the new origin had one segment, although
players fetch up to three segments behind. Segments also stayed available for only 4 s after their listing.

**Fix.** A session's leases carry the segment that it fetched last, whichever worker served it. A reload that does not block gets the former
playlist until the session has that one's last segment, or until the new playlist would lose its first.
ffmpeg requests a segment in advance, and would take it for the new playlist's first. So its playlist changes one segment later.
An edge keeps a segment for its duration and the playlist's after its listing, as RFC 8216 (6.2.2) requires.

| rejected option | reason |
| --- | --- |
| show the former playlist to everybody for 6 s | Players that fetch ahead would run out of media. |
| consecutive numbers of the edge's own | Renditions and edges that joined at different times would disagree. |
| the successor continues its predecessor's numbers | It needs the predecessor, so a failover would still skip. |

**Cost.** An edge keeps 18 to 20 s of each HLS channel instead of 12 to 14 s: 10 MB instead of 7 MB at 4 Mbit/s. Chromium's player and ffmpeg see
the new origin up to 2.5 s later. The numbers still jump, which stops GStreamer (HS11).

**Test.** `tests/virtual_time/test_hls.py::test_real_time_player_skips_no_segment_at_a_switchover` and
`tests/node/output/hls/test_segments.py::test_former_origin_is_listed_until_the_player_has_its_last_segment`.
