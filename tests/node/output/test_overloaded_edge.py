"""What an overloaded edge tells the edges that steer viewers to it."""

import time

import aiohttp
import pytest
from msgspec.structs import replace
from yarl import URL

from relaytree.model.refusal import Refusal
from relaytree.node.core.links import handshake
from relaytree.node.output.steering import SteeredRequest
from relaytree.node.output.subscriptions import SubscriptionService
from relaytree.node.workers.pool import WorkerPool
from tests.node.output.test_steering import EDGES, HOME, NODES, create_router, select_from_every_edge
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node


@pytest.mark.parametrize("is_overloaded", [False, True])
async def test_edge_with_a_full_ingress_is_the_last_choice(is_overloaded):
    data_plane, pool = FakeDataPlane("edge-1"), WorkerPool(0)
    data_plane.overload = Refusal("capacity", "ingress of edge-1") if is_overloaded else None
    free_share = SubscriptionService(data_plane, pool).get_signed_share()
    await pool.close()
    assert free_share == (-1 if is_overloaded else 1)


async def test_waiting_request_is_redirected_when_the_overload_begins_after_its_arrival(monkeypatch):
    data_plane = FakeDataPlane("edge-1")

    async def find_redirect(steering, can_serve_here):
        data_plane.overload = Refusal("capacity", "ingress of edge-1")
        is_late = time.monotonic() > steering.redirect_deadline_s
        return None if can_serve_here or is_late else "http://127.0.0.1/edge-2"

    monkeypatch.setattr(SteeredRequest, "find_redirect", find_redirect)
    async with serve_fake_node(data_plane) as node, aiohttp.ClientSession() as session:
        url = f"{node.url}/v1/watch/channel-1/frames?token=view-token"
        async with session.get(url, allow_redirects=False) as response:
            assert response.status == 307


async def test_overloaded_edge_is_selected_only_if_all_others_are_full():
    assert HOME not in await select_from_every_edge({HOME: -1.0})
    assert await select_from_every_edge(dict.fromkeys(EDGES, 0) | {HOME: -1.0}) == {HOME}


@pytest.mark.parametrize(("home_share", "expected_count"), [(1 / 255, 0), (-1 / 255, 0), (-1.0, 10)])
async def test_last_choice_gets_the_viewers_that_fit_and_nearly_full_edges_get_none(home_share, expected_count):
    router = create_router(4, dict.fromkeys(EDGES, 1 / 255) | {HOME: home_share})
    nodes = tuple(replace(node, viewer_egress_mbps=41) for node in NODES)
    router.plan.directory = replace(router.plan.directory, nodes=nodes)
    requests = [SteeredRequest(router, URL("/v1/watch/a/frames"), 0, time.monotonic()) for _ in range(20)]
    locations = [await request.find_redirect(can_serve_here=False) for request in requests]
    assert [URL(location).host for location in locations if location] == [f"edge-{HOME}"] * expected_count


@pytest.mark.parametrize("share", [None, 0.0, 1 / 255, 1.0, -1 / 255, -1.0])
def test_probe_answer_keeps_the_sign(share):
    assert handshake.decode_probe_answer(handshake.encode_probe_answer(share)) == share
