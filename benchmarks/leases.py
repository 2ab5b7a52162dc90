"""Prints the bill of leased trunks with real video: python -m benchmarks.leases sizes|order --help."""

import dataclasses
import time
from functools import partial

import numpy as np
import typer
from msgspec.structs import replace

from relaytree.model.scenario import Scenario
from relaytree.model.topology import Trunk
from relaytree.planning.bill import sum_by_trunk
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.tariffs import Tariffs
from relaytree.testbed.bill_model.ordering import OrderSettings, compute_order
from relaytree.testbed.bill_model.report import SimulationReport
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.settings import VideoKind, VideoSettings

ORDERED_SIZES_MBPS = (1000.0, 2000.0, 5000.0, 10_000.0)

application = typer.Typer()


def replace_trunks(scenario: Scenario, trunks: tuple[Trunk, ...], **tariff: object) -> Scenario:
    trunks = tuple(replace(trunk, **tariff) for trunk in trunks)
    return dataclasses.replace(scenario, topology=replace(scenario.topology, trunks=trunks))


def simulate_day(day: Scenario, seed: int, has_frames: bool) -> tuple[SimulationReport, np.ndarray]:
    """Return the report, and each trunk's highest reservation."""
    peak_kbps = np.zeros(len(day.topology.trunks))

    class RecordingEngine(PlanningEngine):
        def compute_plan(self, now_s: float):
            if (result := super().compute_plan(now_s)) is not None:
                np.maximum(peak_kbps, sum_by_trunk(result.plan), out=peak_kbps)
            return result

    video = VideoSettings(kind=VideoKind.VBR, seed=seed)
    settings = SimulationSettings(day.duration_s, delay_check_count=int(has_frames), video=video)
    return simulate_scenario(day, settings, RecordingEngine), peak_kbps


def print_report(label: str, report: SimulationReport) -> None:
    print(
        f"{label}: bill {report.bill.total:,.0f}, trunks {report.bill.origin + report.bill.trunk:,.0f}, bound "
        f"{report.reference_bound:,.0f}, ratio {report.bill_ratio:.3f}; {len(report.leases)} leases, "
        f"{report.lease_change_count} changes; {report.refusal_count} refused, "
        f"{report.late_pair_count if report.delay_checks else 'unchecked'} late, "
        f"{report.max_unprotected_pair_count} unprotected, {report.overloaded_link_count} overloaded; "
        f"first plan {report.planning_times.first_s:.1f} s, "
        f"longest step {report.planning_times.max_incremental_s:.2f} s",
        flush=True,
    )


@application.command()
def sizes(size_mbps: float, seeds: list[int], name: str = "curlew", frames: bool = True) -> None:
    """Simulate the scenario with one lease size on every trunk."""
    compile_kernels()
    for seed in seeds:
        day = load_scenario(name, seed)
        day = replace_trunks(day, day.topology.trunks, lease_sizes_mbps=(size_mbps,))
        print_report(f"{size_mbps:g} Mbit/s, seed {seed}", simulate_day(day, seed, frames)[0])


@application.command()
def order(seeds: list[int], name: str = "curlew", frames: bool = True, baseline: bool = True) -> None:
    """Order for all days but the last, and simulate that. Each seed gives one day, and the first the trunks."""
    *days, last_day = (load_scenario(name, seed) for seed in seeds)
    trunks = days[0].topology.trunks
    leased_days = [replace_trunks(day, trunks, lease_sizes_mbps=ORDERED_SIZES_MBPS) for day in days]
    compile_kernels()
    start_time_s, settings = time.perf_counter(), OrderSettings(PlannerSettings(), VideoSettings(kind=VideoKind.VBR))
    topology, result = compute_order(leased_days, settings, partial(print, flush=True))
    print(
        f"order: {result.monthly_cost:,.0f} on {len(result.trunks)} trunks, "
        f"in {time.perf_counter() - start_time_s:.0f} s"
    )
    report = simulate_day(replace_trunks(last_day, topology.trunks), seeds[-1], frames)[0]
    print_report("last day", report)
    print(
        "above the commitment at the end:",
        [lease for lease in report.leases if lease.leased_mbps > lease.committed_mbps],
    )
    if baseline:
        peaks_kbps = [
            simulate_day(replace_trunks(day, trunks), seed, False)[1] for day, seed in zip(days, seeds, strict=False)
        ]
        rounded_kbps = Tariffs(leased_days[0].topology.trunks).round_up(np.max(peaks_kbps, axis=0))
        cost = rounded_kbps @ [trunk.price_per_mbps for trunk in trunks] / 1000
        print(f"separately planned peaks, rounded up: {cost:,.0f} on {np.count_nonzero(rounded_kbps)} trunks")


if __name__ == "__main__":
    application()
