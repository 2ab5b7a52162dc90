"""Moves and repairs on paths that only a long delay bound admits."""

import pytest
from msgspec.structs import replace

from relaytree.model.node_plan import NO_NODE, Link
from tests.support.forwarding.overlay import QUEUE_DELAY_MS, Overlay, compute_limit_kbps
from tests.support.forwarding.publishers import VIDEO

CHANNEL = replace(VIDEO, bitrate_kbps=1000, delay_bound_ms=1000)


def create_overlay(delays_s, parents, limit_kbps):
    overlay = Overlay(1 + max(target for _, target in delays_s), [CHANNEL])
    overlay.network.jitter_share = 0.0
    for key, delay_s in delays_s.items():
        overlay.network.delays_s[key] = overlay.network.delays_s[key[::-1]] = delay_s
        overlay.links[key] = Link(*key, 0, 0, 0, QUEUE_DELAY_MS, QUEUE_DELAY_MS + 1000 * delay_s + 5)
    overlay.set_plan([parents], dict.fromkeys(delays_s, limit_kbps))
    overlay.start_publishers()
    overlay.network.run_for(8)
    return overlay


@pytest.mark.parametrize("interval_s", [1.3, 1.4, 1.5, 1.6, 1.7, 1.8])
def test_move_to_a_shorter_path_after_one_to_a_longer_path_loses_no_frame(interval_s):
    delays_s = {(0, 1): 0.49, (0, 2): 0.2, (1, 2): 0.001, (2, 3): 0.2, (0, 4): 0.4, (4, 3): 0.001}
    parents = {1: (0, NO_NODE), 2: (0, NO_NODE), 3: (2, NO_NODE), 4: (0, NO_NODE)}
    overlay = create_overlay(delays_s, parents, 20_000)
    sinks = [overlay.add_viewer(edge) for edge in (1, 3, 4)]
    overlay.network.run_for(4)
    for node, parent, duration_s in ((2, 1, interval_s), (3, 4, 3)):
        parents = parents | {node: (parent, NO_NODE)}
        overlay.set_plan([parents], dict.fromkeys(delays_s, 20_000))
        overlay.network.run_for(duration_s)
        assert overlay.get_parents(node) == [parent], [sink.refusal for sink in sinks]
    assert [(sink.refusal, sink.gaps) for sink in sinks] == [(None, [])] * 3


@pytest.mark.parametrize(
    "delay_s", [0.23, pytest.param(0.27, marks=pytest.mark.xfail(reason="B7", strict=True, raises=AssertionError))]
)
def test_kill_of_a_relay_on_a_long_path_ends_no_stream(delay_s):
    delays_s = dict.fromkeys([(0, 1), (1, 3), (3, 5), (0, 2), (2, 4), (4, 5)], delay_s)
    parents = {1: (0, 0), 2: (0, 0), 3: (1, 1), 4: (2, 2), 5: (3, 4)}
    overlay = create_overlay(delays_s, parents, 2 * compute_limit_kbps(CHANNEL))
    sink = overlay.add_viewer(5)
    overlay.network.run_for(4)
    overlay.network.kill_process(3)
    overlay.network.run_for(4)
    assert sink.refusal is None, sink.frame_count
