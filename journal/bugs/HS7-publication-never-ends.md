# HS7, HS10, HS20: HLS does not notice the end of a publication

Found by an independent tester (a model).

**Symptom.** The last 49 pictures were never listed, and the playlist stayed live (HS7). A new viewer got a publication that had ended 45 s
earlier (HS10). A waiting `index.m3u8` was answered after 30 s, with `no_keyframe` (HS20).

**Cause.** Only the next stamp closed a part, and a keepalive counted as progress even without a publisher.

**Fix.** A keepalive without a publisher closes the segment, with the same parts that a later discontinuity would give it. The origin begins a
new segment if the same publisher resumes. After an absence of two target durations, a session starts only with three new segments, and after 15 s the playlist
omits the old ones. The first version did so after any absence. A second tester (a model) showed that this refused every session of a playout with one request for each short clip (RE3).
 `EXT-X-ENDLIST` was rejected, because players would not survive an encoder's restart.

A short last segment used to be a gap for Chromium's player. Listing it stopped that player in 6 of 12 channels (RE5, by the second tester):
all those whose `EXTINF` was under 1 s, even if nothing followed. With the same bytes and an `EXTINF` of 1.2 s, all 12 played. So its playlist lists such a segment with 0.6 target durations.

A series of them still stopped it (LE1, by a third tester, a model). So the segment is a gap, as before, if the same origin continues within 1 s, and that playlist lists it 1 s late.

**Cost.** After a longer absence, a new session waits for three segments at a warm edge too. ffmpeg exits after 15 s without a publisher.

**Test.** `test_last_pictures_of_a_publication_are_listed_and_its_playlist_then_expires` and `test_waiting_request_is_refused_when_the_publisher_leaves` in
`tests/virtual_time/test_hls.py`; `test_end_of_a_publication_lists_the_same_last_pictures_as_a_later_discontinuity` and
`test_new_session_starts_with_an_ended_publication_only_after_a_reconnection` in `tests/node/output/hls/test_segments.py`.
