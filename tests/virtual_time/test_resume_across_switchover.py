"""SW3: a resume from before a switchover, at an edge that did not carry the channel."""

import asyncio
import time
from functools import partial

import pytest

from relaytree.client import Client, RequestError
from relaytree.model.records import RecordKind
from relaytree.planning.engine import PlanningEngine
from tests.virtual_time.test_origin_switchover import (
    CHANNEL,
    DELAY_BOUND_S,
    ORIGINS,
    PAYLOAD_HEADER,
    RECOVERY_BOUND_S,
    Broadcast,
    simulate_change,
)


async def resume_stream(broadcast, edge, after_sequence):
    """Return the sequence numbers and the origins of the frames up to the successor's first live one."""
    try:
        return await read_frames(broadcast, edge, after_sequence)
    except RequestError as error:  # It cannot be passed from the interpreter of the run.
        raise AssertionError(str(error)) from None


async def read_frames(broadcast, edge, after_sequence):
    sequences, origins = [], []
    async with (
        asyncio.timeout(RECOVERY_BOUND_S),
        Client(broadcast.cluster.tokens["view"]) as client,
        client.subscribe(broadcast.cluster.urls[edge], CHANNEL.name, after=after_sequence) as subscription,
    ):
        async for record in subscription:
            if record.kind != RecordKind.KEEPALIVE:
                assert record.kind == RecordKind.FRAME, record
                origin, send_time_s = PAYLOAD_HEADER.unpack_from(record.payload)
                sequences.append(record.sequence)
                origins.append(ORIGINS[origin])
                if origins[-1] == "backup" and time.monotonic() < send_time_s + DELAY_BOUND_S:
                    break
    return sequences, origins


async def resume_after_stop(operation, edge, delay_s, frame_counts, broadcast):
    (stream,) = broadcast.streams
    broadcast.tasks.append(asyncio.create_task(operation(broadcast)))
    await broadcast.wait_for_stop()
    await asyncio.sleep(0.1)
    final_sequence = max(frame.sequence for frame in stream.frames if frame.origin == "main")
    broadcast.tasks.pop(2).cancel()  # The viewer leaves, so only the former origin keeps the frames.
    broadcast.streams.clear()
    await asyncio.sleep(delay_s)
    resumes = (resume_stream(broadcast, edge, final_sequence - frame_count) for frame_count in frame_counts)
    for frame_count, (sequences, origins) in zip(frame_counts, await asyncio.gather(*resumes), strict=True):
        assert sequences == list(range(final_sequence - frame_count + 1, sequences[-1] + 1))
        assert origins.count("main") == frame_count < len(origins)


@pytest.mark.parametrize(
    ("operation", "edge", "delay_s", "frame_counts"),
    [
        (Broadcast.drain_origin, "west-2", 0, (8, 20, 3)),
        (Broadcast.drain_origin, "east-2", 0.2, (60,)),
        (Broadcast.terminate_origin, "west-2", 0.2, (60,)),
        (Broadcast.terminate_origin, "east-2", 2.2, (5,)),
        (Broadcast.apply_new_origin, "east-2", 0, (8, 20, 3)),
    ],
)
def test_resume_at_a_cold_edge_gets_the_frames_of_the_former_origin(tmp_path, operation, edge, delay_s, frame_counts):
    simulate_change(tmp_path, partial(resume_after_stop, operation, edge, delay_s, frame_counts), edges=("east-1",))


async def resume_while_each_epoch_renews_the_limits(broadcast):
    update_headroom = PlanningEngine._update_headroom
    PlanningEngine._update_headroom = lambda engine, now_s: update_headroom(engine, now_s) or True
    PlanningEngine._check_renewal = lambda *_: True
    await resume_after_stop(Broadcast.drain_origin, "west-2", 2.2, (5,), broadcast)


def test_former_tree_keeps_its_limits_until_its_frames_have_expired(tmp_path):
    simulate_change(tmp_path, resume_while_each_epoch_renews_the_limits, edges=("east-1",))


def test_fetched_frames_that_wait_for_the_socket_are_not_dropped(tmp_path):
    change = partial(resume_after_stop, Broadcast.drain_origin, "east-2", 0, (30,))
    simulate_change(tmp_path, change, edges=("east-1",), has_slow_start=True)


async def resume_at_a_restarted_site(broadcast):
    """The loss of the site in the west cuts the east off from the main origin, which causes a switchover."""
    last_sequence = broadcast.streams.pop().frames[-1].sequence
    broadcast.tasks.pop().cancel()
    fault = await broadcast.run.injector.apply_fault("kill", "site:west")
    await asyncio.sleep(1)
    await broadcast.run.injector.undo_fault(fault)
    await asyncio.sleep(1)
    sequences, origins = await resume_stream(broadcast, "west-1", last_sequence)
    assert sequences == list(range(last_sequence + 1, sequences[-1] + 1))
    assert (origins[0], origins[-1]) == ORIGINS


def test_resume_at_a_restarted_site_gets_the_frames_of_the_former_origin(tmp_path):
    simulate_change(tmp_path, resume_at_a_restarted_site, edges=("east-1", "west-1"))
