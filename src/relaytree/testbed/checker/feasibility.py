"""Proves that a request was feasible by constructing a path for it in the capacity that served viewers left unused.

The proof is one-sided. Its margins are larger than a planner needs and it moves no other channel, so a path shows
that a plan exists, and the absence of one shows nothing.
"""

import heapq
import math
from collections import Counter, defaultdict
from functools import lru_cache

from relaytree.model.topology import Channel
from relaytree.testbed.checker.observations import Observations

_HOP_MARGIN_MS = 60.0  # Scheduling and queueing on one link.
_KEYFRAME_DRAIN_S = 0.1  # The burst duration of a reservation plus the queueing share of _HOP_MARGIN_MS.
_RATE_MARGIN = 1.1


def find_feasible_path(observations: Observations, channel: int, edge: int, time_s: float) -> list[int] | None:
    """Return nodes from the origin to `edge`, over existing subscriptions and new links, or None if none is found."""
    topology = observations.topology
    required_kbps = _compute_required_kbps(topology.channels[channel])
    used_egress_kbps, used_trunk_kbps, children = _measure_usage(observations, math.floor(time_s))
    outages = observations.faults.select_outages(time_s, time_s)
    unavailable_nodes = {node for outage in outages for node in outage.unavailable_nodes}
    cut_trunks = {trunk for outage in outages for trunk in outage.trunks}

    def get_spare_egress_kbps(node: int) -> float:
        return 0.0 if node in unavailable_nodes else topology.nodes[node].egress_mbps * 1000 - used_egress_kbps[node]

    delays_ms = {(site, site): specification.local_delay_ms for site, specification in enumerate(topology.sites)}
    open_sites = {site: [site] for site in range(len(topology.sites))}
    for trunk in topology.trunks:
        if (sites := (trunk.source_site, trunk.target_site)) not in cut_trunks:
            delays_ms[sites] = trunk.delay_ms
            if trunk.capacity_mbps * 1000 - used_trunk_kbps[sites] >= required_kbps:
                open_sites[trunk.source_site].append(trunk.target_site)
    # A new link ends at `edge` itself, or at the edge of its site that has the most spare egress.
    link_targets = [
        [max(edges, key=get_spare_egress_kbps)] if edges else [] for edges in observations.faults.site_edges
    ]
    link_targets[topology.nodes[edge].site].append(edge)

    queue, visited_nodes = [(0.0, [topology.channels[channel].origin])], set(unavailable_nodes)
    while queue:
        delay_ms, path = heapq.heappop(queue)
        node, site = path[-1], topology.nodes[path[-1]].site
        if node in visited_nodes or delay_ms >= topology.channels[channel].delay_bound_ms:
            continue
        if node == edge:
            return path
        visited_nodes.add(node)
        targets = set(children.get((channel, node), ()))
        if get_spare_egress_kbps(node) >= required_kbps:
            targets.update(target for target_site in open_sites[site] for target in link_targets[target_site])
        for target in targets - visited_nodes:
            hop_delay_ms = delays_ms.get((site, topology.nodes[target].site), math.inf) + _HOP_MARGIN_MS
            heapq.heappush(queue, (delay_ms + hop_delay_ms, [*path, target]))
    return None


def _compute_required_kbps(channel: Channel) -> float:
    return channel.bitrate_kbps * _RATE_MARGIN + channel.keyframe_size_bytes * 0.008 / _KEYFRAME_DRAIN_S


@lru_cache(maxsize=256)
def _measure_usage(
    observations: Observations, second: int
) -> tuple[Counter[int], Counter[tuple[int, int]], dict[tuple[int, int], list[int]]]:
    """Return the kbit/s in use by node and by trunk during one second, and the children by (channel, parent).

    Failure protection and join headroom rank below new viewers, so they count as unused.
    """
    topology = observations.topology
    rates_kbps = [math.ceil(_compute_required_kbps(channel)) for channel in topology.channels]
    link_kbps: Counter[tuple[int, int]] = Counter()
    children = defaultdict(list)
    for each in observations.subscriptions.subscriptions:
        if each.grant_time_s <= second + 1 and second <= each.close_time_s:
            link_kbps[each.parent, each.child] += rates_kbps[each.channel]
            if each.grant_time_s <= second and second + 1 <= each.close_time_s:
                children[each.channel, each.parent].append(each.child)
    egress_kbps: Counter[int] = Counter()
    trunk_kbps: Counter[tuple[int, int]] = Counter()
    for (source, target), rate_kbps in link_kbps.items():
        reserved_kbps = max(
            observations.epochs.get_reserved_kbps((source, target), each) for each in (second, second + 1)
        )
        egress_kbps[source] += min(rate_kbps, reserved_kbps)
        trunk_kbps[topology.nodes[source].site, topology.nodes[target].site] += min(rate_kbps, reserved_kbps)
    return egress_kbps, trunk_kbps, children
