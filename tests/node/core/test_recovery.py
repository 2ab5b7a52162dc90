"""Missing frames in scripted repairs and moves. No planner adds rate."""

import itertools

import msgspec
import pytest

from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Channel
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S, RecordingSink, assert_late_then_ended
from tests.support.forwarding.overlay import Overlay, Parents, compute_limit_kbps, get_route_links

CHANNEL = Channel("video", 0, bitrate_kbps=4000, fps=60, keyframe_interval_s=1, keyframe_ratio=2)
# Relay 3 feeds edge 4. Its path through node 1 is several frames longer than that through node 2.
LONG_PATH = {1: (0, 0), 2: (0, 0), 3: (1, 1), 4: (3, 3)}
SHORT_PATH = LONG_PATH | {3: (2, 2)}
EDGE = 4
AMPLE_KBPS = 20_000


def create_overlay(channel: Channel = CHANNEL) -> Overlay:
    overlay = Overlay(EDGE + 1, [channel], max_delay_s=0.005)
    overlay.network.delays_s[0, 1] = 0.06
    set_route(overlay, LONG_PATH)
    overlay.network.run_for(0.5)
    overlay.start_publishers()
    return overlay


def set_route(overlay: Overlay, parents: Parents) -> None:
    keys = itertools.permutations(range(EDGE + 1), 2)
    overlay.set_plan([parents], dict.fromkeys(keys, compute_limit_kbps(overlay.channels[0])))


def assert_live(overlay: Overlay, sink: RecordingSink) -> None:
    assert (sink.gaps, sink.refusal) == ([], None)
    assert sink.max_delay_s < DELAY_BOUND_S and sink.frame_time_s > overlay.network.now_s - 0.2


@pytest.mark.parametrize("interval_s", [0.1, 0.25, 0.6])
def test_moves_between_paths_of_different_length_delay_no_frame(interval_s):
    overlay = create_overlay()
    sink = overlay.add_viewer(EDGE)
    for parents in [LONG_PATH, SHORT_PATH] * 6:
        set_route(overlay, parents)
        overlay.network.run_for(interval_s)
    overlay.network.run_for(2.0)
    assert_live(overlay, sink)
    assert overlay.get_process(EDGE).core.get_status().counters.duplicate_frame_count == 0


@pytest.mark.parametrize("move_delay_s", [0.1, 0.4, 0.8])
def test_hole_of_an_earlier_outage_does_not_delay_a_move(move_delay_s):
    overlay = create_overlay()
    earlier_sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(2.0)
    overlay.network.isolate_node(0, 0.9)
    overlay.network.run_for(1.7)
    assert earlier_sink.gaps
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(move_delay_s)
    set_route(overlay, SHORT_PATH)
    overlay.network.run_for(2.5)
    assert_live(overlay, sink)


@pytest.mark.parametrize("move_delay_s", [0.0, 0.1, 0.2, 0.4])
def test_stream_that_starts_beside_a_replay_as_its_origin_returns_survives_a_move(move_delay_s):
    overlay = create_overlay()
    ended_sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(2.0)
    overlay.network.isolate_node(0, 2.2)
    overlay.network.run_for(2.0)
    overlay.add_viewer(EDGE, after_sequence=ended_sink.next_sequence - 1)
    sink = overlay.add_viewer(EDGE)
    while not (sink.frame_count or sink.refusal):
        overlay.network.run_for(0.01)
    overlay.network.run_for(move_delay_s)
    set_route(overlay, SHORT_PATH)
    overlay.network.run_for(2.5)
    assert_live(overlay, sink)


def test_excess_frames_that_no_link_has_sent_do_not_delay_a_new_viewer():
    overlay = create_overlay()
    earlier_sink = overlay.add_viewer(EDGE)
    for size_factor, duration_s in ((1.0, 1.0), (6.0, 1.2), (1.0, 1.5)):
        overlay.size_factors[0] = size_factor
        overlay.network.run_for(duration_s)
    assert overlay.get_process(0).core.get_status().counters.excess_frame_count > 30
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(0.5)
    assert (sink.frame_count, sink.refusal.reason) == (0, "capacity")
    overlay.network.run_for(8.5)
    assert_late_then_ended(earlier_sink)
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(0.5)
    assert_live(overlay, sink)


def test_excess_frames_reach_the_viewer_and_delay_a_new_one_only_until_the_links_have_sent_them():
    overlay = create_overlay()
    earlier_sink = overlay.add_viewer(EDGE)
    for size_factor, duration_s in ((1.0, 1.0), (6.0, 1.2)):
        overlay.size_factors[0] = size_factor
        overlay.network.run_for(duration_s)
    overlay.size_factors[0] = 1.0
    overlay.network.socket_buffer_bytes = 4 << 20
    overlay.set_plan(overlay.routes, 2 * AMPLE_KBPS)
    overlay.network.run_for(1.5)
    assert overlay.get_process(0).core.get_status().counters.excess_frame_count > 30
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(0.5)
    assert_live(overlay, sink)
    assert (earlier_sink.gaps, earlier_sink.refusal, earlier_sink.next_sequence) == ([], None, sink.next_sequence)


@pytest.mark.parametrize("step_s", [-3600, 3600])
@pytest.mark.parametrize("outage_s", [0.7, 3.0])
def test_edge_whose_wall_clock_steps_during_an_outage_serves_afterwards(outage_s, step_s):
    overlay = create_overlay(msgspec.structs.replace(CHANNEL, bitrate_kbps=800, fps=10))
    overlay.add_viewer(EDGE)
    overlay.network.run_for(2.0)
    overlay.network.isolate_node(EDGE, outage_s)
    overlay.network.run_for(0.3)
    overlay.get_process(EDGE).wall_clock_offset_s += step_s
    overlay.network.run_for(outage_s)
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(1.7)
    assert_live(overlay, sink)


def start_overlay(routes: list[Parents], channels: list[Channel], limit_kbps: int) -> Overlay:
    overlay = Overlay(max(routes[0]) + 1, channels, max_delay_s=0.002)
    overlay.set_plan(routes, dict.fromkeys(itertools.permutations(range(max(routes[0]) + 1), 2), limit_kbps))
    overlay.network.run_for(0.5)
    overlay.start_publishers()
    return overlay


@pytest.mark.parametrize(
    ("bitrate_kbps", "delays_s", "cut_duration_s", "has_last_hop_delay"),
    [(400, (0.02, 0.02), 0.04, False), (4000, (0.06, 0.1), 0.15, True)],
    ids=["short paths", "long paths"],
)
def test_repair_gets_the_frames_that_its_parent_learns_of_after_the_request(
    bitrate_kbps, delays_s, cut_duration_s, has_last_hop_delay
):
    """Standby 2 grants before it suspects relay 1. Standby 3 reads that grant together with the notice of the loss."""
    channel = msgspec.structs.replace(CHANNEL, bitrate_kbps=bitrate_kbps)
    overlay = start_overlay([{1: (0, 0), 2: (1, 0), 3: (2, 2), EDGE: (1, 3)}], [channel], AMPLE_KBPS)
    network = overlay.network
    network.tick_s, network.delays_s[1, 2], network.delays_s[0, 2] = 0.005, *delays_s
    sink, _ = overlay.add_viewer(EDGE), overlay.add_viewer(2)
    network.run_for(2.0)
    network.pause_process(1, 9.0)
    while not overlay.get_process(3).core.get_status().channels:
        network.run_for(0.001)
    network.cut_path(2, 3, cut_duration_s)
    if not has_last_hop_delay:
        network.delays_s[2, 3] = 0.0
    network.run_for(2.0)
    assert (sink.gaps, sink.refusal) == ([], None)


@pytest.mark.parametrize("move_delay_s", [0.0, 0.05])
def test_move_gets_the_overlap_that_its_previous_parent_receives_by_a_replay(move_delay_s):
    parents = {1: (0, 0), 2: (0, 0), 3: (1, 2), EDGE: (3, 3)}
    overlay = start_overlay([parents], [CHANNEL], AMPLE_KBPS)
    overlay.network.delays_s[0, 1] = 0.12
    sink, _ = overlay.add_viewer(EDGE), overlay.add_viewer(2)
    overlay.network.run_for(2.0)
    limits_kbps = dict.fromkeys(overlay.links, AMPLE_KBPS)
    overlay.set_plan([parents | {3: (2, 2)}], limits_kbps)
    overlay.network.run_for(move_delay_s)
    overlay.set_plan([parents | {3: (2, 2), EDGE: (2, 2)}], limits_kbps)
    overlay.network.run_for(0.05)
    overlay.network.kill_process(1)
    overlay.network.run_for(1.0)
    assert_live(overlay, sink)


def test_probe_of_a_backup_link_that_was_last_used_long_ago_reports_no_lag():
    parents = {1: (0, 0), 2: (0, 0), 3: (1, 2), EDGE: (3, 2)}
    overlay = start_overlay([parents | {3: (2, 1)}], [CHANNEL], AMPLE_KBPS)
    overlay.network.delays_s[2, 3] = 0.06
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(1.0)
    overlay.set_plan([parents], AMPLE_KBPS)
    overlay.network.run_for(3.0)
    overlay.network.kill_process(1)
    overlay.network.run_for(0.5)
    assert_live(overlay, sink)
    assert not overlay.get_process(3).core.create_report(is_snapshot=True).lagging_sources


def test_repair_on_a_full_link_does_not_delay_its_other_channel():
    channels = [msgspec.structs.replace(CHANNEL, name=f"video-{index}", fps=30) for index in range(6)]
    routes = [{1: (0, 0), 2: (0, 0)}, *[{1: (0, 0), 2: (1, 0)}] * 5]
    overlay = start_overlay(routes, channels, int(1.2 * compute_limit_kbps(channels[0], 6)))
    other_sink, *sinks = (overlay.add_viewer(2, channel) for channel in range(6))
    overlay.network.run_for(2.0)
    overlay.network.pause_process(1, 9.0)
    overlay.network.run_for(2.0)
    assert [(sink.gaps, sink.refusal) for sink in sinks] == [([], None)] * 5
    assert other_sink.max_delay_s < 0.05


def test_keyframe_behind_the_empty_buckets_of_a_long_path_meets_the_bound():
    """A move to a shorter path sends the difference of the delays as one burst over every link below."""
    channel = Channel("video", 0, bitrate_kbps=3000, fps=30, keyframe_interval_s=2, keyframe_ratio=5)
    parents = {node: (node - 1, node - 1) for node in range(1, 10)}
    overlay = start_overlay([parents], [channel], compute_limit_kbps(channel))
    overlay.network.delays_s[0, 1] = 0.2
    sink = overlay.add_viewer(9)
    overlay.network.run_for(2.0)
    overlay.set_plan([parents | {2: (0, 0)}], compute_limit_kbps(channel))
    overlay.network.run_for(6.0)
    assert_live(overlay, sink)


def test_replay_requests_rate_while_a_busy_scene_takes_the_surplus():
    channel = Channel("video", 0, bitrate_kbps=4000, fps=30, keyframe_interval_s=1, keyframe_ratio=1)
    overlay = start_overlay([{1: (0, 0)}], [channel], AMPLE_KBPS)
    overlay.descriptors[0] = Descriptor(mean_kbps=1500, burst_kbit=100, deviation_kbps=400)
    overlay.set_plan(overlay.routes, 4050)
    overlay.network.run_for(1.0)
    overlay.add_viewer(1, after_sequence=max(overlay.published[0]) - 4)
    overlay.network.run_for(0.4)
    assert max(overlay.get_process(0).core.create_report(is_snapshot=True).rate_requests[1]) > 4050


@pytest.mark.parametrize("request_delay_s", [0.03, 0.12, 0.5])
def test_stream_whose_repair_is_displaced_ends_within_two_seconds_of_the_fault(request_delay_s):
    """The link to standby 2 has room for one channel. The request for the more watched one arrives late."""
    channels = [msgspec.structs.replace(CHANNEL, name=f"video-{index}", bitrate_kbps=400) for index in range(2)]
    overlay = start_overlay([{1: (0, 0), 2: (1, 0), 3: (1, 2), EDGE: (1, 2)}] * 2, channels, AMPLE_KBPS)
    overlay.set_plan(overlay.routes, dict.fromkeys(get_route_links(overlay.routes), AMPLE_KBPS) | {(0, 2): 700})
    sinks = [overlay.add_viewer(3, 0), overlay.add_viewer(EDGE, 1, viewer_count=9)]
    overlay.network.run_for(2.0)
    fault_time_s = overlay.network.now_s
    overlay.network.cut_path(0, 1, 9.0)
    overlay.network.pause_process(EDGE, 0.2 + request_delay_s)
    overlay.network.run_for(3.0)
    assert sorted(sink.refusal is None for sink in sinks) == [False, True]
    assert min(sink.close_time_s for sink in sinks) < fault_time_s + RECOVERY_BOUND_S


@pytest.mark.parametrize("other_links", [[(0, EDGE)], [(0, 3), (3, EDGE)], [(0, 3), (3, 2)]], ids=str)
def test_repair_without_an_epoch_uses_a_reserved_path_that_no_route_names(other_links):
    overlay = start_overlay([{1: (0, 0), 2: (0, 0), 3: (1, 1), EDGE: (1, 2)}], [CHANNEL], AMPLE_KBPS)
    links = [*get_route_links(overlay.routes), *other_links]
    overlay.set_plan(overlay.routes, dict.fromkeys(links, AMPLE_KBPS) | {(0, 2): 10})
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(2.0)
    overlay.network.isolate_node(1, 9.0)
    overlay.network.run_for(RECOVERY_BOUND_S)
    gaps = list(sink.gaps)
    overlay.network.run_for(1.0)
    assert (sink.refusal, sink.gaps) == (None, gaps)
    assert sink.frame_time_s > overlay.network.now_s - 0.2


@pytest.mark.parametrize(
    "source_count", [1, pytest.param(12, marks=pytest.mark.xfail(reason="R12", strict=True, raises=AssertionError))]
)
def test_repair_without_an_epoch_finds_a_reserved_path_among_sources_without_one(source_count):
    sources = range(EDGE + 1, EDGE + 1 + source_count)
    parents = {1: (0, 0), 2: (0, 0), 3: (0, 0), EDGE: (1, 2)} | dict.fromkeys(sources, (2, 2))
    overlay = start_overlay([parents], [CHANNEL], AMPLE_KBPS)
    limits_kbps = dict.fromkeys(get_route_links(overlay.routes), AMPLE_KBPS) | {(0, 2): 10, (3, EDGE): AMPLE_KBPS // 2}
    for source in sources:
        limits_kbps[source, EDGE] = AMPLE_KBPS
        overlay.network.delays_s[source, EDGE] = overlay.network.delays_s[EDGE, source] = 0.06
    overlay.set_plan(overlay.routes, limits_kbps)
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(3.0)
    overlay.network.isolate_node(1, 9.0)
    overlay.network.run_for(3.0)
    assert sink.refusal is None and sink.frame_time_s > overlay.network.now_s - 0.2


def test_retry_of_an_ended_stream_is_not_displaced_after_its_grant():
    channels = [msgspec.structs.replace(CHANNEL, name=f"video-{index}", bitrate_kbps=400) for index in range(2)]
    overlay = start_overlay([{1: (0, 0), 2: (0, 0), 3: (1, 2), EDGE: (1, 2)}] * 2, channels, AMPLE_KBPS)
    network, limits_kbps = overlay.network, dict.fromkeys(get_route_links(overlay.routes), AMPLE_KBPS)
    overlay.set_plan(overlay.routes, limits_kbps | {(0, 2): 10})
    overlay.add_viewer(3, 0), overlay.add_viewer(EDGE, 1, viewer_count=9)
    network.run_for(2.0)
    network.isolate_node(1, 9.0)
    network.run_for(1.9)
    sink, _ = overlay.add_viewer(3, 0), overlay.add_viewer(EDGE, 1, viewer_count=9)
    network.pause_process(EDGE, 0.15)
    overlay.set_plan(overlay.routes, limits_kbps | {(0, 2): 700})
    network.run_for(3.0)
    assert sink.refusal is None and sink.frame_count > 50


@pytest.mark.parametrize("pause_s", [0, 0.3, 0.4, 0.5, 0.6])
@pytest.mark.parametrize("delay_s", [0.01, 0.03, 0.06])
def test_repeated_displacement_ends_no_stream_after_the_recovery_bound(delay_s, pause_s):
    """The more watched channel takes link 2/3 at each retry, although node 2 cannot get it."""
    channels = [msgspec.structs.replace(CHANNEL, name=f"video-{index}", bitrate_kbps=400) for index in range(2)]
    parents = {1: (0, 0), 2: (0, 0), 3: (1, 2), EDGE: (0, 0)}
    overlay = start_overlay([parents, parents | {2: (EDGE, EDGE)}], channels, AMPLE_KBPS)
    network, limits_kbps = overlay.network, dict.fromkeys(get_route_links(overlay.routes), AMPLE_KBPS)
    network.delays_s[2, EDGE] = network.delays_s[EDGE, 2] = delay_s
    overlay.set_plan(overlay.routes, limits_kbps | {(0, EDGE): 10, (2, 3): 700})
    sink, _ = overlay.add_viewer(3, 0), overlay.add_viewer(3, 1, viewer_count=9)
    network.run_for(2.0)
    deadline_s = network.now_s + RECOVERY_BOUND_S
    network.isolate_node(1, 9.0)
    network.pause_process(2, pause_s)
    network.run_for(4.0)
    assert sink.refusal is None or sink.close_time_s < deadline_s


@pytest.mark.parametrize("release_delay_s", [1.2, 1.5, 1.6])  # Otherwise, the stream ends after 1.68 s.
def test_repair_uses_a_reservation_that_becomes_free_before_the_end(release_delay_s):
    """The more watched channel fills link 2/3 until `release_delay_s` after the fault."""
    channels = [msgspec.structs.replace(CHANNEL, name=f"video-{index}", bitrate_kbps=400) for index in range(2)]
    parents = {1: (0, 0), 2: (0, 0), 3: (1, 2), EDGE: (0, 0)}
    overlay = start_overlay([parents, parents | {3: (2, 2)}], channels, AMPLE_KBPS)
    overlay.set_plan(overlay.routes, dict.fromkeys(get_route_links(overlay.routes), AMPLE_KBPS) | {(2, 3): 700})
    sink, other_sink = overlay.add_viewer(3, 0), overlay.add_viewer(3, 1, viewer_count=9)
    overlay.network.run_for(2.0)
    overlay.network.isolate_node(1, 9.0)
    overlay.network.run_for(release_delay_s)
    overlay.remove_viewer(other_sink)
    overlay.network.run_for(2.0)
    assert sink.refusal is None and sink.frame_time_s > overlay.network.now_s - 0.4
