"""Random joins and departures on small, thin networks, after which the plan and the nodes must agree.

`python -m tests.support.forwarding.convergence --help`.
"""

import argparse
import itertools
import multiprocessing
import random
from collections import Counter
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from relaytree.model.directives import Directives
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Topology
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.testbed.video.settings import VideoSettings
from tests.support.forwarding.checks import RecordingSink
from tests.support.forwarding.cluster import Pair, SimulatedCluster
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

SETTLING_DURATION_S, CUT_DURATION_S = 5.0, 3.0


def start_cluster(topology: Topology, seed: int = 1) -> SimulatedCluster:
    """Return a running cluster with periodic streams and no viewer."""
    cluster = SimulatedCluster(Scenario(topology, np.empty(0, DEMAND_DTYPE)), VideoSettings(seed=seed), 0.0)
    cluster.network.run_for(2.0)
    return cluster


def is_served(sinks: list[RecordingSink]) -> bool:
    return bool(sinks) and sinks[-1].refusal is None and sinks[-1].frame_count > 0


def has_ended(sinks: list[RecordingSink]) -> bool:
    return any(sink.frame_count and sink.refusal is not None for sink in sinks)


def find_disagreements(cluster: SimulatedCluster) -> dict[Pair, str]:
    """Return the requested pairs that the plan refuses and the nodes serve, and the reverse."""
    refused_pairs = {(channel, edge) for edge, channel, *_ in cluster.engine.plan.refusals.tolist()}
    return {
        pair: "served but refused" if is_served(sinks) else "planned but blocked"
        for pair, sinks in cluster.sinks.items()
        if is_served(sinks) == (pair in refused_pairs) and cluster.network.processes[pair[1]] is not None
    }


def create_thin_topology(generator: random.Random) -> Topology:
    edge_counts = [generator.randint(1, 3) for _ in range(generator.randint(1, 3))]
    rates_kbps = [generator.choice([500, 1000, 2000, 4000]) for _ in range(generator.randint(1, 6))]

    def draw_capacity_mbps(tight_probability: float) -> float:
        is_tight = generator.random() < tight_probability
        return round(sum(rates_kbps) / 1000 * generator.uniform(0.7, 2.2), 1) if is_tight else 1000.0

    sites = range(1, len(edge_counts) + 1)
    site_pairs = {(generator.randrange(site), site) for site in sites}
    site_pairs |= {pair for pair in itertools.product([0, *sites], sites) if generator.random() < 0.5}
    trunks = [
        create_trunk(source, target, generator.uniform(0.1, 0.5), capacity_mbps=draw_capacity_mbps(0.7))
        for source, target in sorted(site_pairs)
        if source != target
    ]
    egress_mbps = {node: draw_capacity_mbps(0.3 if node else 0.6) for node in range(1 + sum(edge_counts))}
    return create_topology(edge_counts, trunks, itertools.starmap(create_channel, enumerate(rates_kbps)), egress_mbps)


def list_faults(cluster: SimulatedCluster, generator: random.Random) -> list[tuple[str, Callable[[], None]]]:
    topology = cluster.topology
    edge, trunk = generator.randrange(1, len(topology.nodes)), generator.choice(topology.trunks)
    cut_trunks = [each.sites for each in topology.trunks if set(each.sites) == set(trunk.sites)]
    trunks = tuple(replace(each, capacity_mbps=0.6 * each.capacity_mbps) for each in topology.trunks)
    directives = Directives(drained_nodes=frozenset([generator.randrange(1, len(topology.nodes))]))
    failures: list[tuple[str, Callable[[], None]]] = [
        ("kill", partial(cluster.kill_nodes, [edge])),
        ("cut", partial(cluster.partition_network, [], cut_trunks, 1e6)),
        ("heal", partial(cluster.partition_network, [], cut_trunks, CUT_DURATION_S)),
    ]
    return [
        generator.choice(failures),
        ("apply", partial(cluster.change_engine, PlanningEngine.set_topology, replace(topology, trunks=trunks))),
        ("drain", partial(cluster.change_engine, PlanningEngine.set_directives, directives)),
        ("election", cluster.replace_leader),
    ]


def play_schedule(seed: int, has_fault: bool = False) -> dict[Pair, str]:
    """Return the violation of each pair that has one. With `has_fault`, two faults follow the last joins."""
    generator = random.Random(seed)
    topology = create_thin_topology(generator)
    cluster, violations = start_cluster(topology, seed), {}
    pairs = list(itertools.product(range(len(topology.channels)), range(1, len(topology.nodes))))
    for _ in range(3):
        max_interval_s = generator.choice([0.0, 0.3, 2.0])
        for pair in generator.sample(pairs, generator.randint(1, min(len(pairs), 6 if max_interval_s else 30))):
            if pair in cluster.sinks:
                cluster.remove_viewers(*pair)
            else:
                cluster.add_viewers(*pair, generator.choice([1, 10, 100]))
            cluster.network.run_for(generator.uniform(0, max_interval_s))
        if generator.random() < 0.2:
            cluster.network.call_later(generator.uniform(0, 1), cluster.replace_leader)
        cluster.network.run_for(SETTLING_DURATION_S)
        unserved_pairs = [pair for pair, sinks in cluster.sinks.items() if not is_served(sinks)]
        if unserved_pairs and not EngineDriver(topology, cluster.sinks).settle(0.0).refused_pairs:
            violations = dict.fromkeys(unserved_pairs, "feasible") | violations
        violations |= find_disagreements(cluster)
        violations |= {pair: "ended" for pair, sinks in cluster.sinks.items() if has_ended(sinks)}
    if has_fault:
        for name, inject_fault in generator.sample(list_faults(cluster, generator), 2):
            inject_fault()
            cluster.network.run_for(SETTLING_DURATION_S + CUT_DURATION_S)
            violations |= {pair: f"{kind} after {name}" for pair, kind in find_disagreements(cluster).items()}
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(description="Print the violations of each seed that has any, and their totals.")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--workers", type=int, default=4)
    arguments, seed_counts = parser.parse_args(), Counter[str]()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    compile_kernels()
    with multiprocessing.get_context("fork").Pool(arguments.workers) as pool:
        results = pool.imap(partial(play_schedule, has_fault=arguments.faults), seeds)
        for seed, violations in zip(seeds, results, strict=True):
            seed_counts.update(set(violations.values()))
            if violations:
                print(seed, dict(Counter(violations.values())), flush=True)
    print(f"seeds of {len(seeds)} with each violation:", dict(seed_counts))


if __name__ == "__main__":
    main()
