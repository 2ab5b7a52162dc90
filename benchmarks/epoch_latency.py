"""Times the leader's worker against a stream of node reports: python -m benchmarks.epoch_latency SCENARIO --load LOAD

One process replaces the nodes, the frontends and the epoch log, so it runs curlew-10x on a few cores. Its clock
advances by each step's measured duration, and by `--save-s` for each epoch. Blocked joins and failures arrive
independently of the steps. benchmarks/control_plane.py measures the same with real processes.
"""

import cProfile
import pickle
import pstats
import time
from collections import defaultdict
from contextlib import nullcontext
from enum import StrEnum
from pathlib import Path
from unittest.mock import patch

import numpy as np
import typer

from benchmarks.report_storm import STORM_REPORT_INTERVAL_S, ReportStorm
from relaytree.controller.planner import worker
from relaytree.controller.planner.report_queue import ReportBatch, ReportQueue
from relaytree.controller.timing import BATCH_DELAY_S
from relaytree.model.control_messages import REPORT_INTERVAL_S, SequencedReport
from relaytree.model.node_plan import Link
from relaytree.model.plan_delta import decode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.scenario import Scenario
from relaytree.planning.bill import compute_bill
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.builtin_scenarios import load_scenario

BLOCKED_JOINS_PER_S = 20
FAILURE_INTERVAL_S, FAILURE_DURATION_S = 7.0, 3.0
COLD_START_DURATION_S = 30.0
STORM_START_S, STORM_END_S = 5.0, 20.0


class Load(StrEnum):
    STEADY = "steady"  # The scenario's demand from `--start-s` on, with blocked joins.
    FAILURES = "failures"  # The same, and relays fail and return.
    COLD = "cold"  # The first plan has no viewer. All of them arrive within 30 s, and each new pair is blocked.
    STORM = "storm"  # Like `steady`, and every edge is overloaded for 15 s.


class Clock:
    """Replaces the worker's `time` module. It runs only during a step."""

    def __init__(self) -> None:
        self.now_s, self.step_start_s = 0.0, None

    def monotonic(self) -> float:
        return self.now_s + (0.0 if self.step_start_s is None else time.perf_counter() - self.step_start_s)

    time = monotonic


class Nodes:
    """Each node reports once in `REPORT_INTERVAL_S`, and at once when a viewer is blocked."""

    def __init__(self, scenario: Scenario, rows: np.ndarray, are_joins_blocked: bool) -> None:
        self.storms: dict[int, ReportStorm] = {}
        self._rows, self._times_s, self._are_joins_blocked = rows, rows["time_s"].copy(), are_joins_blocked
        self._phases_s = np.random.default_rng(1).uniform(0, REPORT_INTERVAL_S, len(scenario.topology.nodes))
        self._viewer_counts: dict[int, dict[int, int]] = defaultdict(dict)  # Unreported, by node.
        self._blocked_channels: dict[int, list[int]] = defaultdict(list)
        self._is_origin = [node.role == "origin" for node in scenario.topology.nodes]
        self._queue, self._time_s = ReportQueue(), -REPORT_INTERVAL_S

    def add_blocked_join(self, edge: int, channel: int) -> None:
        self._viewer_counts[edge][channel] = 1
        self._blocked_channels[edge].append(channel)

    def end_storms(self) -> None:
        for node, storm in self.storms.items():
            self._viewer_counts[node] |= storm.end_reconnects()
        self.storms = {}

    def take_reports(self, now_s: float, epoch: int) -> ReportBatch:
        rows = self._rows[slice(*self._times_s.searchsorted([self._time_s, now_s], "right"))]
        for _, channel, edge, viewer_count in rows.tolist():
            self._viewer_counts[edge][channel] = viewer_count
            if self._are_joins_blocked:
                self._blocked_channels[edge].append(channel)
        interval_s = STORM_REPORT_INTERVAL_S if self.storms else REPORT_INTERVAL_S
        is_due = (now_s - self._phases_s) // interval_s > (self._time_s - self._phases_s) // interval_s
        self._time_s = now_s
        for node in {*np.flatnonzero(is_due).tolist(), *self._blocked_channels}:
            state = NodeReport(node, 1, epoch, viewer_counts=self._viewer_counts.pop(node, {}))
            state.blocked_channels = self._blocked_channels.pop(node, [])
            if node in self.storms:
                self.storms[node].complete_report(state)
            pairs, state.viewer_counts = np.array(list(state.viewer_counts.items()), "<u4"), {}
            self._queue.add_report(SequencedReport(1, 0, state, pairs.tobytes()), None, self._is_origin[node])
        return self._queue.take_batch(now_s)


def create_storms(state: worker.WorkerState, demand: np.ndarray) -> dict[int, ReportStorm]:
    viewer_counts, links = defaultdict(dict), defaultdict(list)
    for _, channel, edge, viewer_count in demand.tolist():
        viewer_counts[edge][channel] = viewer_count
    for link in map(Link._make, state.plan.links.tolist()):
        links[link.source].append(link)
        links[link.target].append(link)
    return {edge: ReportStorm(edge, counts, links[edge]) for edge, counts in viewer_counts.items()}


def draw_blocked_joins(scenario: Scenario, duration_s: float, rng: np.random.Generator) -> list[tuple[float, int, int]]:
    """Return (time, edge, channel) of pairs that the scenario never has, the latest first."""
    topology, count = scenario.topology, round(BLOCKED_JOINS_PER_S * duration_s)
    edges = rng.choice([index for index, node in enumerate(topology.nodes) if node.role == "edge"], count)
    channels = rng.integers(len(topology.channels) // 2, len(topology.channels), count)
    is_new = ~np.isin(edges << 16 | channels, scenario.demand["edge"].astype(int) << 16 | scenario.demand["channel"])
    times_s = np.sort(rng.uniform(0, duration_s, count))[::-1]
    return list(zip(times_s[is_new].tolist(), edges[is_new].tolist(), channels[is_new].tolist(), strict=True))


def format_times(values_s: list[float]) -> str:
    median_s, p90_s, p99_s, max_s = np.percentile(values_s, [50, 90, 99, 100])
    return f"{len(values_s):5} x  median {median_s:.3f}  p90 {p90_s:.3f}  p99 {p99_s:.3f}  max {max_s:.3f} s"


def main(
    scenario_name: str,
    load: Load = Load.STEADY,
    start_s: float = 0,
    duration_s: float = 40,
    save_s: float = 0.01,
    seed: int = 1,
    profile_path: Path | None = None,
    slow_step_s: float | None = typer.Option(None, help="Print the steps that take longer, and profile only those."),
) -> None:
    scenario, rng, clock, state = (
        load_scenario(scenario_name),
        np.random.default_rng(seed),
        Clock(),
        worker.WorkerState(),
    )
    demand, profile_statistics = scenario.get_demand_at(start_s), pstats.Stats()
    rows = scenario.demand[scenario.demand["time_s"] > start_s]
    rows["time_s"] -= start_s
    if load is Load.COLD:
        rows = rng.permutation(demand)
        rows["time_s"] = np.linspace(0.001, COLD_START_DURATION_S, len(rows))
    nodes, joins = Nodes(scenario, rows, load is Load.COLD), draw_blocked_joins(scenario, duration_s, rng)
    state.initialize(PlannerSettings())
    state.create_first_plan(scenario.topology)
    state.start_engine()
    if load is not Load.COLD:
        state.engine.update_demand(demand["channel"], demand["edge"], demand["viewers"])
    patch.object(worker, "time", clock).start()
    state.run_step(worker.PlanningInputs())
    bills, times_s = [compute_bill(scenario.topology, state.plan.links).total], defaultdict(list)
    waiting_joins, failure_times_s, lost_nodes, next_failure_s = [], [], frozenset(), FAILURE_INTERVAL_S
    served_s, max_refusal_count, busy_s = np.nan, 0, 0.0
    while clock.now_s < duration_s:
        now_s, inputs = clock.now_s, worker.PlanningInputs()
        while joins and joins[-1][0] <= now_s:
            waiting_joins.append(joins[-1][::2])
            nodes.add_blocked_join(*joins.pop()[1:])
        if load is Load.FAILURES and now_s >= next_failure_s:
            failure_times_s += [] if lost_nodes else [next_failure_s]
            sources = state.plan.links["source"]  # A relay's probability follows the number of its children.
            relays = [node for node in rng.choice(sources, 99).tolist() if scenario.topology.nodes[node].role == "edge"]
            lost_nodes = frozenset(() if lost_nodes else relays[:1])
            next_failure_s += FAILURE_DURATION_S if lost_nodes else FAILURE_INTERVAL_S - FAILURE_DURATION_S
            inputs.lost = lost_nodes, frozenset()
        if load is Load.STORM and bool(nodes.storms) != (STORM_START_S <= now_s < STORM_END_S):
            nodes.storms = nodes.end_storms() or (create_storms(state, demand) if now_s < STORM_END_S else {})
        inputs.reports = nodes.take_reports(now_s, state.plan.epoch)
        request, clock.step_start_s = pickle.dumps(inputs), time.perf_counter()
        with cProfile.Profile() if profile_path else nullcontext() as profile:
            entry, delay_s, *_ = state.run_step(pickle.loads(request))
        clock.now_s, clock.step_start_s = clock.monotonic(), None
        if profile_path and clock.now_s - now_s > (slow_step_s or 0):
            profile_statistics.add(profile)
        statistics = decode_delta(entry).statistics if entry else {"causes": ()}
        kind = next((cause for cause in ("availability", "interval") if cause in statistics["causes"]), "other")
        times_s[f"step with an epoch: {kind}" if entry else "step without an epoch"].append(clock.now_s - now_s)
        busy_s += clock.now_s - now_s
        if slow_step_s and clock.now_s - now_s > slow_step_s:
            print(f"{now_s:.2f} s: {clock.now_s - now_s:.3f} s, {len(entry or b''):,} bytes, {statistics}")
        if entry is None:
            clock.now_s += min(delay_s, BATCH_DELAY_S)
            continue
        clock.now_s += save_s
        is_pending = state.engine._planner.demand.has_toggled_pairs
        times_s["blocked join"] += [
            clock.now_s - time_s for time_s, channel in waiting_joins if not is_pending[channel]
        ]
        times_s["repair"] += [clock.now_s - time_s for time_s in failure_times_s]
        waiting_joins, failure_times_s = [join for join in waiting_joins if is_pending[join[1]]], []
        bills.append(compute_bill(scenario.topology, state.plan.links).total)
        max_refusal_count = max(max_refusal_count, statistics["refused_pair_count"])
        is_served = now_s > COLD_START_DURATION_S and not statistics["refused_pair_count"]
        is_served &= not statistics["pending_channel_count"]
        served_s = np.fmin(served_s, clock.now_s) if is_served and not len(state.engine.withheld_refusals) else served_s
    for name, values_s in sorted(times_s.items()):
        if values_s:
            print(f"{name:33} {format_times(values_s)}")
    print(f"{(len(bills) - 1) / clock.now_s:.1f} epochs a second; busy for {busy_s / clock.now_s:.0%} of the time")
    print(f"bill: first {bills[0]:,.0f}, highest {max(bills):,.0f}, last {bills[-1]:,.0f}")
    print(f"at most {max_refusal_count:,} refusals" + f"; all pairs served at {served_s:.1f} s" * (load is Load.COLD))
    if profile_path:
        profile_statistics.dump_stats(profile_path)


if __name__ == "__main__":
    typer.run(main)
