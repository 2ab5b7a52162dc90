"""The distributor's share of a busy event loop, on a virtual clock."""

import asyncio
from types import SimpleNamespace

import pytest

from relaytree.controller.frontend import distributor
from relaytree.controller.frontend.distributor import Distributor, NodeSession
from relaytree.model.node_plan import NodeUpdate

SEND_DURATION_S = 0.001
SESSION_COUNT = 200


async def test_urgent_updates_get_half_of_a_busy_event_loop(monkeypatch: pytest.MonkeyPatch):
    clock, sender = SimpleNamespace(now_s=0.0), Distributor()
    monkeypatch.setattr(distributor, "time", SimpleNamespace(monotonic=lambda: clock.now_s))

    def create_update(_node: int, _base_epoch: int) -> NodeUpdate:
        clock.now_s += SEND_DURATION_S
        return NodeUpdate(epoch=2, epoch_hash="hash", base_epoch=1)

    sender.builder = SimpleNamespace(plan=SimpleNamespace(epoch=2), create_update=create_update)
    connection = SimpleNamespace(is_closed=False, backlog_bytes=0, send=id, send_encoded=id)
    for node in range(SESSION_COUNT):
        sender.add_session(node, NodeSession(connection, incarnation=1, epoch=1, last_message_time_s=0.0))
    task = asyncio.create_task(sender.run())
    while sender.sent_update_count < SESSION_COUNT:
        clock.now_s += 0.04  # A batch of TLS handshakes.
        await asyncio.sleep(0)
    task.cancel()
    assert clock.now_s < 2.5 * SESSION_COUNT * SEND_DURATION_S
