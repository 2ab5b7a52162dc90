"""Joins, repairs, moves and reservations in scripted situations, on the simulated network."""

from functools import partial

import msgspec
import pytest

from relaytree.model.node_plan import NO_NODE
from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.topology import Channel
from relaytree.node.core.connections.outgoing import CHILD_TIMEOUT_S
from relaytree.node.core.origin import origin
from relaytree.node.core.state import NodeState
from relaytree.node.core.wire import FRAME_HEADER
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, HOP_DELAY_MS, Overlay, compute_limit_kbps, get_route_links

AMPLE_KBPS = 10_000
ONE_CHANNEL_KBPS = compute_limit_kbps(DEFAULT_CHANNEL)
VIDEO_CHANNEL = Channel("video", 0, bitrate_kbps=2000, fps=30, keyframe_interval_s=2, keyframe_ratio=6)
# Relays 1 and 2 form the primary plane, standbys 3 and 4 the backup plane, and 5 is an edge in the site of 2 and 4.
TWO_PLANES = {1: (0, 3), 2: (1, 4), 3: (1, 0), 4: (2, 3), 5: (2, 4)}


def create_overlay(parents, limits_kbps=AMPLE_KBPS, channels=(DEFAULT_CHANNEL,)) -> Overlay:
    overlay = Overlay(max(parents) + 1, list(channels), max_delay_s=0.01)
    overlay.set_plan([parents] * len(channels), limits_kbps)
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    return overlay


def create_channels(count, template=DEFAULT_CHANNEL):
    return [msgspec.structs.replace(template, name=f"channel-{index}") for index in range(count)]


def add_viewers(overlay, pairs):
    sinks = [overlay.add_viewer(*pair) for pair in pairs]
    overlay.network.run_for(2.0)
    return sinks


def create_report(overlay, node):
    return overlay.get_process(node).core.create_report(is_snapshot=True)


def count_sent_bytes(overlay):
    statuses = [process.core.get_status() for process in overlay.network.processes]
    return sum(link.sent_bytes for status in statuses for link in status.links)


def assert_uninterrupted(overlay, sinks):
    assert [(sink.gaps, sink.refusal) for sink in sinks] == [([], None)] * len(sinks)
    assert min(sink.frame_time_s for sink in sinks) > overlay.network.now_s - 0.3


def test_cold_join_follows_primary_parents():
    overlay = create_overlay(TWO_PLANES)
    assert_uninterrupted(overlay, add_viewers(overlay, [(5, 0)]))
    assert [overlay.get_parents(node) for node in range(1, 6)] == [[0], [1], [], [], [2]]


def test_join_uses_backup_parent_if_primary_link_is_full():
    limits_kbps = dict.fromkeys(get_route_links([TWO_PLANES]), AMPLE_KBPS) | {(2, 5): ONE_CHANNEL_KBPS}
    overlay = create_overlay(TWO_PLANES, limits_kbps, create_channels(2))
    assert_uninterrupted(overlay, add_viewers(overlay, [(5, 0)]) + add_viewers(overlay, [(5, 1)]))
    assert (overlay.get_parents(5, 0), overlay.get_parents(5, 1), overlay.get_parents(4, 1)) == ([2], [4], [2])
    assert create_report(overlay, 5).detoured_channels == [1]


def test_refusal_names_the_link_and_displaces_no_viewer():
    overlay = create_overlay(
        {1: (0, NO_NODE), 2: (1, NO_NODE)}, {(0, 1): ONE_CHANNEL_KBPS, (1, 2): 5000}, create_channels(2)
    )
    admitted_sinks, refused_sink = add_viewers(overlay, [(2, 0)]), overlay.add_viewer(2, 1)
    overlay.network.run_for(0.5)
    assert create_report(overlay, 2).blocked_channels == [1]
    overlay.network.run_for(1.5)
    assert refused_sink.refusal.reason == "capacity"
    required_mbps, available_mbps = compute_limit_kbps(DEFAULT_CHANNEL, 2) / 1000, ONE_CHANNEL_KBPS / 1000
    expected_values = f"{required_mbps:.2f} Mbit/s required, {available_mbps:.2f} Mbit/s available"
    assert refused_sink.refusal.message == f"link node-0/node-1: {expected_values}"
    assert_uninterrupted(overlay, admitted_sinks)


def test_refusal_names_the_full_backup_link_also_during_a_retry():
    overlay = create_overlay({1: (NO_NODE, NO_NODE), 2: (1, 0)}, {(1, 2): AMPLE_KBPS, (0, 2): 100})
    overlay.network.delays_s[0, 2] = overlay.network.delays_s[2, 0] = 0.06
    sinks = []
    for _ in range(20):
        sinks.append(overlay.add_viewer(2))
        overlay.network.run_for(0.05)
    overlay.network.run_for(2.0)
    assert {sink.refusal.reason for sink in sinks} == {"capacity"}


def test_blocked_join_succeeds_when_an_epoch_raises_the_limit():
    overlay = create_overlay({1: (0, NO_NODE)}, 100)
    sink = overlay.add_viewer(1)
    overlay.network.run_for(1.0)
    overlay.set_plan(overlay.routes, AMPLE_KBPS)
    overlay.network.run_for(0.25)
    assert_uninterrupted(overlay, [sink])


def test_join_beyond_the_delay_bound_is_refused():
    channel = msgspec.structs.replace(DEFAULT_CHANNEL, delay_bound_ms=2 * HOP_DELAY_MS)
    overlay = create_overlay({node: (node - 1, NO_NODE) for node in (1, 2, 3)}, channels=[channel])
    near_sink, far_sink = add_viewers(overlay, [(2, 0), (3, 0)])
    assert_uninterrupted(overlay, [near_sink])
    assert (far_sink.refusal.reason, far_sink.frame_count) == ("delay", 0)


def test_longer_queue_of_a_later_epoch_does_not_delay_a_join():
    channel = msgspec.structs.replace(DEFAULT_CHANNEL, bitrate_kbps=8000, delay_bound_ms=150)
    overlay = create_overlay({1: (0, NO_NODE)}, channels=[channel])
    link = overlay.links[0, 1] = overlay.links[0, 1]._replace(
        reserved_kbps=40_000, limit_kbps=40_000, join_limit_kbps=40_000
    )
    overlay.save_epoch()
    (sink,) = add_viewers(overlay, [(1, 0)])
    overlay.links[0, 1] = link._replace(
        limit_kbps=8500, join_limit_kbps=0, queue_delay_ms=300.0, hop_delay_ms=300 + HOP_DELAY_MS
    )
    overlay.save_epoch()
    overlay.network.run_for(5.0)
    assert sink.refusal is None and sink.frame_count > 30 and sink.max_delay_s < 0.15


def test_crossed_joins_do_not_wait_for_each_other():
    overlay = create_overlay({1: (2, 0), 2: (1, 0)})
    sinks = [overlay.add_viewer(1), overlay.add_viewer(2)]
    overlay.network.run_for(0.25)
    assert_uninterrupted(overlay, sinks)


def test_joins_that_wait_in_a_cycle_do_not_wait_for_their_timeout():
    overlay = create_overlay({1: (2, 0), 2: (3, NO_NODE), 3: (4, NO_NODE), 4: (1, NO_NODE)})
    sinks = [overlay.add_viewer(node) for node in (1, 3)]
    overlay.network.run_for(0.6)
    assert_uninterrupted(overlay, sinks)


@pytest.mark.parametrize("rejoin_delay_s", [0.0, 0.001, 0.005, 0.01, 0.02, 0.04])
def test_viewer_rejoins_while_the_branch_is_released(rejoin_delay_s):
    overlay = create_overlay(TWO_PLANES, ONE_CHANNEL_KBPS)
    overlay.remove_viewer(add_viewers(overlay, [(5, 0)])[0])
    overlay.network.run_for(rejoin_delay_s)
    sink = overlay.add_viewer(5)
    overlay.network.run_for(0.3)
    assert_uninterrupted(overlay, [sink])


def test_idle_overlay_sends_nothing_and_sets_no_timer():
    overlay = create_overlay(TWO_PLANES)
    overlay.remove_viewer(add_viewers(overlay, [(5, 0)])[0])
    overlay.network.run_for(0.5)
    sent_bytes = count_sent_bytes(overlay)
    overlay.network.run_for(30.0)
    assert count_sent_bytes(overlay) == sent_bytes
    assert [process.timer_time_s for process in overlay.network.processes[1:]] == [float("inf")] * 5


def test_repair_climbs_the_backup_plane_and_returns():
    overlay = create_overlay(TWO_PLANES)
    sinks = add_viewers(overlay, [(5, 0)])
    overlay.network.kill_process(1)
    overlay.network.run_for(0.4)
    assert [overlay.get_parents(node) for node in range(2, 6)] == [[], [0], [3], [4]]
    assert create_report(overlay, 2).suspected_sources == [1]
    overlay.restart_node(1)
    overlay.network.run_for(3.0)
    assert [overlay.get_parents(node) for node in range(1, 6)] == [[0], [1], [], [], [2]]
    assert create_report(overlay, 2).suspected_sources == []
    assert_uninterrupted(overlay, sinks)


@pytest.mark.parametrize(("fault", "max_stall_s"), [("kill", 0.3), ("pause", 0.5), ("isolate", 0.5)])
def test_relay_with_200_children_fails_without_frame_loss(fault, max_stall_s):
    parents = {1: (0, 0), 2: (1, 0)} | dict.fromkeys(range(3, 203), (1, 2))
    overlay = create_overlay(parents, 3000, [VIDEO_CHANNEL])
    sinks = [overlay.add_viewer(node) for node in range(3, 203)]
    overlay.network.run_for(0.5)
    network = overlay.network
    {"kill": lambda *_: network.kill_process(1), "pause": network.pause_process, "isolate": network.isolate_node}[
        fault
    ](1, 9)
    network.run_for(2.0)
    assert_uninterrupted(overlay, sinks)
    assert max(sink.max_stall_s for sink in sinks) <= max_stall_s


@pytest.mark.parametrize("frames_before_keyframe", [2, 15, 30, 45])
def test_killed_relay_loses_no_frame_on_a_backup_link_that_the_repair_fills(frames_before_keyframe):
    channels = create_channels(2, msgspec.structs.replace(VIDEO_CHANNEL, bitrate_kbps=1500, keyframe_ratio=9))
    overlay = Overlay(4, channels, max_delay_s=0.005)
    routes = [{2: (0, 0), 3: (2, 2)}, {1: (0, 0), 2: (0, 0), 3: (1, 2)}]
    limits_kbps = dict.fromkeys(get_route_links(routes), AMPLE_KBPS) | {(2, 3): compute_limit_kbps(channels[0], 2)}
    overlay.set_plan(routes, limits_kbps)
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    sinks = add_viewers(overlay, [(3, 0), (3, 1)])
    core, period = overlay.get_process(0).core, channels[1].frames_per_keyframe
    while core.get_keyframe_sequence(1) + period - max(overlay.published[1]) != frames_before_keyframe:
        overlay.network.run_for(0.01)
    overlay.network.pause_process(1, 0.12)
    overlay.network.run_for(0.119)
    overlay.network.kill_process(1)
    overlay.network.run_for(5.0)
    assert_uninterrupted(overlay, sinks)
    assert max(sink.max_stall_s for sink in sinks) < 0.3


@pytest.mark.parametrize("replay_start_s", [-0.5, -0.05, 0.04, 0.07, 0.105, 0.14])
@pytest.mark.parametrize("replay_node", [5, 4])
def test_repair_precedes_a_starved_replay_for_a_viewer(replay_node, replay_start_s):
    """Relay 2 stops at time 0 and is killed at 0.1 s. The replay of 2 s is at the edge or at its backup parent."""
    parents = {1: (0, 0), 2: (1, 1), 3: (0, 0), 4: (3, 3), 5: (2, 4)}
    limit_kbps = compute_limit_kbps(VIDEO_CHANNEL)
    limits_kbps = dict.fromkeys(get_route_links([parents]), int(1.1 * limit_kbps)) | {(0, 1): limit_kbps}
    overlay = create_overlay(parents, limits_kbps, [VIDEO_CHANNEL])
    network = overlay.network
    after_sequence = max(overlay.published[0])
    network.run_for(1.5)
    sink = overlay.add_viewer(5)
    network.schedule(
        network.now_s + 0.7 + replay_start_s, None, partial(overlay.add_viewer, replay_node, 0, after_sequence)
    )
    network.run_for(0.7)
    network.pause_process(2, 1.0)
    network.run_for(0.1)
    network.kill_process(2)
    network.run_for(3.0)
    assert_uninterrupted(overlay, [sink])
    assert sink.max_stall_s < 0.3


def test_join_uses_the_failure_spare_only_while_the_primary_parent_has_failed():
    overlay = create_overlay({1: (0, 0), 2: (1, 0)}, {(0, 1): 100, (1, 2): AMPLE_KBPS, (0, 2): AMPLE_KBPS})
    overlay.links[0, 2] = overlay.links[0, 2]._replace(join_limit_kbps=0)
    overlay.save_epoch()
    overlay.network.run_for(0.1)
    assert add_viewers(overlay, [(2, 0)])[0].refusal.reason == "capacity"
    overlay.network.kill_process(1)
    overlay.network.run_for(0.1)
    assert_uninterrupted(overlay, add_viewers(overlay, [(2, 0)]))


def test_epoch_repairs_the_loss_of_a_relay_and_its_backup():
    overlay = create_overlay(TWO_PLANES)
    sinks = add_viewers(overlay, [(5, 0)])
    overlay.network.isolate_node(1, 9.0)
    overlay.network.isolate_node(3, 9.0)
    overlay.network.run_for(0.8)
    assert create_report(overlay, 5).blocked_channels == [0]
    assert (create_report(overlay, 2).suspected_sources, create_report(overlay, 4).suspected_sources) == ([1], [3])
    overlay.set_plan([{2: (0, 4), 4: (2, 0), 5: (2, 4)}], AMPLE_KBPS)
    overlay.network.run_for(0.6)
    assert_uninterrupted(overlay, sinks)


def test_silent_node_that_is_the_backup_of_a_whole_chain_costs_two_timeouts():
    overlay = create_overlay({1: (0, 0), 2: (1, 0)} | {node: (node - 1, 1) for node in range(3, 8)})
    sinks = add_viewers(overlay, [(7, 0)])
    overlay.network.pause_process(1, 9.0)
    overlay.network.run_for(2.0)
    assert_uninterrupted(overlay, sinks)
    assert sinks[0].max_stall_s < 0.8


def test_keyframe_behind_an_empty_bucket_is_not_demoted():
    channel = msgspec.structs.replace(VIDEO_CHANNEL, bitrate_kbps=500, keyframe_ratio=20)
    overlay = create_overlay({1: (0, 0)}, compute_limit_kbps(channel), [channel])
    sinks = add_viewers(overlay, [(1, 0)])
    for _ in range(8):
        overlay.get_process(0).core.state.outgoing_links[1].shaper.bucket.tokens = 0.0
        overlay.network.run_for(1.0)
    assert (sinks[0].gaps, sinks[0].refusal) == ([], None)


def test_repair_after_an_epoch_follows_the_new_primary_path():
    overlay = create_overlay({1: (0, 0), 2: (0, 0), 3: (0, 0), 4: (0, 0), 5: (1, 1)})
    sinks = add_viewers(overlay, [(5, 0)])
    overlay.network.kill_process(1)
    overlay.network.run_for(0.3)
    overlay.set_plan([{2: (0, 0), 3: (0, 0), 4: (2, 3), 5: (4, 3)}], AMPLE_KBPS)
    overlay.network.run_for(0.3)
    assert [overlay.get_parents(node) for node in range(2, 6)] == [[0], [], [2], [4]]
    assert_uninterrupted(overlay, sinks)


def test_slow_repair_on_the_backup_plane_yields_to_a_new_primary_parent():
    backup_chain = {node: (NO_NODE, node - 1 if node > 3 else 0) for node in range(3, 9)}
    overlay = create_overlay(backup_chain | {1: (0, 0), 2: (0, 0), 9: (1, 8)})
    sinks = add_viewers(overlay, [(9, 0)])
    for node in range(4, 9):
        overlay.network.delays_s[node - 1, node] = overlay.network.delays_s[node, node - 1] = 0.07
    overlay.network.kill_process(1)
    overlay.network.run_for(0.45)
    overlay.set_plan([backup_chain | {2: (0, 0), 9: (2, 8)}], AMPLE_KBPS)
    overlay.network.run_for(0.2)
    assert overlay.get_parents(9) == [2]
    assert_uninterrupted(overlay, sinks)


def test_repair_that_is_too_late_for_a_replay_is_live_with_one_gap():
    overlay = create_overlay({1: (0, 0), 2: (0, 0), 3: (1, 1)})
    (sink,) = add_viewers(overlay, [(3, 0)])
    overlay.network.isolate_node(1, 9.0)
    overlay.network.run_for(1.2)
    overlay.set_plan([{2: (0, 0), 3: (2, 2)}], ONE_CHANNEL_KBPS)
    overlay.network.run_for(0.7)
    assert (len(sink.gaps), sink.refusal) == (1, None)
    assert sink.frame_time_s > overlay.network.now_s - 0.15
    assert create_report(overlay, 2).rate_requests == {}
    assert overlay.get_process(0).core.get_status().counters.replayed_frame_count == 0


def test_viewer_resumes_with_frames_that_a_late_repair_gave_up():
    overlay = create_overlay({1: (0, 0), 2: (0, 0), 3: (1, 1), 4: (3, 3)})
    (sink,) = add_viewers(overlay, [(4, 0)])
    overlay.network.isolate_node(1, 9.0)
    overlay.network.run_for(1.48)  # Any earlier, the ample links would finish the replay.
    overlay.set_plan([{2: (0, 0), 3: (2, 2), 4: (3, 3)}], AMPLE_KBPS)
    overlay.network.run_for(0.42)
    resumed_sink = overlay.add_viewer(4, after_sequence=sink.gaps[0].first_sequence - 1)
    overlay.network.run_for(0.5)
    assert_uninterrupted(overlay, [resumed_sink])


def test_resume_asks_for_rate_on_every_hop():
    overlay = create_overlay({1: (0, 0), 2: (1, 1)}, ONE_CHANNEL_KBPS)
    after_sequence = max(overlay.published[0])
    overlay.network.run_for(2.0)
    overlay.add_viewer(2, after_sequence=after_sequence)
    overlay.network.run_for(0.2)
    assert [list(create_report(overlay, node).rate_requests) for node in (0, 1)] == [[1], [2]]


def test_rate_is_requested_only_while_a_replay_exceeds_the_surplus_of_the_link():
    overlay = create_overlay({1: (0, 0), 2: (1, 1)}, {(0, 1): ONE_CHANNEL_KBPS, (1, 2): AMPLE_KBPS})
    overlay.network.run_for(1.0)
    sink = overlay.add_viewer(2, after_sequence=min(overlay.published[0]))
    overlay.network.run_for(0.15)
    assert create_report(overlay, 1).rate_requests == {}
    overlay.set_plan(overlay.routes, ONE_CHANNEL_KBPS)
    overlay.network.run_for(0.06)
    assert list(create_report(overlay, 1).rate_requests) == [2]
    overlay.set_plan(overlay.routes, overlay.add_requested_rates(dict.fromkeys(overlay.links, ONE_CHANNEL_KBPS)))
    overlay.network.run_for(0.5)
    assert_uninterrupted(overlay, [sink])
    assert [create_report(overlay, node).rate_requests for node in (0, 1)] == [{}, {}]


def test_viewer_replay_on_the_backup_link_is_not_moved_to_a_primary_link_without_spare():
    overlay = create_overlay({1: (0, 0), 2: (1, 0)}, {(0, 1): AMPLE_KBPS, (1, 2): 100, (0, 2): 3 * ONE_CHANNEL_KBPS})
    overlay.network.run_for(2.0)
    sink = overlay.add_viewer(2, after_sequence=max(overlay.published[0]) - 20)
    overlay.network.run_for(0.2)
    overlay.set_plan(overlay.routes, {(0, 1): AMPLE_KBPS, (1, 2): ONE_CHANNEL_KBPS, (0, 2): 3 * ONE_CHANNEL_KBPS})
    overlay.network.run_for(2.0)
    assert_uninterrupted(overlay, [sink])
    assert overlay.get_parents(2) == [1]


@pytest.mark.parametrize("has_origin_restarted", [True, False])
def test_resume_that_has_expired_replays_nothing(has_origin_restarted):
    overlay = create_overlay({1: (0, 0), 2: (1, 1)}, ONE_CHANNEL_KBPS)
    after_sequence = max(overlay.published[0])
    if has_origin_restarted:
        overlay.restart_node(0)
    overlay.network.run_for(2.0 if has_origin_restarted else 4.0)
    sink = overlay.add_viewer(2, after_sequence=after_sequence)
    overlay.network.run_for(0.3)
    assert (len(sink.gaps), sink.frame_count > 0) == (1, True)
    assert [create_report(overlay, node).rate_requests for node in (0, 1)] == [{}, {}]
    assert overlay.get_process(0).core.get_status().counters.replayed_frame_count == 0


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_burst_after_a_short_outage_does_not_delay_another_channel(fault):
    """No link has spare, and no planner adds any."""
    overlay = Overlay(5, create_channels(2, VIDEO_CHANNEL), max_delay_s=0.005)
    routes = [{1: (0, 0), 2: (1, 1), 3: (2, 2), 4: (3, 3)}, {2: (0, 0), 3: (2, 2), 4: (3, 3)}]
    limits_kbps = dict.fromkeys(get_route_links(routes), compute_limit_kbps(VIDEO_CHANNEL, 2))
    overlay.set_plan(routes, limits_kbps | {(0, 1): AMPLE_KBPS, (1, 2): AMPLE_KBPS})
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    interrupted_sink, other_sink = add_viewers(overlay, [(4, 0), (4, 1)])
    if fault == "pause":
        overlay.network.pause_process(1, 0.7)
    else:
        overlay.network.cut_path(1, 2, 0.7)
    overlay.network.run_for(6.0)
    assert_uninterrupted(overlay, [other_sink])
    assert other_sink.max_delay_s < 0.15
    assert (len(interrupted_sink.gaps), interrupted_sink.refusal) == (1, None)


def test_resume_gets_frames_that_expire_while_they_wait_for_tokens():
    overlay = create_overlay({1: (0, 0), 2: (1, 1)}, ONE_CHANNEL_KBPS)
    overlay.network.run_for(3.0)
    sink = overlay.add_viewer(2, after_sequence=max(overlay.published[0]) - 29)
    overlay.network.run_for(0.3)
    overlay.set_plan(overlay.routes, AMPLE_KBPS)
    overlay.network.run_for(0.5)
    assert_uninterrupted(overlay, [sink])


def test_short_stall_without_spare_or_planner_loses_no_frame():
    overlay = create_overlay(
        {1: (0, 0), 2: (1, 1)}, {(0, 1): AMPLE_KBPS, (1, 2): compute_limit_kbps(VIDEO_CHANNEL)}, [VIDEO_CHANNEL]
    )
    sinks = add_viewers(overlay, [(2, 0)])
    overlay.network.pause_process(1, 0.28)
    overlay.network.run_for(3.0)
    assert_uninterrupted(overlay, sinks)


def test_child_uses_the_short_tick_while_a_keyframe_waits_for_tokens_at_its_parent():
    channel = msgspec.structs.replace(VIDEO_CHANNEL, keyframe_ratio=20)
    overlay = create_overlay({1: (0, 0)}, compute_limit_kbps(channel), [channel])
    # This limit admits the channel with a long queue, and its keyframes wait for about 50 ms.
    rates_kbps = dict.fromkeys(("reserved_kbps", "limit_kbps", "join_limit_kbps"), 4900)
    overlay.links[0, 1] = overlay.links[0, 1]._replace(queue_delay_ms=200.0, hop_delay_ms=220.0, **rates_kbps)
    overlay.save_epoch()
    add_viewers(overlay, [(1, 0)])
    states = []
    for _ in range(200):
        overlay.network.run_for(0.01)
        states.append(overlay.get_process(1).core.is_awaiting_tokens())
    assert 2 <= sum(states) <= 20


@pytest.mark.parametrize("missed_frame_count", [15, 22, 28])
@pytest.mark.parametrize("join_delay_s", [0.0, 0.7])
def test_resume_of_buffered_frames_gets_a_refusal_and_no_gap_without_spare(missed_frame_count, join_delay_s):
    overlay = create_overlay({1: (0, 0), 2: (1, 1)}, 100)
    overlay.network.run_for(3.0)
    sink = overlay.add_viewer(2, after_sequence=max(overlay.published[0]) - missed_frame_count)
    overlay.network.run_for(join_delay_s)
    overlay.set_plan(overlay.routes, ONE_CHANNEL_KBPS)
    overlay.network.run_for(2.0 - join_delay_s)
    assert (sink.refusal.reason, sink.gaps, sink.frame_count) == ("capacity", [], 0)


def test_false_suspicion_loses_no_frame_without_spare_for_replay():
    limits_kbps = {
        (0, 1): AMPLE_KBPS,
        (0, 2): AMPLE_KBPS,
        (1, 3): AMPLE_KBPS,
        (2, 3): compute_limit_kbps(VIDEO_CHANNEL),
    }
    overlay = create_overlay({1: (0, 0), 2: (0, 0), 3: (1, 2)}, limits_kbps, [VIDEO_CHANNEL])
    sinks = add_viewers(overlay, [(3, 0)])
    overlay.network.pause_process(1, 0.9)
    overlay.network.run_for(3.0)
    assert overlay.get_process(3).core.get_status().counters.repair_count == 1
    assert_uninterrupted(overlay, sinks)


@pytest.mark.parametrize("duration_s", [0.3, 1.0, 10.0])
def test_paused_node_does_not_suspect_its_parent(duration_s):
    overlay = create_overlay(TWO_PLANES)
    add_viewers(overlay, [(5, 0)])
    overlay.network.pause_process(5, duration_s)
    overlay.network.run_for(duration_s + 1.0)
    assert overlay.get_process(5).core.get_status().counters.suspicion_count == 0
    assert create_report(overlay, 5).suspected_sources == []


def test_child_returns_to_a_suspected_parent_only_after_it_has_run_for_a_while():
    overlay = create_overlay({1: (0, 0), 2: (1, 0)}, channels=[VIDEO_CHANNEL])
    sinks, parents = add_viewers(overlay, [(2, 0)]), []
    overlay.network.pause_process(1, 0.35)
    for _ in range(2):
        overlay.network.run_for(2.0)
        parents.append(overlay.get_parents(2)[0])
    assert parents == [0, 1]
    assert_uninterrupted(overlay, sinks)


def test_burst_after_a_pause_of_the_origin_is_no_excess():
    overlay = create_overlay({1: (0, 0)}, channels=[VIDEO_CHANNEL])
    add_viewers(overlay, [(1, 0)])
    core = overlay.get_process(0).core
    overlay.network.pause_process(0, 1.0)
    overlay.size_factors[0] = 0.0
    overlay.network.run_for(1.0)
    excess_counts = []
    for _ in range(2):
        for _ in range(VIDEO_CHANNEL.fps):
            core.publish_frame(0, bytes(int(VIDEO_CHANNEL.frame_size_bytes)), 0, 0)
        excess_counts.append(core.get_status().counters.excess_frame_count)
    assert excess_counts[0] == 0 < excess_counts[1]


def test_frames_that_waited_for_a_paused_origin_have_their_arrival_time():
    overlay = create_overlay({1: (0, 0)}, channels=[VIDEO_CHANNEL])
    core = overlay.get_process(0).core
    overlay.network.pause_process(0, 1.0)
    overlay.size_factors[0] = 0.0
    overlay.network.run_for(0.999)
    sequences = [core.publish_frame(0, b"", 0, 10_000_000) for _ in range(31)]
    frames = core.state.channels[0].buffer
    times_s = [FRAME_HEADER.unpack_from(frames[sequence])[-1] / 1e6 for sequence in sequences]
    assert times_s == pytest.approx([min(10.0, 9.05 + index / 30) for index in range(31)], abs=0.04)


def test_frames_that_waited_for_a_paused_origin_are_not_sent_as_live():
    overlay = create_overlay({1: (0, 0), 2: (1, 1)}, compute_limit_kbps(VIDEO_CHANNEL), [VIDEO_CHANNEL])
    add_viewers(overlay, [(2, 0)])
    core = overlay.get_process(0).core
    overlay.network.pause_process(0, 0.8)
    overlay.size_factors[0] = 0.0
    overlay.network.run_for(0.799)
    for _ in range(24):
        core.publish_frame(0, bytes(int(VIDEO_CHANNEL.frame_size_bytes)), 0, 10_000_000)
    assert len(core.state.outgoing_links[1].shaper.queue.messages) <= 6
    overlay.network.run_for(0.08)
    assert list(create_report(overlay, 0).rate_requests) == [1]


def test_resumed_origin_sends_no_keepalive_before_it_has_read_its_publisher():
    overlay = create_overlay({1: (0, 0)}, channels=[VIDEO_CHANNEL])
    add_viewers(overlay, [(1, 0)])
    channel = overlay.get_process(1).core.state.channels[0]
    keepalive_watermark = channel.stream.keepalive_watermark
    overlay.network.pause_process(0, 0.8)
    overlay.size_factors[0] = 0.0
    overlay.network.run_for(0.95)
    assert channel.stream.keepalive_watermark == keepalive_watermark
    overlay.network.run_for(0.25)
    assert channel.stream.keepalive_watermark > keepalive_watermark


@pytest.mark.parametrize("is_move", [False, True])
def test_new_parent_does_not_replay_a_hole_that_no_viewer_waits_for(is_move, monkeypatch):
    limits_kbps = {(0, 1): compute_limit_kbps(VIDEO_CHANNEL), (1, 2): AMPLE_KBPS, (0, 2): AMPLE_KBPS}
    overlay = create_overlay({1: (0, 0), 2: (1, 0)}, limits_kbps, [VIDEO_CHANNEL])
    (sink,) = add_viewers(overlay, [(2, 0)])
    with monkeypatch.context() as patch:  # Low-priority frames, for which the link has no spare.
        patch.setattr(origin, "MAX_LATE_DURATION_S", -1.0)
        patch.setattr(NodeState, "note_slow_path", lambda *_: None)
        for size_factor, duration_s in ((20.0, 0.04), (1.0, 2.4)):
            overlay.size_factors[0] = size_factor
            overlay.network.run_for(duration_s)
    assert sink.gaps
    if is_move:
        overlay.set_plan([{1: (0, 0), 2: (0, 1)}], limits_kbps)
    else:
        overlay.network.kill_process(1)
    overlay.network.run_for(0.7 if is_move else 0.3)
    assert overlay.get_process(0).core.get_status().counters.replayed_frame_count < 45


@pytest.mark.parametrize("is_move", [False, True])
def test_excess_frames_leave_no_hole_for_a_new_parent_to_replay(is_move):
    limits_kbps = {(0, 1): compute_limit_kbps(VIDEO_CHANNEL), (1, 2): AMPLE_KBPS, (0, 2): AMPLE_KBPS}
    overlay = create_overlay({1: (0, 0), 2: (1, 0)}, limits_kbps, [VIDEO_CHANNEL])
    (sink,) = add_viewers(overlay, [(2, 0)])
    for size_factor, duration_s in ((20.0, 0.04), (1.0, 2.4)):
        overlay.size_factors[0] = size_factor
        overlay.network.run_for(duration_s)
    if is_move:
        overlay.set_plan([{1: (0, 0), 2: (0, 1)}], limits_kbps)
    else:
        overlay.network.kill_process(1)
    overlay.network.run_for(0.7 if is_move else 0.3)
    assert (sink.gaps, sink.refusal) == ([], None)
    assert overlay.get_process(0).core.get_status().counters.replayed_frame_count < 45


def test_pause_of_the_whole_machine_causes_no_suspicion():
    overlay = create_overlay(TWO_PLANES)
    sinks = add_viewers(overlay, [(5, 0)])
    for node in range(6):
        overlay.network.pause_process(node, 0.8 - 0.02 * node)
    overlay.network.run_for(2.0)
    assert [process.core.get_status().counters.suspicion_count for process in overlay.network.processes] == [0] * 6
    assert_uninterrupted(overlay, sinks)


def test_paused_child_delays_nobody_and_is_released():
    overlay = create_overlay({1: (0, 0), 2: (1, 1), 3: (1, 1)}, channels=[VIDEO_CHANNEL])
    _, sink = add_viewers(overlay, [(2, 0), (3, 0)])
    delay_s = sink.max_delay_s
    overlay.network.pause_process(2, 60.0)
    overlay.network.run_for(CHILD_TIMEOUT_S + 0.2)
    status = overlay.get_process(1).core.get_status()
    assert status.channels["video"].children == ["node-3"]
    assert [link.queued_bytes for link in status.links] == [0, 0]
    assert sink.max_delay_s < delay_s + 0.01
    assert_uninterrupted(overlay, [sink])


def test_replay_for_many_orphans_does_not_delay_another_channel():
    channels = create_channels(21, VIDEO_CHANNEL)
    overlay = Overlay(4, channels, max_delay_s=0.005)
    routes = [{2: (0, 0), 3: (2, 2)}] + [{1: (0, 0), 2: (0, 0), 3: (1, 2)}] * 20
    overlay.set_plan(routes, 46_000)
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    sinks = add_viewers(overlay, [(3, channel) for channel in range(21)])
    overlay.network.pause_process(1, 9.0)
    overlay.network.run_for(3.0)
    assert overlay.get_process(0).core.get_status().counters.replayed_frame_count > 100
    assert overlay.get_parents(3, 20) == [2]
    assert sinks[0].max_delay_s < 0.15
    assert_uninterrupted(overlay, sinks[:1])


@pytest.mark.parametrize("has_planner", [True, False])
def test_viewer_is_live_again_after_a_stall_on_links_without_spare(has_planner):
    """With a planner the links drain their backlog. Without one they skip it."""
    limit_kbps = compute_limit_kbps(VIDEO_CHANNEL, 4)
    overlay = create_overlay(
        {node: (node - 1, NO_NODE) for node in range(1, 6)}, limit_kbps, create_channels(4, VIDEO_CHANNEL)
    )
    sinks = add_viewers(overlay, [(5, channel) for channel in range(4)])
    overlay.network.pause_process(1, 0.8)
    for _ in range(20):
        overlay.network.run_for(0.1)
        if has_planner:
            overlay.set_plan(overlay.routes, overlay.add_requested_rates(dict.fromkeys(overlay.links, limit_kbps)))
    for sink in sinks:
        sink.max_delay_s = 0.0
    overlay.network.run_for(3.0)
    assert not any(sink.refusal or (has_planner and sink.gaps) for sink in sinks)
    assert max(sink.max_delay_s for sink in sinks) < (0.2 if has_planner else 0.4)


def test_channel_above_its_envelope_does_not_delay_another():
    delays_s = []
    for size_factor in (1.0, 7.0):
        overlay = create_overlay({1: (0, 0), 2: (1, 1)}, 4500, create_channels(2, VIDEO_CHANNEL))
        overlay.size_factors[1] = 0.0
        sink, _ = add_viewers(overlay, [(2, 0), (2, 1)])
        overlay.size_factors[1] = size_factor
        overlay.network.run_for(6.0)
        assert_uninterrupted(overlay, [sink])
        delays_s.append(sink.max_delay_s)
    assert overlay.get_process(0).core.get_status().counters.excess_frame_count > 100
    assert delays_s[1] < delays_s[0] + origin.PUBLISHER_JITTER_S


def test_keyframe_conforms_after_a_short_stall_of_its_publisher():
    overlay = create_overlay({1: (0, 0)}, channels=[VIDEO_CHANNEL])
    add_viewers(overlay, [(1, 0)])
    core = overlay.get_process(0).core
    overlay.size_factors[0] = 0.0
    overlay.network.run_for(1.0)
    for size_bytes in [VIDEO_CHANNEL.frame_size_bytes] * 5 + [VIDEO_CHANNEL.keyframe_size_bytes]:
        core.publish_frame(0, bytes(int(size_bytes)), 0, 0)
    assert core.get_status().counters.excess_frame_count == 0


def test_publisher_far_above_its_envelope_is_refused():
    core = create_overlay({1: (0, 0)}).get_process(0).core
    results = [core.publish_frame(0, bytes(4 << 20), 0, 0) for _ in range(5)]
    assert isinstance(results[0], int)
    assert results[-1].reason == "capacity"


def test_refused_move_keeps_the_old_branch_and_its_rate():
    overlay = create_overlay({1: (0, 0), 2: (0, 0), 3: (1, 1)})
    sinks = add_viewers(overlay, [(3, 0)])
    routes = [{1: (0, 0), 2: (0, 0), 3: (2, 2)}]
    overlay.set_plan(routes, {(0, 1): AMPLE_KBPS, (0, 2): AMPLE_KBPS, (2, 3): 100})
    overlay.network.run_for(0.5)
    overlay.release_reservations()
    assert create_report(overlay, 1).excess_kbps == {3: overlay.links[1, 3].reserved_kbps} == {3: ONE_CHANNEL_KBPS}
    overlay.set_plan(routes, AMPLE_KBPS)
    overlay.network.run_for(1.0)
    assert (create_report(overlay, 1).excess_kbps, create_report(overlay, 3).closed_sources) == ({}, [1])
    assert overlay.get_parents(3) == [2]
    assert_uninterrupted(overlay, sinks)


def test_source_sends_nothing_until_it_has_the_epoch_of_the_target():
    overlay = create_overlay({1: (0, 0), 2: (1, 1)})
    overlay.draw_adoption_delay_s = lambda node: 1.0 if node == 1 else 0.0
    overlay.save_epoch()
    overlay.restart_node(2)
    overlay.network.run_for(0.1)
    sink = overlay.add_viewer(2)
    overlay.network.run_for(0.8)
    assert sink.frame_count == 0
    overlay.network.run_for(0.8)
    assert_uninterrupted(overlay, [sink])


def test_draining_node_keeps_its_children_and_refuses_new_ones():
    overlay = create_overlay({1: (0, 0), 2: (0, 0), 3: (1, 2), 4: (1, 2)})
    sinks = add_viewers(overlay, [(3, 0)])
    overlay.get_process(1).core.start_draining()
    sinks += add_viewers(overlay, [(4, 0)])
    report = create_report(overlay, 1)
    assert (report.is_draining, report.child_subscription_count, overlay.get_parents(4)) == (True, 1, [2])
    assert_uninterrupted(overlay, sinks)


def test_origin_restart_is_one_gap():
    overlay = create_overlay(TWO_PLANES)
    (sink,) = add_viewers(overlay, [(5, 0)])
    overlay.restart_node(0)
    overlay.network.run_for(2.0)
    assert [(gap.first_sequence >> EPOCH_SHIFT, gap.last_sequence + 1) for gap in sink.gaps] == [(1, 2 << EPOCH_SHIFT)]
    assert sink.refusal is None


@pytest.mark.parametrize("step_s", [-3600, 3600])
def test_step_of_a_wall_clock_interrupts_nothing(step_s):
    overlay = create_overlay(TWO_PLANES)
    sinks = add_viewers(overlay, [(5, 0)])
    for node in (0, 2, 5):
        overlay.get_process(node).wall_clock_offset_s += step_s
        overlay.network.run_for(2.5)
    assert_uninterrupted(overlay, sinks)


@pytest.mark.parametrize("step_s", [-3600, 3600])
@pytest.mark.parametrize("node", [0, 5])
def test_step_of_a_wall_clock_during_a_repair_interrupts_nothing(node, step_s):
    overlay = create_overlay(TWO_PLANES, channels=[VIDEO_CHANNEL])
    sinks = add_viewers(overlay, [(5, 0)])
    overlay.network.isolate_node(2, 9.0)
    overlay.network.run_for(0.1)
    overlay.get_process(node).wall_clock_offset_s += step_s
    overlay.network.run_for(0.3)
    assert_uninterrupted(overlay, sinks + add_viewers(overlay, [(5, 0)]))


def test_edge_whose_wall_clock_is_ahead_completes_a_join_that_an_outage_interrupts():
    overlay = create_overlay(TWO_PLANES, channels=[VIDEO_CHANNEL])
    overlay.get_process(5).wall_clock_offset_s += 3600
    sink = overlay.add_viewer(5)
    overlay.network.run_for(0.2)
    overlay.network.isolate_node(2, 9.0)
    overlay.network.run_for(2.0)
    assert_uninterrupted(overlay, [sink])


@pytest.mark.parametrize("has_later_epoch", [True, False])
def test_counter_passes_32_bits_only_below_the_numbers_of_a_restart(has_later_epoch):
    overlay = create_overlay(TWO_PLANES)
    if has_later_epoch:
        overlay.save_epoch()
    channel = overlay.get_process(0).core.state.channels[0]
    channel.reset_watermark((2 << EPOCH_SHIFT) - 10)
    channel.buffer.abandon_frames_before(channel.watermark + 1)
    (sink,) = add_viewers(overlay, [(5, 0)])
    assert (max(overlay.published[0]) > 2 << EPOCH_SHIFT) == has_later_epoch
    assert sink.gaps == []
    overlay.restart_node(0)  # The overlay checks that its sequence numbers are higher.
    overlay.network.run_for(0.5)
    assert max(overlay.published[0]) >> EPOCH_SHIFT == overlay.epoch


def test_idle_channel_is_repaired_and_is_not_suspected():
    overlay = create_overlay(TWO_PLANES)
    sinks = add_viewers(overlay, [(5, 0)])
    overlay.size_factors[0] = 0.0
    overlay.network.run_for(5.0)
    assert overlay.get_process(5).core.get_status().counters.suspicion_count == 0
    overlay.network.pause_process(2, 60.0)
    overlay.network.run_for(3.0)
    overlay.size_factors[0] = 1.0
    overlay.network.run_for(0.3)
    assert_uninterrupted(overlay, sinks)


def test_idle_channel_needs_no_heartbeats_and_frames_restore_fast_detection():
    overlay = create_overlay({1: (0, 0), 2: (0, 0), 3: (1, 2)}, channels=[VIDEO_CHANNEL])
    (sink,) = add_viewers(overlay, [(3, 0)])
    overlay.size_factors[0] = 0.0
    overlay.network.run_for(3.0)
    sent_bytes = overlay.get_process(1).core.get_status().links[0].sent_bytes
    overlay.network.run_for(10.0)
    keepalive_size, ping_answer_size = 43 + 15, 19  # A timestamp shares the write of each keepalive.
    idle_bytes = overlay.get_process(1).core.get_status().links[0].sent_bytes - sent_bytes
    assert idle_bytes <= 40 * keepalive_size + 13 * ping_answer_size
    overlay.size_factors[0] = 1.0
    overlay.network.run_for(2.5)
    sink.max_stall_s = 0.0
    overlay.network.pause_process(1, 60.0)
    overlay.network.run_for(1.0)
    assert sink.max_stall_s < 0.35


def test_replay_buffer_holds_three_seconds():
    overlay = create_overlay({1: (0, 0)})
    add_viewers(overlay, [(1, 0)])
    overlay.network.run_for(20.0)
    assert 30 <= len(overlay.get_process(1).core.get_buffered_frames(0)) <= 32


def test_link_slower_than_planned_is_reported():
    overlay = create_overlay({1: (0, 0), 2: (0, 0)})
    add_viewers(overlay, [(1, 0), (2, 0)])
    overlay.network.delays_s[0, 1] = 0.06
    overlay.network.run_for(6.0)
    assert 50 < create_report(overlay, 1).slow_sources_ms[0] < 110
    assert create_report(overlay, 2).slow_sources_ms == {}


@pytest.mark.parametrize("kill_delay_s", [index / 5 for index in range(10)])
@pytest.mark.parametrize("viewer_nodes", [(2, 5), (2, 5, 6)], ids=["leaf", "relay"])
def test_edge_repairs_from_its_backup_if_the_recovered_primary_link_has_no_spare(viewer_nodes, kill_delay_s):
    channel = msgspec.structs.replace(VIDEO_CHANNEL, bitrate_kbps=3600)
    parents = {1: (0, NO_NODE), 2: (1, 3), 3: (NO_NODE, 0), 4: (NO_NODE, 3), 5: (2, 4), 6: (5, 4)}
    limits_kbps = dict.fromkeys(get_route_links([parents]), 30_000) | {(2, 5): compute_limit_kbps(channel)}
    overlay = create_overlay(parents, limits_kbps, [channel])
    delays_s = overlay.network.delays_s
    delays_s[0, 3] = delays_s[3, 0] = 0.08
    delays_s[3, 4] = delays_s[4, 3] = 0.03  # Relay 2 recovers before standby 4 grants.
    sinks = add_viewers(overlay, [(node, 0) for node in viewer_nodes])
    overlay.network.run_for(kill_delay_s)
    overlay.network.kill_process(1)
    for _ in range(330):
        overlay.network.run_for(0.01)
        assert overlay.network.now_s - min(sink.frame_time_s for sink in sinks) < 0.3
    assert_uninterrupted(overlay, sinks)
    assert overlay.get_parents(5) == [2]


def test_move_to_a_shorter_path_loses_no_keepalive():
    long_path = {1: (0, 0), 2: (1, 1)}
    limits_kbps = dict.fromkeys([(0, 1), (1, 2), (0, 2)], AMPLE_KBPS)
    overlay = create_overlay(long_path, limits_kbps)
    overlay.network.delays_s[1, 2] = 0.08
    sinks = add_viewers(overlay, [(1, 0), (2, 0)])
    overlay.size_factors[0] = 0.0
    for parents in [long_path | {2: (0, 0)}, long_path] * 15:
        overlay.set_plan([parents], limits_kbps)
        overlay.network.run_for(0.73)
    assert sinks[0].keepalive_count > 60
    assert sinks[1].keepalive_count >= sinks[0].keepalive_count - 1


def test_subscription_that_outlives_an_outage_learns_the_latest_keyframe():
    overlay = create_overlay({1: (0, 0), 2: (1, 1)})
    overlay.size_factors[0] = 0.0
    add_viewers(overlay, [(2, 0)])
    overlay.network.isolate_node(0, 3.0)
    for _ in range(3):
        overlay.add_viewer(2)
        overlay.network.run_for(0.95)
    overlay.send_frame(overlay.get_process(0), 0, is_keyframe=True)
    add_viewers(overlay, [(2, 0)])
    assert overlay.get_process(2).core.get_keyframe_sequence(0) == max(overlay.published[0])
