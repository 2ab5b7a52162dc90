"""`replace` while a `token rotate` waits for the leader."""

import asyncio

from relaytree.cli import replace, token
from relaytree.runtime import identity
from relaytree.runtime.config import load_config
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,200,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def test_replace_after_the_start_of_a_rotation_is_kept(deployment: Deployment, monkeypatch) -> None:
    address, directory = f"{deployment.host}:7050", deployment.config_directory
    leader = (await deployment.operator.fetch_json("status"))["leader"]

    def replace_planner_and_generate_token() -> str:
        replace.command(next(name for name in deployment.planners if name != leader), address, directory)
        return "new-token"

    monkeypatch.setattr(identity, "generate_token", replace_planner_and_generate_token)
    await asyncio.to_thread(token.rotate_credential, token.Kind.VIEW, config_directory=directory)
    assert address in [planner.address for planner in load_config(directory).planners]
