import os
import shutil

import pytest
from selenium import webdriver

from relaytree.model.scenario import Scenario
from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.cluster import create_scenario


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
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or ""
    for name in (
        "headless",
        "disable-gpu",
        "disable-background-networking",
        "disable-component-update",
        "no-first-run",
    ):
        options.add_argument(f"--{name}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as driver:
        yield driver
