# K24: a handover delivered a GOP late (partly open)

Found by the project's own runs. A reading of the code added the scene cut.

**Cause.** The successor predicted its keyframe from one interval, or from the declared one. An acceptance never expired. A handover that
ended over 0.5 s before its keyframe replayed the whole previous GOP.

**Fix.** The prediction uses the shortest of the latest full intervals, and waits after a scene cut or without a measurement. The lead is 0.6 s, an
acceptance lasts 0.5 s, and the successor waits up to 1.1 s for its keyframe. In 32 handovers of ffmpeg streams, the pause was 0.93 to 1.38 s, with no gap.

**Cost.** The pause was 0.1 s longer, so the lead is 0.5 s again ([Q3](Q3-handover-pause-grew.md)).

**Open.** Epochs that take longer than the lead, or a scene cut in the pause, still cause a replay. Waiting instead would stall for over 2 s.
A full fix needs the trees of both origins at once.

**Tests.** `tests/node/ingest/test_origin_readiness.py::test_handover_*`, with the open part as an expected failure.
