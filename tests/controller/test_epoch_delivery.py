"""Which nodes a frontend sends an epoch at once, and when the others get it."""

import asyncio
import dataclasses
from types import SimpleNamespace

import msgspec

from relaytree.controller.frontend.distributor import Distributor, NodeSession
from relaytree.model.node_plan import NodeUpdate
from relaytree.model.plan import create_empty_plan
from relaytree.model.plan_delta import PlanDelta, compute_delta, compute_snapshot
from tests.support.plans import create_topology

EDGE, WAITING_EDGE = 1, 2


async def test_epoch_that_does_not_affect_a_node_waits_for_its_next_request():
    plan, distributor = dataclasses.replace(create_empty_plan(create_topology()), epoch=1), Distributor()
    distributor.apply_delta(compute_snapshot(plan), "hash")
    messages = {EDGE: [], WAITING_EDGE: []}
    for node, sent in messages.items():
        connection = SimpleNamespace(is_closed=False, backlog_bytes=0, send=sent.append)
        distributor.add_session(node, NodeSession(connection, incarnation=1, epoch=1, last_message_time_s=0.0))
    distributor.waiting_nodes.add(WAITING_EDGE)

    async def apply_delta(delta):
        distributor.apply_delta(delta, "hash")
        for _ in range(10):
            await asyncio.sleep(0)

    def list_epochs(node):
        return [message.epoch for message in messages[node] if isinstance(message, NodeUpdate)]

    task = asyncio.create_task(distributor.run())
    await asyncio.sleep(0)
    for epoch in (2, 3):
        await apply_delta(PlanDelta(epoch))
    assert (list_epochs(EDGE), list_epochs(WAITING_EDGE)) == ([], [2, 3])
    for _ in range(2):
        distributor.handle_request(distributor.sessions[EDGE])
        for _ in range(10):
            await asyncio.sleep(0)
    assert list_epochs(EDGE) == [3]
    base = dataclasses.replace(plan, epoch=3)
    directives = msgspec.structs.replace(plan.directives, drained_nodes=frozenset({WAITING_EDGE}))
    await apply_delta(compute_delta(base, dataclasses.replace(base, epoch=4, directives=directives)))
    assert list_epochs(EDGE) == [3, 4]
    task.cancel()
