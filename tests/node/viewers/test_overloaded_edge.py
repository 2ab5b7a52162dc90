"""What an overloaded edge tells the edges that steer viewers to it."""

import time

import aiohttp
import pytest

from relaytree.model.refusal import Refusal
from relaytree.node.viewers.steering import LAST_CHOICE_SHARE, SteeredRequest
from relaytree.node.viewers.subscriptions import SubscriptionService
from relaytree.node.workers.pool import WorkerPool
from tests.node.viewers.test_steering import EDGES, HOME, select_from_every_edge
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node


@pytest.mark.parametrize("is_overloaded", [False, True])
async def test_edge_with_a_full_ingress_is_the_last_choice(is_overloaded):
    data_plane, pool = FakeDataPlane("edge-1"), WorkerPool(0)
    data_plane.overload = Refusal("capacity", "ingress of edge-1") if is_overloaded else None
    free_share = SubscriptionService(data_plane, pool).get_free_share()
    await pool.close()
    assert (free_share == LAST_CHOICE_SHARE) == is_overloaded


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
    assert HOME not in await select_from_every_edge({HOME: LAST_CHOICE_SHARE})
    assert await select_from_every_edge(dict.fromkeys(EDGES, 0) | {HOME: LAST_CHOICE_SHARE}) == {HOME}
