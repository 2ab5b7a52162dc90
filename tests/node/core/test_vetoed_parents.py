"""A repair asks its other parents if the node's own overload control excludes the first."""

import pytest

from tests.node.core.test_overload import start_overlay


@pytest.mark.parametrize(("duration_s", "level"), [(0.7, 0.4), (1.2, 0.4)])
def test_short_loss_of_capacity_on_two_paths_ends_no_stream(duration_s, level):
    relays = dict.fromkeys((1, 2, 3), (0, 0))
    overlay = start_overlay(relays | {4: (1, 3)}, 12, 40_000)
    overlay.set_plan([relays | {4: (1, 3)}, relays | {4: (2, 3)}] * 6, 40_000)
    overlay.network.socket_buffer_bytes = 1 << 20
    sinks = [overlay.add_viewer(4, channel) for channel in range(12)]
    overlay.network.run_for(4.0)
    for relay in (1, 2):
        overlay.network.throttle_path((relay, 4), level, duration_s)
    overlay.network.run_for(4.0)
    assert [sink.refusal for sink in sinks] == [None] * 12
