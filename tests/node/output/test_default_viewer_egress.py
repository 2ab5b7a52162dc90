"""An edge without `viewer_egress_mbps` admits and steers viewers by its `egress_mbps`."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.topology import Node
from relaytree.node.workers.connection import Connection
from relaytree.testbed.bill_model.metro_bound import compute_viewer_changes
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, generate_scenario
from tests.support.edges import serve_live_edge


def set_egress(node, egress_mbps: float) -> None:
    plan = node.data_plane.plan
    nodes = tuple(replace(node, egress_mbps=egress_mbps) for node in plan.directory.nodes)
    plan.directory = replace(plan.directory, nodes=nodes)


@pytest.mark.parametrize(
    ("egress_mbps", "viewer_egress_mbps", "expected_mbps"),
    [(200, None, 200), (200, 900, 900), (200, 0, 0), (0, None, 1000)],
)
def test_viewer_limit(egress_mbps, viewer_egress_mbps, expected_mbps) -> None:
    node = Node("edge", 0, "edge", egress_mbps, viewer_egress_mbps=viewer_egress_mbps)
    assert node.viewer_limit_mbps == expected_mbps


@pytest.mark.parametrize(
    "egress_mbps", [200, pytest.param(1000, marks=pytest.mark.xfail(reason="K30", strict=True, raises=AssertionError))]
)
async def test_burst_without_viewer_egress_mbps_does_not_delay_admitted_viewers(monkeypatch, egress_mbps) -> None:
    """The network is one queue that carries 50 streams of 4 Mbit/s."""
    queue_delays_s = [0.0]
    monkeypatch.setattr(Connection, "count_congested_bytes", lambda _connection: int(queue_delays_s[-1] * 500_000))
    async with serve_live_edge() as edge:
        set_egress(edge.node, egress_mbps)
        await asyncio.gather(*(edge.subscribe() for _ in range(40)))
        free_share = edge.node.data_plane.viewer_load.get_free_share()
        burst = asyncio.gather(*(edge.subscribe() for _ in range(55)), return_exceptions=True)
        for _ in range(100):
            await asyncio.sleep(0.02)
            queue_delays_s.append(max(queue_delays_s[-1] + 0.02 * (edge.node.data_plane.viewer_count / 50 - 1), 0))
        await burst
        assert max(queue_delays_s) < 0.4
        assert edge.node.data_plane.viewer_count >= 49
    assert free_share == pytest.approx(1 - 160 / egress_mbps, abs=0.01)


@pytest.mark.parametrize("name", ["curlew-24", "curlew-300"])
def test_every_viewer_of_a_built_in_scenario_fits_its_edge(name) -> None:
    scenario = generate_scenario(SCENARIO_PARAMETERS[name], 1)
    rates_mbps = np.array([channel.bitrate_kbps / 1000 for channel in scenario.topology.channels])
    changes_mbps = compute_viewer_changes(scenario) * rates_mbps[scenario.demand["channel"]]
    for index, node in enumerate(scenario.topology.nodes):
        assert changes_mbps[scenario.demand["edge"] == index].cumsum().max(initial=0) < node.viewer_limit_mbps
