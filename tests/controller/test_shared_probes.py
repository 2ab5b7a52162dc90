"""Probes that reach a node together share one connection attempt."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from relaytree.model.control_messages import Probe
from relaytree.node.control.client import ControlClient


async def test_probe_shares_no_attempt_that_has_another_timeout():
    node = MagicMock(probe_peer=AsyncMock(return_value=False))
    node.plan.name, node.plan.directory.nodes = "edge", [None, None]
    client = ControlClient(node, "site", [], AsyncMock())
    async with asyncio.timeout(10), client._tasks:
        for probe_id, timeout_s in enumerate((1.05, 0.35, 0.35)):
            client.handle_message(MagicMock(), Probe(probe_id, 0, 1, timeout_s))
    assert [call.args for call in node.probe_peer.call_args_list] == [(1, 1.05), (1, 0.35)]
