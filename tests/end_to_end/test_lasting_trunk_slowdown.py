"""Streams that have left a slow trunk are not disturbed again while it stays slow."""

import asyncio

from msgspec.structs import replace

from tests.support.data_proxy import start_proxied_cluster
from tests.support.recorded_load import RecordedLoad, ViewerHistory, create_topology, record_load

# The origin feeds b through a, or directly at a higher price.
ORIGIN_TRUNKS = [("cloud", "a", 5, 0.5), ("cloud", "b", 5, 0.9)]
RECOVERY_DURATION_S = 8  # Four times the promised 2 s.
OBSERVATION_DURATION_S = 62  # It has two full plans.


async def assert_no_later_loss(load: RecordedLoad, viewers: list[ViewerHistory]) -> None:
    fault_time_s = load.get_time_s()
    await asyncio.sleep(RECOVERY_DURATION_S)
    for viewer in viewers:
        viewer.frames, viewer.gaps, viewer.ends = [], [], []
    await asyncio.sleep(OBSERVATION_DURATION_S)
    assert all(viewer.frames for viewer in viewers)
    losses = sorted(loss for viewer in viewers for loss in viewer.gaps + viewer.ends)
    late_times_s = [round(frame.time_s) for viewer in viewers for frame in viewer.frames if frame.delay_s > 0.4]
    assert not losses and not late_times_s, (
        f"the fault began at t={fault_time_s:.0f} s; {len(late_times_s)} frames took over 400 ms, "
        f"at t={sorted(set(late_times_s))} s; {len(losses)} gaps or ends: {losses}"
    )


async def test_no_stream_moves_onto_a_trunk_whose_delay_has_risen(tmp_path) -> None:
    def is_trunk(sender: str, receiver: str) -> bool:
        return {sender[:2], receiver[:2]} == {"a-", "b-"}

    topology = create_topology({"a": 2, "b": 2}, [*ORIGIN_TRUNKS, ("a", "b", 60, 0.1)], channel_count=2)
    topology = replace(topology, channels=tuple(replace(each, delay_bound_ms=160) for each in topology.channels))
    async with (
        start_proxied_cluster(topology, tmp_path) as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        cluster.get_delay_s = lambda *names: 0.06 * is_trunk(*names)
        await load.start_publishers()
        viewers = load.start_viewers("a-0", "a-1", "b-0", "b-1")
        await asyncio.sleep(6)
        cluster.get_delay_s = lambda *names: 0.17 * is_trunk(*names)
        await assert_no_later_loss(load, viewers)
