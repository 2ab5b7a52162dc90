"""Real frontends and control clients against a scripted leader whose history or role changes."""

import asyncio
import dataclasses

from relaytree.model.control_messages import (
    Acknowledgement,
    EntryChunk,
    Heartbeat,
    NodeHello,
    PlannerHeartbeat,
    ReportRequest,
    StartGrant,
)
from relaytree.model.lost_epochs import EpochSkip
from relaytree.model.node_plan import NodeUpdate, OriginStart
from relaytree.model.plan_delta import PlanDelta, compute_snapshot, encode_delta
from tests.controller import test_frontend
from tests.controller.test_frontend import EDGE, ORIGIN
from tests.support.waiting import wait_until

leader = test_frontend.leader


async def test_frontend_rejects_a_delta_that_follows_another_hash(leader):
    frontend = leader.control_plane.frontends[0]
    connection = leader.connections[frontend.name]
    connection.send(EntryChunk(encode_delta(PlanDelta(2)), "next hash", previous_hash="other hash"))
    await wait_until(lambda: leader.connections[frontend.name] is not connection)
    node = await leader.connect_as_node(EDGE)
    node.send(NodeHello(1, None))
    assert (await receive_update(node)).epoch == 1


async def receive_update(connection):
    while not isinstance(message := await connection.receive(), NodeUpdate):
        pass
    connection.close()
    return message


async def test_node_with_another_hash_gets_a_snapshot_instead_of_a_delta(leader):
    leader.publish_epoch()
    for epoch_hash, expected_base_epoch in (("hash", 1), ("other hash", None)):
        node = await leader.connect_as_node(EDGE)
        node.send(NodeHello(1, 1, epoch_hash=epoch_hash))
        update = await receive_update(node)
        assert (update.base_epoch, update.directory is None) == (expected_base_epoch, expected_base_epoch == 1)


async def test_origin_with_a_lost_epoch_keeps_it_until_an_epoch_names_its_incarnation(leader):
    origin = leader.control_plane.start_node(ORIGIN)
    leader.publish_epoch(origin_starts={ORIGIN: OriginStart(origin.incarnation, 2)})
    await leader.control_plane.wait_for_adoption(2)
    leader.is_granting = False
    leader.plan = dataclasses.replace(leader.plan, epoch=7000, origin_starts={ORIGIN: OriginStart(0, 1)})
    for connection in leader.connections.values():
        connection.send(EntryChunk(encode_delta(compute_snapshot(leader.plan)), "hash", skip=EpochSkip(1, 7000)))
    name, request = (
        await wait_until(lambda: [each for each in leader.start_requests.items() if each[1].requires_demand])
    )[0]
    assert (request.origin_incarnations, origin.plan.epoch) == ({ORIGIN: origin.incarnation}, 2)
    leader.publish_epoch(origin_starts={ORIGIN: OriginStart(origin.incarnation, 7001)})
    leader.connections[name].send(StartGrant(request.request_id, 7001))
    await leader.control_plane.wait_for_adoption(7001)
    assert list(origin.adoption_times_s) == [2, 7001]


async def test_frontend_that_hears_only_a_follower_tells_its_nodes(leader):
    node = await leader.connect_as_node(EDGE)
    node.send(NodeHello(1, 1))
    connection = leader.connections[leader.control_plane.frontends[0].name]
    send = connection.send
    connection.send = lambda _message: send(PlannerHeartbeat(is_leader=False, leader_name="planner-2"))
    async with asyncio.timeout(10):
        while (message := await node.receive()) != Acknowledgement(has_leader=False, is_cut_off=True):
            if isinstance(message, ReportRequest):
                node.send(Heartbeat())
    node.close()
