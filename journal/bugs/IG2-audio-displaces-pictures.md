# IG2: an encoder without video displaces a healthy one (also IG3, IG12, TL6)

Found by an independent tester (a model).

**Symptom.** A main encoder that reconnected with only audio took the channel for good. So did a backup whose video had stopped, at one
stall of the main. A stream that began inside a GOP took over 1.8 s before its first picture.

**Cause.** Each segmenter decided alone which frames count. Before its first picture, and 5 s after its last, it took audio for a radio
program.

**Fix.** The channel decides, in `ChannelInput.classify_segment`. While any publisher has recently sent motion video, only decodable
pictures count, and the existing rules of takeover follow from that. Origins report `has_video`, and the planner takes audio for stalled
while the other origin has pictures. An inactive origin does not offer a publisher whose video has stopped.

Judging by the PMT was rejected: radio encoders list video that they never send, and encoders without input can omit it.

**Cost.** One report field. A backup *origin* whose encoder has never had video cannot tell television from radio, so it still takes over at
a stall. It yields 1.2 s after the pictures return, with a second gap marker. Declining that failover would end the streams after 1.6 s
instead. Where a channel has a standby, a change from television to radio omits up to 5 s of audio.

**Test.** `tests/node/ingest/test_television_takeover.py`, and `test_origin_without_pictures_yields_to_one_with_pictures` in
`tests/planning/test_origin_failover.py`
