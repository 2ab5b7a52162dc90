"""A group of streams, whose changes the relay process makes between two frames."""

import time
from array import array
from types import SimpleNamespace
from unittest.mock import Mock

from relaytree.node.interface import RECORD_OFFSET
from relaytree.node.output.responses import RecordResponse, ResponseGroup, StreamCounters
from relaytree.node.workers.frame_router import FrameRouter
from relaytree.node.workers.messages import SetGroup, StreamFormat
from tests.support.fake_data_plane import create_frame


def measure_cpu_time_per_stream_s(stream_count: int) -> float:
    """Add `stream_count` streams, and remove all but the first, as after the death of their worker."""
    members, receivers = set(), []

    def apply_command(command) -> None:
        if isinstance(command, SetGroup):
            (members.remove if command.group_id is None else members.add)(command.connection_id)

    queue = SimpleNamespace(add_command=apply_command, write_records=lambda *_, **__: receivers.append(sorted(members)))
    group, frame = ResponseGroup(FrameRouter(queue), lambda _frame: (0, 400_000)), create_frame(1, 0)
    worker, counters = SimpleNamespace(queue=queue), StreamCounters()
    transports = [SimpleNamespace(connection_id=index, worker=worker) for index in range(stream_count)]
    sinks = [RecordResponse(transport, counters) for transport in transports]
    for sink in sinks:
        sink.start_body(StreamFormat(True, 0, 0, 0.2, 32), lambda: None)
        group.add_sink(sink)
    start_time_s = time.thread_time()
    group.write_frame(frame)
    for sink in sinks[:0:-1]:
        group.remove_sink(sink)
    group.write_frame(frame)
    duration_s = time.thread_time() - start_time_s
    assert receivers == [list(range(stream_count)), [0]]
    return duration_s / stream_count


async def test_cost_of_adding_and_removing_a_stream_does_not_grow_with_the_group() -> None:
    small_s, large_s = (min(measure_cpu_time_per_stream_s(count) for _ in range(3)) for count in (250, 16_000))
    assert large_s < 10 * small_s


async def test_packager_gets_each_steady_frame_once_beside_streams_that_come_and_go() -> None:
    packaged_frames, frames = [], [create_frame(sequence, 0) for sequence in range(1, 5)]
    queue = SimpleNamespace(add_command=lambda _command: None, write_records=lambda *_, **__: None)
    router, packager = FrameRouter(queue), Mock(write_frame=packaged_frames.append)
    group = ResponseGroup(router, lambda _frame: (0, 400_000))
    response = RecordResponse(SimpleNamespace(connection_id=0, worker=SimpleNamespace(queue=queue)), StreamCounters())
    response.start_body(StreamFormat(True, 0, 0, 0.2, 32), lambda: None)

    def write_steady_frame(frame: bytes) -> None:
        fields = group.get_id(), 10 + RECORD_OFFSET, len(frame) - RECORD_OFFSET, 0, 400_000
        router.write_records(bytes(10) + frame + bytes(10), array("q", fields))

    group.add_sink(packager)
    write_steady_frame(frames[0])
    group.add_sink(response)
    group.write_frame(frames[1])
    write_steady_frame(frames[2])
    group.remove_sink(response)
    write_steady_frame(frames[3])
    assert packaged_frames == frames
    group.remove_sink(packager)
    assert group.get_id() is None
