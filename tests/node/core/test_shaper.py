"""The shaper keeps a link within its reservation, and delivers live messages in order."""

import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.model.rate_requests import Purpose
from relaytree.model.sizing import Descriptor, compute_channel_load
from relaytree.node.core.buffers.fragments import FragmentAssembler
from relaytree.node.core.buffers.ranges import FrameRange
from relaytree.node.core.buffers.send_queue import RangeTable
from relaytree.node.core.links.parser import MessageParser
from relaytree.node.core.links.shaper import Shaper
from relaytree.node.core.wire import EXCESS_WATERMARK, FRAME_ROUTING_HEADER, MessageKind, encode_frame
from relaytree.node.io import tick
from tests.support.forwarding.checks import ByteAuditor


class AuditedConnection:
    """Also the clock. Each write takes `write_duration_s`, and accepts at most `max_write_size` bytes."""

    handle, record_size_bytes = 1, 16384

    def __init__(self, overhead_bytes: int = 0) -> None:
        self.now_s = self.write_duration_s = 0.0
        self.max_write_size, self.record_overhead_bytes = 1 << 30, overhead_bytes
        self.buffered_size = 0
        self.data, self.auditor = bytearray(), ByteAuditor()

    def send_buffers(self, buffers):
        data = b"".join(buffers)[: self.max_write_size]
        self.now_s += self.write_duration_s
        self.auditor.record_bytes(0, 1, self.compute_wire_size(len(data)), self.now_s)
        self.data += data
        return len(data)

    def compute_wire_size(self, size):
        return size + math.ceil(size / 16384) * self.record_overhead_bytes

    def get_buffered_size(self):
        return self.buffered_size

    def set_unsent_limit(self, size):
        pass

    def get_frames(self):
        """Return the live frames and the low-priority frames."""
        parser, assembler, data, offset, frames = MessageParser(), FragmentAssembler(), bytes(self.data), 0, ([], [])
        while offset < len(data):
            message, offset = parser.read_message(data, offset, len(data))
            if message[0] == MessageKind.FRAME:
                frames[0].append(message)
            elif (frame := assembler.add_fragment(message)[1]) is not None:
                frames[message[0] == MessageKind.FRAGMENT].append(frame)
        return frames


def create_shaper(connection, rate_kbps, is_new_link=True):
    shaper = Shaper(lambda: connection.now_s, RangeTable().create_queue(), is_new_link)
    shaper.set_connection(connection)
    set_rate(shaper, connection, rate_kbps)
    return shaper


def flush_shaper(shaper, now_s):
    if (write := shaper.start_flush(now_s)) is None:
        return shaper.compute_flush_delay_s(now_s)
    connection, (buffers, _) = shaper.connection, write
    return shaper.finish_flush(connection.send_buffers(buffers), connection.now_s)


def set_rate(shaper, connection, rate_kbps):
    connection.auditor.set_reservation(0, 1, rate_kbps, connection.now_s)
    shaper.set_rate(rate_kbps)


def request_frame(shaper, frame, purpose, deadline_s=math.inf):
    shaper.replay_queue.add_frame(frame, FrameRange(0, 1000, purpose, deadline_s), fps=10)
    shaper.has_backlog = True


STEPS = st.tuples(
    st.sampled_from(["live", "repair", "replay", "rate", "wait", "block", "deschedule"]), st.integers(0, 300_000)
)


@settings(deadline=None)
@given(st.lists(STEPS, max_size=40), st.sampled_from([0, 22]))
def test_every_frame_arrives_within_the_byte_limit(steps, overhead_bytes):
    connection = AuditedConnection(overhead_bytes)
    shaper, live_frames, frames = create_shaper(connection, 4000), [], {}
    purposes = {"repair": Purpose.LIVE, "replay": Purpose.RESUME}
    for sequence, (action, value) in enumerate(steps):
        frame = encode_frame(0, 0, 0, sequence, 0, bytes(value))
        connection.max_write_size = value if action == "block" else 1 << 30
        connection.write_duration_s = value / 1e6 if action == "deschedule" else 0.0
        if action == "live":
            shaper.queue.append(frame)
            live_frames.append(frame)
        elif action in purposes:
            frames[sequence] = frame
            request_frame(shaper, frame, purposes[action], deadline_s=1e6)
        elif action == "rate":
            set_rate(shaper, connection, 2000 + value)
        elif action == "wait":
            connection.now_s += value / 1e6
        flush_shaper(shaper, connection.now_s)
    connection.max_write_size, connection.write_duration_s = 1 << 30, 0.0
    while (delay_s := flush_shaper(shaper, connection.now_s)) < math.inf:
        connection.now_s += max(delay_s, 0.005)
    received_live_frames, background_frames = connection.get_frames()
    assert received_live_frames == live_frames
    assert sorted(background_frames) == sorted(frames.values())


def test_link_that_is_older_than_the_process_starts_without_a_burst():
    connection = AuditedConnection()
    shaper = create_shaper(connection, 4000, is_new_link=False)
    shaper.queue.append(encode_frame(0, 0, 0, 1, 0, bytes(100_000)))
    connection.now_s = 0.01
    flush_shaper(shaper, connection.now_s)
    assert len(connection.data) == 5000


def test_reconnection_gives_no_second_burst():
    connection = AuditedConnection()
    shaper = create_shaper(connection, 4000)
    for _ in range(2):
        shaper.set_connection(connection)
        shaper.queue.append(encode_frame(0, 0, 0, 1, 0, bytes(100_000)))
        flush_shaper(shaper, connection.now_s)
    assert 90_000 < len(connection.data) <= 4000 * 125 * 0.05 + 65536


def test_frames_that_were_queued_as_one_buffer_are_demoted_one_by_one():
    connection, frames = AuditedConnection(), [encode_frame(0, 0, 0, index, 0, bytes(25_000)) for index in range(9)]
    shaper = create_shaper(connection, 4000)
    shaper.queue.append(memoryview(b"".join(frames)))
    flush_shaper(shaper, connection.now_s)
    assert shaper.remove_backlog_frames() == frames[4:]


def test_large_replayed_frame_does_not_delay_a_live_frame():
    connection = AuditedConnection()
    shaper, live_frame = create_shaper(connection, 4000), encode_frame(0, 0, 0, 2, 0, bytes(60_000))
    request_frame(shaper, encode_frame(0, 0, 0, 1, 0, bytes(4 << 20)), Purpose.RESUME)
    for _ in range(100):
        connection.now_s += flush_shaper(shaper, connection.now_s) + 0.001
    assert len(connection.data) > 0.9 * 500_000 * connection.now_s
    shaper.queue.append(live_frame)
    flush_shaper(shaper, connection.now_s)
    assert connection.get_frames() == ([live_frame], [])


@pytest.mark.parametrize("purpose", Purpose)
def test_replay_leaves_the_tokens_for_a_keyframe(purpose):
    connection, keyframe = AuditedConnection(), encode_frame(0, 0, 1, 2, 0, bytes(30_000))
    shaper = create_shaper(connection, 1000)
    shaper.set_load(compute_channel_load(Descriptor(1000, len(keyframe) / 125, 0.0)))
    request_frame(shaper, encode_frame(0, 1, 0, 1, 0, bytes(1 << 20)), purpose, deadline_s=1.0)
    flush_shaper(shaper, 0.0)
    assert len(connection.data) > 25_000  # The rest of the bucket is not left unused.
    shaper.queue.append(keyframe)
    flush_shaper(shaper, 0.0)
    assert connection.get_frames() == ([keyframe], [])


@pytest.mark.parametrize("interval_ms", [20, 25, 45, 60])
def test_replay_gets_the_spare_rate_at_long_flush_intervals_and_delays_no_live_frame(interval_ms):
    connection, live_kbps, spare_kbps, flush_count = AuditedConnection(), 26_000, 5000, 40
    shaper = create_shaper(connection, live_kbps + spare_kbps)
    shaper.set_load(compute_channel_load(Descriptor(live_kbps, 1000.0, 500.0)))
    request_frame(shaper, encode_frame(0, 1, 0, 0, 0, bytes(4 << 20)), Purpose.RESUME)
    for sequence in range(1, flush_count + 1):
        connection.now_s += interval_ms / 1000
        shaper.queue.append(encode_frame(0, 1, 0, sequence, 0, bytes(live_kbps * interval_ms // 8)))
        flush_shaper(shaper, connection.now_s)
        assert len(connection.get_frames()[0]) == sequence
    assert len(connection.data) / 125 / connection.now_s > live_kbps + 0.9 * spare_kbps


@pytest.mark.parametrize(("work_ms", "expected_tick_ms"), [(1, 6), (1.54, 7), (5, 8), (7.2, 10), (50, 15)])
def test_lasting_work_extends_the_tick(work_ms, expected_tick_ms):
    controller = tick.TickController()
    ticks_ms = [1000 * controller.extend_busy_tick_s(0.006, work_ms / 1000) for _ in range(2)]
    assert ticks_ms == pytest.approx([6, expected_tick_ms])


def test_tick_grows_only_while_the_process_waits_for_a_cpu():
    controller, run_time_ns, wait_time_ns = tick.TickController(), 0, 0
    for wait_duration_ns, expected_tick_s in ((10, tick.MIN_TICK_S), (2000, tick.MAX_TICK_S), (10, tick.MIN_TICK_S)):
        for _ in range(30):
            run_time_ns, wait_time_ns = run_time_ns + 1000, wait_time_ns + wait_duration_ns
            controller.adjust_tick(0.0, run_time_ns, wait_time_ns)
        assert controller.tick_s == expected_tick_s


@pytest.mark.parametrize(("spare_kbps", "expected_tokens"), [(0, 40_000), (100, 40_000 - 1.3 * 12_500), (5000, 0)])
def test_repair_takes_the_tokens_that_the_spare_rate_repays_and_queues_nothing(spare_kbps, expected_tokens):
    shaper = create_shaper(AuditedConnection(), 10_000)
    shaper.set_load(compute_channel_load(Descriptor(10_000 - spare_kbps, 320.0, 100.0)))
    request_frame(shaper, encode_frame(0, 1, 0, 1, 0, bytes(4 << 20)), Purpose.LIVE, deadline_s=1.0)
    flush_shaper(shaper, 0.0)
    assert (shaper.bucket.tokens, shaper.backlog_bytes) == (pytest.approx(expected_tokens, abs=2), 0)


@pytest.mark.parametrize(
    ("max_write_size", "size", "waits_for_socket"), [(1000, 80_000, True), (1 << 30, 200_000, False)]
)
def test_shaper_tells_a_wait_for_the_socket_from_one_for_tokens(max_write_size, size, waits_for_socket):
    connection = AuditedConnection()
    shaper, connection.max_write_size = create_shaper(connection, 4000), max_write_size
    shaper.queue.append(encode_frame(0, 1, 0, 1, 0, bytes(size)))
    flush_shaper(shaper, 0.0)
    assert shaper.is_socket_limited(0.0) == waits_for_socket == (shaper.compute_token_wait_s(0.0) == 0)


def test_requested_frames_are_sent_by_purpose_and_deadline_and_never_after_it():
    connection = AuditedConnection()
    shaper, connection.now_s = create_shaper(connection, 4000), 1.0
    requests = [
        (Purpose.KEYFRAME, 1.5, 1),
        (Purpose.RESUME, 2.5, 1),
        (Purpose.LIVE, 1.5, EXCESS_WATERMARK),
        (Purpose.RESUME, 2.0, 1),
        (Purpose.LIVE, 2.0, 1),
        (Purpose.LIVE, 0.5, 1),
    ]
    for sequence, (purpose, deadline_s, watermark) in enumerate(requests):
        request_frame(shaper, encode_frame(0, watermark, 0, sequence, 0, b""), purpose, deadline_s)
    flush_shaper(shaper, connection.now_s)
    expected_sequences = [4, 2, 3, 1, 0]
    assert [FRAME_ROUTING_HEADER.unpack_from(frame)[-1] for frame in connection.get_frames()[1]] == expected_sequences


@pytest.mark.parametrize("buffered_size", [0, 50_000])
def test_sender_that_was_stopped_on_a_full_socket_leaves_room_for_the_bytes_in_the_kernel(buffered_size):
    connection = AuditedConnection()
    connection.buffered_size = buffered_size
    shaper, connection.max_write_size = create_shaper(connection, 16_000), 0
    shaper.queue.append(encode_frame(0, 1, 0, 1, 0, bytes(500_000)))
    flush_shaper(shaper, 0.0)
    connection.now_s, connection.max_write_size = 0.5, 1 << 30
    flush_shaper(shaper, connection.now_s)
    assert 0 < len(connection.data) < shaper.bucket.capacity - 65536 - buffered_size
