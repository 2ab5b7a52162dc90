"""A channel's `priority` outranks its viewer count and its age in admission, repair and shedding."""

import pytest
from msgspec.structs import replace

from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay, compute_limit_kbps

CHANNEL_COUNT, URGENT_CHANNEL = 6, 5


def start_overlay(parents, limits_kbps, priority) -> Overlay:
    """`URGENT_CHANNEL` has `priority`, and all others have 0."""
    channels = [replace(DEFAULT_CHANNEL, name=f"channel-{index}") for index in range(CHANNEL_COUNT)]
    channels[URGENT_CHANNEL] = replace(channels[URGENT_CHANNEL], priority=priority)
    overlay = Overlay(max(parents) + 1, channels, max_delay_s=0.005)
    overlay.set_plan([parents] * CHANNEL_COUNT, limits_kbps)
    overlay.start_publishers()
    overlay.network.run_for(0.5)
    return overlay


def add_viewers(overlay, edge, channel_count):
    """A channel with a higher index has fewer viewers."""
    return [overlay.add_viewer(edge, channel, viewer_count=3 ** (6 - channel)) for channel in range(channel_count)]


def list_served_channels(sinks):
    return [channel for channel, sink in enumerate(sinks) if sink.frame_count and sink.refusal is None]


@pytest.mark.parametrize(("priority", "expected_channels"), [(0, [0, 1, 2, 3, 4]), (1, [0, 1, 2, 3, 5])])
def test_lowest_priority_is_shed_first(priority, expected_channels):
    overlay = start_overlay({1: (0, 0)}, 20_000, priority)
    sinks = add_viewers(overlay, 1, CHANNEL_COUNT)
    overlay.network.run_for(4.0)
    overlay.network.throttle_path((0, 1), level=0.9, duration_s=9.0)
    overlay.network.run_for(6.0)
    assert list_served_channels(sinks) == expected_channels


@pytest.mark.parametrize(("priority", "expected_channels"), [(0, [0, 1, 2, 3]), (1, [0, 1, 2, 5])])
def test_join_displaces_a_lower_priority_at_a_measured_capacity(priority, expected_channels):
    overlay = start_overlay({1: (0, 0)}, 20_000, priority)
    sinks = add_viewers(overlay, 1, CHANNEL_COUNT - 1)
    overlay.network.run_for(4.0)
    overlay.network.throttle_path((0, 1), level=0.88, duration_s=20.0)
    overlay.network.run_for(5.0)
    sinks.append(overlay.add_viewer(1, URGENT_CHANNEL))
    overlay.network.run_for(6.0)
    assert list_served_channels(sinks) == expected_channels


@pytest.mark.parametrize(("priority", "expected_channels"), [(0, [0, 1]), (1, [0, 5])])
@pytest.mark.parametrize("delay_s", [0.001, 0.15])
def test_failure_spare_goes_to_the_highest_priority(priority, expected_channels, delay_s):
    """The urgent channel's edge has a link of `delay_s` to the standby."""
    parents = {1: (0, 2), 2: (1, 0), 3: (1, 2), 4: (1, 2)}
    limits_kbps = {(parent, node): 20_000 for node, pair in parents.items() for parent in pair}
    overlay = start_overlay(
        parents, limits_kbps | {(0, 2): int(1.2 * compute_limit_kbps(DEFAULT_CHANNEL, 2))}, priority
    )
    overlay.network.delays_s[4, 2] = delay_s
    sinks = [*add_viewers(overlay, 3, CHANNEL_COUNT - 1), overlay.add_viewer(4, URGENT_CHANNEL)]
    overlay.network.run_for(2.0)
    overlay.network.cut_path(0, 1, 9.0)
    overlay.network.run_for(4.0)
    assert list_served_channels(sinks) == expected_channels


@pytest.mark.parametrize(
    ("priority", "has_leader", "expected_channels"),
    [(0, False, [0, 1, 2, 3, 4]), (1, False, [0, 1, 2, 3, 5]), (1, True, [0, 1, 2, 3, 4])],
)
def test_join_displaces_a_lower_priority_on_a_full_link_only_without_a_leader(priority, has_leader, expected_channels):
    """With a leader, the next epoch may raise the link's limit instead."""
    overlay = start_overlay({1: (0, 0)}, compute_limit_kbps(DEFAULT_CHANNEL, CHANNEL_COUNT - 1), priority)
    sinks = add_viewers(overlay, 1, CHANNEL_COUNT - 1)
    overlay.network.run_for(2.0)
    for process in overlay.network.processes:
        process.core.set_leader_contact(has_leader)
    sinks.append(overlay.add_viewer(1, URGENT_CHANNEL))
    overlay.network.run_for(2 * RECOVERY_BOUND_S)
    assert list_served_channels(sinks) == expected_channels
