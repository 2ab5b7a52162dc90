# A second change of origin repeats HLS numbers

Found by an independent tester (a model), with random faults on virtual time.

**Symptom.** A part had the frames of the other origin, without a discontinuity. The clocks were exact, and the origin had changed twice within 0.6 s.

**Cause.** An origin that becomes active begins with its retained keyframe, and took its numbers from that frame's arrival. Both origins began with their copies of one keyframe.

**Fix.** The numbers come from the time of the activation. The run then had no violation. Activations under 1 s apart need the [predecessor's report](U5-PV1-origins-repeat-numbers.md), like a slow clock.

**Cost.** None.

**Test.** `test_origin_that_takes_over_within_its_predecessors_first_gop_repeats_no_number` in `tests/node/output/hls/test_segments.py`.
