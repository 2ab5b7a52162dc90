# IG2: an encoder without video displaces a healthy one (also IG3, IG12, TL6)

Found by an independent tester (a model).

**Symptom.** A main encoder that reconnected with only audio took the channel for good. So did a backup whose video had stopped, at one
stall of the main. A stream that began inside a GOP took over 1.8 s before its first picture.

**Cause.** Each segmenter decided alone which frames count. Before its first picture, and 5 s after its last, it took audio for a radio
program.

**Fix.** The channel decides, in `ChannelInput.classify_segment`. While any publisher has recently sent motion video, only decodable
pictures count, and the existing rules of takeover follow from that. Origins report `has_video` to the planner and to each other, and audio
counts as stalled while the other origin has pictures.

Judging only by the PMT was rejected: radio encoders list video that they never send, and encoders without input can omit it. The first
version had two regressions, which a second tester found. An inactive origin never offered a publisher whose video had stopped, so the audio
had no failover (RC2). And a backup's slate displaced radio with slides (RC4); a published radio stream now always counts.

**Cost.** One report field, and a changed message between origins. Where a channel has a standby, a change from television to radio omits up
to 5 s of audio. An encoder that is active from its start and lists no video is taken for radio.

**Test.** `tests/node/ingest/test_television_takeover.py`, and the tests of pictures in `tests/planning/test_origin_failover.py`
