"""Repairs after a frontend's notice of a silent site. Node 1 is that site, and relay 3 feeds edge 4 from it."""

import itertools

import pytest

from relaytree.model.topology import Channel
from relaytree.node.timing import SITE_NOTICE_DURATION_S
from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.overlay import Overlay, compute_limit_kbps

SILENT_NODE, STANDBY, RELAY, EDGE, NEW_PARENT = range(1, 6)
ROUTE = {
    SILENT_NODE: (0, 0),
    STANDBY: (0, 0),
    NEW_PARENT: (0, 0),
    RELAY: (SILENT_NODE, STANDBY),
    EDGE: (RELAY, STANDBY),
}


def set_route(overlay, parents):
    keys = itertools.permutations(range(NEW_PARENT + 1), 2)
    overlay.set_plan([parents], dict.fromkeys(keys, 4 * compute_limit_kbps(overlay.channels[0])))


def start_with_notice(fps):
    overlay = Overlay(NEW_PARENT + 1, [Channel("video", 0, 500, fps, 1, 2)], max_delay_s=0.005)
    set_route(overlay, ROUTE)
    overlay.network.run_for(0.5)
    overlay.start_publishers()
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(3)
    core = overlay.get_process(RELAY).core
    core.record_silent_site(core.plan.directory.nodes[SILENT_NODE].site)
    return overlay, sink


def count_repairs(overlay):
    return [overlay.get_process(node).core.get_status().counters.repair_count for node in (RELAY, EDGE)]


def assert_live(overlay, sink):
    assert sink.refusal is None and sink.frame_time_s > overlay.network.now_s - 0.25


@pytest.mark.parametrize("fps", [5, 30])
def test_only_the_new_primary_parent_is_asked(fps):
    overlay, sink = start_with_notice(fps)
    overlay.network.isolate_node(SILENT_NODE, 10)
    overlay.network.run_for(0.6)
    set_route(overlay, ROUTE | {RELAY: (NEW_PARENT, STANDBY)})
    overlay.network.run_for(RECOVERY_BOUND_S)
    assert_live(overlay, sink)
    assert (sink.gaps, count_repairs(overlay), overlay.get_parents(RELAY)) == ([], [1, 0], [NEW_PARENT])


@pytest.mark.parametrize("fps", [5, 30])
def test_slow_answer_of_the_new_primary_parent_starts_no_other_repair(fps):
    overlay, sink = start_with_notice(fps)
    overlay.network.isolate_node(SILENT_NODE, 10)
    overlay.network.run_for(0.6)
    overlay.network.pause_process(NEW_PARENT, 0.5)
    set_route(overlay, ROUTE | {RELAY: (NEW_PARENT, STANDBY)})
    overlay.network.run_for(RECOVERY_BOUND_S)
    assert_live(overlay, sink)
    assert (count_repairs(overlay), overlay.get_parents(RELAY)) == ([1, 0], [NEW_PARENT])


@pytest.mark.parametrize("fps", [5, 30])
def test_backup_parent_saves_the_stream_if_no_epoch_follows(fps):
    overlay, sink = start_with_notice(fps)
    overlay.network.isolate_node(SILENT_NODE, 10)
    overlay.network.run_for(SITE_NOTICE_DURATION_S - 0.05)
    assert count_repairs(overlay) == [0, 0]
    overlay.network.run_for(RECOVERY_BOUND_S)
    assert_live(overlay, sink)
    assert overlay.get_parents(EDGE) == [STANDBY]


@pytest.mark.parametrize("fps", [5, 30])
def test_wrong_notice_changes_nothing(fps):
    overlay, sink = start_with_notice(fps)
    overlay.network.run_for(RECOVERY_BOUND_S)
    assert_live(overlay, sink)
    assert (sink.gaps, count_repairs(overlay)) == ([], [0, 0])


@pytest.mark.parametrize("fps", [5, 30])
def test_late_repair_gets_a_replay_that_its_links_can_send_at_once(fps):
    overlay, sink = start_with_notice(fps)
    overlay.network.isolate_node(SILENT_NODE, 10)
    overlay.network.run_for(0.95)
    overlay.network.pause_process(NEW_PARENT, 0.15)
    set_route(overlay, ROUTE | {RELAY: (NEW_PARENT, STANDBY)})
    overlay.network.run_for(0.35)
    assert_live(overlay, sink)
    assert sink.gaps == []
