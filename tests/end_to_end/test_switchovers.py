"""Every tree is reversed again and again by price changes, without any fault."""

import asyncio
import itertools
import signal
import tempfile
import time
from pathlib import Path

import numpy as np

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.faults.targets import find_planner
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.run import ActiveRun
from tests.support.cluster import assert_passed, run_scenario
from tests.support.waiting import wait_until

EDGE_COUNT, CHANNEL_COUNT = 5, 4
# The number of reversals depends on the machine, because the planner previews each price change.
DURATION_S, REVERSAL_TIMEOUT_S, MIN_REVERSAL_COUNT = 28, 8, 4
EDGES = range(1, EDGE_COUNT + 1)  # Node and site indexes; 0 is the origin.
FRONTEND_PAUSE_S = 0.4


def create_topology(chain: list[int]) -> Topology:
    """Return one-node sites whose only cheap trunks lead from the origin along `chain`."""
    cheap_trunks = set(itertools.pairwise([0, *chain]))
    return Topology(
        sites=tuple(Site(f"site-{index}", 0.5, 0.01) for index in (0, *EDGES)),
        nodes=(Node("origin", 0, "origin", 400), *(Node(f"edge-{index}", index, "edge", 200) for index in EDGES)),
        trunks=tuple(
            Trunk(source, target, 2 + (source + target) % 4, 0.1 if (source, target) in cheap_trunks else 10, 200)
            for source in (0, *EDGES)
            for target in EDGES
            if source != target
        ),
        channels=tuple(Channel(f"channel-{index}", 0, 400 * (index + 1), 30, 1, 6) for index in range(CHANNEL_COUNT)),
    )


def encode_topology(topology: Topology) -> dict[str, str]:
    with tempfile.TemporaryDirectory() as directory:
        write_scenario(Scenario(topology, np.empty(0, DEMAND_DTYPE)), Path(directory))
        return {path.name: path.read_text() for path in Path(directory).glob("*.csv")}


async def test_every_tree_is_reversed_repeatedly_with_late_adopters(tmp_path):
    chains = [list(EDGES), list(reversed(EDGES))]
    topology = create_topology(chains[0])
    reversal_times_s = []

    async def reverse_trees(run: ActiveRun) -> None:
        cluster = run.cluster

        async def is_chain_in_use(chain: list[int]) -> bool:
            names = [topology.nodes[node].name for node in (0, *chain)]
            statuses = await cluster.fetch_statuses(names)
            return all(
                [channel["parents"] for channel in statuses[child]["channels"].values()] == [[parent]] * CHANNEL_COUNT
                for parent, child in itertools.pairwise(names)
            )

        while time.time() < run.end_time_s - REVERSAL_TIMEOUT_S:
            index = len(reversal_times_s) + 1
            url = f"{cluster.urls[await find_planner(cluster, 'leader')]}/v1/topology"
            request = cluster.session.put(url, json=encode_topology(create_topology(chains[index % 2])))
            async with request as response:
                assert response.ok, await response.text()
            # The nodes that are connected to both paused frontends adopt the following epochs late.
            frontends = [f"frontend-{(index + offset) % 3 + 1}" for offset in range(2)]
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for name in frontends:
                    cluster.signal_process(name, signal_number)
                await asyncio.sleep(FRONTEND_PAUSE_S * (signal_number == signal.SIGSTOP))
            await wait_until(lambda index=index: is_chain_in_use(chains[index % 2]))
            reversal_times_s.append(time.time())

    demand = np.array([(0, channel, edge, 1) for channel in range(CHANNEL_COUNT) for edge in EDGES], DEMAND_DTYPE)
    # With the hop margin of a shared host, the planner would shorten the chain.
    planner_settings = PlannerSettings(full_plan_interval_s=0.3, max_moved_fraction=1)
    settings = ClusterSettings(planner=planner_settings)
    report = await run_scenario(Scenario(topology, demand), tmp_path, DURATION_S, reverse_trees, cluster=settings)
    assert_passed(report)
    assert (report.gap_frame_count, report.retry_count) == (0, 0)
    assert len(reversal_times_s) >= MIN_REVERSAL_COUNT
    assert report.moved_branch_count >= len(reversal_times_s) * CHANNEL_COUNT * (EDGE_COUNT - 1)
    adoption_times_s = {}
    for event in read_run_history(tmp_path).select_events("epoch_adopted"):
        adoption_times_s.setdefault(event.epoch, []).append(event.time_s)
    assert max(np.ptp(times_s) for epoch, times_s in adoption_times_s.items() if epoch > 5) > FRONTEND_PAUSE_S / 4
