"""One late pair is visible to its viewers and to the operator, beside many timely ones."""

import asyncio
import time

import numpy as np
from msgspec.structs import replace

from relaytree.client import Client, RequestError
from relaytree.model.scenario import DEMAND_DTYPE, Operation, Scenario
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.load.timing import sleep_until
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import simulate_scenario

STALL_START_S, STALL_DURATION_S = 3, 2.5


async def observe_late_pair(run):
    cluster, refusal = run.cluster, None
    await sleep_until(run.start_time_s + STALL_START_S + STALL_DURATION_S + 3)
    for offset_s, name in ((30, "node-1"), (-30, "node-2")):
        cluster.machines[name].wall_offset_s += offset_s
    async with cluster.session.get(f"{cluster.urls['planner-1']}/v1/cluster", allow_redirects=False) as response:
        url = response.headers.get("Location", response.url)
    async with cluster.session.get(url) as response:
        status, status_time_s = await response.json(), time.time()
    await asyncio.sleep(0.5)
    metrics = []
    for name in ("node-1", "node-2"):
        async with cluster.session.get(f"{cluster.urls[name]}/metrics") as response:
            metrics += [line for line in (await response.text()).splitlines() if line.startswith("relaytree_late")]
    try:
        async with Client(cluster.tokens["view"]) as client, client.subscribe(cluster.urls["node-1"], "channel-0"):
            pass
    except RequestError as error:
        refusal = error.refusal
    return status, status_time_s, metrics, refusal


def test_backlog_behind_a_full_trunk_is_announced_reported_refused_and_ended(tmp_path):
    channels = [create_channel(0, 2000), *(replace(create_channel(index, 100), fps=60) for index in range(1, 9))]
    topology = create_topology([1, 4], [create_trunk(0, 1, capacity_mbps=2.12), create_trunk(0, 2)], channels)
    rows = [(0, 0, 1, 1), *((0, channel, edge, 50) for channel in range(9) for edge in range(2, 6))]
    stall = Operation(STALL_START_S, "stall", "channel:channel-0", STALL_DURATION_S)
    scenario = Scenario(topology, np.array(rows, DEMAND_DTYPE), operations=(stall,))
    report, (status, status_time_s, metrics, refusal) = simulate_scenario(scenario, tmp_path, 19, observe_late_pair)
    assert not {"silent_lateness", "late_admission", "lasting_lateness", "order"} & report.violation_counts.keys()
    requests = [request for worker in read_run_history(tmp_path).workers.values() for request in worker.requests]
    request = next(request for request in requests if request.edge == 1)
    late_time_s = request.late_records[0].time_s
    assert (request.gaps, request.outcome, request.reason) == ([], "ended", "capacity")
    assert status_time_s < late_time_s + 3 and request.end_time_s < late_time_s + 10
    assert [problem["kind"] for problem in status["problems"]].count("delay") == 1, status["problems"]
    assert metrics == ["relaytree_late_channels 1.0", "relaytree_late_channels 0.0"]
    assert refusal.reason == "capacity" and "delay_bound_ms is 400" in refusal.message
