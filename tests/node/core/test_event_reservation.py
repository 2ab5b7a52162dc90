"""Nodes keep an event's idle reservation for its channel. The planner and the nodes run together."""

import pytest

from relaytree.model.directives import AudienceEvent, Directives
from relaytree.planning.engine import PlanningEngine
from tests.node.core.test_revocation import count_frames_after, start_full_trunk
from tests.support.forwarding.convergence import is_served, start_cluster
from tests.support.planning import create_channel, create_topology, create_trunk


@pytest.mark.parametrize("start_time_s", [30.0, 3000.0])
def test_other_viewer_is_refused_before_its_first_frame_and_the_event_needs_no_epoch(start_time_s):
    cluster = start_full_trunk()
    event = AudienceEvent("final", 0, (1,), 5000, start_time_s, 3600.0)
    cluster.change_engine(PlanningEngine.set_directives, Directives(events=(event,)))
    other_sinks = cluster.add_viewers(1, 1, delay_s=2)
    cluster.network.run_for(8)
    cluster.is_planner_running = False
    sinks = cluster.add_viewers(0, 1, 5000)
    cluster.network.run_for(2)
    assert count_frames_after(other_sinks, 0) == 0 and other_sinks[0].refusal.reason == "capacity"
    assert len(sinks) == 1 and is_served(sinks)


@pytest.mark.parametrize(("edges", "unconfirmed_edges"), [((2,), ()), ((1, 2), (1,))])
def test_channel_of_another_event_does_not_take_the_reservation(edges, unconfirmed_edges):
    trunks = [create_trunk(0, 1, capacity_mbps=3.5), create_trunk(0, 2)]
    cluster = start_cluster(create_topology([1, 1], trunks, [create_channel(index, 2000) for index in range(2)]))
    other_event = AudienceEvent("other", 1, edges, 5000, 0.0, 100.0, unconfirmed_edges=unconfirmed_edges)
    events = AudienceEvent("final", 0, (1,), 5000, 3000.0, 3600.0), other_event
    cluster.change_engine(PlanningEngine.set_directives, Directives(events=events))
    other_sinks = cluster.add_viewers(1, 1, delay_s=2)
    cluster.network.run_for(8)
    cluster.is_planner_running = False
    sinks = cluster.add_viewers(0, 1, 5000), cluster.add_viewers(1, 2, 5000)
    cluster.network.run_for(2)
    assert count_frames_after(other_sinks, 0) == 0 and other_sinks[0].refusal.reason == "capacity"
    assert all(len(each) == 1 and is_served(each) for each in sinks)


def test_unconfirmed_edge_with_a_reservation_serves_its_first_viewer():
    cluster = start_full_trunk()
    events = tuple(AudienceEvent(str(index), index, (1,), 1, 0, 3600, unconfirmed_edges=(1,)) for index in range(2))
    cluster.change_engine(PlanningEngine.set_directives, Directives(events=events))
    sinks = cluster.add_viewers(0, 1, delay_s=5)
    cluster.network.run_for(7)
    assert len(sinks) == 1 and is_served(sinks)
