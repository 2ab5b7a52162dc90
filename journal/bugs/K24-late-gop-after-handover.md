# K24: a handover delivered a GOP late

Found by the project's own runs. A reading of the code added the scene cut.

**Cause.** The successor accepts a handover 0.9 s before its keyframe, which leaves 0.5 s for two epochs. It predicted that keyframe from one interval, and
the active origin stopped whenever the first epoch arrived. With planners 200 ms from the origins, a drain delivered frames after 0.6 s.

**Fix.** The prediction uses the shortest of the latest full intervals, and waits after a scene cut. While a handover is offered, the active origin polls that
prediction (`keyframe_polls`), which also tells it how long the first epoch took. If too little time is left for an equally slow second epoch, it keeps publishing, and
stops before a later keyframe (`handover_deferrals`). It does not stop without a leader. The same drain then had a delay of at most 0.02 s.

**Cost.** One new request between origins. After a first epoch of over 0.15 s, a change takes one GOP longer, and its pause follows the epoch's latency: 1.2 s in that
drain instead of 1.0 s, and at most 1.35 s. A longer lead for all handovers was undone ([Q3](Q3-handover-pause-grew.md)).

**Open.** The second epoch lies in the pause. If it takes over about 0.5 s and 0.3 s longer than the first, or over about 0.95 s, it misses the keyframe.
A scene cut in the pause has the same effect. Then only a replay or a stall of over 2 s is possible, and the stall was [measured and rejected](../origin-failover.md).
A full fix needs the trees of both origins at once. Origins that cannot reach each other, or one of release 679ea37, defer nothing.

**Tests.** `tests/end_to_end/test_handover_with_slow_epochs.py`, `tests/node/forwarding/test_handover_deferrals.py`, and
`tests/node/ingest/test_origin_readiness.py::test_handover_*`, with the open part as an expected failure.

**Closed** by [a change of origin without an epoch in its pause](../origin-switchover.md).
