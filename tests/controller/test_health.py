import asyncio
from array import array
from bisect import bisect_left
from types import SimpleNamespace

import pytest

from relaytree.controller.admin.health import DelayWindow, HealthMonitor, ProblemKind
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.model.control_messages import FrontendState, SequencedReport
from relaytree.model.delay_histogram import DELAY_BUCKET_BOUNDS_MS
from relaytree.model.plan import create_empty_plan
from relaytree.model.reports import NodeReport
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.logs import EventLog
from tests.support.planning import ORIGIN, create_topology, create_trunk
from tests.support.waiting import wait_until


def test_delay_stays_visible_between_the_reports_of_nodes_and_then_expires() -> None:
    window, delays_ms = DelayWindow(), []
    for cumulative_counts in [[100]] * 5 + [[200]] * 7:
        window.add_sample(cumulative_counts)
        delays_ms.append(window.compute_percentile_ms(50))
    assert delays_ms == [2.5] * 11 + [None]


@pytest.mark.parametrize(("delay_ms", "state", "kinds"), [(200, "healthy", []), (560, "impaired", [ProblemKind.DELAY])])
async def test_p99_above_the_bound_impairs_the_state(delay_ms: int, state: str, kinds: list[ProblemKind]) -> None:
    topology = create_topology([1], [create_trunk(0, 1)])
    replica = PlannerReplica(topology, PlannerSettings(), EventLog(None, "planner-1"))
    replica.saved.plan = create_empty_plan(topology)
    replica.router.handle_frontend_state("frontend-1", FrontendState(1, {ORIGIN: True, 1: True}), 0)
    replica.planning.add_report(SequencedReport(1, 1, NodeReport(ORIGIN, 1, 1, True, published_channels=[0])))
    replica.planning.add_report(SequencedReport(1, 1, NodeReport(1, 1, 1, True), array("I", [0, 5]).tobytes()))
    replica.delay_frame_counts = [0] * bisect_left(DELAY_BUCKET_BOUNDS_MS, delay_ms) + [100]
    status = SimpleNamespace(leader_name="planner-1")
    service = SimpleNamespace(get_status=lambda: status, list_unavailable_replicas=list)
    monitor = HealthMonitor("planner-1", SimpleNamespace(frontends=[]), replica, service)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(monitor.run())
        await wait_until(lambda: monitor.delays.compute_percentile_ms(99))
        task.cancel()
    health = monitor.evaluate_health()
    assert (health.state, [problem.kind for problem in health.problems]) == (state, kinds)
