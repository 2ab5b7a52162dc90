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

**Test.** `test_segment_whose_audio_outlasts_its_video_is_a_gap_for_chromium` in `tests/node/output/hls/test_segments.py`, and the expected failure in `test_fmp4.py`.

## LE1: a playout of short clips

With GOPs of 2 s, Chromium's player played clips of 3.2, 4.4, 5.0 and 5.6 s. With clips of 2.6 s, whose playlist alternates between a segment and a gap, it failed before its first picture.
The guess was that it started at a gap. A first playlist that starts it at a segment changed nothing: 5 of 5 starts failed either way. Listing the short segments [stops it too](HS7-publication-never-ends.md).

**Test.** The expected failure in `tests/end_to_end/test_hls_playout.py`.

## U5: a successor's slow clock

Not attempted in code. The numbers must stay below 2^31, so they have no room for an epoch, and the planners' clocks differ too. The [other options](../hls-numbering.md) need the predecessor.
