"""The rate limits of a `throttle` fault."""

from collections.abc import Collection, Iterator, Mapping

from relaytree.model.topology import Topology
from relaytree.testbed.emulator.rate_limits import RateLimit
from relaytree.testbed.faults.targets import parse_trunk

# An idle target keeps enough for its heartbeats.
MIN_BYTES_PER_S = 8000.0


def create_rate_limits(
    topology: Topology,
    target: str,
    names: Collection[str],
    level: float,
    link_bytes_per_s: Mapping[tuple[int, int], float],
    bucket_indexes: Iterator[int],
) -> list[RateLimit]:
    """Limit each direction of the trunk, or of each named node, to `level` times the rate of its busier direction."""
    if target.startswith("trunk:"):
        site_nodes = dict(zip((site.name for site in topology.sites), topology.group_nodes_by_site(), strict=True))
        first_site, second_site = parse_trunk(topology, target)
        endpoints = [(frozenset(site_nodes[first_site]), frozenset(site_nodes[second_site]))]
    else:
        all_nodes = frozenset(range(len(topology.nodes)))
        endpoints = [(frozenset([index]), all_nodes) for index in all_nodes if topology.nodes[index].name in names]
    limits = []
    for first, second in endpoints:
        directions = (first, second), (second, first)
        bytes_per_s = max(
            sum(rate for link, rate in link_bytes_per_s.items() if link[0] in sources and link[1] in targets)
            for sources, targets in directions
        )
        bytes_per_s = max(MIN_BYTES_PER_S, level * bytes_per_s)
        limits += [RateLimit(next(bucket_indexes), *direction, bytes_per_s) for direction in directions]
    return limits
