"""Simulates full-size variants of curlew: python -m benchmarks.unseen_scenarios DATA_DIRECTORY [NAME ...].

The variants have other seeds, other price ratios, short sessions, or a real backbone from DATA_DIRECTORY/topologies.
A NAME selects the variants that contain it.
"""

import dataclasses
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated, Any

import msgspec
import numpy as np
import typer

from benchmarks.backbones import read_backbone
from relaytree.model.plan import create_empty_plan
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Trunk
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.testbed.bill_model.simulator import SimulationSettings, Simulator
from relaytree.testbed.builtin_scenarios import ScenarioParameters, generate_scenario
from relaytree.testbed.scenarios.demand import generate_demand
from relaytree.testbed.scenarios.locations import Location
from relaytree.testbed.scenarios.network import generate_topology

VARIANTS: dict[str, dict[str, Any]] = {
    "other-seed": {},
    "cheap-local": {"local_price_per_mbps": 0.002},
    "expensive-local": {"local_price_per_mbps": 0.03},
    "cheap-egress": {"cloud_egress_price_per_mbps": 0.05},
    "expensive-egress": {"cloud_egress_price_per_mbps": 2.0},
    "zapping": {"mean_session_duration_s": 60},
    "long-tail": {"zipf_exponent": 1.3},
    "tight-trunks": {"trunk_capacities_mbps": (2_000, 4_000, 8_000)},
}
# A backbone has few trunks, so each is larger than in curlew.
BACKBONE_CAPACITY_MBPS = 100_000.0
TRUNKS_PER_ORIGIN_SITE = 3


def generate_backbone_scenario(parameters: ScenarioParameters, path: Path, seed: int) -> Scenario:
    """Put curlew's edges and demand on a backbone. Each origin site connects to a random metro and two neighbours."""
    rng = np.random.default_rng(seed)
    backbone = read_backbone(path, rng)
    metro_count = len(backbone.positions)
    parameters = dataclasses.replace(parameters, metro_count=metro_count)
    populations = np.sort(rng.lognormal(0.7, 0.7, metro_count))[::-1]
    degree_ranks = np.argsort(np.argsort(-np.bincount(backbone.sources), kind="stable"))
    metros = [
        Location(f"metro{index}", latitude, longitude, populations[degree_ranks[index]])
        for index, (longitude, latitude) in enumerate(backbone.positions.tolist())
    ]
    columns = backbone.sources, backbone.targets, backbone.delays_ms, backbone.prices_per_mbps
    trunks = [Trunk(*row, BACKBONE_CAPACITY_MBPS) for row in zip(*(column.tolist() for column in columns), strict=True)]
    for site, metro in enumerate(rng.choice(metro_count, parameters.origin_site_count).tolist(), metro_count):
        neighbours = [trunk for trunk in trunks if trunk.source_site == metro][: TRUNKS_PER_ORIGIN_SITE - 1]
        for trunk in [Trunk(metro, metro, 1.0, 0.02, BACKBONE_CAPACITY_MBPS), *neighbours]:
            price = trunk.price_per_mbps + parameters.cloud_egress_price_per_mbps
            trunks.append(msgspec.structs.replace(trunk, source_site=site, price_per_mbps=price))
    topology = msgspec.structs.replace(generate_topology(parameters, metros, rng, rng), trunks=tuple(trunks))
    return Scenario(topology, generate_demand(parameters, topology, metros, rng))


def create_scenario(data_directory: Path, name: str, seed: int, duration_s: int) -> Scenario:
    """The flash crowd keeps its share of the duration."""
    parameters = ScenarioParameters(duration_s=duration_s, flash_start_s=duration_s / 5, **VARIANTS.get(name, {}))
    if name in VARIANTS:
        return generate_scenario(parameters, seed)
    return generate_backbone_scenario(parameters, data_directory / "topologies" / f"{name}.json", seed)


def simulate_variant(data_directory: Path, name: str, seed: int, duration_s: int, output_directory: Path | None) -> str:
    scenario = create_scenario(data_directory, name, seed, duration_s)
    if output_directory is not None:
        write_scenario(scenario, output_directory / name)
    compile_kernels()
    engine = PlanningEngine(create_empty_plan(scenario.topology))
    report = Simulator(scenario, engine, SimulationSettings(duration_s, delay_check_count=1)).run_scenario()
    values = (
        f"{report.bill_ratio:.3f}",
        f"{report.peak_bill / report.lower_bound:.3f}",
        f"{report.refusal_count:,}",
        f"{report.blocked_join_count / max(report.request_count - report.samples[0].request_count, 1):.2%}",
        f"{report.max_unprotected_pair_count:,}",
        f"{max(plan.moved_trunk_fraction for plan in report.full_plans):.2%}",
        f"{report.worst_delay_ms:.0f}",
        f"{report.wall_time_s:.0f}",
    )
    return f"| {name} | {' | '.join(values)} |"


def main(
    data_directory: Path,
    names: Annotated[list[str] | None, typer.Argument()] = None,
    seed: Annotated[int, typer.Option(help="Each variant uses this seed plus its position.")] = 100,
    duration: int = 180,
    jobs: int = 4,
    output_directory: Annotated[Path | None, typer.Option(help="Also write the scenarios here.")] = None,
) -> None:
    variants = [*VARIANTS, *sorted(path.stem for path in (data_directory / "topologies").glob("*.json"))]
    compile_kernels()
    print("| scenario | bill / bound | at 30 s maximum | refused | blocked joins | unprotected |", end="")
    print(f" moved trunk branches | worst delay, ms | wall time, s |\n| --- |{' ---: |' * 8}")
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(simulate_variant, data_directory, name, seed + position, duration, output_directory)
            for position, name in enumerate(variants)
            if not names or any(part in name for part in names)
        ]
        for future in futures:
            print(future.result(), flush=True)


if __name__ == "__main__":
    typer.run(main)
