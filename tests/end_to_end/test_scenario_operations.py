"""Real and simulated processes play the same operations.csv."""

import asyncio
import time
from dataclasses import replace

import numpy as np
import pytest

from relaytree.model.scenario import Operation
from relaytree.testbed.checker.timelines.publications import read_publications
from relaytree.testbed.history.run import read_run_history
from tests.support.cluster import assert_passed, create_scenario, run_scenario
from tests.support.virtual_time import simulate_scenario

DURATION_S = 10
OPERATIONS = (
    Operation(0.5, "drain", "node:chicago-001", 2),
    Operation(1, "stall", "channel:channel-00001", 0.5),
    Operation(4, "terminate", "relay:busiest", 0.5),
)


async def collect_drained_nodes(run):
    names = set()
    while time.time() < run.start_time_s + 3:
        statuses = await run.cluster.fetch_statuses(node.name for node in run.cluster.topology.nodes)
        names.update(name for name, status in statuses.items() if status["is_draining"])
        await asyncio.sleep(0.3)
    return names


@pytest.mark.parametrize("is_virtual", [False, True])
async def test_operations_take_effect_and_keep_every_promise(tmp_path, is_virtual):
    scenario, drained_nodes = replace(create_scenario(edge_count=6), operations=OPERATIONS), set()

    async def run_script(run):
        drained_nodes.update(await collect_drained_nodes(run))

    if is_virtual:
        report, drained_nodes = simulate_scenario(scenario, tmp_path, DURATION_S, collect_drained_nodes)
    else:
        report = await run_scenario(scenario, tmp_path, DURATION_S, run_script)
    assert_passed(report)
    history = read_run_history(tmp_path)
    assert drained_nodes == {"chicago-001"}
    assert np.diff(read_publications(history)[0].send_times_s).max() > 0.45
    ((stopped_node,),) = (fault.nodes for fault in history.faults if fault.is_planned)
    assert [event.event for event in history.events[stopped_node]].count("process_started") == 2
