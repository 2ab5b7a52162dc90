import asyncio
import time
from array import array
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest
from yarl import URL

from relaytree.model.node_plan import INGRESS, Directory, NodePlan, NodeUpdate, SiteUpdate, encode_directory
from relaytree.model.records import RecordKind, encode_record
from relaytree.model.topology import Node
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.output.invitations import Invitations
from relaytree.node.output.responses import RecordResponse, StreamCounters
from relaytree.node.output.steering import MAX_REDIRECT_COUNT, Router, SteeredRequest
from relaytree.node.workers.messages import StreamFormat, WriteToStream
from tests.support.edges import read_frames, serve_live_edge
from tests.support.fake_data_plane import CHANNEL
from tests.support.waiting import wait_until

EDGES, HOME, STANDBY = range(1, 21), 2, 3
NODES = (
    Node("origin", 0, "origin", 1),
    *(Node(f"edge-{edge}", 1, "edge", 10_000, http_url=f"https://edge-{edge}") for edge in EDGES),
    Node("other-site", 2, "edge", 1, http_url="https://other-site"),
)


def create_router(edge: int, shares: dict[int, float | None], home: int = HOME) -> Router:
    """Edges that `shares` omits are empty."""
    trees = array("H", [INGRESS if node == root else root for root in (home, STANDBY) for node in EDGES])
    site, plan = SiteUpdate(None, array("H", [0, 0, 1, 0]).tobytes(), trees.tobytes()), NodePlan(NODES[edge].name)
    plan.apply_update(NodeUpdate(1, "hash", None, encode_directory(Directory(NODES, (CHANNEL,))), site))

    async def probe_edge(node: int, timeout_s: float) -> float | None:
        return shares.get(node, 1.0)

    async def reserve_capacity(node: int, channel: int, timeout_s: float) -> bool:
        return bool(shares.get(node, 1.0))

    return Router(plan, probe_edge, lambda: shares.get(edge, 1.0), reserve_capacity)


async def select_from_every_edge(shares: dict[int, float | None]) -> set[int | None]:
    return {await create_router(edge, shares).select_edge(0, []) for edge in EDGES if shares.get(edge, 1) is not None}


@pytest.mark.parametrize(("shares", "expected"), [({}, HOME), ({HOME: 0.01}, HOME), ({HOME: None}, STANDBY)])
async def test_viewers_go_to_the_home_edge_and_after_its_failure_to_the_standby(shares, expected) -> None:
    assert await select_from_every_edge(shares) == {expected}


async def test_full_edges_overflow_to_one_edge_at_a_time_and_to_the_standby_last() -> None:
    shares: dict[int, float | None] = {}
    for _ in EDGES:
        (edge,) = await select_from_every_edge(shares)
        shares[edge] = 0
    assert (sorted(shares), list(shares)[-1]) == (list(EDGES), STANDBY)
    assert await select_from_every_edge(shares) == {None}


@pytest.mark.parametrize(("can_serve", "expected_count"), [(True, 1), (False, MAX_REDIRECT_COUNT)])
async def test_redirects_end_although_each_edge_takes_the_other_for_the_home(can_serve, expected_count) -> None:
    target, edges = "/v1/watch/a%2Fb/frames?token=x%26y&after=7", [4]
    first_target = target
    while True:
        router = create_router(edges[-1], {}, home=5 if edges[-1] == 4 else 4)
        steering = SteeredRequest(router, URL(target, encoded=True), 0, time.monotonic())
        if (location := await steering.find_redirect(can_serve)) is None:
            break
        url = URL(location, encoded=True)
        target = url.raw_path_qs
        edges.append(int(url.host.removeprefix("edge-")))
        assert target.startswith(first_target)
    assert len(set(edges)) == len(edges) == 1 + expected_count


async def test_burst_is_not_redirected_beyond_the_probed_capacity_of_an_edge() -> None:
    router = create_router(HOME, {HOME: 0})
    nodes = tuple(msgspec.structs.replace(node, viewer_egress_mbps=41) for node in NODES)
    router.plan.directory = msgspec.structs.replace(router.plan.directory, nodes=nodes)
    requests = [SteeredRequest(router, URL("/v1/watch/a/frames"), 0, time.monotonic()) for _ in range(50)]
    locations = await asyncio.gather(*(request.find_redirect(can_serve_here=False) for request in requests))
    assert list(Counter(URL(location).host for location in locations).values()) == [10] * 5


@pytest.mark.parametrize(("later_share", "expected_count"), [(0.0, 3), (0.9, 20)])
async def test_edge_keeps_its_requests_if_the_other_edges_fill_the_home(later_share, expected_count) -> None:
    """The home has capacity for 50 viewers, so 2.5 of each edge."""
    shares = {HOME: 1.0}
    router = create_router(4, shares)
    nodes = tuple(msgspec.structs.replace(node, viewer_egress_mbps=201) for node in NODES)
    router.plan.directory = msgspec.structs.replace(router.plan.directory, nodes=nodes)
    asyncio.get_running_loop().call_later(0.2, shares.update, {HOME: later_share})
    requests = [SteeredRequest(router, URL("/v1/watch/a/frames"), 0, time.monotonic()) for _ in range(20)]
    locations = await asyncio.gather(*(request.find_redirect(can_serve_here=True) for request in requests))
    assert [URL(location).host for location in locations if location] == [f"edge-{HOME}"] * expected_count


@pytest.mark.parametrize(
    ("home_share", "other_share", "is_redirected"), [(0.05, 0.0, False), (0.05, 1.0, True), (0.5, 0.0, True)]
)
async def test_only_free_edge_redirects_no_request_to_a_nearly_full_one(home_share, other_share, is_redirected) -> None:
    router = create_router(STANDBY, dict.fromkeys(EDGES, other_share) | {HOME: home_share, STANDBY: 1.0})
    steering = SteeredRequest(router, URL("/v1/watch/a/frames"), 0, time.monotonic())
    assert (await steering.find_redirect(can_serve_here=True) is not None) == is_redirected


@pytest.mark.xfail(reason="V3", strict=True, raises=AssertionError)
async def test_request_is_served_if_its_target_has_filled_and_only_the_asked_edge_has_capacity() -> None:
    router = create_router(HOME, dict.fromkeys(EDGES, 0) | {STANDBY: 1.0})
    steering = SteeredRequest(router, URL(f"/v1/watch/a/frames?via={STANDBY}&waited_ms=0"), 0, time.monotonic())
    assert await steering.find_redirect(can_serve_here=False) is not None


async def test_last_redirect_skips_the_edges_that_have_filled_since_their_probes() -> None:
    shares: dict[int, float | None] = {}
    router = create_router(HOME, shares)
    nodes = tuple(msgspec.structs.replace(node, viewer_egress_mbps=201) for node in NODES)
    router.plan.directory = msgspec.structs.replace(router.plan.directory, nodes=nodes)
    await router.select_edge(0, [HOME], is_last_redirect=True)
    shares |= dict.fromkeys(EDGES, 0) | {9: 1.0}
    requests = [SteeredRequest(router, URL("/v1/watch/a/frames?via=4&via=5"), 0, time.monotonic()) for _ in range(5)]
    locations = await asyncio.gather(*(request.find_redirect(can_serve_here=False) for request in requests))
    assert [URL(location).host for location in locations] == ["edge-9"] * 5


@pytest.mark.xfail(reason="V3", strict=True, raises=AssertionError)
async def test_request_is_served_if_its_third_target_has_filled_despite_the_reservation() -> None:
    router = create_router(HOME, dict.fromkeys(EDGES, 0) | {9: 1.0})
    steering = SteeredRequest(router, URL("/v1/watch/a/frames?via=4&via=5&via=6"), 0, time.monotonic())
    assert await steering.find_redirect(can_serve_here=False) is not None


async def test_viewer_is_invited_only_after_its_stream_has_started() -> None:
    commands, feed = [], object()
    transport = SimpleNamespace(
        connection_id=7, worker=SimpleNamespace(queue=SimpleNamespace(add_command=commands.append))
    )
    sink = RecordResponse(transport, StreamCounters())
    invitations = Invitations(create_router(4, {}), {0: feed}, {"id": (feed, Viewer(sink, is_steered=True))})
    await invitations.invite_viewers(time.monotonic())
    assert not sink.decision.done()
    sink.start_body(StreamFormat(True, 0, 0, 1 / 30, 4000), lambda: None)
    await invitations.invite_viewers(time.monotonic())
    assert commands[-1] == WriteToStream(7, encode_record(RecordKind.MOVE))


async def test_channel_keeps_its_capacity_for_an_invited_viewer_that_disconnects() -> None:
    async with serve_live_edge() as edge:
        await read_frames(await edge.subscribe(), 1)
        service, data_plane = edge.node.api._subscriptions, edge.node.data_plane
        ((_, viewer),) = service.subscriptions.values()
        service._invitations._invited_sinks.add(viewer.sink)
        viewer.sink._transport.handle_closed()
        assert (service.subscriptions, data_plane.viewer_count) == ({}, 1)
        await wait_until(lambda: data_plane.listener is None)


async def test_time_to_an_answer_includes_earlier_edges_and_the_redirects() -> None:
    url = URL("/v1/watch/a/frames?via=5&waited_ms=130&via=6&waited_ms=660")
    arrival_time_s = time.monotonic() - 0.05
    steering = SteeredRequest(create_router(4, {}), url, 0, arrival_time_s)
    assert steering.start_time_s == pytest.approx(arrival_time_s - 0.99, abs=0.001)
    assert await steering.find_redirect(can_serve_here=False) is None
