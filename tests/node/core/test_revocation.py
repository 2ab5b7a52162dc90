"""Nodes stop serving the pairs that are late or that the plan refuses. The planner and the nodes run together."""

import pytest
from msgspec.structs import replace

from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.node_plan import NO_NODE, NodeUpdate
from relaytree.model.refusal import Refusal
from relaytree.planning.engine import PlanningEngine
from tests.support.forwarding.convergence import find_disagreements, has_ended, is_served, start_cluster
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay
from tests.support.planning import create_channel, create_topology, create_trunk


def count_frames_after(sinks, time_s):
    return sum(arrival_s > time_s for sink in sinks for arrival_s, _ in sink.frame_times_s)


def start_full_trunk():
    """The trunk into the only edge holds one of the two channels."""
    channels = [create_channel(index, 2000) for index in range(2)]
    return start_cluster(create_topology([1], [create_trunk(0, 1, capacity_mbps=3.5)], channels))


@pytest.mark.parametrize("has_planner", [True, False])
@pytest.mark.parametrize("edge", [1, 7])
def test_repair_beyond_the_delay_bound_serves_nobody(edge, has_planner):
    """Edge 7 lies behind site 1, which the slow path still reaches within the bound."""
    slow_delay_ms = 135 if edge == 1 else 110
    trunks = [create_trunk(0, 1), create_trunk(1, 4, delay_ms=70)]
    trunks += [create_trunk(*sites, price=0.9, delay_ms=slow_delay_ms) for sites in ((0, 2), (2, 3), (3, 1))]
    cluster = start_cluster(create_topology([2, 2, 2, 1], trunks))
    sinks, _ = cluster.add_viewers(0, edge), cluster.add_viewers(0, 5)
    cluster.network.run_for(4)
    assert is_served(sinks)
    cluster.is_planner_running, cut_time_s = has_planner, cluster.network.now_s
    cluster.partition_network([], [(0, 1), (1, 0)], 10)
    cluster.network.run_for(9)
    assert count_frames_after(sinks, cut_time_s + 2) == 0
    cluster.network.run_for(3)
    assert is_served(sinks)


@pytest.mark.parametrize(("trunk_delay_ms", "bound_ms"), [(100, 80), (500, 400)])
def test_topology_change_that_makes_a_path_late_ends_its_streams(trunk_delay_ms, bound_ms):
    topology = create_topology([2], [create_trunk(0, 1, delay_ms=100)])
    cluster = start_cluster(topology)
    sinks = cluster.add_viewers(0, 1)
    cluster.network.run_for(4)
    trunks, channels = (create_trunk(0, 1, delay_ms=trunk_delay_ms),), (create_channel(delay_bound_ms=bound_ms),)
    cluster.change_engine(PlanningEngine.set_topology, replace(topology, trunks=trunks, channels=channels))
    change_time_s = cluster.network.now_s
    other_sinks = cluster.add_viewers(0, 2, delay_s=2)
    cluster.network.run_for(6)
    assert count_frames_after(sinks + other_sinks, change_time_s + 1) == 0
    assert {sink.refusal.reason for sink in sinks[:-1] + other_sinks[:-1]} == {"delay"}


def test_viewer_of_another_channel_does_not_keep_the_reservation_of_an_event():
    cluster = start_full_trunk()
    event = AudienceEvent("final", 0, (1,), 5000, 30.0, 3600.0)
    cluster.change_engine(PlanningEngine.set_directives, Directives(events=(event,)))
    cluster.add_viewers(1, 1, delay_s=2)
    sinks = cluster.add_viewers(0, 1, 5000, delay_s=7)
    cluster.network.run_for(10)
    assert len(sinks) == 1 and is_served(sinks)
    assert not find_disagreements(cluster)


@pytest.mark.parametrize("has_planner", [True, False])
def test_refused_pair_gets_the_capacity_that_another_leaves(has_planner):
    cluster = start_full_trunk()
    first_sinks, sinks = cluster.add_viewers(0, 1), cluster.add_viewers(1, 1, delay_s=3)
    cluster.network.run_for(7)
    assert len(cluster.engine.plan.refusals) == 1 and not has_ended(first_sinks)
    cluster.is_planner_running = has_planner
    cluster.network.processes[1].core.set_leader_contact(has_planner)
    cluster.remove_viewers(0, 1)
    cluster.network.run_for(2)
    assert is_served(sinks)


@pytest.mark.parametrize(("edge", "backup_delay_ms"), [(2, 401), (3, 390)])
def test_stream_does_not_continue_on_a_backup_path_that_is_predicted_to_be_late(edge, backup_delay_ms):
    """Node 2 repairs from the origin. With 390 ms, only its child 3 is late."""
    overlay = Overlay(4, [DEFAULT_CHANNEL])
    overlay.set_plan([{1: (0, NO_NODE), 2: (1, 0), 3: (2, NO_NODE)}], 20_000)
    link = overlay.links[0, 2]
    overlay.links[0, 2] = link._replace(hop_delay_ms=link.queue_delay_ms + backup_delay_ms)
    overlay.save_epoch()
    overlay.start_publishers()
    overlay.network.run_for(1)
    sink = overlay.add_viewer(edge, 0)
    overlay.network.run_for(2)
    overlay.network.kill_process(1)
    overlay.network.run_for(1)
    new_sink = overlay.add_viewer(edge, 0)
    overlay.network.run_for(2)
    assert sink.frame_count > 0 and sink.refusal is not None
    assert (new_sink.frame_count, new_sink.refusal.reason) == (0, "delay")


def test_capacity_refusal_that_crosses_the_admission_ends_no_stream():
    overlay = Overlay(2, [DEFAULT_CHANNEL])
    overlay.set_plan([{1: (0, NO_NODE)}], 20_000)
    overlay.start_publishers()
    overlay.network.run_for(1)
    sink = overlay.add_viewer(1, 0)
    overlay.network.run_for(1)
    core, refusals = overlay.get_process(1).core, {0: Refusal("capacity", "the trunk is full")}
    core.set_leader_contact(True)
    core.apply_update(NodeUpdate(core.plan.epoch + 1, "hash", core.plan.epoch, refusals=refusals))
    refusal_time_s = overlay.network.now_s
    overlay.network.run_for(6)
    assert (sink.refusal, sink.gaps) == (None, []) and count_frames_after([sink], refusal_time_s + 5) > 0
