"""A planned move loses no frame, however the publisher paces its frames."""

import asyncio

import pytest
from msgspec.structs import replace

from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.operator import Operator
from tests.support.recorded_load import create_topology, record_load


@pytest.mark.parametrize("batch_interval_s", [0, 0.21])
async def test_move_to_a_shorter_path_causes_no_gap(tmp_path, batch_interval_s) -> None:
    def get_send_time_s(channel: int, time_s: float) -> float:
        """Each channel begins to batch at another time, after the viewers have started."""
        age_s = time_s - 6 - 0.037 * channel
        return time_s + -age_s % batch_interval_s if batch_interval_s and age_s > 0 else time_s

    topology = create_topology(
        {"a": 2, "p": 2, "q": 2, "b": 1, "d": 1},  # The planners are in a, p and q.
        [
            ("cloud", "a", 5, 0.5),
            ("a", "p", 5, 0.1),
            ("a", "q", 5, 0.1),
            ("a", "b", 100, 0.01),
            ("b", "d", 100, 0.01),
            ("a", "d", 5, 0.9),
        ],
        channel_count=40,
        bitrate_kbps=100,
    )
    # With this bound, the planner prefers the cheap path through b.
    topology = replace(topology, channels=tuple(replace(each, delay_bound_ms=700) for each in topology.channels))
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers(get_send_time_s)
        viewers = []
        for channel in topology.channels:
            viewers.append(load.start_viewer("d-0", channel.name))
            await asyncio.sleep(0.05)
        await asyncio.sleep(8)
        channels = (await cluster.fetch_status("d-0"))["channels"]
        assert sum(each["parents"] == ["b-0"] for each in channels.values()) > len(viewers) / 2
        await Operator("--state-directory", tmp_path / "cluster").run_command("drain", "trunk:b/d")
        await asyncio.sleep(3)
        assert all(viewer.frames for viewer in viewers)
        losses = [loss for viewer in viewers for loss in viewer.gaps + viewer.ends]
        assert not losses, f"{len(losses)} gaps or ends without a fault: {losses}"
