"""Changes to an origin whose trunk to the viewers is long, but within the delay bound."""

import asyncio

import pytest
from msgspec.structs import replace

from relaytree.model.scenario import Scenario
from tests.end_to_end.test_origin_changes import broadcast
from tests.end_to_end.test_origin_changes import scenario as path_scenario
from tests.support.operator import Operator

__all__ = ["broadcast", "path_scenario"]


@pytest.fixture
def scenario(path_scenario) -> Scenario:
    """The trunk of the backup origin has 250 ms."""
    *trunks, backup_trunk = path_scenario.topology.trunks
    topology = replace(path_scenario.topology, trunks=(*trunks, replace(backup_trunk, delay_ms=250.0)))
    return Scenario(topology, path_scenario.demand)


async def test_drain_ends_no_stream(cluster, broadcast) -> None:
    await asyncio.sleep(1)  # Until the planner knows the backup's publisher.
    await Operator("--state-directory", cluster.state.path).run_command("drain", "node:main")
    await broadcast.assert_takeover("backup", expected_gap_count=0)
