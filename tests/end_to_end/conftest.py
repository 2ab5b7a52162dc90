import pytest

from relaytree.model.scenario import Scenario
from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.cluster import create_scenario
from tests.support.hls.browsers import start_chromium


@pytest.fixture
def scenario() -> Scenario:
    """A test module may override this fixture to give `cluster` another topology."""
    return create_scenario()


@pytest.fixture
async def cluster(scenario, tmp_path):
    """A ready `LocalCluster` without load. The test fails if a process exits by itself."""
    async with start_cluster(scenario.topology, tmp_path / "cluster") as running_cluster:
        yield running_cluster
        assert await running_cluster.describe_unexpected_exits() == []


@pytest.fixture
def browser():
    with start_chromium() as driver:
        yield driver
