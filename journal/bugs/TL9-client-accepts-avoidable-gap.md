# TL9: `follow_channel` lost frames at a short pause of its edge

**Finder.** An independent tester (a model).

**Symptom.** A pause of 1.05 to 1.6 s gave a gap of 32 to 49 frames that other edges still had. A longer pause gave none.

**Cause.** The client cancelled its request to the next edge at any record of the resumed one, also at a gap marker.

**Fix.** A gap within 0.5 s after a silence waits for the next edge, until 0.9 s after the silence was detected.
The first version waited 1 s from the gap, which a second tester showed to stall a viewer for 2.6 s (LE2). The client moves if that stream begins without a gap.

**Cost.** If no other edge answers, such a gap and the frames behind it are yielded up to 0.9 s later.

**Test.** `test_gap_after_a_pause_is_yielded_only_if_the_next_edge_lacks_its_frames`, `test_silence_counts_toward_the_wait_for_a_gaps_frames`.
