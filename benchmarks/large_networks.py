"""Plans a backbone with 12,000 edges in large transit sites: python -m benchmarks.large_networks [--channel-count N].

Every request is feasible, so the exit status is 1 after a refusal or an overloaded link. Viewers watch only the first
600 channels, so `--channel-count` changes the size of the planner's tables and not the demand.
"""

import numpy as np
import typer

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.engine import compile_kernels
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.video.settings import VideoKind, VideoSettings

# Each origin site feeds a chain of sites with these numbers of edges. The first sites of the chains form a ring.
CHAIN_COUNT, SITE_SIZES = 8, (500, 400, 300, 100, 100, 50, 50)
EGRESS_CHOICES_MBPS, TRUNK_CAPACITY_MBPS = (10_000, 10_000, 25_000, 25_000, 25_000, 100_000), 400_000
VIEWERS_PER_EDGE, JOINS_PER_S = 2100, 2000


def create_topology(channel_count: int, rng: np.random.Generator) -> Topology:
    chains = np.arange(CHAIN_COUNT * (len(SITE_SIZES) + 1)).reshape(CHAIN_COUNT, -1).tolist()
    nodes = [Node(f"origin-{index}", chain[0], "origin", 100_000) for index, chain in enumerate(chains)]
    trunks = [Trunk(chain[0], chain[1], 8, 0.55, TRUNK_CAPACITY_MBPS) for chain in chains]
    for index, (_, *sites) in enumerate(chains):
        for site, neighbor, size in zip(sites, [chains[index - 1][1], *sites], SITE_SIZES, strict=False):
            trunks += [Trunk(*ends, 5, 0.1, TRUNK_CAPACITY_MBPS) for ends in ((site, neighbor), (neighbor, site))]
            rates_mbps = rng.choice(EGRESS_CHOICES_MBPS, size).tolist()
            nodes += [Node(f"edge-{site}-{number}", site, "edge", rate) for number, rate in enumerate(rates_mbps)]
    all_sites = tuple(Site(f"site-{site}", 0.5, 0.01) for chain in chains for site in chain)
    channels = tuple(Channel(f"channel-{index}", index % CHAIN_COUNT, 4500, 30, 2, 8) for index in range(channel_count))
    return Topology(all_sites, tuple(nodes), tuple(trunks), channels)


def create_scenario(channel_count: int, watched_count: int, duration_s: float, seed: int) -> Scenario:
    rng = np.random.default_rng(seed)
    topology, ranks = create_topology(channel_count, rng), np.arange(watched_count)
    weights = 0.999**ranks / (ranks + 5)
    counts = rng.multinomial(VIEWERS_PER_EDGE, weights / weights.sum(), len(topology.nodes) - CHAIN_COUNT)
    edges, channels = rng.permutation(np.argwhere(counts)).T
    demand, join_count = np.zeros(len(edges), DEMAND_DTYPE), round(JOINS_PER_S * duration_s)
    demand["channel"], demand["edge"], demand["viewers"] = channels, CHAIN_COUNT + edges, counts[edges, channels]
    demand["time_s"][len(demand) - join_count :] = np.linspace(0, duration_s, join_count)
    return Scenario(topology, demand)


def main(
    channel_count: int = 600,
    watched_count: int = 600,
    video: VideoKind = VideoKind.PERIODIC,
    duration_s: float = 40,
    seed: int = 1,
) -> None:
    scenario = create_scenario(channel_count, watched_count, duration_s, seed)
    compile_kernels()
    settings = SimulationSettings(duration_s, delay_check_count=0, video=VideoSettings(kind=video, seed=seed))
    report = simulate_scenario(scenario, settings)
    print(
        f"{report.refusal_count:,} of {report.request_count:,} requests refused, {report.overloaded_link_count} links "
        f"overloaded, {report.max_unprotected_pair_count:,} pairs unprotected, bill / bound {report.bill_ratio:.3f}, "
        f"first plan {report.planning_times.first_s:.1f} s"
    )
    raise SystemExit(report.refusal_count + report.overloaded_link_count > 0)


if __name__ == "__main__":
    typer.run(main)
