"""Nodes keep an event's idle reservation for its channel. The planner and the nodes run together."""

import pytest

from relaytree.model.directives import AudienceEvent, Directives
from relaytree.planning.engine import PlanningEngine
from tests.node.forwarding.test_revocation import count_frames_after, start_full_trunk
from tests.support.forwarding.convergence import is_served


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
