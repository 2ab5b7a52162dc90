"""Earlier cuts of idle trunks must not keep a repair from a working trunk."""

import asyncio

import pytest

from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.recorded_load import create_topology, record_load

TRANSIT_PRICES = {"b": 0.1, "c": 0.2, "e": 0.3, "f": 0.4}  # Each of these sites joins a to d.
IDLE_TRUNKS = (("c", "d"), ("f", "d"))


@pytest.mark.parametrize("cut_age_s", [0.5, 10])
async def test_repair_avoids_trunks_that_were_cut_while_idle(tmp_path, cut_age_s) -> None:
    trunks = [("cloud", "a", 5, 0.5), ("a", "p", 5, 0.1), ("a", "q", 5, 0.1)]  # The planners are in a, p and q.
    trunks += [(*pair, 22, price) for site, price in TRANSIT_PRICES.items() for pair in (("a", site), (site, "d"))]
    topology = create_topology(dict.fromkeys(["a", "p", "q", *TRANSIT_PRICES, "d"], 2), trunks)
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewers = load.start_viewers("d-0")
        await asyncio.sleep(4)
        await cluster.set_network_faults(NetworkFaults(cut_trunks=IDLE_TRUNKS))
        await asyncio.sleep(cut_age_s)
        await cluster.set_network_faults(NetworkFaults(cut_trunks=(*IDLE_TRUNKS, ("b", "d"))))
        await asyncio.sleep(4)
        assert all(viewer.frames for viewer in viewers)
        ends = [end for viewer in viewers for end in viewer.ends]
        assert not ends, f"{len(ends)} streams ended; the first: {ends[0]}"
