# XB1: a placeholder changes a listed segment

Found by an independent tester (a model).

**Symptom.** After a publisher's absence of over 15 s, the first low-latency playlist listed the previous publication's last segment again, as a gap with another date.

**Cause.** The [fix of HS10](HS7-publication-never-ends.md) begins a new window although the numbers continue, and the placeholder takes the number before the window's first.

**Fix.** If the edge has a segment with that number, the playlist waits for the new window's first segment, and needs no placeholder.

**Cost.** A player that has outlasted the 503 of that absence resumes up to one segment later.

**Test.** `test_next_publication_lists_no_segment_of_the_previous_one_as_a_gap` in `tests/node/output/hls/test_segments.py`.
