# TL1, TL4: an HLS part cuts a picture or loses audio

Found by an independent tester (a model).

| ID | symptom | cause | fix |
| --- | --- | --- | --- |
| TL1 | With RTP or GStreamer's HTTP sink, up to 425 of 550 pictures of fMP4 were corrupt, and hls.js stopped on MPEG-TS too. | If a picture's end arrived together with the next picture, it began that one's frame, and so possibly the next part. | The end is a frame of its own. |
| TL4 | A seventh of the audio was missing from fMP4, and segments got 404, if a PES packet spanned three parts. | The muxer got only one earlier part, and its parser followed false sync words in the leading remainder. | It gets the parts back to the packet's start, and the parser begins at a header with the track's format. |

**Cost.** For such publishers, up to one more frame header for each picture.

**Test.** `test_picture_whose_end_arrives_with_the_next_one_is_whole` and `test_audio_whose_pes_packets_span_three_parts_is_complete` in `tests/node/output/hls/test_fmp4.py`.
