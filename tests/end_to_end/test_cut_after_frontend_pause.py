"""A past pause of one frontend must not delay the repair of a cut."""

import asyncio
import itertools
import signal

from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.recorded_load import create_topology, record_load


async def test_cut_that_requires_a_tunnel_is_repaired_after_a_frontend_pause(tmp_path) -> None:
    ring = ["p", "q", "r", "t0", "t1"]  # The frontends are in p, q and r.
    trunks = [(*pair, 5, 0.1) for pair in itertools.pairwise([*ring, "p"])]
    topology = create_topology(dict.fromkeys(ring, 2), [("cloud", "p", 5, 0.5), *trunks], channel_count=6)
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewers = load.start_viewers("t1-0")
        await asyncio.sleep(4)
        cluster.signal_process("frontend-2", signal.SIGSTOP)
        await asyncio.sleep(2.5)
        cluster.signal_process("frontend-2", signal.SIGCONT)
        await asyncio.sleep(2.1)
        # The trunk p/t1 also carries the control connections of t1, which then requires a tunnel through t0.
        await cluster.set_network_faults(NetworkFaults(cut_trunks=tuple((site, "t1") for site in "pqr")))
        await asyncio.sleep(4)
        assert all(viewer.frames for viewer in viewers)
        ends = [end for viewer in viewers for end in viewer.ends]
        assert not ends, f"{len(ends)} streams ended; the first: {ends[0]}"
