"""The work of lightly loaded nodes, and their deadlines, on the virtual clock."""

import math
import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.node_plan import LINK_FORMAT, NodeUpdate
from relaytree.model.sizing import compute_queue_allowance_ms
from relaytree.node.core.state import NodeState
from relaytree.node.io import tick
from relaytree.node.timing import AVOIDANCE_DURATION_S, CHILD_TIMEOUT_S, MAX_LAG_S, SPARSE_PING_DELAY_S
from tests.support.forwarding.checks import DELAY_BOUND_S
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay

RELAY, STANDBY, LEAF = 1, 2, 3
PARENTS = {RELAY: (0, 0), STANDBY: (0, 0), LEAF: (RELAY, STANDBY)}
LIMIT_KBPS = 20_000


def start_overlay(channel_count, fps=5, seed=0):
    channels = [
        msgspec.structs.replace(DEFAULT_CHANNEL, name=f"channel-{index}", fps=fps) for index in range(channel_count)
    ]
    overlay = Overlay(LEAF + 1, channels, seed, max_delay_s=0.005)
    overlay.set_plan([PARENTS] * channel_count, LIMIT_KBPS)
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    sinks = [overlay.add_viewer(LEAF, channel) for channel in range(channel_count)]
    overlay.network.run_for(5.0)
    return overlay, sinks


def count_wake_ups(overlay, monkeypatch, duration_s):
    counts = Counter()
    for node in (STANDBY, LEAF):
        core = overlay.get_process(node).core

        def process_events(node=node, original=core.process_events):
            counts[node] += 1
            return original()

        monkeypatch.setattr(core, "process_events", process_events)
    overlay.network.run_for(duration_s)
    return counts


@pytest.mark.parametrize("channel_count", [1, 3])
def test_leaf_wakes_up_for_little_more_than_its_frames_and_an_idle_standby_never(monkeypatch, channel_count):
    overlay, sinks = start_overlay(channel_count)
    # The network splits some reads at random, which starts the measurement of queues for a while.
    monkeypatch.setattr(overlay.network.generator, "random", lambda: 0.5)
    overlay.network.run_for(AVOIDANCE_DURATION_S + 1)
    relay_link = overlay.get_process(RELAY).core.state.outgoing_links[LEAF]
    write_count = relay_link.shaper.write_count
    counts = count_wake_ups(overlay, monkeypatch, 20.0)
    assert relay_link.shaper.write_count - write_count <= 20 * (5 * channel_count + 1)
    assert counts[LEAF] <= 20 * (5 * channel_count + 3) and counts[STANDBY] == 0
    assert all((sink.gaps, sink.refusal) == ([], None) and sink.max_delay_s < DELAY_BOUND_S for sink in sinks)


def test_checks_of_an_unsettled_node_skip_its_unchanged_links(monkeypatch):
    overlay, _ = start_overlay(3)
    core, counts = overlay.get_process(RELAY).core, Counter()
    for target, name in [
        (core.links, "check_links"),
        (core.links.incoming, "_check_deadlines"),
        (core.links.outgoing, "_check_link"),
    ]:

        def count_call(*arguments, name=name, original=getattr(target, name)):  # noqa: B008
            counts[name] += 1
            return original(*arguments)

        monkeypatch.setattr(target, name, count_call)
    for _ in range(500):
        core.state.checks.request_check(core.state.clock())
        core.state.environment.schedule_processing()
        overlay.network.run_for(0.02)
    assert counts["check_links"] >= 200
    assert counts["_check_deadlines"] <= 30 and counts["_check_link"] <= 15


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("fps", "max_silence_s"), [(5, 0.5), (30, 0.27)])
def test_paused_parent_is_suspected_in_time(seed, fps, max_silence_s):
    overlay, sinks = start_overlay(2, fps, seed)
    overlay.network.run_for(overlay.generator.random())
    counters = overlay.get_process(LEAF).core.state.counters
    assert counters.suspicion_count == 0
    overlay.network.pause_process(RELAY, 5.0)
    overlay.network.run_for(max_silence_s)
    assert counters.suspicion_count == 1
    overlay.network.run_for(1.5)
    assert overlay.get_parents(LEAF) == [STANDBY]
    assert all(sink.refusal is None and sink.frame_time_s > overlay.network.now_s - DELAY_BOUND_S for sink in sinks)


@pytest.mark.parametrize("seed", range(5))
def test_quiet_trunk_link_is_reported_before_it_is_suspected_and_keeps_its_channels(seed):
    overlay, _ = start_overlay(8, seed=seed)
    overlay.network.run_for(AVOIDANCE_DURATION_S + overlay.generator.random())
    leaf, reports = overlay.get_process(LEAF).core, []
    leaf.set_report_callback(lambda: reports.append(leaf.create_report(is_snapshot=False)))
    overlay.network.run_for(2.0)
    assert not any(report.quiet_sources for report in reports)
    overlay.network.pause_process(RELAY, 5.0)
    overlay.network.run_for(0.27)
    assert (reports[-1].quiet_sources, reports[-1].suspected_sources) == ((RELAY,), [])
    assert overlay.get_parents(LEAF) == [RELAY]
    overlay.network.run_for(0.25)
    assert (reports[-1].quiet_sources, reports[-1].suspected_sources) == ((), [RELAY])


def test_parent_closes_the_sparse_link_of_a_silent_child():
    overlay, _ = start_overlay(1)
    overlay.network.pause_process(LEAF, 10.0)
    overlay.network.run_for(CHILD_TIMEOUT_S + SPARSE_PING_DELAY_S + 0.1)
    assert overlay.get_process(RELAY).core.count_child_subscriptions() == 0


def test_parent_asks_for_the_epoch_that_a_move_names():
    overlay, _ = start_overlay(1)
    standby, report_times_s = overlay.get_process(STANDBY).core, []
    standby.set_report_callback(lambda: report_times_s.append(overlay.network.now_s))
    overlay.draw_adoption_delay_s = lambda node: 1.0 if node == STANDBY else 0.005
    overlay.set_plan([PARENTS | {LEAF: (STANDBY, RELAY)}], LIMIT_KBPS)
    overlay.network.run_for(0.1)
    assert report_times_s and standby.create_report(is_snapshot=False).awaited_epoch == standby.plan.epoch + 1
    overlay.network.run_for(1.0)
    assert not standby.create_report(is_snapshot=False).awaited_epoch


@pytest.mark.parametrize("is_batching", [False, True])
def test_batching_node_of_a_large_network_confirms_an_epoch_in_its_periodic_report(monkeypatch, is_batching):
    monkeypatch.setattr("relaytree.node.core.state.MAX_BROADCAST_NODE_COUNT", LEAF)
    overlay, _ = start_overlay(1)
    leaf, report_times_s = overlay.get_process(LEAF).core, []
    leaf.state.is_batching, epoch = is_batching, leaf.plan.epoch
    leaf.set_report_callback(lambda: report_times_s.append(overlay.network.now_s))
    row = leaf.plan.incoming_links[STANDBY]._replace(limit_kbps=LIMIT_KBPS // 2, join_limit_kbps=0)
    leaf.apply_update(NodeUpdate(epoch + 1, "hash", epoch, links=LINK_FORMAT.pack(*row)))
    overlay.network.run_for(1.0)
    assert leaf.create_report(is_snapshot=False).epoch > epoch and bool(report_times_s) != is_batching
    report_times_s.clear()
    overlay.network.pause_process(RELAY, 5.0)
    overlay.network.run_for(0.5)
    assert report_times_s  # A suspicion never waits.


@pytest.mark.parametrize("is_large_network", [False, True])
def test_edge_of_a_large_network_reports_one_departure_per_report_interval_at_once(monkeypatch, is_large_network):
    """SB2: a join at another edge may wait for the capacity of the pair."""
    max_node_count = LEAF if is_large_network else LEAF + 1
    monkeypatch.setattr("relaytree.node.core.forwarding_core.MAX_BROADCAST_NODE_COUNT", max_node_count)
    overlay, _ = start_overlay(3)
    leaf, reported_counts = overlay.get_process(LEAF).core, []
    leaf.set_report_callback(lambda: reported_counts.append(leaf.create_report(is_snapshot=False).viewer_counts))
    for channel in range(3):
        leaf.set_viewer_count(channel, 3)
        leaf.set_viewer_count(channel, 2)
    for channel in range(3):
        leaf.set_viewer_count(channel, 0)
        overlay.network.run_for(0.6 * REPORT_INTERVAL_S)
    assert reported_counts == ([{0: 0, 1: 2, 2: 2}, {1: 0, 2: 0}] if is_large_network else [])


def test_rare_heartbeats_of_a_batching_parent_are_no_lag(monkeypatch):
    overlay, sinks = start_overlay(1)
    overlay.get_process(RELAY).core.state.is_batching = True
    leaf = overlay.get_process(LEAF).core.state
    monkeypatch.setattr(type(leaf.overload.cpu), "is_host_contended", True)  # Its pings are then rare too.
    for _ in range(100):
        leaf.overload.record_queue_sign(overlay.network.now_s)
        leaf.checks.request_check(overlay.network.now_s)
        overlay.network.run_for(0.1)
        assert leaf.incoming_links[RELAY].lag.unfiltered_lag_s < MAX_LAG_S
    assert overlay.get_parents(LEAF) == [RELAY] and sinks[0].max_delay_s < DELAY_BOUND_S


@pytest.mark.parametrize(
    ("wait_ratio", "expected_ticks_s"),
    [
        (0.1, (tick.MIN_TICK_S, tick.MIN_TICK_S)),
        (1.0, (tick.MAX_LEAF_TICK_S, tick.MAX_TICK_S)),
        (5.0, (tick.MAX_LEAF_TICK_S, tick.MAX_RELAY_TICK_S)),
    ],
)
def test_sparse_nodes_batch_for_longer_only_on_a_busy_host(wait_ratio, expected_ticks_s):
    controller = tick.TickController()
    for index in range(30):
        controller.adjust_tick(0.0, 1000 * index, math.floor(1000 * index * wait_ratio))
    assert (controller.leaf_tick_s, controller.relay_tick_s) == pytest.approx(expected_ticks_s)


@pytest.mark.parametrize(
    ("fps_values", "delay_ms", "is_origin", "expected"),
    [
        ([5] * 80, 240, False, True),
        ([5] * 79, 0, False, False),
        ([5] * 80, 241, False, False),
        ([5] * 80 + [30], 0, False, False),
        ([5] * 80, 0, True, False),
    ],
)
def test_many_sparse_channels_with_slack_have_a_long_tick_on_any_host(fps_values, delay_ms, is_origin, expected):
    node = NodeState("edge", lambda: 0.0, None, random.Random(0))
    definitions = tuple(msgspec.structs.replace(DEFAULT_CHANNEL, fps=fps) for fps in fps_values)
    node.plan.directory = msgspec.structs.replace(node.plan.directory, channels=definitions)
    node.channels = {index: SimpleNamespace(is_origin=is_origin, delay_ms=0) for index in range(len(definitions))}
    node.channels[40].delay_ms = delay_ms
    ticks = tick.compute_min_ticks(0.0, tick.can_use_sparse_tick(node))
    assert ticks == (tick.MIN_TICK_S,) * 2 + (tick.SPARSE_TICK_S if expected else tick.MIN_TICK_S,) * 2


@pytest.mark.parametrize(("slack_ms", "expected"), [(160, True), (140, False), (10, False)])
def test_relay_has_a_long_tick_only_if_its_descendants_have_slack(slack_ms, expected):
    node = NodeState("edge", lambda: 0.0, None, random.Random(0))
    definitions = (msgspec.structs.replace(DEFAULT_CHANNEL, fps=5),) * 80
    node.plan.directory = msgspec.structs.replace(node.plan.directory, channels=definitions)
    node.channels = {index: SimpleNamespace(is_origin=False, delay_ms=0) for index in range(len(definitions))}
    rows = [SimpleNamespace(queue_delay_ms=compute_queue_allowance_ms(each)) for each in (300, slack_ms)]
    node.active_outgoing_links = [SimpleNamespace(row=row) for row in rows]
    assert tick.can_use_sparse_tick(node) is expected


@pytest.mark.parametrize(("fps", "expected_counts"), [(5, range(30, 51)), (30, range(190, 300))])
def test_sign_of_a_queue_elsewhere_causes_few_samples_of_a_sparse_link(fps, expected_counts, monkeypatch):
    overlay, _ = start_overlay(3, fps)
    monkeypatch.setattr(overlay.network.generator, "random", lambda: 0.5)
    node, samples = overlay.get_process(LEAF).core.state, []
    capacity = node.incoming_links[RELAY].capacity
    record_sample = capacity.record_sample
    monkeypatch.setattr(capacity, "record_sample", lambda *values: samples.append(record_sample(*values)))
    for _ in range(10):
        node.overload.record_queue_sign(node.clock())
        node.checks.request_check(node.clock())
        overlay.network.run_for(1.0)
    assert len(samples) in expected_counts


def test_deferred_confirmation_is_sent_when_the_planner_waits_for_it():
    overlay, _ = start_overlay(1)
    leaf, report_times_s = overlay.get_process(LEAF).core, []
    leaf.set_report_callback(lambda: report_times_s.append(overlay.network.now_s))
    epoch, row = leaf.plan.epoch, leaf.plan.incoming_links[STANDBY]._replace(limit_kbps=LIMIT_KBPS // 2)
    links, descriptors = LINK_FORMAT.pack(*row), {0: leaf.plan.get_descriptor(0)}
    leaf.create_report(is_snapshot=False)
    leaf.apply_update(
        NodeUpdate(epoch + 1, "", epoch, links=links, descriptors=descriptors, may_defer_confirmations=True)
    )
    overlay.network.run_for(0.5)
    assert not report_times_s
    leaf.apply_update(NodeUpdate(epoch + 2, "", epoch + 1))
    assert report_times_s
