"""Times a new leader's first planned epoch with three real planners: python -m benchmarks.leader_failover curlew-10x

This process stands in for the frontends and nodes, which benchmarks/control_plane.py runs on about 20 more cores at
that size. It sends every node's reports, and plays the demand at `--speed` times real time.
"""

import asyncio
import signal
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import typer
import uvloop

from benchmarks.control_plane import START_TIMEOUT_S, ControlPlane, print_progress
from relaytree.controller.clock import StallAwareClock
from relaytree.controller.frontend.planner_link import PlannerLink
from relaytree.controller.report_table import ReportTable
from relaytree.controller.timing import TICK_INTERVAL_S
from relaytree.model.control_messages import REPORT_INTERVAL_S, ProbeBatch, ProbeOutcome, ProbeResult, SequencedReport
from relaytree.model.plan_delta import PlanDelta
from relaytree.model.reports import NodeReport
from relaytree.model.scenario import Scenario
from relaytree.runtime import messages
from relaytree.runtime.control_protocols import FRONTEND_PROTOCOL
from relaytree.runtime.logs import configure_logging
from relaytree.runtime.tls import Identity, load_credentials
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.waiting import wait_until

REPORT_GROUP_COUNT = 10  # The groups report one after another.


class SimulatedFrontend:
    def __init__(self, control_plane: ControlPlane, scenario: Scenario) -> None:
        self.epoch = self.pair_count = 0
        self.planned_epoch_times_s: list[tuple[float, float]] = []  # When each was proposed, and when it arrived.
        self._scenario, self._clock, self._reports = scenario, StallAwareClock(), ReportTable()
        credentials = load_credentials(control_plane.directory, control_plane.frontends[0].name)
        self._links = [
            PlannerLink(
                each.name,
                partial(
                    messages.connect, each.address, credentials, FRONTEND_PROTOCOL, Identity("planner", each.name), None
                ),
                self,
                self._clock,
            )
            for each in control_plane.planners
        ]
        self._send_reports(range(len(scenario.topology.nodes)), scenario.get_demand_at(0), sequence=0)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for link in self._links:
                tasks.create_task(link.run())
            while True:
                await asyncio.sleep(TICK_INTERVAL_S)
                for link in self._links:
                    link.handle_tick(self._clock.get_time_s())

    async def play_demand(self, speed: float) -> None:
        demand, times_s = self._scenario.demand, self._scenario.demand["time_s"].copy()
        for second in range(int(times_s[-1])):
            rows = demand[slice(*times_s.searchsorted([second, second + 1], "right"))]
            for group in range(REPORT_GROUP_COUNT):
                nodes = range(group, len(self._scenario.topology.nodes), REPORT_GROUP_COUNT)
                self._send_reports(nodes, rows[rows["edge"] % REPORT_GROUP_COUNT == group], second + 1)
                await asyncio.sleep(REPORT_INTERVAL_S / REPORT_GROUP_COUNT / speed)

    def find_leader(self) -> str | None:
        return next((link.name for link in self._links if link.is_leader(self._clock.get_time_s())), None)

    def get_epoch(self) -> int:
        return self.epoch

    def handle_planner_connection(self, link: PlannerLink) -> None:
        link.pending.connections = dict.fromkeys(self._reports.reports, True)
        for report in self._reports.reports.values():
            link.reports.add_report(report, is_origin=False)

    def handle_delta(self, delta: PlanDelta, _last_chunk: object) -> None:
        self.epoch = max(self.epoch, delta.epoch)
        if delta.statistics:
            self.pair_count = delta.statistics["pair_count"]
            self.planned_epoch_times_s.append((delta.time_s, time.time()))

    def handle_planner_message(self, link: PlannerLink, message: ProbeBatch) -> None:
        link.pending.probe_results += [ProbeResult(probe.probe_id, ProbeOutcome.SUCCESS) for probe in message.probes]

    def _send_reports(self, nodes: range, rows: np.ndarray, sequence: int) -> None:
        rows = rows[rows["edge"].argsort(kind="stable")]
        pairs = np.stack([rows["channel"], rows["viewers"]], axis=1).astype("<u4")
        offsets = rows["edge"].searchsorted(np.arange(nodes.stop + 1))
        for node in nodes:
            state = NodeReport(node, 1, self.epoch, is_snapshot=not sequence)
            report = SequencedReport(1, sequence, state, pairs[offsets[node] : offsets[node + 1]].tobytes())
            self._reports.add_report(report)
            for link in self._links:
                link.reports.add_report(report, is_origin=False)


async def measure_failovers(
    control_plane: ControlPlane, scenario: Scenario, speed: float, fault_count: int, interval_s: float
) -> None:
    frontend, pair_count = SimulatedFrontend(control_plane, scenario), len(scenario.get_demand_at(0))

    def find_arrival_time_s(time_s: float) -> float | None:
        return next(
            (arrival_s for proposal_s, arrival_s in frontend.planned_epoch_times_s if proposal_s > time_s), None
        )

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(frontend.run())]
        print_progress(f"waiting for a plan of {pair_count} pairs")
        await wait_until(lambda: frontend.pair_count >= pair_count, START_TIMEOUT_S)
        print_progress("playing the demand")
        tasks.append(group.create_task(frontend.play_demand(speed)))
        for _ in range(fault_count):
            await asyncio.sleep(interval_s)
            name = await wait_until(frontend.find_leader)
            control_plane.processes[name].send_signal(signal.SIGSTOP)
            time_s = time.time()
            delay_s = await wait_until(partial(find_arrival_time_s, time_s), START_TIMEOUT_S) - time_s
            print(f"{name} paused: planned epoch {frontend.epoch} arrived after {delay_s:.2f} s")
            control_plane.processes[name].send_signal(signal.SIGCONT)
        for task in tasks:
            task.cancel()


def main(scenario_name: str, speed: float = 1.0, fault_count: int = 3, interval_s: float = 15) -> None:
    configure_logging("frontend")
    scenario = load_scenario(scenario_name)
    with tempfile.TemporaryDirectory(prefix="leader-failover-") as directory, ExitStack() as stack:
        control_plane = ControlPlane(Path(directory), scenario, 1, "127.77.0.1", stack)
        uvloop.run(measure_failovers(control_plane, scenario, speed, fault_count, interval_s))


if __name__ == "__main__":
    typer.run(main)
