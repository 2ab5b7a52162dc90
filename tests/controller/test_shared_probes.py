"""Probes that reach a node together share one connection attempt."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from relaytree.model.control_messages import Probe, ProbeOutcome
from relaytree.model.reports import NodeReport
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


@pytest.mark.parametrize(
    ("suspicions", "max_backdating_s", "expected_outcome"),
    [
        (([1], [1]), 0.25, ProbeOutcome.FAILURE),
        (([1], [1]), 0.0, ProbeOutcome.SUCCESS),
        (([1], []), 0.25, ProbeOutcome.SUCCESS),
        (([], [1]), 0.25, ProbeOutcome.SUCCESS),
    ],
)
async def test_probe_is_backdated_only_if_its_peer_is_suspected_throughout(
    suspicions, max_backdating_s, expected_outcome
):
    """Only an attempt with the whole timeout succeeds. `suspicions` are those before and during the probe."""
    is_short_attempt_complete = asyncio.Event()

    def report_suspicions(sources):
        node.create_report.return_value = NodeReport(0, 1, 1, False, suspected_sources=sources)
        client._send_report(is_snapshot=False)

    async def probe_peer(_peer, timeout_s):
        report_suspicions(suspicions[1])
        if timeout_s < 0.6:
            return False
        await is_short_attempt_complete.wait()
        return True

    node, session = MagicMock(probe_peer=probe_peer), MagicMock()
    node.plan.name, node.plan.index, node.plan.directory.nodes = "edge", 0, [MagicMock(), MagicMock()]
    client = ControlClient(node, "site", [], AsyncMock())
    client.pool = MagicMock(host_delay_s=0.0, get_sessions=lambda: [session])
    async with asyncio.timeout(10), client._tasks:
        report_suspicions(suspicions[0])
        await asyncio.sleep(0.01)
        client.handle_message(session, Probe(1, 0, 1, 0.6, max_backdating_s))
        for _ in range(10):
            await asyncio.sleep(0)
        is_short_attempt_complete.set()
    assert [call.args[0].outcome for call in session.connection.send.call_args_list] == [expected_outcome]
