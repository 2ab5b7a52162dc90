"""Counts refusals on networks that are feasible by construction: python -m benchmarks.tight_networks.

Each network has a random tree for every channel. Its trunk capacities, its egress or both are those trees'
requirements times a slack factor, so every refusal is an error of the planner.
"""

from collections import defaultdict
from typing import Annotated

import numpy as np
import typer

from relaytree.model.plan import create_empty_plan
from relaytree.model.sizing import compute_channel_load, compute_declared_descriptor, compute_required_kbps
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.engine import PlanningEngine

ORIGIN_COUNT = 2
AMPLE_MBPS = 10_000.0
PLANTED_QUEUE_DELAY_MS = 12.0
SLACK_FACTORS = (1.05, 1.2, 1.5)
BATCH_COUNT, BATCH_INTERVAL_S, EPOCH_DURATION_S = 10, 3.0, 0.01

SitePair = tuple[int, int]


def create_prices(rng: np.random.Generator, metro_count: int) -> dict[SitePair, float]:
    """Connect each site to its three nearest metros, and the metros in a chain. Origin sites follow the metros."""
    positions, prices = rng.random((metro_count + ORIGIN_COUNT, 2)), {}
    for site, position in enumerate(positions):
        distances = np.hypot(*(positions[:metro_count] - position).T)
        neighbours = [metro for metro in np.argsort(distances).tolist() if metro != site][:3]
        for metro in neighbours + [site - 1] * (0 < site < metro_count):
            prices[site, metro] = 0.02 + 0.2 * distances[metro] * rng.uniform(0.7, 1.4) + 0.5 * (site >= metro_count)
            if site < metro_count:
                prices[metro, site] = prices[site, metro]
    return prices


def draw_site_tree(rng: np.random.Generator, prices: dict[SitePair, float], root: int) -> dict[int, int]:
    """Return the parents of a spanning tree under perturbed prices, with one trunk from `root`."""
    parents: dict[int, int] = {}
    while pairs := [(a, b) for a, b in prices if b not in parents and (a in parents if parents else a == root)]:
        parent, site = min(pairs, key=lambda pair: prices[pair] * rng.uniform(0.3, 3))
        parents[site] = parent
    return parents


def create_network(seed: int, slack_factor: float) -> tuple[Topology, np.ndarray]:
    """Return a topology and its (channel, edge) pairs."""
    rng = np.random.default_rng(seed)
    metro_count, max_edge_count = int(rng.integers(5, 16)), rng.choice([1, 8])
    node_counts = [*rng.integers(1, max_edge_count + 1, metro_count), *[1] * ORIGIN_COUNT]
    node_sites, prices = np.repeat(np.arange(len(node_counts)), node_counts).tolist(), create_prices(rng, metro_count)
    edge_count, bitrate_scale = len(node_sites) - ORIGIN_COUNT, rng.choice([1, 4])
    channels, pairs, loads = [], [], defaultdict(float)
    for index in range(int(rng.integers(4, 30))):
        origin, bitrate_kbps = edge_count + index % ORIGIN_COUNT, float(bitrate_scale * rng.choice([400, 1000, 1500]))
        channels.append(Channel(f"channel-{index}", origin, bitrate_kbps, 30.0, 2.0, 5.0))
        parents, branches = draw_site_tree(rng, prices, node_sites[origin]), set()
        relays = [node_sites.index(site) + int(rng.integers(min(count, 2))) for site, count in enumerate(node_counts)]
        for edge in np.flatnonzero(rng.random(edge_count) < rng.choice([0.15, 0.5])).tolist():
            pairs.append((index, edge))
            site = node_sites[edge]
            branches.add((relays[site], edge))
            while site in parents:
                branches.add((relays[parents[site]], relays[site]))
                site = parents[site]
        for branch in branches - {(relay, relay) for relay in relays}:
            loads[branch] += np.array(compute_channel_load(compute_declared_descriptor(channels[-1])))
    egress_mbps = np.full(len(node_sites), 0.1 if seed % 3 != 0 else AMPLE_MBPS)
    capacities_mbps = defaultdict(lambda: 0.1 if seed % 3 != 1 else AMPLE_MBPS)
    for (source, target), load in loads.items():
        rate_mbps = slack_factor * (compute_required_kbps(*load, PLANTED_QUEUE_DELAY_MS) + 1) / 1000
        egress_mbps[source] += rate_mbps
        capacities_mbps[node_sites[source], node_sites[target]] += rate_mbps
    sites = tuple(Site(f"site-{site}", 0.5, 0.01) for site in range(len(node_counts)))
    nodes = tuple(
        Node(f"node-{node}", site, "edge" if node < edge_count else "origin", float(egress_mbps[node]))
        for node, site in enumerate(node_sites)
    )
    trunks = tuple(Trunk(*pair, 4.0, float(price), capacities_mbps[pair]) for pair, price in prices.items())
    return Topology(sites, nodes, trunks, tuple(channels)), np.array(pairs, np.int64).reshape(-1, 2)


def count_first_plan_refusals(topology: Topology, pairs: np.ndarray) -> int:
    engine = PlanningEngine(create_empty_plan(topology))
    engine.update_demand(*pairs.T, np.ones(len(pairs)))
    engine.compute_plan(0)
    return len(engine.plan.refusals)


def count_running_refusals(topology: Topology, pairs: np.ndarray) -> tuple[int, int]:
    """Add `pairs` to an idle cluster in batches. Count those refused in any epoch, and an interval after the last."""
    refused_pairs = set()
    engine, now_s = PlanningEngine(create_empty_plan(topology)), 0.0
    engine.compute_plan(now_s)
    for batch_number, batch in enumerate(np.array_split(pairs, BATCH_COUNT), 1):
        engine.update_demand(*batch.T, np.ones(len(batch)))
        end_s = batch_number * BATCH_INTERVAL_S
        while (now_s := max(now_s, min(engine.get_deadline_s(), end_s))) < end_s:
            engine.compute_plan(now_s)
            engine.acknowledge_epoch(engine.plan.epoch)
            refused_pairs.update(engine.plan.refusals[["channel", "edge"]].tolist())
            now_s += EPOCH_DURATION_S
    return len(refused_pairs), len(engine.plan.refusals)


def main(first_seed: int = 1000, network_count: Annotated[int, typer.Option(min=1)] = 90) -> None:
    print("Refused pairs, and in parentheses the networks with a refusal:\n")
    print("| capacity / planted requirement | first plan | running cluster, at any time | at the end |")
    print(f"|{' ---: |' * 4}")
    for slack_factor in SLACK_FACTORS:
        pair_count, refusal_counts = 0, []
        for seed in range(first_seed, first_seed + network_count):
            topology, pairs = create_network(seed, slack_factor)
            pairs, pair_count = np.random.default_rng(seed).permutation(pairs), pair_count + len(pairs)
            refusal_counts.append(
                (count_first_plan_refusals(topology, pairs), *count_running_refusals(topology, pairs))
            )
        cells = [f"{sum(row) / pair_count:.2%} ({np.count_nonzero(row)})" for row in zip(*refusal_counts, strict=True)]
        print(f"| {slack_factor} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    typer.run(main)
