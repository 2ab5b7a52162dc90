"""An origin that `drain` has called safe to stop."""

import pytest

from relaytree.client import Client, RequestError
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

NODES = ["origin,studio,origin,100", "backup,studio,origin,100", "far-1,far,edge,100"]
deployment = SmallNetwork(NODES, ["studio,far,5,1,50"], ["a,origin,200,25,1,1,backup"]).create_fixture()


@pytest.mark.xfail(reason="G5", strict=True)
async def test_safe_origin_serves_no_channel_that_starts_later(deployment: Deployment) -> None:
    await deployment.operator.run_command("drain", "node:origin")
    async with deployment.publish_frames("origin", "a"), Client(deployment.tokens.view) as client:
        with pytest.raises(RequestError):
            async with client.subscribe(deployment.get_url("far-1"), "a"):
                pass
