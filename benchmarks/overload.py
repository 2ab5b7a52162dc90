"""Play slow relays, a general loss of capacity and excess demand on a local cluster, and print each figure.

    python -m benchmarks.overload OUTPUT_DIRECTORY [--case NAME] [--video vbr] [--recovery 60] [--virtual-time]

Viewers retry every 0.2 s. A pair is served in a second if it has a live frame at least once per delay bound, and no
late frame or gap marker. The exit status is 0 if every figure meets its target and the checker passes every run.
"""

import argparse
import asyncio
import dataclasses
import importlib
import math
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from relaytree.model.scenario import FaultAction, Scenario
from relaytree.testbed.builtin_scenarios import ScenarioParameters, generate_scenario
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.streams import Pair, read_pairs
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.load.timing import RETRY_INTERVAL_S, sleep_until
from relaytree.testbed.progress import Progress
from relaytree.testbed.report import create_report
from relaytree.testbed.run import ActiveRun, RunSettings, record_run
from relaytree.testbed.video.settings import VideoKind
from relaytree.testbed.virtual_time.launcher import VirtualRun, run_on_virtual_time

FAULT_TIME_S, HEAL_TIME_S = 10, 30
BASELINE_DURATION_S = 3
GROWTH_INTERVAL_S = (13, 23)
PARAMETERS = ScenarioParameters(
    metro_count=3,
    edge_count=12,
    origin_site_count=2,
    origins_per_site=1,
    channel_count=24,
    viewer_count=600,
    duration_s=1,
    bitrate_scale=0.4,
    flash_initial_viewers=4,
    flash_edge_count=4,
)


class Case(NamedTuple):
    action: FaultAction
    target: str  # "relay", "trunk" (the busiest ones), "origin" (that of the first channel) or "edges" (all of them)
    level: float  # For "edges": relative to each one's own load.
    period_s: float | None = None
    has_growing_demand: bool = False  # Half of the pairs join after the fault has begun.


CASES = {
    "relay-slow-17": Case("slow", "relay", 1 / 6, 0.6),
    "relay-slow-3": Case("slow", "relay", 0.03),
    "relay-throttle-50": Case("throttle", "relay", 0.5),
    "relay-throttle-90": Case("throttle", "relay", 0.9),
    "trunk-throttle-50": Case("throttle", "trunk", 0.5),
    "trunk-throttle-90": Case("throttle", "trunk", 0.9),
    "origin-slow-17": Case("slow", "origin", 1 / 6, 0.6),
    "origin-throttle-50": Case("throttle", "origin", 0.5),
    "edges-throttle": Case("throttle", "edges", 0.9),
    "edges-slow": Case("slow", "edges", 0.9),
    "excess-demand": Case("throttle", "edges", 1.5, has_growing_demand=True),
}


class Figure(NamedTuple):
    label: str
    value: float
    minimum: float = -math.inf
    maximum: float = math.inf


class PairService:
    """When one pair was not served. All times are scenario times."""

    def __init__(self, pair: Pair, viewer_count: int) -> None:
        start_time_s, streams = pair.observations.manifest.start_time_s, pair.streams
        self.edge, self.viewer_count = pair.edge, viewer_count
        self.origin = pair.observations.topology.channels[pair.channel].origin
        self.request_time_s = streams[0].request.start_time_s - start_time_s
        self.is_refused = any(stream.is_refused for stream in streams)
        self.is_ended = any(stream.request.outcome == "ended" and not stream.is_refused for stream in streams)
        self.gap_times_s = [gap.time_s - start_time_s for stream in streams for gap in stream.request.gaps]
        self.late_times_s = [
            time_s - start_time_s
            for stream in streams
            for time_s in stream.receive_times_s[~stream.is_live & (stream.send_times_s > stream.first_record_time_s)]
        ]
        live_times_s = [stream.receive_times_s[stream.is_live] for stream in streams]
        times_s = np.concatenate([[streams[0].request.start_time_s], *live_times_s, [streams[-1].request.end_time_s]])
        indexes = np.flatnonzero(np.diff(times_s) > pair.delay_bound_s + pair.frame_period_s)
        self.unserved_intervals_s = [tuple(times_s[index : index + 2] - start_time_s) for index in indexes]
        self.unserved_intervals_s += [(time_s, time_s) for time_s in (*self.late_times_s, *self.gap_times_s)]

    def is_served(self, first_time_s: float, last_time_s: float) -> bool:
        return not any(start_s < last_time_s and first_time_s < end_s for start_s, end_s in self.unserved_intervals_s)


def create_scenario(case: Case, arguments: argparse.Namespace) -> Scenario:
    parameters = dataclasses.replace(
        PARAMETERS,
        channel_count=arguments.channel_count,
        viewer_count=25 * arguments.channel_count,
        bitrate_scale=PARAMETERS.bitrate_scale * PARAMETERS.channel_count / arguments.channel_count,
    )
    scenario, rng = generate_scenario(parameters, arguments.seed), np.random.default_rng(arguments.seed)
    demand = rng.permutation(scenario.get_demand_at(0))
    if case.has_growing_demand:
        later_rows = demand[len(demand) // 2 :]
        later_rows["time_s"] = np.linspace(*GROWTH_INTERVAL_S, len(later_rows))
    return Scenario(scenario.topology, demand)


async def measure_levels(case: Case, run: ActiveRun) -> dict[str, float]:
    """Return at the time of the fault, with the level of each of its targets."""
    cluster, topology = run.cluster, run.cluster.topology
    edges = {f"node:{process.name}": process.name for process in cluster.file.select_processes("edge")}
    await sleep_until(run.start_time_s + FAULT_TIME_S - BASELINE_DURATION_S)
    cpu_times_s = {target: cluster.read_cpu_time_s(name) for target, name in edges.items()}
    await sleep_until(run.start_time_s + FAULT_TIME_S)
    if case.target == "relay":
        return {"relay:busiest": case.level}
    if case.target == "origin":
        return {f"node:{topology.nodes[topology.channels[0].origin].name}": case.level}
    if case.target == "trunk":
        trunk_rates: Counter[str] = Counter()
        for link, rate in (await cluster.fetch_link_rates()).items():
            source_site, target_site = (topology.sites[topology.nodes[node].site].name for node in link)
            trunk_rates[f"trunk:{source_site}/{target_site}"] += round(rate) * (source_site != target_site)
        return {trunk_rates.most_common(1)[0][0]: case.level}
    if case.action == "throttle":
        return dict.fromkeys(edges, case.level)
    return {
        target: case.level * (cluster.read_cpu_time_s(name) - cpu_times_s[target]) / BASELINE_DURATION_S
        for target, name in edges.items()
    }


async def inject_faults(case: Case, run: ActiveRun) -> None:
    faults = await asyncio.gather(
        *(
            run.injector.apply_fault(case.action, target, level=level, period_s=case.period_s)
            for target, level in (await measure_levels(case, run)).items()
        )
    )
    await sleep_until(run.start_time_s + HEAL_TIME_S)
    for fault in faults:
        await run.injector.undo_fault(fault)


def measure_recovery_time_s(services: list[PairService], first_time_s: float, last_time_s: float) -> float:
    """Return the time from `first_time_s` to the end of the last unserved interval that began before `last_time_s`."""
    intervals_s = (interval_s for service in services for interval_s in service.unserved_intervals_s)
    return max([0.0, *(end_s - first_time_s for start_s, end_s in intervals_s if start_s < last_time_s)])


def measure_service(case: Case, observations: Observations) -> Iterator[Figure]:
    viewer_counts = {
        (channel, edge): count for _, channel, edge, count in observations.history.scenario.demand.tolist()
    }
    services = [PairService(pair, viewer_counts[pair.channel, pair.edge]) for pair in read_pairs(observations)]
    settled_time_s = FAULT_TIME_S + RECOVERY_LIMIT_S
    if case.has_growing_demand:
        yield Figure("admitted pairs that were ended", sum(each.is_ended for each in services), maximum=0)
        older_count = sum(each.is_ended for each in services if each.request_time_s <= 0)
        yield Figure("among those from before the growth", older_count, maximum=0)
        late_count = sum(max(each.late_times_s, default=0) > FAULT_TIME_S for each in services)
        yield Figure("admitted pairs with a late frame", late_count, maximum=0)
        refused_count = sum(each.is_refused for each in services if each.request_time_s > 0)
        yield Figure(f"refused among {sum(each.request_time_s > 0 for each in services)} new pairs", refused_count)
    elif case.target == "edges":
        seconds = np.arange(settled_time_s, HEAL_TIME_S)
        shares = [np.mean([service.is_served(second, second + 1) for service in services]) for second in seconds]
        yield Figure("share of the pairs served, mean of the seconds from 2 s", float(np.mean(shares)), minimum=0.8)
        yield Figure("the same in the worst second", float(min(shares)), minimum=0.8)
        served = [each for each in services if each.is_served(settled_time_s, HEAL_TIME_S)]
        pair_share = len(served) / len(services)
        yield Figure("share of the pairs served throughout, from 2 s", pair_share, minimum=0.8)
        viewer_share = sum(each.viewer_count for each in served) / sum(viewer_counts.values())
        yield Figure("their share of the viewers", viewer_share, minimum=pair_share)
        late_count = sum(
            any(settled_time_s < time_s < HEAL_TIME_S for time_s in each.late_times_s) for each in services
        )
        yield Figure("pairs with a late frame instead of an end", late_count, maximum=0)
        heal_time_s = measure_recovery_time_s(services, HEAL_TIME_S, HEAL_TIME_S + 2 * RECOVERY_LIMIT_S)
        yield Figure("full service after the heal, s", heal_time_s, maximum=RECOVERY_LIMIT_S + RETRY_INTERVAL_S)
    else:
        (outage,) = observations.faults.outages
        # The checker judges the channels of a slow origin: they may end, but have no gap after 2 s.
        others = [each for each in services if outage.nodes.isdisjoint((each.edge, each.origin))]
        time_s = outage.start_time_s - observations.manifest.start_time_s
        recovery_time_s = measure_recovery_time_s(others, time_s, HEAL_TIME_S)
        yield Figure("other edges are live after, s", recovery_time_s, maximum=RECOVERY_LIMIT_S)
        edges = {each.edge for each in others if not each.is_served(time_s + RECOVERY_LIMIT_S, HEAL_TIME_S)}
        yield Figure("other edges affected after 2 s", len(edges), maximum=0)
        gap_count = sum(each > time_s + RECOVERY_LIMIT_S for service in others for each in service.gap_times_s)
        yield Figure("their gap markers after 2 s", gap_count, maximum=0)


def run_case(case: Case, directory: Path, arguments: argparse.Namespace) -> bool:
    load = LoadSettings(kind=arguments.video, trace_directory=arguments.frame_traces, seed=arguments.seed)
    settings = RunSettings(HEAL_TIME_S + arguments.recovery, load)
    with Progress() as progress:
        scenario = create_scenario(case, arguments)
        script = partial(inject_faults, case)
        if arguments.virtual_time:
            run_on_virtual_time(VirtualRun(scenario, settings, script=script), directory, progress)
        else:
            asyncio.run(record_run(scenario, directory, settings, progress, script))
    report = create_report(directory)
    bills = np.array(report.time_series.bill)
    bills /= bills[FAULT_TIME_S - BASELINE_DURATION_S : FAULT_TIME_S].mean()
    figures = [
        *measure_service(case, Observations(read_run_history(directory))),
        Figure("peak bill / earlier bill", bills[FAULT_TIME_S:].max(), maximum=1.5),
        Figure(f"bill {arguments.recovery} s after the heal / earlier bill", bills[-1], maximum=1.1),
    ]
    print(f"  checker: {report.verdict}", *(f"{kind}={count}" for kind, count in report.violation_counts.items()))
    is_met = [figure.minimum <= figure.value <= figure.maximum for figure in figures]
    for figure, is_figure_met in zip(figures, is_met, strict=True):
        limits = {"at least": figure.minimum, "at most": figure.maximum}
        target = "".join(f"{name} {limit:.3g}" for name, limit in limits.items() if math.isfinite(limit))
        print(f"  {figure.label:56}{figure.value:8.3g}  {target:17}{'' if is_figure_met else 'MISSED'}", flush=True)
    return all(is_met) and report.verdict == "passed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--case", choices=CASES, action="append", help="default: all")
    parser.add_argument("--video", type=VideoKind, choices=VideoKind, default=VideoKind.PERIODIC)
    parser.add_argument("--frame-traces", metavar="DIR", help="as in `relaytree run`")
    parser.add_argument("--recovery", type=int, default=60, help="seconds to play after the heal")
    parser.add_argument("--channel-count", type=int, default=PARAMETERS.channel_count, help="of the same total bitrate")
    parser.add_argument("--virtual-time", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    results = []
    for name in arguments.case or CASES:
        print(name, flush=True)
        results.append(run_case(CASES[name], arguments.output_directory / name, arguments))
    raise SystemExit(not all(results))


if __name__ == "__main__":
    importlib.import_module("benchmarks.overload").main()  # A run on virtual time imports its script by that name.
