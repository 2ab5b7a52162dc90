"""Random networks for `relaytree order`, and a check of its result that shares no code with its verification."""

import itertools

import numpy as np
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.bill_model.snapshot import create_plan_report
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S, VideoKind, VideoSettings

VIDEO = VideoSettings(kind=VideoKind.VBR)
_SIZES_MBPS = ((), (), (10.0, 20.0, 50.0, 100.0), (100.0, 200.0, 500.0, 1000.0), (50.0,))


def create_random_days(seed):
    """Return 1 to 4 days on a ring of metros with chords. Each day has other regional audiences at time 0."""
    rng = np.random.default_rng(seed)
    origin_count, metro_count = int(rng.integers(1, 4)), int(rng.integers(3, 13))
    metros = range(origin_count, origin_count + metro_count)
    nodes = [Node(f"origin-{site}", site, "origin", 20_000) for site in range(origin_count)]
    nodes += [Node(f"edge-{site}-{n}", site, "edge", 10_000) for site in metros for n in range(rng.integers(2, 5))]
    ring = list(itertools.pairwise([*metros, metros[0]]))
    chords = [tuple(rng.choice(metros, 2, replace=False).tolist()) for _ in range(rng.integers(metro_count + 1))]
    pairs = {pair for first, second in ring + chords for pair in ((first, second), (second, first))}
    pairs |= {(site, int(metro)) for site in range(origin_count) for metro in rng.choice(metros, 2, replace=False)}
    is_mixed, term_s, kind = rng.random() < 0.3, 86_400.0 * (rng.random() < 0.4), rng.integers(len(_SIZES_MBPS))
    trunks = [
        Trunk(
            *pair,
            delay_ms=round(rng.uniform(2, 15), 1),
            price_per_mbps=round(rng.uniform(0.05, 1), 2),
            capacity_mbps=10_000,
            lease_sizes_mbps=_SIZES_MBPS[rng.integers(len(_SIZES_MBPS)) if is_mixed else kind],
            min_term_s=term_s,
        )
        for pair in sorted(pairs)
    ]
    channels = [
        Channel(f"channel-{index}", index % origin_count, float(rng.choice([1500, 3000, 6000, 8000])), 25, 2, 8)
        for index in range(rng.integers(5, 50))
    ]
    sites = tuple(Site(f"site-{index}", 0.5, 0.01) for index in range(metros.stop))
    topology, days = Topology(sites, tuple(nodes), tuple(trunks), tuple(channels)), []
    for _ in range(rng.integers(1, 5)):
        shares, ranks = rng.random((len(sites), origin_count)) ** 2, rng.permutation(len(channels))
        rows = [
            (0, channel, edge, rng.integers(1, 200))
            for channel, (edge, node) in itertools.product(range(len(channels)), enumerate(nodes))
            if node.role == "edge"
            and rng.random() < 2 * shares[node.site, channel % origin_count] / (1 + ranks[channel]) ** 0.5
        ]
        days.append(Scenario(topology, np.array(rows, DEMAND_DTYPE)))
    return days


def count_shortfalls(days, trunks, video=VIDEO):
    """Return the most refused pairs, unprotected pairs and exceeded commitments of any day's `plan` on `trunks`."""
    limited_trunks = tuple(replace(trunk, capacity_mbps=trunk.committed_mbps) for trunk in trunks)
    counts = []
    for day, day_trunks in itertools.product(days, (trunks, limited_trunks)):
        scenario = Scenario(topology := replace(day.topology, trunks=day_trunks), day.demand)
        report = create_plan_report(scenario, PlannerSettings(), video, DEFAULT_STREAM_AGE_S)
        sites = {node.name: topology.sites[node.site].name for node in topology.nodes}
        free_mbps = {topology.format_trunk(trunk.sites): trunk.committed_mbps for trunk in trunks}
        for link in report.links:
            if sites[link.source] != sites[link.target]:
                free_mbps[f"{sites[link.source]}/{sites[link.target]}"] -= link.reserved_mbps
        for lease in report.leases or ():
            if lease.leased_mbps > lease.committed_mbps:
                free_mbps[f"{lease.source_site}/{lease.target_site}"] = -1
        exceeded_count = sum(rate_mbps < -1e-6 for rate_mbps in free_mbps.values())
        counts.append((report.statistics.refused_pair_count, report.statistics.unprotected_pair_count, exceeded_count))
    return tuple(np.max(counts, axis=0).tolist())
