"""What an overloaded edge tells the edges that steer viewers to it."""

import pytest

from relaytree.model.refusal import Refusal
from relaytree.node.viewers.subscriptions import SubscriptionService
from relaytree.node.workers.pool import WorkerPool
from tests.support.fake_data_plane import FakeDataPlane


@pytest.mark.parametrize(
    "is_overloaded", [False, pytest.param(True, marks=pytest.mark.xfail(reason="E6", strict=True))]
)
async def test_edge_with_a_full_ingress_offers_no_capacity(is_overloaded):
    data_plane, pool = FakeDataPlane("edge-1"), WorkerPool(0)
    data_plane.overload = Refusal("capacity", "ingress of edge-1") if is_overloaded else None
    free_share = SubscriptionService(data_plane, pool).get_free_share()
    await pool.close()
    assert (free_share == 0) == is_overloaded
