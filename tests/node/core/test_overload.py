"""Slow relays, a general loss of capacity and excess demand stay local, on the simulated network."""

import itertools

import msgspec
import pytest

from relaytree.model.refusal import Refusal
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.model.topology import Channel
from relaytree.node.core.subscriptions import admission_probes
from relaytree.node.timing import ADMISSION_TIMEOUT_S, AVOIDANCE_DURATION_S
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S, RecordingSink
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay, compute_limit_kbps
from tests.support.forwarding.overloads import Metros, run_slowdown
from tests.support.forwarding.small_clusters import list_late_times_s

SIZE_DEVIATIONS = pytest.mark.parametrize("size_deviation", [0.0, 0.4], ids=["periodic", "variable"])


def start_metros(channels: range | None = None, **options) -> Metros:
    metros = Metros(**options)
    metros.watch_channels(channels)
    metros.network.run_for(4.0)
    return metros


def start_overlay(parents, channel_count, limits_kbps) -> Overlay:
    channels = [msgspec.structs.replace(DEFAULT_CHANNEL, name=f"channel-{index}") for index in range(channel_count)]
    overlay = Overlay(max(parents) + 1, channels, max_delay_s=0.005)
    overlay.set_plan([parents] * channel_count, limits_kbps)
    overlay.start_publishers()
    overlay.network.run_for(0.5)
    return overlay


@SIZE_DEVIATIONS
@pytest.mark.parametrize("level", [0.17, 0.5, 0.9])
@pytest.mark.parametrize("fault", ["slow relay", "throttled relay", "throttled trunk"])
def test_other_edges_are_live_within_two_seconds_without_a_planner(fault, level, size_deviation):
    metros = start_metros(channel_count=8, site_count=1, size_deviation=size_deviation)
    network, gateway, duration_s = metros.network, metros.sites[0][0], 1.7 * AVOIDANCE_DURATION_S
    start_s = network.now_s
    if fault == "slow relay":
        network.slow_process(gateway, level, period_s=0.6, duration_s=duration_s)
    elif fault == "throttled relay":
        network.throttle_node(gateway, level, duration_s)
    else:
        network.throttle_path((0, gateway), level, duration_s)
    network.run_for(duration_s)
    excluded_edge = None if fault == "throttled trunk" else gateway
    assert metros.find_defects(start_s + RECOVERY_BOUND_S, network.now_s, excluded_edge) == {}


@SIZE_DEVIATIONS
def test_general_loss_of_bandwidth_ends_the_least_watched_streams(size_deviation):
    metros = start_metros(channel_count=30, site_count=1, size_deviation=size_deviation, grants_rate=True)
    network, start_s = metros.network, metros.network.now_s
    for node in metros.edges + metros.standbys:
        network.throttle_path((None, node), level=0.9, duration_s=8.0)
    network.run_for(12.0)
    defects = metros.find_defects(start_s, start_s + 8.0)
    assert 0.05 < len(defects) / len(metros.sinks) <= 0.2
    assert min(channel for _, channel in defects) >= 20
    assert all("end at" in defect and "capacity" in defect for defect in defects.values())
    assert metros.find_defects(start_s + 8.0 + RECOVERY_BOUND_S, network.now_s) == {}


def test_demand_beyond_the_real_capacity_is_refused_although_it_has_more_viewers():
    metros = start_metros(range(12, 32), channel_count=32, site_count=1, grants_rate=True)
    network, start_s, admitted_pairs = metros.network, metros.network.now_s, set(metros.sinks)
    for node in metros.edges:
        network.throttle_path((None, node), level=1.25, duration_s=20.0)
    for channel in range(12):
        metros.watch_channels(range(channel, channel + 1))
        network.run_for(0.3)
    network.run_for(5.0)
    defects = metros.find_defects(start_s, network.now_s)
    assert admitted_pairs.isdisjoint(defects)
    assert len(metros.find_defects(network.now_s - 1.0, network.now_s)) >= 6 * len(metros.edges)
    assert metros.get_refusal_reasons() == {"capacity"}


def test_joins_that_exceed_a_known_egress_are_refused_on_links_that_have_never_lagged():
    overlay = start_overlay(dict.fromkeys((1, 2), (0, 0)), 20, compute_limit_kbps(DEFAULT_CHANNEL, 20))
    network, sinks = overlay.network, [overlay.add_viewer(1, channel) for channel in range(20)]
    network.run_for(4.0)
    network.throttle_path((0, None), level=1.08, duration_s=20.0, is_fair=True)
    network.run_for(2.0)
    new_sinks = [overlay.add_viewer(2, channel) for channel in range(5)]
    network.run_for(6.0)
    assert [(sink.refusal, sink.max_delay_s < DELAY_BOUND_S) for sink in sinks] == [(None, True)] * 20
    assert [sink.refusal.reason for sink in new_sinks if not sink.frame_count] in (["capacity"] * 4, ["capacity"] * 5)


@pytest.mark.parametrize("duration_s", [0.2, 0.3, 0.5, 0.7, 0.9])
def test_short_loss_of_capacity_ends_no_stream_although_there_is_no_other_path(duration_s):
    overlay = start_overlay({1: (0, 0), 2: (1, 1)}, 8, 3 * compute_limit_kbps(DEFAULT_CHANNEL, 8))
    overlay.network.socket_buffer_bytes = 1 << 20
    sinks = [overlay.add_viewer(2, channel) for channel in range(8)]
    overlay.network.run_for(4.0)
    overlay.network.throttle_path((0, 1), level=0.2, duration_s=duration_s)
    overlay.network.run_for(4.0)
    assert [(sink.refusal, sink.gaps) for sink in sinks] == [(None, [])] * 8


@pytest.mark.parametrize("stall_s", [0.13, 0.3])
def test_one_stall_of_a_relay_ends_nothing_and_asks_for_no_drain(stall_s):
    metros = start_metros(size_deviation=0.4, grants_rate=True)
    network, start_s = metros.network, metros.network.now_s
    network.pause_process(metros.sites[0][0], stall_s)
    network.run_for(stall_s)
    for _ in range(40):
        network.run_for(0.05)
        reports = [process.core.create_report(is_snapshot=True) for process in network.processes]
        assert not any(report.is_overloaded or report.lagging_sources for report in reports)
    assert metros.get_refusal_reasons() == set()
    assert metros.find_defects(start_s + 1.0, network.now_s) == {}


def slow_origin(action: str, level: float) -> tuple[Metros, float, dict[RecordingSink, float]]:
    """Return the metros after 8 s of the slowdown, its start time, and the time of each request during it."""
    metros = start_metros(channel_count=8, size_deviation=0.4)
    network, start_s, add_viewer = metros.network, metros.network.now_s, metros.overlay.add_viewer
    request_times_s = {}

    def record_request(*arguments) -> RecordingSink:
        sink = add_viewer(*arguments)
        request_times_s[sink] = network.now_s
        return sink

    metros.overlay.add_viewer = record_request
    if action == "slow":
        network.slow_process(0, level, period_s=1.0, duration_s=8.0)
    else:
        network.throttle_path((0, None), level, duration_s=8.0, is_fair=True)
    network.run_for(8.0)
    return metros, start_s, request_times_s


@pytest.mark.parametrize("level", [0.17, 0.5])
@pytest.mark.parametrize("action", ["slow", "throttle"])
def test_slowdown_of_the_origin_causes_no_gap_after_two_seconds(action, level):
    metros, start_s, request_times_s = slow_origin(action, level)
    for (_, channel), sinks in metros.sinks.items():
        for sink in sinks:
            for index, (gap, (time_s, _)) in enumerate(zip(sink.gaps, sink.gap_records, strict=True)):
                if time_s >= start_s + RECOVERY_BOUND_S:  # Only the first record of an expired resume is exempt.
                    after_time_s, _ = metros.overlay.published[channel][gap.first_sequence - 1]
                    assert index == 0 and all(time_s <= frame_time_s for frame_time_s, _ in sink.frame_times_s)
                    assert request_times_s[sink] - after_time_s > REPLAY_DURATION_S


@pytest.mark.parametrize("level", [0.17, 0.5])
@pytest.mark.parametrize("action", ["slow", "throttle"])
def test_stream_of_a_slow_origin_has_a_live_frame_or_ends_within_two_seconds(action, level):
    metros, start_s, request_times_s = slow_origin(action, level)
    for sink in itertools.chain(*metros.sinks.values()):
        live_times_s = [time_s for time_s, send_s in sink.frame_times_s if time_s - send_s < DELAY_BOUND_S]
        times_s = [request_times_s.get(sink, start_s), *live_times_s, min(sink.close_time_s, metros.network.now_s)]
        assert max(end_s - begin_s for begin_s, end_s in itertools.pairwise(sorted(times_s))) < RECOVERY_BOUND_S


@pytest.mark.parametrize(
    ("action", "level", "max_delay_s"),
    [
        ("slow", 0.17, DELAY_BOUND_S),
        ("slow", 0.5, DELAY_BOUND_S),
        ("throttle", 0.17, DELAY_BOUND_S),
        ("throttle", 0.5, 1.25 * DELAY_BOUND_S),
        ("throttle", 0.5, DELAY_BOUND_S),
    ],
)
def test_no_stream_of_a_slow_origin_has_only_late_frames(action, level, max_delay_s):
    """A failed trial leaves such frames in the buffer."""
    metros, _, _ = slow_origin(action, level)
    sinks = [sink for sinks in metros.sinks.values() for sink in sinks if sink.frame_count]
    min_delays_s = [min(time_s - send_s for time_s, send_s in sink.frame_times_s) for sink in sinks]
    assert max(min_delays_s) < max_delay_s


def test_slow_link_without_an_alternative_does_not_keep_joins_from_other_links():
    overlay = start_overlay({1: (0, 0), 2: (1, 1), 3: (0, 0)}, 6, 20_000)
    overlay.set_plan([*overlay.routes[:4], *[{2: (0, 0), 3: (1, 1), 1: (0, 0)}] * 2], 20_000)
    network, sinks = overlay.network, [overlay.add_viewer(2, channel) for channel in range(4)]
    network.run_for(4.0)
    network.throttle_path((1, 2), level=0.6, duration_s=20.0)
    new_sinks = []
    for index in range(50):
        network.run_for(0.2)
        sinks = [overlay.add_viewer(2, channel) if sink.refusal else sink for channel, sink in enumerate(sinks)]
        if index in (15, 30):
            new_sinks += [overlay.add_viewer(edge, 3 + index // 15) for edge in (2, 3)]
    assert not all(sink.frame_count for sink in sinks)
    assert [(sink.refusal, sink.frame_count > 20) for sink in new_sinks] == [(None, True)] * 4


def test_relay_without_viewers_serves_again_after_a_heal_although_it_avoids_its_link():
    parents = {1: (0, 0), 2: (0, 0), 3: (1, 2)}
    overlay = start_overlay(parents, 6, {(0, 1): 20_000, (1, 3): 20_000, (0, 2): 100, (2, 3): 20_000})
    network, sinks = overlay.network, [overlay.add_viewer(3, channel) for channel in range(6)]
    network.run_for(4.0)
    network.throttle_path((0, 1), level=0.5, duration_s=5.0)
    network.run_for(5.0)
    new_sinks = [overlay.add_viewer(3, channel) for channel, sink in enumerate(sinks) if sink.refusal]
    network.run_for(RECOVERY_BOUND_S)
    assert len(new_sinks) >= 3
    assert all(sink.frame_count and sink.refusal is None for sink in new_sinks)


@pytest.mark.parametrize("buffer_divisor", [1, 2])
def test_sender_that_waits_for_its_socket_asks_for_no_rate(buffer_divisor):
    overlay = start_overlay({1: (0, 0)}, 8, compute_limit_kbps(DEFAULT_CHANNEL, 8))
    for channel in range(8):
        overlay.add_viewer(1, channel)
    overlay.network.run_for(3.0)
    overlay.network.socket_buffer_bytes //= buffer_divisor  # Half of it fills before the receiver sheds.
    overlay.network.throttle_path((0, 1), level=0.3, duration_s=9.0)
    sender, receiver, queued_sizes = overlay.get_process(0).core, overlay.get_process(1).core, []
    for _ in range(20):
        overlay.network.run_for(0.05)
        queued_sizes.append(sender.get_status().links[0].queued_bytes)
        assert sender.create_report(is_snapshot=True).rate_requests == {}
    assert max(queued_sizes) > 200_000
    assert receiver.create_report(is_snapshot=True).lagging_sources == (0,)


def test_longer_path_is_no_overload():
    overlay = start_overlay({1: (0, 0)}, 2, 10_000)
    sinks = [overlay.add_viewer(1, 0)]
    overlay.network.run_for(3.0)
    compute_arrival_time_s = overlay.network.compute_arrival_time_s
    overlay.network.compute_arrival_time_s = lambda *nodes: compute_arrival_time_s(*nodes) + 0.09
    overlay.network.run_for(4.0)
    sinks.append(overlay.add_viewer(1, 1))
    overlay.network.run_for(2.0)
    assert [(sink.refusal, sink.gaps, sink.frame_count > 5) for sink in sinks] == [(None, [], True)] * 2


@SIZE_DEVIATIONS
def test_kill_of_a_wide_relay_loses_no_frame_without_a_planner(size_deviation):
    metros = start_metros(channel_count=80, site_count=1, bitrate_kbps=2000, size_deviation=size_deviation)
    network, gateway = metros.network, metros.sites[0][0]
    network.pause_process(gateway, 1.0)  # Stands for the time that a repair takes over several trunks.
    network.run_for(0.12)
    network.kill_process(gateway)
    network.run_for(3.0)
    assert metros.find_defects(network.now_s - 3.2, network.now_s, excluded_edge=gateway) == {}
    assert max(sinks[-1].max_stall_s for (edge, _), sinks in metros.sinks.items() if edge != gateway) < 0.3


@pytest.mark.parametrize("popular_edge", [3, 4])
def test_spare_for_a_cut_trunk_goes_to_the_most_watched_channels(popular_edge):
    parents = {1: (0, 2), 2: (1, 0), 3: (1, 2), 4: (1, 2)}
    limits_kbps = {(parent, node): 10_000 for node, pair in parents.items() for parent in pair}
    overlay = start_overlay(parents, 4, limits_kbps | {(0, 2): int(1.2 * compute_limit_kbps(DEFAULT_CHANNEL, 2))})
    overlay.network.delays_s[4, 2] = 0.03  # The requests of this edge reach the standby last.
    pairs = [(3, 0), (3, 1), (4, 2), (4, 3)]
    sinks = [
        overlay.add_viewer(edge, channel, viewer_count=9 if edge == popular_edge else 1) for edge, channel in pairs
    ]
    overlay.network.run_for(2.0)
    overlay.network.cut_path(0, 1, 9.0)
    overlay.network.run_for(3.0)
    assert [sink.refusal is None for sink in sinks] == [edge == popular_edge for edge, _ in pairs]


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 5, 6, 8, 9, 10, 25])
def test_random_slowdown_of_a_gateway_affects_other_edges_for_at_most_two_seconds(seed):
    run_slowdown(seed)


@pytest.mark.parametrize("seed", [7, 11, 23, 40, 50, 109, 110])
def test_streams_leave_a_moderately_throttled_relay_within_two_seconds(seed):
    run_slowdown(seed)


@pytest.mark.parametrize("keyframe_ratio", [20, 30])
def test_small_channel_leaves_a_link_that_the_backlog_of_a_removed_channel_fills(keyframe_ratio):
    channels = [Channel("small", 0, 200, 30, 2, 2), Channel("large", 0, 1200, 30, 2, keyframe_ratio)]
    overlay = Overlay(4, channels, seed=1)
    network = overlay.network
    network.socket_buffer_bytes = 1 << 20
    overlay.set_plan([{1: (0, 0), 2: (0, 0), 3: (1, 2)}] * 2, 20_000)
    overlay.start_publishers()
    network.run_for(0.5)
    sinks = [overlay.add_viewer(3, 0, viewer_count=5), overlay.add_viewer(3, 1)]
    network.run_until(start_s := 5.5)
    network.throttle_path((1, 3), 0.7, 5.0)
    network.run_for(5.0)
    assert [(sink.refusal, sink.gaps) for sink in sinks] == [(None, [])] * 2
    assert max(list_late_times_s(sinks), default=0.0) < start_s + RECOVERY_BOUND_S
    assert [overlay.get_parents(3, channel) for channel in range(2)] == [[2], [2]]


def test_move_waits_for_the_admission_probe_of_its_new_parent():
    overlay = start_overlay({1: (0, 0), 2: (0, 0)}, 1, 20_000)
    network, sink = overlay.network, overlay.add_viewer(2, 0)
    network.run_for(2.0)
    parent, child = (overlay.get_process(node).core.state for node in (1, 2))
    parent.incoming_links[0].capacity.measured.record_limit(1.0, parent.clock())
    overlay.add_viewer(1, 0)
    overlay.set_plan([{1: (0, 0), 2: (1, 0)}], 20_000)
    states = set()
    for _ in range(200):
        network.run_for(0.01)
        states.add((bool(parent.channels[0].admission_state), child.channels[0].route.active.link.source))
    assert states == {(True, 0), (False, 0), (False, 1)}
    assert (sink.refusal, sink.gaps) == (None, [])


def test_doubtful_join_is_admitted_at_its_deadline_although_a_passing_queue_has_refused_it_once(monkeypatch):
    """PL1: with packet loss, a path can always have a backlog, and never evidence."""
    overlay = start_overlay({1: (0, 0), 2: (1, 1)}, 1, 20_000)
    refusals = [Refusal("capacity", "link 0/1 has a queue")]
    monkeypatch.setattr(
        admission_probes,
        "check_admission",
        lambda node, *_: refusals.pop() if refusals and node.plan.index == 1 else None,
    )
    monkeypatch.setattr(admission_probes, "_is_doubtful", lambda *_: True)
    monkeypatch.setattr(admission_probes, "_has_passed", lambda *_: False)
    overlay.add_viewer(2, 0)
    core = overlay.get_process(2).core
    overlay.network.run_for(1.0)
    assert not refusals and core.state.channels[0].admission_state
    overlay.network.run_for(ADMISSION_TIMEOUT_S - 1.1)
    assert core.get_overload(0) is None
