# TL3, LE1, U5: attempts at the open HLS issues

Found by independent testers (models).

## TL3: video stops while its audio continues

Only pictures get stamps, so the audio stays in the open part until it becomes the reference stream after 5 s. A run with stops of 2, 4 and 10 s showed
a worse effect: Chromium's player failed for good at 4 and 10 s, at the segment that had all that audio.

| attempt | playlist | Chromium's player at 4 and 10 s |
| --- | --- | --- |
| the origin stamps audio by its timestamps once a picture is overdue | lists the audio in time | fails |
| **kept:** a segment whose audio outlasts its video by over 2 s is a gap for that player | lists it late, and too short | plays on |

hls.js survived all stops with both. The first attempt would also need a mark for segments without pictures, and stamps on the frames that the origin carries as filler.

A third attempt made the audio the reference stream 1 s after the last picture of motion video. The expected failure then passed, and Chromium showed as many pictures as before at stops of 2 and 4 s, in single runs.
But a stall of the whole source for 1.5 s then gave a false audio keyframe if the audio arrived first, at which viewers would start inside a GOP. It was not kept.
The next attempt should measure that second by the audio's timestamps, and try hls.js and fMP4.

**Test.** `test_segment_whose_audio_outlasts_its_video_is_a_gap_for_chromium` in `tests/node/output/hls/test_segments.py`, and the expected failure in `test_fmp4.py`.

## LE1: a playout of short clips

With GOPs of 2 s, Chromium's player played clips of 3.2, 4.4, 5.0 and 5.6 s. With clips of 2.6 s, whose playlist alternates between a segment and a gap, it failed before its first picture.
The guess was that it started at a gap. A first playlist that starts it at a segment changed nothing: 5 of 5 starts failed either way. Listing the short segments [stops it too](HS7-publication-never-ends.md).

A second attempt varied the entry of the short segment. As a gap, it failed with a duration of 0.001 s, 0.6 s, 1.2 s and 2 s. With its media, these are the pictures of single runs of 36 s:

| clip, and the pause after it | today's gap | media, true duration | media, 1.2 s |
| --- | --- | --- | --- |
| 2.2 s, none | | 788 | 148, then a freeze |
| 2.6 s, none | 0 | 794 | 779 |
| 4.4 s, none | 688 | 846 | |
| 2.6 s, 0.7 s | | 0 | |
| 4.4 s, 0.7 s | 605 | 49, then an error | |

The true duration is best without a pause, but stops a playout with pauses that plays today. So it was not kept. A rule by the length of the pause would need runs with many start times.

The cause of the failed starts is that of [YB2](YB2-YB8-chromium-fails-at-gaps-and-stalls.md): the player needs two consecutive segments with media, which such a playlist never has.

**Test.** The expected failure in `tests/node/output/hls/test_segments.py`. It replaces one with a browser, which was not strict.

## U5: a successor's slow clock

The origins now [report their numbers to each other](U5-PV1-origins-repeat-numbers.md).
