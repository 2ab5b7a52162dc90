"""The simulated nodes on hand-written plans. Node 0 is the origin, and each node is a site of its own."""

import math
from dataclasses import replace

import numpy as np
import pytest

from relaytree.model.errors import OperationError
from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.model.plan import LINK_DTYPE, REFUSAL_DTYPE, Plan
from relaytree.model.scenario import DEMAND_DTYPE
from relaytree.model.sizing import (
    BURST_DURATION_S,
    BURST_SIZE_BYTES,
    FRAME_OVERHEAD_BYTES,
    Descriptor,
    compute_channel_load,
    compute_declared_descriptor,
    compute_required_kbps,
)
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.result import PlanResult
from relaytree.testbed.bill_model.billing import BillMeter
from relaytree.testbed.bill_model.frames import FramePlayer
from relaytree.testbed.bill_model.network import Network
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.bill_model.viewers import Viewers
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from relaytree.testbed.video.streams import create_streams

NODE_COUNT = 4
TOPOLOGY = Topology(
    sites=tuple(Site(f"site-{index}", 0.5, 0.01) for index in range(NODE_COUNT)),
    nodes=tuple(Node(f"node-{index}", index, "edge" if index else "origin", 100) for index in range(NODE_COUNT)),
    trunks=tuple(Trunk(a, b, 10, 1.0, 100) for a in range(NODE_COUNT) for b in range(1, NODE_COUNT) if a != b),
    channels=tuple(Channel(f"channel-{index}", 0, 4000, 25, 2, 20, delay_bound_ms=700) for index in range(2)),
)


QUEUE_DELAY_MS = 200
CHANNEL_LOAD = np.array(compute_channel_load(compute_declared_descriptor(TOPOLOGY.channels[0])))
ONE_CHANNEL_KBPS, TWO_CHANNELS_KBPS = (
    math.ceil(compute_required_kbps(*count * CHANNEL_LOAD, QUEUE_DELAY_MS)) for count in (1, 2)
)


def create_plan(parents, limits_kbps, hop_delay_ms=10.0, join_share=1.0):
    """`parents` has (primary, backup) by node, for both channels; `limits_kbps` is by (source, target)."""
    routes = np.full((NODE_COUNT, 2, 4), NO_NODE, np.uint16)
    for node, (primary, backup) in parents.items():
        routes[node] = 0, primary, 0, backup
    rows = [
        (*key, rate, rate, rate * join_share, QUEUE_DELAY_MS, QUEUE_DELAY_MS + hop_delay_ms)
        for key, rate in sorted(limits_kbps.items())
    ]
    links = np.array(rows, LINK_DTYPE)
    local_trees = (np.full((1, 1), INGRESS, np.uint16),) * NODE_COUNT
    return Plan(1, TOPOLOGY, routes, local_trees, links, np.empty(0, REFUSAL_DTYPE))


def join_channel(network, channel, edge):
    return network.join_channels(np.array([channel]), np.array([edge]))[0]


def get_busy_links(network):
    return set(network.plan.links[["source", "target"]][network.compute_requirements_kbps() > 0].tolist())


@pytest.mark.parametrize("field", ["reserved_kbps", "queue_delay_ms"])
def test_epoch_with_lower_reservation_or_shorter_queue_overloads_a_full_link_at_once(field):
    network = Network(plan := create_plan({1: (0, 0)}, {(0, 1): ONE_CHANNEL_KBPS}))
    assert join_channel(network, 0, 1) and not network.find_overloaded_links(plan)
    links = plan.links.copy()
    links[field] -= 2
    network.adopt_plan(replace(plan, links=links, descriptors={0: Descriptor(8000, 8000, 100)}))
    assert list(network.find_overloaded_links(plan)) == [0]


def test_raised_descriptor_overloads_a_full_link_once_it_is_acknowledged():
    network = Network(plan := create_plan({1: (0, 0)}, {(0, 1): ONE_CHANNEL_KBPS}))
    assert join_channel(network, 0, 1)
    network.adopt_plan(replace(plan, descriptors={0: Descriptor(8000, 8000, 100)}))
    assert not network.find_overloaded_links(plan)
    assert list(network.find_overloaded_links(network.plan)) == [0]


def test_join_opens_path_and_last_viewer_releases_it():
    network = Network(create_plan({1: (0, 0), 2: (1, 1)}, {(0, 1): ONE_CHANNEL_KBPS, (1, 2): ONE_CHANNEL_KBPS}))
    assert join_channel(network, 0, 2)
    assert join_channel(network, 0, 1)
    network.leave_channels(np.array([0]), np.array([1]))
    assert get_busy_links(network) == {(0, 1), (1, 2)}
    network.leave_channels(np.array([0]), np.array([2]))
    assert get_busy_links(network) == set()


def test_full_primary_path_sends_edge_to_its_own_backup_parent():
    limits_kbps = {(0, 1): ONE_CHANNEL_KBPS} | dict.fromkeys([(1, 2), (0, 3), (3, 1), (3, 2)], TWO_CHANNELS_KBPS)
    network = Network(create_plan({1: (0, 3), 2: (1, 3), 3: (0, 0)}, limits_kbps))
    assert join_channel(network, 0, 1)
    assert join_channel(network, 1, 2)
    assert get_busy_links(network) == {(0, 1), (0, 3), (3, 2)}


def test_relay_uses_its_backup_for_child_without_alternative():
    network = Network(
        create_plan({1: (0, 3), 2: (1, 1), 3: (0, 0)}, dict.fromkeys([(0, 3), (3, 1), (1, 2)], ONE_CHANNEL_KBPS))
    )
    assert join_channel(network, 0, 2)
    assert get_busy_links(network) == {(0, 3), (3, 1), (1, 2)}


@pytest.mark.parametrize("options", [{"hop_delay_ms": 251.0}, {"join_share": 0.9 * CHANNEL_LOAD[0] / ONE_CHANNEL_KBPS}])
def test_join_is_refused_by_delay_bound_and_join_limit(options):
    network = Network(create_plan({1: (0, 0), 2: (1, 1)}, dict.fromkeys([(0, 1), (1, 2)], ONE_CHANNEL_KBPS), **options))
    assert not join_channel(network, 0, 2)
    assert get_busy_links(network) == set()


def test_cyclic_parents_admit_nothing():
    network = Network(create_plan({1: (2, 2), 2: (1, 1)}, dict.fromkeys([(1, 2), (2, 1)], ONE_CHANNEL_KBPS)))
    assert not join_channel(network, 0, 1)


def test_reversal_keeps_old_branches_until_move_finishes_and_reports_their_excess():
    old_links = dict.fromkeys([(0, 1), (1, 2)], ONE_CHANNEL_KBPS)
    new_links = dict.fromkeys([(0, 2), (2, 1)], ONE_CHANNEL_KBPS)
    network = Network(create_plan({1: (0, 0), 2: (1, 1)}, old_links))
    assert network.join_channels(np.array([0, 0]), np.array([1, 2])).all()
    with pytest.raises(OperationError, match="deletes the link node-0/node-1"):
        network.adopt_plan(create_plan({1: (2, 2), 2: (0, 0)}, new_links))
    network.adopt_plan(create_plan({1: (2, 2), 2: (0, 0)}, new_links | dict.fromkeys(old_links, 0)))
    old_branches = network.start_moves()
    assert network.compute_excess_kbps().keys() == old_links.keys()
    network.finish_moves(old_branches)
    assert get_busy_links(network) == new_links.keys()


def test_blocked_request_is_refused_once_and_served_by_later_epoch():
    network = Network(create_plan({1: (0, 0)}, {(0, 1): ONE_CHANNEL_KBPS}))
    viewers = Viewers(network)
    viewers.apply_demand(np.array([(0, 0, 1, 1), (0, 1, 1, 1)], DEMAND_DTYPE), 0.0)
    for now_s, expected_count in ((1.0, 0), (2.0, 1), (4.0, 1)):
        viewers.retry_requests(now_s)
        assert viewers.refusal_count == expected_count
    network.adopt_plan(create_plan({1: (0, 0)}, {(0, 1): TWO_CHANNELS_KBPS}))
    viewers.retry_requests(5.0)
    assert (viewers.request_count, viewers.blocked_count, len(viewers.get_served_pairs()[0])) == (2, 1, 2)


def play_video(network, video, duration_s, node_delay_s=0.0):
    origins, player = Origins(TOPOLOGY.channels, video, 0.0), FramePlayer(network, node_delay_s)
    for tick in range(1, 10 * duration_s + 1):
        player.play_frames(origins.publish_frames(tick / 10), tick / 10)
    return player


@pytest.mark.parametrize("channel_count", [1, 2])
def test_aligned_keyframe_delay_matches_token_bucket_formula(channel_count):
    rate_kbps = (ONE_CHANNEL_KBPS, TWO_CHANNELS_KBPS)[channel_count - 1]
    network = Network(create_plan({1: (0, 0)}, {(0, 1): rate_kbps}))
    channels, edges = np.arange(channel_count), np.ones(channel_count, int)
    assert network.join_channels(channels, edges).all()
    excess_bytes = channel_count * (TOPOLOGY.channels[0].keyframe_size_bytes + FRAME_OVERHEAD_BYTES) - BURST_SIZE_BYTES
    expected_ms = 10 + 1000 * (excess_bytes / (125 * rate_kbps) - BURST_DURATION_S)
    aligned = VideoSettings(has_aligned_keyframes=True)
    assert play_video(network, aligned, 5).finish_check().worst_ms == pytest.approx(expected_ms, abs=1)
    assert play_video(network, aligned, 5, 0.02).finish_check().worst_ms == pytest.approx(expected_ms + 40, abs=1)
    assert 10 <= play_video(network, VideoSettings(), 5).finish_check().worst_ms <= expected_ms + 1


def test_fragments_wait_only_once_on_path_of_equal_links():
    parents, links = {1: (0, 0), 2: (1, 1), 3: (2, 2)}, dict.fromkeys([(0, 1), (1, 2), (2, 3)], ONE_CHANNEL_KBPS)
    network = Network(create_plan(parents, links))
    assert join_channel(network, 0, 1)
    one_hop_ms = play_video(network, VideoSettings(), 5).finish_check().worst_ms
    assert join_channel(network, 0, 3)
    assert play_video(network, VideoSettings(), 5).finish_check().worst_ms == pytest.approx(one_hop_ms + 20, abs=2)


def test_late_frames_match_explicit_token_bucket():
    """40 s span several generations of blocks. Edge 1 relays channel 0 without watching it."""
    rate_kbps, duration_s, video = 9000, 40, VideoSettings(kind=VideoKind.VBR)
    network = Network(create_plan({1: (0, 0), 2: (1, 1)}, {(0, 1): 100 * rate_kbps, (1, 2): 100 * rate_kbps}))
    assert network.join_channels(np.array([0, 1]), np.array([2, 1])).all()
    network.adopt_plan(create_plan({1: (0, 0), 2: (1, 1)}, {(0, 1): rate_kbps, (1, 2): 100 * rate_kbps}))
    frames = sorted(
        (stream.get_time_s(index), channel, stream.get_frame(index)[0])
        for channel, stream in enumerate(create_streams(video, TOPOLOGY.channels))
        for index in range(stream.get_next_index(duration_s))
    )
    capacity_bytes = tokens_bytes = 125 * rate_kbps * BURST_DURATION_S + BURST_SIZE_BYTES
    previous_s, expected_counts = 0.0, [0, 0]
    for time_s, channel, size_bytes in frames:
        tokens_bytes = min(tokens_bytes + 125 * rate_kbps * (time_s - previous_s), capacity_bytes)
        tokens_bytes -= size_bytes + FRAME_OVERHEAD_BYTES * math.ceil(size_bytes / 32768)
        previous_s, delay_s = time_s, max(-tokens_bytes, 0) / (125 * rate_kbps) + 0.01 * (2 - channel)
        expected_counts[channel] += delay_s >= 0.7 and (channel == 1 or time_s + delay_s < duration_s)
    channels, edges, late_counts = play_video(network, video, duration_s).get_late_counts()
    assert (channels.tolist(), edges.tolist()) == ([0, 1], [2, 1])
    assert min(expected_counts) > 20 and late_counts.sum(axis=1) == pytest.approx(expected_counts, abs=2)


def test_served_duration_excludes_time_without_viewers():
    viewers = Viewers(Network(create_plan({1: (0, 0)}, {(0, 1): TWO_CHANNELS_KBPS})))
    for row in [(0, 0, 1, 1), (3, 0, 1, 0), (4, 1, 1, 1), (8, 0, 1, 2)]:
        viewers.apply_demand(np.array([row], DEMAND_DTYPE), row[0])
    assert viewers.compute_served_durations_s(np.array([0, 1]), np.array([1, 1]), 10.0).tolist() == [5, 6]


def test_peak_bill_charges_each_link_at_its_maximum_in_window():
    def create_result(limits_kbps):
        plan = create_plan({}, limits_kbps)
        return PlanResult(plan, None, np.outer(plan.links["reserved_kbps"], [0.75, 0.25, 0, 0, 0]))

    meter = BillMeter(create_result({(0, 1): 6000}))
    meter.advance_time(10)
    meter.record_epoch(create_result({(1, 2): 3000}))
    meter.advance_time(60)
    bill = meter.compute_average_bill()
    assert (bill.total, bill.origin, bill.trunk) == pytest.approx((3.5, 1, 2.5))
    assert meter.compute_average_components()["burst"] == pytest.approx(3.5 / 4)
    assert meter.compute_peak_bill() == pytest.approx((9 + 3) / 2)
    assert (meter.compute_stepped_bill(), meter.compute_trunk_count()) == (1000, 1)
    assert meter.compute_changes_per_minute() == 2
