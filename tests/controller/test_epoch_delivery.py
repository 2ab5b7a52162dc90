"""Which nodes a frontend sends an epoch at once, and when the others get it."""

import asyncio
import dataclasses
from types import SimpleNamespace

import msgspec

from relaytree.controller.frontend.distributor import Distributor, NodeSession
from relaytree.controller.frontend.update_builder import MAX_BROADCAST_NODE_COUNT
from relaytree.model.node_plan import NodeUpdate
from relaytree.model.plan import create_empty_plan
from relaytree.model.plan_delta import PlanDelta, compute_delta, compute_snapshot
from relaytree.runtime.messages import LENGTH_PREFIX
from tests.support import planning
from tests.support.plan_validation import validate_plan
from tests.support.plans import create_topology
from tests.support.waiting import wait_until

EDGE, WAITING_EDGE = 1, 2


async def test_epoch_that_does_not_affect_a_node_waits_for_its_next_request(monkeypatch):
    monkeypatch.setattr("relaytree.controller.frontend.distributor.MAX_BROADCAST_NODE_COUNT", 2)
    plan, distributor = dataclasses.replace(create_empty_plan(create_topology()), epoch=1), Distributor()
    distributor.apply_delta(compute_snapshot(plan), "hash")
    messages = {EDGE: [], WAITING_EDGE: []}
    for node, sent in messages.items():
        connection = SimpleNamespace(is_closed=False, backlog_bytes=0, send=id, send_encoded=sent.append)
        distributor.add_session(node, NodeSession(connection, incarnation=1, epoch=1, last_message_time_s=0.0))
    distributor.waiting_nodes.add(WAITING_EDGE)

    async def apply_delta(delta):
        distributor.apply_delta(delta, "hash")
        for _ in range(10):
            await asyncio.sleep(0)

    def list_epochs(node):
        return [
            msgspec.msgpack.decode(data[LENGTH_PREFIX.size :], type=NodeUpdate).epoch for data in messages[node] if data
        ]

    task = asyncio.create_task(distributor.run())
    await asyncio.sleep(0)
    for epoch in (2, 3):
        await apply_delta(PlanDelta(epoch))
    assert (list_epochs(EDGE), list_epochs(WAITING_EDGE)) == ([], [2, 3])
    for _ in range(2):
        distributor.answer_request(distributor.sessions[EDGE], b"")
        for _ in range(10):
            await asyncio.sleep(0)
    assert list_epochs(EDGE) == [3]
    base = dataclasses.replace(plan, epoch=3)
    directives = msgspec.structs.replace(plan.directives, drained_nodes=frozenset({WAITING_EDGE}))
    await apply_delta(compute_delta(base, dataclasses.replace(base, epoch=4, directives=directives)))
    assert list_epochs(EDGE) == [3, 4]
    await apply_delta(PlanDelta(5, lost_nodes=frozenset({WAITING_EDGE})))
    await apply_delta(PlanDelta(6, lost_nodes=frozenset()))
    assert list_epochs(EDGE) == [3, 4, 5]  # A loss concerns every node, unlike the return of an edge.
    task.cancel()


async def test_path_of_a_blocked_pair_precedes_the_other_nodes_of_a_large_epoch():
    topology = planning.create_topology([MAX_BROADCAST_NODE_COUNT + 10], [planning.create_trunk(0, 1)])
    driver, distributor, receivers = planning.EngineDriver(topology), Distributor(), []
    driver.settle()
    base, edge = driver.plan, len(topology.nodes) - 3
    distributor.apply_delta(compute_snapshot(base), "hash")
    for node in range(len(topology.nodes)):
        connection = SimpleNamespace(is_closed=False, backlog_bytes=0, send=id)
        connection.send_encoded = lambda _, node=node: receivers.append(node)
        distributor.add_session(node, NodeSession(connection, incarnation=1, epoch=base.epoch, last_message_time_s=0.0))
    distributor.waiting_nodes.add(edge)
    distributor.blocked_channels[edge] = [0]
    driver.set_viewers([(0, node) for node in range(1, len(topology.nodes))], 1, is_blocked=True)
    plan = driver.run_for(0.1)[0].plan
    distributor.apply_delta(compute_delta(base, plan), "hash")
    task = asyncio.create_task(distributor.run())
    await wait_until(lambda: len(receivers) == len(topology.nodes))
    task.cancel()
    path = list(reversed(validate_plan(plan, driver.pairs).paths[0, edge]))
    assert len(path) > 2
    assert receivers[: len(path)] == path
