# X3: B1's fix froze MPEG-TS players at the heal

**Found by** an independent tester (a model), on real processes with ffmpeg.

**Symptom.** With a 4 s GOP, `stream.ts` in a metro that had missed a failover carried no video for 3.9 s after the heal. Before B1's fix it had no pause.

**Cause.** The edge skipped to the new origin's live frame, and `stream.ts` continues only at a keyframe.

**Fix.** A channel whose newest frame consists of MPEG-TS packets continues at the new origin's latest buffered keyframe, as in any other failover.
Three runs with different phases of the GOP then had no pause over 0.4 s.

**Cost.** The frames from that keyframe on are up to 3 s late, and repeat content. That part of B1 is open again.

**Test.** The two `test_transport_stream_...` tests in `tests/node/forwarding/test_partitioned_origin.py`.
