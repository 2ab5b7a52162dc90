"""Probes that reach a node together share one connection attempt."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from relaytree.model.control_messages import Probe
from relaytree.node.control.client import ControlClient
from relaytree.runtime.config import Endpoint


async def test_probe_shares_no_attempt_that_has_another_timeout():
    node = MagicMock(probe_peer=AsyncMock(return_value=False))
    node.plan.name, node.plan.directory.nodes = "edge", [None, None]
    client = ControlClient(node, "site", [], AsyncMock())
    async with asyncio.timeout(10), client._tasks:
        for probe_id, timeout_s in enumerate((1.05, 0.35, 0.35)):
            client.handle_message(MagicMock(), Probe(probe_id, 0, 1, timeout_s))
    assert [call.args for call in node.probe_peer.call_args_list] == [(1, 1.05), (1, 0.35)]


async def test_probe_that_arrives_during_cancellation_raises_no_error():
    async def dispatch_probes(handle_message) -> None:
        while True:
            await asyncio.sleep(0)
            handle_message(Probe(1, 0, 1, 0.35))

    node = MagicMock(probe_peer=AsyncMock(return_value=True))
    node.plan.name, node.plan.directory.nodes = "edge", [None, None]
    frontend = Endpoint(name="frontend", address="127.0.0.1:1", http_address="127.0.0.1:2", site="site")
    connection = MagicMock(dispatch_messages=dispatch_probes)
    client = ControlClient(node, "site", [frontend], AsyncMock(return_value=connection))
    client.handle_connection = MagicMock()
    task = asyncio.create_task(client.run())
    async with asyncio.timeout(10):
        while not node.probe_peer.called:
            await asyncio.sleep(0.01)
        task.cancel()
        await asyncio.wait([task])
    assert task.cancelled(), repr(task.exception())
