"""Which nodes a frontend sends an epoch at once, and when the others get it."""

import asyncio
import dataclasses
from types import SimpleNamespace

import msgspec
import pytest

from relaytree.controller.frontend.distributor import PACED_UPDATE_INTERVAL_S, Distributor, NodeSession
from relaytree.controller.frontend.update_builder import MAX_BROADCAST_NODE_COUNT
from relaytree.model.node_plan import LINK_FORMAT, NodeUpdate
from relaytree.model.plan import create_empty_plan
from relaytree.model.plan_delta import PlanDelta, TableDelta, compute_delta, compute_snapshot
from relaytree.model.reports import NodeReport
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
        return [decode_update(data).epoch for data in messages[node] if data]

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


class LargeNetwork:
    """A distributor on a virtual clock. The edges with odd indexes have it as their secondary frontend."""

    def __init__(self, monkeypatch) -> None:
        self.now_s, self.distributor = 0.0, Distributor()
        monkeypatch.setattr(
            "relaytree.controller.frontend.distributor.time", SimpleNamespace(monotonic=self.get_time_s)
        )
        topology = planning.create_topology([MAX_BROADCAST_NODE_COUNT + 10], [planning.create_trunk(0, 1)])
        self.distributor.apply_delta(compute_snapshot(dataclasses.replace(create_empty_plan(topology), epoch=1)), "")
        self.updates: list[tuple[int, NodeUpdate]] = []
        for node in range(1, 7):
            connection = SimpleNamespace(is_closed=False, backlog_bytes=0, send=id)
            connection.send_encoded = lambda data, node=node: data and self.updates.append((node, decode_update(data)))
            self.distributor.add_session(node, NodeSession(connection, 1, 1, 0.0, is_secondary=node % 2 == 1))

    def get_time_s(self) -> float:
        return self.now_s

    async def run_for(self, duration_s: float) -> list[int]:
        """Return the receivers of the updates since the previous call."""
        self.now_s += duration_s
        self.distributor.handle_tick()
        task = asyncio.create_task(self.distributor.run())
        for _ in range(5):
            await asyncio.sleep(0)
        task.cancel()
        self.previous_updates, self.updates = dict(self.updates), []
        return list(self.previous_updates)

    async def save_epoch(self, changed_nodes, urgent_nodes=(), confirming_nodes=(), **fields) -> list[int]:
        epoch = self.distributor.epoch + 1
        rows = b"".join(LINK_FORMAT.pack(0, node, epoch, epoch, 0, 1.0, 2.0) for node in changed_nodes)
        delta = PlanDelta(epoch, links=TableDelta(rows), rerouted_nodes=(), **fields)
        self.distributor.apply_delta(
            msgspec.structs.replace(delta, urgent_nodes=urgent_nodes, confirming_nodes=confirming_nodes), ""
        )
        return await self.run_for(0.0)


@pytest.fixture
async def network(monkeypatch):
    network = LargeNetwork(monkeypatch)
    assert await network.run_for(0.0) == []
    return network


def decode_update(data: bytes) -> NodeUpdate:
    return msgspec.msgpack.decode(data[LENGTH_PREFIX.size :], type=NodeUpdate)


async def test_changes_that_nothing_waits_for_are_paced_and_skip_the_secondary_frontend(network):
    assert await network.save_epoch([1, 2]) == [2]
    for _ in range(4):
        assert await network.save_epoch([1, 2]) + await network.run_for(PACED_UPDATE_INTERVAL_S / 5) == []
    assert await network.run_for(PACED_UPDATE_INTERVAL_S / 4) == [2]
    update = network.previous_updates[2]
    assert (update.base_epoch, update.epoch, update.may_defer_confirmations) == (2, 6, True)
    assert [row[:3] for row in LINK_FORMAT.iter_unpack(update.links)] == [(0, 2, 6)]
    assert await network.run_for(10.0) == []


async def test_urgent_node_gets_the_paced_changes_of_earlier_epochs_at_once(network):
    assert sorted(await network.save_epoch([1, 2, 4], urgent_nodes=(1, 2, 6))) == [1, 2, 4]
    assert await network.save_epoch([1, 2, 4]) == []
    assert await network.save_epoch([], urgent_nodes=(1, 2, 6)) == [2]
    assert sorted(await network.run_for(PACED_UPDATE_INTERVAL_S)) == [1, 4]


async def test_reports_make_updates_urgent_only_while_the_node_waits(network):
    distributor = network.distributor
    await network.save_epoch([2, 4, 6])
    for node, fields in {2: {"blocked_channels": [0]}, 4: {"excess_kbps": {1: 9}}, 6: {"awaited_epoch": 4}}.items():
        distributor.record_report(distributor.sessions[node], NodeReport(node, 1, 2, **fields))
    assert await network.save_epoch([]) == [6, 2]
    assert await network.save_epoch([4]) == [4, 6, 2]
    distributor.record_report(distributor.sessions[2], NodeReport(2, 1, 4))
    assert await network.save_epoch([2, 6]) == []


async def test_node_is_told_at_once_that_the_planner_waits_for_its_confirmation(network):
    await network.save_epoch([2, 4])
    assert await network.save_epoch([], confirming_nodes=(2,)) == [2]
    assert not network.previous_updates[2].may_defer_confirmations
    assert await network.save_epoch([], confirming_nodes=(2,)) == []
    assert await network.save_epoch([2, 4], confirming_nodes=(2,)) == [2]


async def test_secondary_frontend_sends_the_epochs_of_an_awaited_release_at_once_to_few_nodes(network, monkeypatch):
    """SB2: the primary frontend may be on the longer path."""
    await network.save_epoch([1, 3, 5], urgent_nodes=(1, 3, 5))
    assert await network.save_epoch([1, 3, 5], urgent_nodes=(3,), confirming_nodes=(1,)) == [1, 3]
    assert await network.save_epoch([1, 3, 5], urgent_nodes=(3,)) == [3]  # This epoch has the raise.
    assert await network.save_epoch([1, 3, 5], urgent_nodes=(3,)) == []
    monkeypatch.setattr("relaytree.controller.frontend.distributor.MAX_DUPLICATED_UPDATE_COUNT", 1)
    assert await network.save_epoch([1, 3, 5], urgent_nodes=(3,), confirming_nodes=(1,)) == []


async def test_loss_reaches_every_session_at_once_and_the_primary_ones_first(network):
    await network.save_epoch([2, 4, 6])
    assert await network.save_epoch([4, 5], lost_nodes=frozenset({9})) == [4, 2, 6, 5, 1, 3]
    assert await network.save_epoch([4, 5], urgent_nodes=None) == [4, 5]


async def test_secondary_frontend_sends_the_epochs_that_the_primary_one_fails_to_send(network):
    distributor, receivers = network.distributor, []
    for _ in range(2):
        await network.save_epoch([1, 3, 5])
        distributor.record_report(distributor.sessions[3], NodeReport(3, 1, distributor.epoch - 1))
        for node in (1, 3):
            distributor.answer_request(distributor.sessions[node], b"", is_periodic=True)
        receivers.append(await network.run_for(1.0))
    assert receivers == [[], [1]]
    distributor.set_role(distributor.sessions[5], is_secondary=False)
    assert await network.run_for(0.0) == [5]
