"""A ring is cut once, and control connections across the cut fail with it. The other direction is idle."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator
from pathlib import Path

from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.recorded_load import RecordedLoad, ViewerHistory, create_topology, record_load

FRONTEND_SITES = ("p", "q", "r")  # The local cluster takes the first three of the largest sites.


@contextlib.asynccontextmanager
async def cut_ring(
    directory: Path, site_count: int, delay_ms: float
) -> AsyncIterator[tuple[RecordedLoad, list[ViewerHistory]]]:
    """Cut the last trunk of the ring p, q, r, t1, ..., t`site_count`, p. The origin feeds p.

    Only t1 reaches a frontend directly, so tN requires a tunnel of N - 1 hops.
    """
    sites = [f"t{index + 1}" for index in range(site_count)]
    ring = [*FRONTEND_SITES, *sites]
    trunks = [(*pair, delay_ms, 0.1) for pair in itertools.pairwise([*ring, "p"])]
    topology = create_topology(dict.fromkeys(ring, 2), [("cloud", "p", 5, 0.5), *trunks], channel_count=2)
    async with (
        start_cluster(topology, directory / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewers = load.start_viewers(*(f"{site}-0" for site in sites))
        await asyncio.sleep(4)
        assert all(viewer.frames for viewer in viewers)
        cuts = set(itertools.product(FRONTEND_SITES, sites)) - {("r", "t1")}
        await cluster.set_network_faults(NetworkFaults(cut_trunks=tuple(cuts)))
        yield load, viewers


async def test_site_beyond_the_hop_limit_does_not_block_the_repair_of_others(tmp_path) -> None:
    async with cut_ring(tmp_path, 6, 5) as (load, viewers):
        await asyncio.sleep(20)
        silent_edges = {viewer.edge for viewer in viewers if load.get_time_s() - viewer.frames[-1].time_s > 2}
        assert not silent_edges - {"t6-0"}, f"20 s after the cut, {sorted(silent_edges)} have no frames"


async def test_streams_survive_a_cut_that_requires_a_tunnel_of_three_hops(tmp_path) -> None:
    async with cut_ring(tmp_path, 4, 14) as (_, viewers):
        await asyncio.sleep(5)
        ends = [end for viewer in viewers for end in viewer.ends]
        assert not ends, f"{len(ends)} streams ended; the first: {ends[0]}"


async def test_streams_survive_a_cut_that_requires_a_tunnel_of_five_hops(tmp_path) -> None:
    async with cut_ring(tmp_path, 6, 5) as (_, viewers):
        await asyncio.sleep(10)
        assert [end for viewer in viewers for end in viewer.ends] == []
        assert "tunnel_opened" in (tmp_path / "cluster/logs/t6-0.log").read_text()
