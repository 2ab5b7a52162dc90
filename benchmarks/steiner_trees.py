"""Quality of the tree heuristic against known optima: python -m benchmarks.steiner_trees DATA_DIRECTORY.

DATA_DIRECTORY has steiner/ (SteinLib and PACE files), constrained_paths/ (OR-Library rcsp files), each with an
optima.csv, and topologies/ (topohub files). The delay-bounded instances are solved exactly by a MILP.
"""

import csv
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated, NamedTuple

import numpy as np
import typer

from benchmarks.backbones import read_backbone
from relaytree.planning.steiner.graph import NO_ARC, Graph, compute_arrivals_ms, create_graph
from relaytree.planning.steiner.lower_bound import compute_tree_bounds
from relaytree.planning.steiner.solver import compute_fastest_arrivals_ms, solve_trees
from tests.support.exact_trees import compute_optimal_cost

START_COUNTS = (0, 1, 4, 16, 64)
HOP_DELAY_MS = 5.0
CASES_PER_BACKBONE = 12


class Instance(NamedTuple):
    graph: Graph
    root: int
    is_terminal: np.ndarray
    delay_bound_ms: float


def read_steiner_instance(path: Path) -> Instance:
    rows = [
        line.split() for line in path.read_text().split("SECTION Tree Decomposition")[0].splitlines() if line.strip()
    ]
    site_count = next(int(row[1]) for row in rows if row[0] == "Nodes")
    first, second, costs = np.array([row[1:] for row in rows if row[0] == "E"], np.int64).T
    terminals = [int(row[1]) - 1 for row in rows if row[0] == "T"]
    sources, targets = np.concatenate([first, second]) - 1, np.concatenate([second, first]) - 1
    graph = create_graph(site_count, sources, targets, np.tile(costs, 2), np.zeros(len(sources)))
    return Instance(graph, terminals[0], np.isin(np.arange(site_count), terminals), 1.0)


def read_path_instance(path: Path) -> Instance:
    values = np.array(path.read_text().split(), np.int64)
    site_count, delay_bound_ms = int(values[0]), float(values[4])
    sources, targets, costs, delays_ms = values[5 + site_count :].reshape(-1, 4).T
    graph = create_graph(site_count, sources - 1, targets - 1, costs, delays_ms)
    return Instance(graph, 0, np.arange(site_count) == site_count - 1, delay_bound_ms)


def read_optima(directory: Path) -> dict[Path, float]:
    with (directory / "optima.csv").open() as file:
        return {directory / row["instance"]: float(row["optimum"]) for row in csv.DictReader(file)}


def generate_bounded_instances(path: Path, rng: np.random.Generator) -> list[Instance]:
    """Each bound lies between the smallest feasible one and the delay of the best tree without a bound."""
    backbone, instances = read_backbone(path, rng), []
    site_count, delays_ms = len(backbone.positions), backbone.delays_ms + HOP_DELAY_MS
    graph = create_graph(site_count, backbone.sources, backbone.targets, backbone.prices_per_mbps, delays_ms)
    while len(instances) < CASES_PER_BACKBONE:
        root, *terminals = rng.choice(site_count, rng.integers(6, min(31, site_count)), replace=False).tolist()
        is_terminal = np.isin(np.arange(site_count), terminals)
        tree = solve_trees(graph, np.array([root]), is_terminal[None], np.inf, start_counts=64)[0][0]
        fastest_ms = compute_fastest_arrivals_ms(graph, root)[terminals].max()
        slack_ms = compute_arrivals_ms(graph, tree, root)[terminals].max() - fastest_ms
        if slack_ms > 0.1 * fastest_ms:
            instances.append(Instance(graph, root, is_terminal, fastest_ms + rng.uniform(0.05, 0.8) * slack_ms))
    return instances


def solve_instance(instance: Instance, start_count: int) -> float:
    """Return the cost of the heuristic's tree, recomputed from its arcs after checking its delays."""
    graph, root, is_terminal, delay_bound_ms = instance
    tree = solve_trees(graph, np.array([root]), is_terminal[None], delay_bound_ms, start_counts=start_count)[0][0]
    assert compute_arrivals_ms(graph, tree, root)[is_terminal].max() <= delay_bound_ms + 1e-6
    return float(graph.arcs["cost"][tree[tree != NO_ARC]].sum())


def print_gaps(title: str, instances: list[Instance], optima: list[float]) -> None:
    print(f"{title}: {len(instances)} instances")
    solve_instance(instances[0], 1)
    for start_count in START_COUNTS:
        start_time_s = time.process_time()
        gaps = 100 * (np.array([solve_instance(instance, start_count) for instance in instances]) / optima - 1)
        assert gaps.min() > -1e-3, f"instance {gaps.argmin()} has a tree that is cheaper than its optimum"
        time_ms = 1000 * (time.process_time() - start_time_s) / len(instances)
        print(
            f"  {start_count:3} starts: mean {gaps.mean():.3f}% above the optimum, worst {gaps.max():.2f}%, "
            f"{(gaps < 1e-6).sum()} optimal, {time_ms:.2f} ms each",
            flush=True,
        )


def main(data_directory: Path, seed: Annotated[int, typer.Option(help="Of the delay-bounded instances.")] = 1) -> None:
    optima = read_optima(data_directory / "steiner")
    instances = [read_steiner_instance(path) for path in optima]
    print_gaps("Steiner trees", instances, list(optima.values()))
    bounds = [
        compute_tree_bounds(graph, np.array([root]), is_terminal[None])[0] for graph, root, is_terminal, _ in instances
    ]
    gaps = 100 * (1 - np.array(bounds) / list(optima.values()))
    print(f"  dual ascent: mean {gaps.mean():.3f}% below the optimum, range {gaps.min():.2f}% to {gaps.max():.2f}%")
    optima = read_optima(data_directory / "constrained_paths")
    print_gaps("Delay-constrained paths", [read_path_instance(path) for path in optima], list(optima.values()))
    rng, paths = np.random.default_rng(seed), sorted((data_directory / "topologies").glob("*.json"))
    instances = [instance for path in paths for instance in generate_bounded_instances(path, rng)]
    with ProcessPoolExecutor(4) as executor:
        optimal_costs = list(executor.map(compute_optimal_cost, *zip(*instances, strict=True)))
    print_gaps("Delay-bounded trees with a binding bound", instances, optimal_costs)


if __name__ == "__main__":
    typer.run(main)
