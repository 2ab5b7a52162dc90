"""`status`, `explain` and the dashboard claim only what reports and the plan show."""

import asyncio
import dataclasses
from array import array
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from relaytree.controller.admin.explanation import explain_pair
from relaytree.controller.admin.health import HealthMonitor
from relaytree.controller.admin.problems import ProblemKind, ProblemTable
from relaytree.controller.admin.timeline.store import Timeline
from relaytree.controller.dashboard.view import SiteTraffic
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.report_table import DemandRows
from relaytree.model.control_messages import FrontendState, SequencedReport
from relaytree.model.plan import create_empty_plan
from relaytree.model.reports import NodeReport, pack_channel_values
from relaytree.model.scenario import DEMAND_DTYPE
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.logs import EventLog
from relaytree.testbed.bill_model.snapshot import compute_first_plan
from tests.support.planning import ORIGIN, create_channel, create_topology, create_trunk
from tests.support.waiting import wait_until

EDGE = 1
TOPOLOGY = create_topology([1], [create_trunk(0, 1)])


@pytest.fixture(scope="module")
def plan():
    engine = PlanningEngine(create_empty_plan(TOPOLOGY))
    return compute_first_plan(engine, np.array([(0, 0, EDGE, 5)], DEMAND_DTYPE)).plan


def create_monitor(plan, *reports):
    replica = PlannerReplica(TOPOLOGY, PlannerSettings(), EventLog(None, "planner-1"))
    replica.saved.plan = plan
    replica.router.handle_frontend_state("frontend-1", FrontendState(1, {ORIGIN: True, EDGE: True}), 0)
    for report in (SequencedReport(1, 1, NodeReport(ORIGIN, 1, 1, True, published_channels=[0])), *reports):
        replica.planning.add_report(report)
    service = SimpleNamespace(
        get_status=lambda: SimpleNamespace(leader_name="planner-1"), list_unavailable_replicas=list
    )
    return HealthMonitor("planner-1", SimpleNamespace(frontends=[]), replica, service, ProblemTable(Timeline()))


async def test_planned_pair_that_stays_without_video_impairs_the_state(plan):
    report = NodeReport(EDGE, 1, 1, True, blocked_channels=[0], unserved_channels=(0,))
    monitor = create_monitor(plan, SequencedReport(1, 1, report, array("I", [0, 5]).tobytes()))
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(monitor.run())
        assert monitor.evaluate_health().state == "healthy"  # It may be a join in progress.
        (problem,) = await wait_until(lambda: monitor.evaluate_health().problems)
        task.cancel()
    assert (problem.kind, problem.state, problem.viewer_count) == ("unserved_pairs", "impaired", 5)


def test_refusal_impairs_the_state_between_the_retries_of_its_viewer(plan, monkeypatch):
    refusing_plan, monitor, states = (
        dataclasses.replace(plan, refusals=np.zeros(1, plan.refusals.dtype)),
        create_monitor(plan),
        [],
    )
    for time_s, current_plan in ((0, plan), (1, refusing_plan), (5, plan), (7, plan)):
        clock = SimpleNamespace(monotonic=partial(float, time_s), time=partial(float, time_s))
        monkeypatch.setattr("relaytree.controller.admin.health.time", clock)
        monitor._replica.saved.plan = current_plan
        states.append(monitor.evaluate_health().state)
    assert states == ["healthy", "impaired", "impaired", "healthy"]


def test_audience_of_a_lost_edge_without_a_report_is_unknown(plan):
    problems = create_monitor(dataclasses.replace(plan, lost_nodes=frozenset({EDGE}))).evaluate_health().problems
    assert {problem.kind: problem.viewer_count for problem in problems} == {"lost_sites": None, "lost_nodes": None}


@pytest.mark.parametrize("node", [ORIGIN, EDGE])
def test_explanation_has_no_path_with_a_lost_node(plan, node):
    assert explain_pair(plan, 0, EDGE, 5, plan.epoch, {}).path
    explanation = explain_pair(dataclasses.replace(plan, lost_nodes=frozenset({node})), 0, EDGE, 5, plan.epoch, {})
    assert (explanation.path, explanation.backup_path) == ([], [])
    assert explanation.refusal.message == f"{TOPOLOGY.nodes[node].name} is lost"


def test_lost_origin_has_no_traffic(plan):
    demand = DemandRows(*np.array([[0], [EDGE], [5]], np.int32))
    assert SiteTraffic(plan, demand).traffic_mbps.any()
    assert not SiteTraffic(dataclasses.replace(plan, lost_nodes=frozenset({ORIGIN})), demand).traffic_mbps.any()


def test_late_pair_impairs_the_state_with_its_first_report(plan):
    report = NodeReport(EDGE, 1, 1, True, late_delays_ms=pack_channel_values({0: 560}))
    health = create_monitor(plan, SequencedReport(1, 1, report, array("I", [0, 5]).tobytes())).evaluate_health()
    (problem,) = health.problems
    assert (health.state, problem.kind, problem.viewer_count) == ("impaired", "delay", 5)
    assert problem.message.endswith(f"{TOPOLOGY.channels[0].name} (560 ms at {TOPOLOGY.nodes[EDGE].name})")


def test_report_with_the_channels_of_a_later_epoch_is_no_error(plan):
    report = NodeReport(
        EDGE, 1, 2, True, late_delays_ms=pack_channel_values({999: 560}), refused_requests=((999, "no_publisher"),)
    )
    assert create_monitor(plan, SequencedReport(1, 1, report)).evaluate_health().state == "healthy"


def test_late_channel_has_its_longest_delay_and_the_viewers_of_its_late_edges():
    topology = create_topology([3], [create_trunk(0, 1)], map(create_channel, range(2)))
    counts = pack_channel_values({0: 5, 1: 7})
    reports = [
        SequencedReport(1, 1, NodeReport(edge, 1, 1, True, late_delays_ms=pack_channel_values(delays_ms)), counts)
        for edge, delays_ms in {1: {1: 500, 0: 900}, 2: {1: 700}, 3: {}}.items()
    ]
    health = create_monitor(create_empty_plan(topology), *reports).evaluate_health()
    rows = {name: (row.viewer_count, row.detail) for name, row in health.get_rows(ProblemKind.DELAY).items()}
    assert rows == {"channel-0": (5, "900 ms at node-1"), "channel-1": (14, "700 ms at node-1, node-2")}
