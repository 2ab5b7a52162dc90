"""SW3, E3: resumes that fetch a former origin's frames along the former tree. The network audits each link's bytes."""

import math
from collections import Counter

import pytest

from relaytree.model.origin_assignment import OriginAssignment
from relaytree.node.core.forwarding import former_frames
from relaytree.node.core.wire import FindFrames
from relaytree.node.timing import FAILOVER_SEARCH_TIMEOUT_S, MIN_RETRY_DELAY_S
from tests.node.core.test_origin_changes import EDGES
from tests.node.core.test_switchovers import BACKUP, MAIN, SwitchoverOverlay
from tests.support.forwarding.overlay import get_route_links


class LeasingOverlay(SwitchoverOverlay):
    """As with the planner, the links of a former tree keep their limits."""

    def set_plan(self, routes, limit_kbps):
        super().set_plan(routes, dict.fromkeys([*self.links, *get_route_links(routes)], limit_kbps))

    def count_searches(self):
        states = (process.core.state for process in filter(None, self.network.processes))
        return sum(len(searches) for state in states for searches in state.frame_searches.values())


def complete_switchover(seed):
    """Return the overlay and the final sequence number. Only the former origin has the frames up to that."""
    overlay = LeasingOverlay(seed=seed)
    overlay.network.run_for(4)
    final_sequence = overlay.run_switchover(0.65)
    overlay.network.run_for(0.3)
    return overlay, final_sequence


def assert_complete(overlay, sinks):
    for sink in sinks:
        assert (sink.refusal, sink.gaps) == (None, [])
        assert sink.frame_time_s > overlay.network.now_s - 0.3


@pytest.mark.parametrize("seed", range(1, 9))
def test_resumes_outside_the_former_tree_get_the_frames_of_the_former_origin(seed):
    overlay, final_sequence = complete_switchover(seed)
    sinks = [overlay.add_viewer(edge, after_sequence=final_sequence - 3 - edge) for edge in EDGES]
    overlay.network.run_for(2)
    assert_complete(overlay, sinks)
    assert overlay.count_searches() == 0


def test_resumes_at_one_edge_fetch_each_frame_once():
    overlay, final_sequence = complete_switchover(1)
    sinks = [overlay.add_viewer(EDGES[0], after_sequence=final_sequence - count) for count in (5, 5, 3, 12, 8)]
    overlay.network.run_for(1)
    assert_complete(overlay, sinks)
    state = overlay.get_process(EDGES[0]).core.state
    assert [len(search.sequences) for search in state.frame_searches[0].values()] == [5, 7]
    assert state.counters.duplicate_frame_count == 0


def test_fetched_frames_have_their_true_age():
    overlay, final_sequence = complete_switchover(1)
    overlay.add_viewer(EDGES[0], after_sequence=final_sequence - 1)
    overlay.network.run_for(1)
    state = overlay.get_process(EDGES[0]).core.state
    age_s = state.clock() - state.channels[0].clocks.read_ingest_time_us(state.channels[0].buffer[final_sequence]) / 1e6
    assert age_s == pytest.approx(overlay.network.now_s - overlay.published[0][final_sequence][0], abs=0.03)


@pytest.mark.parametrize(("seed", "edge", "parent"), [(5, 5, 6), (5, 6, 2), (8, 2, 4)])
def test_paused_former_parent_delays_no_resume(seed, edge, parent):
    overlay, final_sequence = complete_switchover(seed)
    assert set(overlay.get_process(edge).core.plan.former_parents[0]) == {MAIN, parent}
    overlay.network.pause_process(parent, 2)
    sink = overlay.add_viewer(edge, after_sequence=final_sequence - 3)
    overlay.network.run_for(0.5)
    assert_complete(overlay, [sink])


@pytest.mark.parametrize("seed", range(1, 9))
def test_resume_is_refused_at_once_if_no_node_has_its_frames(seed):
    overlay, final_sequence = complete_switchover(seed)
    overlay.network.kill_process(MAIN)
    overlay.network.run_for(0.1)
    sink = overlay.add_viewer(EDGES[-1], after_sequence=final_sequence - 3)
    overlay.network.run_for(0.5)
    assert sink.refusal.reason == "capacity" and "former origin" in sink.refusal.message


def test_restarted_edge_fetches_the_frames_through_its_neighbors():
    overlay, final_sequence = complete_switchover(1)
    overlay.restart_node(EDGES[0])
    overlay.network.run_for(0.3)
    sink = overlay.add_viewer(EDGES[0], after_sequence=final_sequence - 3)
    overlay.network.run_for(1)
    assert_complete(overlay, [sink])


def test_stopping_origin_waits_until_its_last_frame_has_expired():
    overlay, final_sequence = complete_switchover(1)
    state, counts = overlay.origin.state, []
    for age_s in (2.9, 3.2):
        overlay.network.run_for(overlay.published[0][final_sequence][0] + age_s - overlay.network.now_s)
        counts.append(overlay.origin.switchovers.count_unfinished_channels(state.clock()))
    assert counts == [1, 0]


def complete_failover(seed, fault=None):
    """Return the overlay and the gap of its only viewer, whose edge is the first one."""
    overlay = LeasingOverlay(seed=seed)
    overlay.network.run_for(0.5)
    sink = overlay.add_viewer(EDGES[0])
    overlay.network.run_for(2)
    if fault == "kill":
        overlay.network.kill_process(MAIN)
    elif fault == "pause":
        overlay.network.pause_process(MAIN, 10)
    overlay.assign_origin(OriginAssignment(BACKUP, overlay.epoch + 1))
    overlay.network.run_for(0.8)
    (gap,) = sink.gaps
    return overlay, gap


def count_lost_frames(seed, fault):
    """Return how many more frames a resume at the least loaded edge loses than the uninterrupted viewer."""
    overlay, expected_gap = complete_failover(seed, fault)
    edge = min(EDGES, key=lambda edge: len(overlay.get_process(edge).core.get_status().channels))
    sink = overlay.add_viewer(edge, after_sequence=expected_gap.first_sequence - 6)
    overlay.network.run_for(0.7)
    (gap,) = sink.gaps
    assert (sink.refusal, gap.last_sequence) == (None, expected_gap.last_sequence)
    assert sink.frame_time_s > overlay.network.now_s - 0.3
    return max(0, expected_gap.first_sequence - gap.first_sequence)


@pytest.mark.parametrize(
    ("fault", "seed"),
    [*((None, seed) for seed in range(1, 11)), ("kill", 3), ("kill", 17), ("pause", 8), ("pause", 10)],
)
def test_resume_across_a_failover_gets_the_frames_of_a_former_ancestor(fault, seed):
    assert count_lost_frames(seed, fault) == 0


@pytest.mark.parametrize("fault", [None, "kill", "pause"])
def test_buffered_frames_do_not_expire_during_the_search_after_a_failover(fault):
    overlay, expected_gap = complete_failover(1, fault)
    first_sequence = min(overlay.get_process(EDGES[0]).core.state.channels[0].buffer)
    sinks = [overlay.add_viewer(EDGES[0], after_sequence=first_sequence + offset) for offset in range(8)]
    overlay.network.run_for(1)
    assert all(sink.refusal is None and sink.gaps[0].first_sequence >= expected_gap.first_sequence for sink in sinks)


@pytest.mark.parametrize(("fault", "distinct_after_count"), [("kill", 1), (None, 15), ("pause", 400)])
def test_searches_of_2400_resumes_after_a_failover_are_bounded_on_each_link(monkeypatch, fault, distinct_after_count):
    overlay, gap = complete_failover(1, fault)
    request_counts, handle_request = Counter(), former_frames.handle_request

    def count_request(node, link, request):
        request_counts[link] += isinstance(request, FindFrames)
        handle_request(node, link, request)

    monkeypatch.setattr(former_frames, "handle_request", count_request)
    after_sequences = [gap.first_sequence - 2 - index % distinct_after_count for index in range(400)]
    sinks = [overlay.add_viewer(edge, after_sequence=sequence) for sequence in after_sequences for edge in EDGES]
    overlay.network.run_for(0.7)
    assert all(sink.refusal is None and sink.frame_time_s > overlay.network.now_s - 0.3 for sink in sinks)
    overlay.network.run_for(0.5)
    assert overlay.count_searches() == 0
    # A failed search counts against the limit of its edge until its retry delay has passed.
    round_count = math.ceil(FAILOVER_SEARCH_TIMEOUT_S / MIN_RETRY_DELAY_S)
    assert 0 < max(request_counts.values()) <= round_count * former_frames.MAX_SEARCH_COUNT
