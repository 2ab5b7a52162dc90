"""Viewers that ask any edge of their metro at /v1/watch."""

import asyncio
import signal
import time
from contextlib import AsyncExitStack, aclosing

import pytest

from relaytree.client import Client
from relaytree.model.records import RecordKind
from tests.end_to_end.test_viewer_api import read_frames, run_publisher
from tests.support.operator import Operator

METRO_EDGES = [f"chicago-{number:03d}" for number in range(1, 5)]


@pytest.fixture
async def watch_channel(cluster):
    """A function that asks one edge, and returns the serving edge and the open subscription."""
    channel, names = cluster.topology.channels[0], {url: name for name, url in cluster.urls.items()}

    async def open_subscription(edge: str, **options):
        request = client.subscribe(cluster.urls[edge], channel.name, is_steered=True, **options)
        subscription = await stack.enter_async_context(request)
        return names[subscription.edge_url], subscription

    async with run_publisher(cluster, channel), Client(cluster.tokens["view"]) as client, AsyncExitStack() as stack:
        await asyncio.sleep(0.5)
        yield open_subscription


async def test_viewers_of_a_metro_share_one_edge_until_it_is_drained(cluster, watch_channel, tmp_path) -> None:
    answers = [await watch_channel(edge) for edge in METRO_EDGES]
    (home,) = {edge for edge, _ in answers}
    assert home in METRO_EDGES
    for _, subscription in answers:
        await subscription.set_viewer_count(2)
    await Operator("--state-directory", tmp_path / "cluster").run_command("drain", f"node:{home}")
    assert {(await watch_channel(edge))[0] for edge in METRO_EDGES} <= set(METRO_EDGES) - {home}
    await read_frames(answers[0][1], 100)


async def test_invited_client_moves_without_loss_and_other_viewer_is_not_forced(cluster, watch_channel, tmp_path):
    operator, channel = Operator("--state-directory", tmp_path / "cluster"), cluster.topology.channels[0]
    first_home, subscription = await watch_channel(METRO_EDGES[0])
    await operator.run_command("drain", f"node:{first_home}")
    async with asyncio.timeout(15):
        while RecordKind.MOVE not in [record.kind for record in await subscription.read_records()]:
            pass
    await read_frames(subscription, channel.fps)

    async def find_serving_edges() -> set[str]:
        statuses = await cluster.fetch_statuses(set(METRO_EDGES) - {first_home})
        return {name for name, each in statuses.items() if each["channels"].get(channel.name, {}).get("viewer_count")}

    urls, records = [cluster.urls[edge] for edge in METRO_EDGES], []
    async with (
        Client(cluster.tokens["view"]) as client,
        aclosing(client.follow_channel(urls, channel.name, is_steered=True)) as stream,
        asyncio.timeout(30),
    ):
        records.append(await anext(stream))
        (second_home,) = await find_serving_edges()
        drain = asyncio.create_task(operator.run_command("drain", f"node:{second_home}"))
        while not await find_serving_edges() - {second_home}:
            records += [await anext(stream) for _ in range(10)]
        records += [await anext(stream) for _ in range(10)]
        await drain
    assert {record.kind for record in records} == {RecordKind.FRAME}
    assert [record.sequence - records[0].sequence for record in records] == list(range(len(records)))


@pytest.mark.parametrize("has_planners", [True, False])
async def test_viewer_of_a_dead_edge_resumes_through_any_other_without_loss(cluster, watch_channel, has_planners):
    home, subscription = await watch_channel(METRO_EDGES[0])
    last_sequence = (await read_frames(subscription, 4 * cluster.topology.channels[0].fps))[-1].sequence
    for number in () if has_planners else (1, 2, 3):
        cluster.signal_process(f"planner-{number}", signal.SIGKILL)
    cluster.signal_process(home, signal.SIGKILL)
    fault_time_s = time.time()
    async with asyncio.timeout(2):
        _, subscription = await watch_channel(next(edge for edge in METRO_EDGES if edge != home), after=last_sequence)
        frames = await read_frames(subscription, 1)
        while frames[-1].origin_time_us / 1e6 < max(fault_time_s, time.time() - 0.4):
            frames += await read_frames(subscription, 1)
    assert [frame.sequence - last_sequence for frame in frames] == list(range(1, len(frames) + 1))
