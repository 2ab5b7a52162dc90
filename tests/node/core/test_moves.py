"""No stream depends on the new path of a move before that path has carried the channel."""

import itertools

import pytest
from msgspec.structs import replace

from relaytree.model.node_plan import NO_NODE, Link
from tests.support.forwarding.bottleneck import Bottleneck
from tests.support.forwarding.overlay import QUEUE_DELAY_MS, Overlay
from tests.support.forwarding.publishers import VIDEO

MOVING_NODE, EDGE = 3, 4
RATE_KBPS = 3000


class Diamond:
    """Node 3 moves from relay 1 to relay 2. Its child, node 4, has a viewer of each channel."""

    def __init__(self, old_delay_s, new_delay_s, channel_count=1):
        channels = [replace(VIDEO, name=f"video-{index}", bitrate_kbps=RATE_KBPS) for index in range(channel_count)]
        self.overlay = overlay = Overlay(5, channels)
        self.network = overlay.network
        self._delays_s = {(0, 1): 0.001, (0, 2): 0.001, (1, 3): old_delay_s, (2, 3): new_delay_s, (3, 4): 0.001}
        for key, delay_s in self._delays_s.items():
            self.network.delays_s[key] = self.network.delays_s[key[::-1]] = delay_s
            overlay.links[key] = Link(*key, 0, 0, 0, QUEUE_DELAY_MS, QUEUE_DELAY_MS + 1000 * delay_s + 5)
        self.network.jitter_share, self.network.socket_buffer_bytes = 0.0, 4 << 20
        self.set_parent(1)
        overlay.start_publishers()
        self.network.run_for(2)
        self.sinks = [overlay.add_viewer(EDGE, index) for index in range(channel_count)]
        self.network.run_for(2)

    def set_parent(self, parent):
        parents = {1: (0, NO_NODE), 2: (0, NO_NODE), MOVING_NODE: (parent, NO_NODE), EDGE: (MOVING_NODE, NO_NODE)}
        self.overlay.set_plan([parents] * len(self.overlay.channels), dict.fromkeys(self._delays_s, 200_000))

    def assert_timely_delivery(self):
        for sink in self.sinks:
            assert (sink.gaps, sink.refusal) == ([], None)
            assert sink.max_delay_s < 0.4 and sink.frame_time_s > self.network.now_s - 0.1


@pytest.mark.parametrize("path", [(0, 2), (2, 3)])
def test_move_onto_a_path_without_the_rate_is_abandoned_and_repeated(path):
    diamond = Diamond(0.04, 0.04)
    network = diamond.network
    network.bottlenecks[path] = Bottleneck(0.4 * RATE_KBPS * 125, False, network.call_later)
    diamond.set_parent(2)
    for _ in range(80):
        network.run_for(0.1)
        assert 1 in diamond.overlay.get_parents(MOVING_NODE)
    network.bottlenecks.pop(path).flush_segments()
    network.run_for(30)
    assert diamond.overlay.get_parents(MOVING_NODE) == [2]
    diamond.assert_timely_delivery()


def test_move_to_a_shorter_path_shows_no_hole_to_a_child():
    diamond = Diamond(0.3, 0.005)
    channel = diamond.overlay.get_process(EDGE).core.state.channels[0]
    diamond.set_parent(2)
    for _ in range(200):
        diamond.network.run_for(0.01)
        assert channel.missing_ranges == []
    assert diamond.overlay.get_parents(MOVING_NODE) == [2]
    diamond.assert_timely_delivery()


@pytest.mark.parametrize("killed_relay", [1, 2])
def test_crash_of_either_parent_during_a_move_loses_no_frame(killed_relay):
    diamond = Diamond(0.04, 0.04)
    diamond.set_parent(2)
    while len(diamond.overlay.get_parents(MOVING_NODE)) < 2:
        diamond.network.run_for(0.01)
    diamond.network.run_for(0.1)
    diamond.network.kill_process(killed_relay)
    diamond.network.run_for(3)
    assert diamond.overlay.get_parents(MOVING_NODE) == [3 - killed_relay]
    diamond.assert_timely_delivery()


def test_stopping_relay_does_not_wait_for_children_after_the_loss_of_the_origin():
    diamond = Diamond(0.005, 0.005)
    cores = [diamond.overlay.get_process(node).core for node in (1, MOVING_NODE)]
    for core in cores:
        core.start_draining()
    diamond.network.run_for(1)
    assert [core.count_supplied_children() for core in cores] == [1, 1]
    diamond.network.kill_process(0)
    diamond.network.run_for(1)
    assert [core.count_supplied_children() for core in cores] == [0, 0]


def test_load_of_an_idle_link_at_most_doubles_in_three_round_trips():
    diamond, counts = Diamond(0.04, 0.04, channel_count=12), []
    diamond.set_parent(2)
    for _ in range(20):
        counts.append(sum(2 in diamond.overlay.get_parents(MOVING_NODE, index) for index in range(12)))
        diamond.network.run_for(0.24)
    assert counts[-1] == 12 and all(new <= max(1, 2 * old) for old, new in itertools.pairwise(counts)), counts
    diamond.assert_timely_delivery()
