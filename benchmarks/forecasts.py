"""Compares forecast methods in simulation: python -m benchmarks.forecasts DATA_DIRECTORY [WORKLOAD ...].

A workload whose name ends in -300 has the size of curlew-300, any other that of curlew. `zapping` has 60 s sessions. In
`ramp` every audience triples. `traces` gives each channel a random window of the audience curve of a real stream from
DATA_DIRECTORY/viewers, and `rising-traces` one of the windows with the steepest growth.
Give several values of --horizon: a forecast is better only if it serves more joins for the same bill.
"""

import dataclasses
import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated
from unittest import mock

import numpy as np
import typer

from benchmarks.forecast_alternatives import FORECASTS
from relaytree.model.plan import create_empty_plan
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.bill_model.simulator import SimulationSettings, Simulator
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, generate_scenario

DURATION_S = 150
OUTAGE_START_S = 45.0  # During the flash crowd of the generated workloads.
SESSION_DURATION_S = 900
WORKLOADS = ("curlew-300", "zapping-300", "ramp-300", "traces-300", "rising-traces-300", "curlew", "zapping")


def draw_audience_curve(trace: np.ndarray, is_rising: bool, rng: np.random.Generator) -> np.ndarray:
    """Return one value per second of a window of `trace`, with mean 1."""
    times_s, counts = trace.T
    starts_s = times_s[times_s < times_s[-1] - DURATION_S]
    if is_rising:
        growth = (np.interp(starts_s + DURATION_S, times_s, counts) + 10) / (counts[: len(starts_s)] + 10)
        starts_s = starts_s[np.argsort(-growth)[:10]]
    curve = np.interp(rng.choice(starts_s) + np.arange(DURATION_S + 1), times_s, counts) + 1
    return curve / curve.mean()


def replace_demand(scenario: Scenario, curves: np.ndarray, rng: np.random.Generator) -> Scenario:
    """Each pair's audience is Poisson-distributed, with a mean that follows its channel's row of `curves`."""
    topology, initial = scenario.topology, scenario.get_demand_at(0)
    audiences = np.bincount(initial["channel"], initial["viewers"], len(topology.channels))
    weights = rng.lognormal(0, 0.7, (len(audiences), len(topology.sites)))[:, [node.site for node in topology.nodes]]
    weights *= [node.role == "edge" for node in topology.nodes]
    weights *= (audiences / weights.sum(axis=1))[:, None]
    counts, previous_curve, batches = np.zeros(weights.shape, np.int64), curves[:, :1] * 1e-9, []
    for time_s, curve in enumerate(curves.T[:, :, None]):
        retention = np.minimum(1 - 1 / SESSION_DURATION_S, curve / previous_curve)
        arrival_means = weights * (curve - retention * previous_curve).clip(0)
        new_counts = rng.binomial(counts, retention) + rng.poisson(arrival_means)
        channels, edges = np.nonzero(new_counts != counts)
        times_s = np.maximum(time_s - np.sort(rng.random(len(edges)))[::-1], 0)
        order = rng.permutation(len(edges))
        columns = times_s, channels[order], edges[order], new_counts[channels, edges][order]
        batches.append(np.asarray(np.rec.fromarrays(columns, dtype=DEMAND_DTYPE)).view(DEMAND_DTYPE))
        counts, previous_curve = new_counts, curve
    return Scenario(topology, np.concatenate(batches))


def create_workload(data_directory: Path, name: str, seed: int) -> Scenario:
    parameters = dataclasses.replace(
        SCENARIO_PARAMETERS["curlew-300" if name.endswith("-300") else "curlew"],
        duration_s=DURATION_S,
        flash_start_s=OUTAGE_START_S - 10,
        mean_session_duration_s=60 if name.startswith("zapping") else SESSION_DURATION_S,
    )
    scenario, rng = generate_scenario(parameters, seed), np.random.default_rng(seed)
    channel_count = len(scenario.topology.channels)
    if name.startswith("ramp"):
        return replace_demand(scenario, np.tile(np.geomspace(0.5, 1.5, DURATION_S + 1), (channel_count, 1)), rng)
    if "traces" in name:
        paths = sorted((data_directory / "viewers").glob("*.csv"))
        traces = [np.loadtxt(path, delimiter=",", skiprows=1) for path in paths]
        indexes, is_rising = rng.integers(len(traces), size=channel_count), name.startswith("rising")
        return replace_demand(
            scenario, np.array([draw_audience_curve(traces[i], is_rising, rng) for i in indexes]), rng
        )
    return scenario


def measure_forecast(data_directory: Path, name: str, horizon_s: float, method: str, seed: int) -> list[float]:
    """Return the bill, its bound, and counts of joins: all, blocked, refused, in an outage, and served in it."""
    scenario, settings = create_workload(data_directory, name, seed), PlannerSettings(join_horizon_s=horizon_s)
    with mock.patch("relaytree.planning.demand.demand.Forecast", FORECASTS[method]):
        report, outage_report = (
            Simulator(scenario, PlanningEngine(create_empty_plan(scenario.topology), settings), each).run_scenario()
            for each in (
                SimulationSettings(DURATION_S, delay_check_count=0),
                SimulationSettings(OUTAGE_START_S + 30, OUTAGE_START_S, delay_check_count=0),
            )
        )
    join_count, outage = report.request_count - report.samples[0].request_count, outage_report.outage
    counts = join_count, report.blocked_join_count, report.refusal_count, outage.join_count, outage.served_join_count
    return [report.bill.total, report.lower_bound, *counts]


def main(
    data_directory: Path,
    workloads: Annotated[list[str] | None, typer.Argument()] = None,
    horizon: Annotated[list[float] | None, typer.Option(help="A join_horizon_s; may be repeated.")] = None,
    method: Annotated[list[str] | None, typer.Option(help=f"One of {', '.join(FORECASTS)}; may be repeated.")] = None,
    first_seed: int = 2,
    seed_count: int = 3,
    jobs: int = 4,
) -> None:
    compile_kernels()
    cases = itertools.product(
        workloads or WORKLOADS, horizon or [PlannerSettings().join_horizon_s], method or FORECASTS
    )
    seeds = range(first_seed, first_seed + seed_count)
    print("| workload | horizon, s | method | bill / bound | joins | blocked | refused | served in an outage |")
    print(f"| --- | ---: | --- |{' ---: |' * 5}")
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as executor:
        futures = {
            case: [executor.submit(measure_forecast, data_directory, *case, seed) for seed in seeds] for case in cases
        }
        for case, runs in futures.items():
            bill, bound, joins, blocked, refused, outage_joins, served = np.sum([run.result() for run in runs], axis=0)
            values = f"{bill / bound:.3f}", f"{joins:,.0f}", f"{blocked / joins:.2%}", f"{refused:,.0f}"
            print("|", " | ".join([*map(str, case), *values, f"{served / outage_joins:.1%}"]), "|", flush=True)


if __name__ == "__main__":
    typer.run(main)
