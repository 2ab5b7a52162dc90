"""`renew` after a change of the topology."""

import shutil

from relaytree.runtime.config import IDENTITY_FILE, get_process_directory
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

NODES = ["origin,studio,origin,100", "far-1,far,edge,100"]
NETWORK = SmallNetwork(NODES, ["studio,far,5,1,50"], ["news,origin,200,25,1,1"])
deployment = NETWORK.create_fixture()


async def test_renew_issues_an_added_node_whose_directory_was_moved(deployment: Deployment) -> None:
    scenario_directory = NETWORK.write_scenario_files(deployment, [*NODES, "far-2,far,edge,100"])
    await deployment.operator.run_command("apply", scenario_directory)
    process_directory = get_process_directory(deployment.config_directory, "far-2")
    shutil.rmtree(process_directory)
    await deployment.operator.run_command("renew")
    assert (process_directory / IDENTITY_FILE).exists()
