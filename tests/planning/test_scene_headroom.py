"""The capacity that variable streams get for a scene that is busier than their descriptors."""

from unittest.mock import patch

import pytest

from relaytree.model.sizing import Descriptor, compute_channel_load, compute_envelope, compute_required_kbps
from relaytree.planning.planner import Planner
from relaytree.planning.settings import PlannerSettings, Protection
from tests.support.planning import (
    ORIGIN,
    EngineDriver,
    create_channel,
    create_topology,
    create_trunk,
    create_video_descriptors,
)

DESCRIPTOR = Descriptor(4000.0, 3200.0, 1200.0)
SETTINGS = PlannerSettings(protection=Protection.NONE, join_horizon_s=0.0)


def create_driver(edge_counts, trunks, channel_count, pairs):
    channels = [create_channel(index, 4000) for index in range(channel_count)]
    driver = EngineDriver(create_topology(edge_counts, trunks, channels), pairs, SETTINGS)
    driver.engine.set_descriptors(dict.fromkeys(range(channel_count), DESCRIPTOR))
    return driver


def create_protected_driver(capacities_mbps, edges):
    """The streams become variable after the first plan. The capacities are of the trunks 0/1, 0/2, and 1/2 and 2/1."""
    trunks = [create_trunk(0, 1, 0.1, 5, capacities_mbps[0]), create_trunk(0, 2, 1.0, 5, capacities_mbps[1])]
    trunks += [create_trunk(*sites, capacity_mbps=capacities_mbps[2]) for sites in ((1, 2), (2, 1))]
    topology = create_topology([3, 3], trunks, [create_channel(index) for index in range(20)])
    driver = EngineDriver(topology, [(channel, edge) for channel in range(20) for edge in edges])
    assert not driver.settle(2.0).find_unprotected_pairs()
    driver.engine.set_descriptors(create_video_descriptors(topology))
    return driver


def test_link_has_rate_for_doubled_frames_that_joins_cannot_take():
    link = create_driver([1], [create_trunk(0, 1)], 2, [(0, 1)]).settle().links[ORIGIN, 1]
    busy_kbps = compute_required_kbps(*compute_channel_load(Descriptor(4000.0, 6400.0, 2400.0)), link.queue_delay_ms)
    assert link.limit_kbps == pytest.approx(busy_kbps, abs=1)
    assert link.join_limit_kbps == DESCRIPTOR.mean_kbps


@pytest.mark.parametrize(("delay_ms", "busy_count"), [(5, 1), (150, 2)])
def test_path_with_less_slack_has_rate_for_more_busy_channels(delay_ms, busy_count):
    pairs = [(channel, 1) for channel in range(6)]
    link = create_driver([1], [create_trunk(0, 1, delay_ms=delay_ms)], 6, pairs).settle().links[ORIGIN, 1]
    descriptors = busy_count * [Descriptor(4000.0, 6400.0, 2400.0)] + (6 - busy_count) * [DESCRIPTOR]
    load = map(sum, zip(*map(compute_channel_load, descriptors), strict=True))
    assert link.limit_kbps == pytest.approx(compute_required_kbps(*load, link.queue_delay_ms), abs=2)


def test_scene_headroom_yields_to_a_new_pair():
    driver = create_driver([1], [create_trunk(0, 1, capacity_mbps=24)], 2, [(0, 1)])
    assert driver.settle().links[ORIGIN, 1].limit_kbps > 22_000
    driver.set_viewers([(1, 1)], 1, is_blocked=True)
    assert driver.settle(0.5).served_pairs == {(0, 1), (1, 1)}


@pytest.mark.parametrize(("detour_mbps", "is_moved"), [(1000, True), (15, False)])
def test_variable_streams_leave_a_nearly_full_trunk_only_for_one_with_capacity(detour_mbps, is_moved):
    trunks = [create_trunk(0, 1, capacity_mbps=190), create_trunk(0, 2, 1.0)]
    trunks.append(create_trunk(2, 1, 0.9, capacity_mbps=detour_mbps))
    driver = create_driver([1, 1], trunks, 40, [(channel, edge) for channel in range(40) for edge in (1, 2)])
    inspector = driver.settle(5.0)
    assert inspector.served_pairs == driver.pairs
    assert (len(inspector.link_channels[ORIGIN, 1]) < 37) == is_moved
    driver.run_for(30.0)
    assert not any(result.statistics.moved_branch_count for result in driver.run_for(100.0))


@pytest.mark.parametrize(("capacities_mbps", "edges"), [((26, 32, 28), (1, 2)), ((27, 40, 38), (1, 5))])
def test_variable_streams_stay_on_a_full_trunk_if_a_move_would_displace_failure_spare(capacities_mbps, edges):
    assert not create_protected_driver(capacities_mbps, edges).settle(5.0).find_unprotected_pairs()


def test_epoch_that_moves_streams_off_a_full_trunk_sizes_their_failure_spare():
    driver = create_protected_driver((24, 1000, 1000), (1, 5))
    driver.engine.request_epoch()
    driver.run_for(1.5)
    driver.engine.request_epoch()
    with patch.object(Planner, "compute_headroom", autospec=True, side_effect=Planner.compute_headroom) as sizing:
        assert any(result.statistics.moved_branch_count for result in driver.run_for(1.5))
    assert sizing.called and not driver.settle().find_unprotected_pairs()


def test_envelope_admits_a_busy_scene_until_its_descriptor_is_adopted():
    """Recorded streams with doubled frame sizes lead their envelope's rate by 7.5 s of their mean."""
    envelope, jitter_s = compute_envelope(DESCRIPTOR), 0.2
    assert envelope.burst_bytes / 125 + jitter_s * envelope.rate_kbps > 7.5 * DESCRIPTOR.mean_kbps
