"""`apply` adds a node whose process directory the operator has already created for https.pem."""

import shutil

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,200,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def assert_identity_is_issued(deployment: Deployment) -> None:
    await deployment.operator.run_command(
        "apply", NETWORK.write_scenario_files(deployment, [*NODES, "far-2,far,edge,100"])
    )
    file_names = {path.name for path in (deployment.config_directory / "processes" / "far-2").iterdir()}
    assert file_names >= {"identity.pem", "process.json"}


async def test_identity_is_issued_in_an_existing_directory(deployment: Deployment) -> None:
    processes_directory = deployment.config_directory / "processes"
    (processes_directory / "far-2").mkdir()
    shutil.copy(processes_directory / "far-1" / "identity.pem", processes_directory / "far-2" / "https.pem")
    await assert_identity_is_issued(deployment)


async def test_identity_is_issued_in_a_new_directory(deployment: Deployment) -> None:
    await assert_identity_is_issued(deployment)
