# K37: a publisher that closes at once loses its last frames

Found by the project's own runs. aiohttp cancels a handler when its connection closes, and discards the unread body.

**Fix.** For a publisher's request, the loss of the connection ends the body, and takes effect when the handler has finished.
**Cost.** This uses private attributes of aiohttp. A publisher that is killed inside a record is now logged as rejected.

**Second fix.** A new publisher's other videos began at the reference stream's first keyframe, so the previous publisher's viewers decoded them against the
wrong pictures. The segmenter now discards each video up to its own first keyframe.

**Open.** At a join or a takeover, an open GOP can give decode errors, and the other programs of a multiplex start at the reference stream's keyframe.

**Attempt.** A prototype of a filter for each viewer blanked the pictures before a video's keyframe, and those with an earlier PTS. ffmpeg 5.1 decoded three joins
of each stream. It showed the same pictures with and without the filter, all of them correct, so the filter was not added to the edge's shared output.

| stream | error messages | with the filter |
| --- | --- | --- |
| open GOP, H.264 | 1 (`mmco: unref short failure`) | 1 |
| open GOP, H.265 or MPEG-2 | 0 | 0 |
| second program, H.264 | 44 to 142 | 0 |

**Third fix.** That attempt measured joins, but a takeover is worse: the decoder has another stream's pictures. ffmpeg 5.1 decoded three splices into an open GOP of 24 pictures for each codec, with equal results.

| codec | wrong pictures | without the leading pictures | with the keyframe marked as BLA |
| --- | --- | --- | --- |
| H.265, whose GOPs x265 leaves open by default | 20 | 18 | **0** |
| MPEG-2 | 2 | 0 | |
| H.264 | 0 | 0 | |

So a publisher that takes over now changes the NAL unit type of its first H.265 keyframe from CRA to BLA, in place. A failover on virtual time then has no wrong picture, instead of 17.
A new request is left unchanged, because it may continue the previous one's stream. Removing the leading pictures of MPEG-2 would break the continuity counters of all later packets, and was not built.

**Cost.** If both encoders send the same stream, the leading pictures of that one GOP are skipped.

**Tests.** `tests/node/ingest/test_publisher_close.py`, `test_start_points.py`, and `tests/virtual_time/test_open_gop_takeover.py`.
