"""When a link sends padding, and how much."""

import socket

import pytest

from relaytree.model.sizing import Descriptor, compute_channel_load
from relaytree.node.core.buffers.send_queue import RangeTable
from relaytree.node.core.links.shaper import Shaper, TcpWindow
from relaytree.node.core.links.warm_up import PADDING_INTERVAL_S, create_warm_up
from relaytree.node.io.connections import PlainConnection

INITIAL_WINDOW = TcpWindow(size_bytes=14_480, free_bytes=14_480, round_trip_s=0.2, queue_delay_s=0.0, has_expired=False)


class FakeConnection:
    handle, record_size_bytes, record_overhead_bytes = 1, 1, 0

    def __init__(self, window):
        self.window = window

    def set_unsent_limit(self, size):
        pass

    def read_slow_start_window(self):
        return self.window


def create_shaper(window, rate_kbps=20_000):
    shaper = Shaper(lambda: 0.0, RangeTable().create_queue(), is_new_link=True)
    shaper.set_rate(rate_kbps)
    shaper.set_connection(FakeConnection(window))
    return shaper


@pytest.mark.parametrize(
    "window",
    [
        None,
        INITIAL_WINDOW._replace(round_trip_s=0.02),
        INITIAL_WINDOW._replace(size_bytes=1 << 20),
        INITIAL_WINDOW._replace(has_expired=True),
    ],
    ids=["congestion", "short round trip", "large window", "idle restart"],
)
def test_unused_link_has_no_warm_up_without_a_gain(window):
    assert create_warm_up(create_shaper(INITIAL_WINDOW), False, 0.0) is not None
    assert create_warm_up(create_shaper(window), False, 0.0) is None


def test_padding_fits_the_free_window():
    shaper = create_shaper(INITIAL_WINDOW)
    assert create_warm_up(shaper, True, 0.0).queue_padding(0.0)
    assert INITIAL_WINDOW.free_bytes / 2 < shaper.queue.size_bytes <= INITIAL_WINDOW.free_bytes


def test_channel_that_sends_no_frame_yet_does_not_prevent_padding():
    shaper = create_shaper(INITIAL_WINDOW)
    shaper.set_load(compute_channel_load(Descriptor(4000, 400, 0)))
    assert create_warm_up(shaper, True, 0.0).queue_padding(0.0)
    assert shaper.queue.size_bytes > INITIAL_WINDOW.free_bytes / 2


def test_padding_leaves_the_tokens_of_a_keyframe():
    shaper = create_shaper(INITIAL_WINDOW._replace(size_bytes=60_000, free_bytes=60_000), rate_kbps=800)
    assert create_warm_up(shaper, True, 0.0).queue_padding(0.0)
    assert 0 < shaper.queue.size_bytes <= shaper.bucket.tokens - 50_000


def test_padding_pauses_while_the_path_has_a_queue():
    shaper = create_shaper(INITIAL_WINDOW._replace(queue_delay_s=0.06))
    assert create_warm_up(shaper, True, 0.0).queue_padding(0.0)
    assert shaper.queue.size_bytes == 0


def test_warm_up_ends_when_the_window_stops_growing():
    warm_up = create_warm_up(create_shaper(INITIAL_WINDOW._replace(free_bytes=0)), True, 0.0)
    end_time_s = next(
        step * PADDING_INTERVAL_S for step in range(1000) if not warm_up.queue_padding(step * PADDING_INTERVAL_S)
    )
    assert end_time_s == pytest.approx(3 * INITIAL_WINDOW.round_trip_s, abs=0.02)


def test_window_of_a_new_kernel_socket_is_read():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as tcp_socket:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
        tcp_socket.connect(listener.getsockname())
        window = PlainConnection(tcp_socket).read_slow_start_window()
        assert (
            window.size_bytes == window.free_bytes == 10 * tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        )
        assert window.round_trip_s > 0 and window.queue_delay_s == 0
