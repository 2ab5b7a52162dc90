"""A replica whose log is behind the frontends, because it recovers or its disk is full."""

import asyncio
import dataclasses
from types import SimpleNamespace

import msgspec

from relaytree.controller import lifecycle
from relaytree.controller.admin import health
from relaytree.controller.admin.problems import ProblemKind, ProblemTable
from relaytree.controller.admin.timeline.store import Timeline
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.report_table import encode_report
from relaytree.model.control_messages import FrontendState, SequencedReport
from relaytree.model.plan import create_empty_plan
from relaytree.model.plan_delta import compute_snapshot, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.logs import EventLog
from tests.support.plans import create_topology
from tests.support.waiting import wait_until

TOPOLOGY, EDGE = create_topology(), 1


async def load_topology(replica, topology, epoch):
    plan = dataclasses.replace(create_empty_plan(topology), epoch=epoch)
    await replica.load_snapshot(epoch, str(epoch), encode_delta(compute_snapshot(plan)))


async def create_replica_and_monitor():
    replica = PlannerReplica(TOPOLOGY, PlannerSettings(), EventLog(None, "planner-1"))
    await load_topology(replica, TOPOLOGY, 5)
    service = SimpleNamespace(get_status=lambda: SimpleNamespace(leader_name=None), list_unavailable_replicas=list)
    config, problems = SimpleNamespace(frontends=[]), ProblemTable(Timeline())
    return replica, health.HealthMonitor("planner-1", config, replica, service, problems)


async def test_report_that_names_an_added_node_counts_once_the_replica_has_that_node():
    def list_measured_links():
        return [each.names for each in monitor.evaluate_health().problems if each.kind == ProblemKind.MEASURED_CAPACITY]

    replica, monitor = await create_replica_and_monitor()
    state = NodeReport(EDGE, 1, 9, True, measured_capacities_kbps={len(TOPOLOGY.nodes): 1200})
    reports = [encode_report(SequencedReport(1, 1, state))]
    replica._handle_frontend_state("frontend-1", FrontendState(9, reports=reports, topology_epoch=8))
    assert list_measured_links() == []
    added_node = msgspec.structs.replace(TOPOLOGY.nodes[0], name="added", address="added:1")
    await load_topology(replica, msgspec.structs.replace(TOPOLOGY, nodes=(*TOPOLOGY.nodes, added_node)), 8)
    assert list_measured_links() == [[f"added/{TOPOLOGY.nodes[EDGE].name}"]]


async def test_health_is_sampled_again_after_an_exception(monkeypatch):
    def find_problems(_observations):
        if errors:
            raise errors.pop()
        return []

    errors = [IndexError()]
    monkeypatch.setattr(health, "find_problems", find_problems)
    monkeypatch.setattr(health, "SAMPLE_INTERVAL_S", 0.01)
    monkeypatch.setattr(lifecycle, "TASK_RESTART_DELAY_S", 0.01)
    _, monitor = await create_replica_and_monitor()
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(monitor.run())
        await wait_until(lambda: monitor.sampled_health)
        task.cancel()
    assert not errors
