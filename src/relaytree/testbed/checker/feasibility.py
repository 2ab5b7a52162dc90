"""Proves that a pair could be served, by constructing a path for it in the capacity that other viewers left.

The proof is one-sided. Its rates are larger than a planner needs and it moves no other channel, so a path shows that
a plan exists, and the absence of one shows nothing.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection
from enum import Enum, auto
from functools import lru_cache

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.byte_limits import BURST_DURATION_S, BURST_SIZE_BYTES, BYTES_PER_KBIT
from relaytree.testbed.checker.timelines.epochs import LinkKey
from relaytree.testbed.checker.timelines.faults import Outage
from relaytree.testbed.checker.timelines.operations import DrainedResources

_HOP_DELAY_MS = 15.0  # A relay's scheduling delay.
_QUEUE_DELAY_SHARE = 0.25  # Of the delay bound. Relays forward fragments at once, so a keyframe waits once per path.
_RATE_MARGIN = 1.1
# For real video, relative to its mean rate: the duration of the largest burst, and the peak rate above the mean.
_VIDEO_BURST_S, _VIDEO_RATE_EXCESS = 1.5, 1.5
# Times a channel's largest recorded frame. A reservation must also cover the frames that a short run did not play.
_RECORDED_BURST_MARGIN = 2.0
_REPAIR_RETRY_S = 0.5  # A refused repair is repeated within this time.


class Capacity(Enum):
    """What a new branch may use."""

    UNUSED = auto()  # Egress and trunk capacity. Failure spare and join headroom rank below viewers, so they count.
    UNRESERVED = auto()  # Egress and trunk capacity outside all reservations, which include those of a repair.
    RESERVED = auto()  # The unused part of each link's reservation.


class _Usage:
    """The subscriptions and reservations of one second."""

    def __init__(self, observations: Observations, second: float) -> None:
        self.link_channels: defaultdict[LinkKey, set[int]] = defaultdict(set)
        self.children: defaultdict[tuple[int, int], list[int]] = defaultdict(list)  # By (channel, parent).
        for each in observations.subscriptions.subscriptions:
            if each.grant_time_s <= second + 1 and second <= each.close_time_s:
                self.link_channels[each.parent, each.child].add(each.channel)
                if each.grant_time_s <= second and second + 1 <= each.close_time_s:
                    self.children[each.channel, each.parent].append(each.child)
        self.reserved_kbps: defaultdict[int, dict[int, int]] = defaultdict(dict)  # By source and target.
        # By node index for egress, and by (source_site, target_site) for trunks.
        self.taken_kbps: dict[Capacity, Counter[int | tuple[int, int]]] = defaultdict(Counter)
        nodes = observations.topology.nodes
        for link in observations.epochs.link_changes:
            rates_kbps = [observations.epochs.get_reserved_kbps(link, each) for each in (second, second + 1)]
            self.reserved_kbps[link[0]][link[1]] = min(rates_kbps)
            used_kbps = min(max(rates_kbps), _compute_required_kbps(observations, self.link_channels[link]))
            for resource in (link[0], (nodes[link[0]].site, nodes[link[1]].site)):
                self.taken_kbps[Capacity.UNUSED][resource] += used_kbps
                self.taken_kbps[Capacity.UNRESERVED][resource] += max(rates_kbps)


_measure_usage = lru_cache(maxsize=256)(_Usage)


def find_feasible_path(
    observations: Observations,
    channel: int,
    edge: int,
    time_s: float,
    outages: tuple[Outage, ...],
    capacity: Capacity,
    drained: DrainedResources,
    extra_kbps: float = 0.0,
) -> list[int] | None:
    """Return nodes from the origin to `edge` that avoid `outages`, over existing subscriptions and new branches.

    No new branch leaves a `drained` node or passes a `drained` trunk. Each has `extra_kbps` to spare.
    """
    start_times_s: list[float] = [math.floor(time_s)]
    if capacity is Capacity.RESERVED:
        start_times_s.append(round(time_s - _REPAIR_RETRY_S, 1))
    graphs = (_create_graph(observations, time_s, outages, capacity, drained) for time_s in start_times_s)
    return next(filter(None, (graph.find_path(channel, edge, extra_kbps) for graph in graphs)), None)


class _Graph:
    """The links that a new branch could use in one second."""

    def __init__(
        self,
        observations: Observations,
        second: float,
        outages: tuple[Outage, ...],
        capacity: Capacity,
        drained: DrainedResources,
    ) -> None:
        self._observations, self._capacity, self._drained_nodes = observations, capacity, drained.nodes
        self._usage = _measure_usage(observations, second)
        topology, taken_kbps = observations.topology, self._usage.taken_kbps[capacity]
        self._unavailable_nodes = {node for outage in outages for node in outage.unavailable_nodes}
        self._spare_egress_kbps = [
            0.0 if index in self._unavailable_nodes else node.egress_mbps * 1000 - taken_kbps[index]
            for index, node in enumerate(topology.nodes)
        ]
        cut_trunks = {trunk for outage in outages for trunk in outage.trunks}
        # By source site and target site.
        self._delays_ms = [{index: site.local_delay_ms} for index, site in enumerate(topology.sites)]
        self._spare_trunk_kbps = [{index: math.inf} for index in range(len(topology.sites))]
        for trunk in topology.trunks:
            if (sites := trunk.sites) not in cut_trunks:
                self._delays_ms[sites[0]][sites[1]] = trunk.delay_ms
                if sites not in drained.trunks:
                    self._spare_trunk_kbps[sites[0]][sites[1]] = trunk.capacity_mbps * 1000 - taken_kbps[sites]
        self._relays = [
            [max(edges, key=self._spare_egress_kbps.__getitem__)] if edges else []
            for edges in observations.faults.site_edges
        ]

    def find_path(self, channel: int, edge: int, extra_kbps: float) -> list[int] | None:
        observations, nodes = self._observations, self._observations.topology.nodes
        required_kbps = _compute_required_kbps(observations, [channel]) + extra_kbps
        max_delay_ms = observations.topology.channels[channel].delay_bound_ms * (1 - _QUEUE_DELAY_SHARE)
        # A new link ends at `edge` itself, or at the edge of its site that has the most spare egress.
        link_targets = self._relays.copy()
        link_targets[nodes[edge].site] = [*link_targets[nodes[edge].site], edge]
        delays_ms = dict.fromkeys(self._unavailable_nodes, -math.inf)  # The least of each node so far.
        queue = [(0.0, [origin]) for origin in observations.faults.list_origins(channel) if origin not in delays_ms]
        expanded_sites = set()  # New links from their first node with spare egress are the fastest.
        while queue:
            delay_ms, path = heapq.heappop(queue)
            node, site = path[-1], nodes[path[-1]].site
            if delay_ms > delays_ms.get(node, 0.0):
                continue
            targets = [*self._usage.children.get((channel, node), ())]
            if node in self._drained_nodes:
                pass
            elif self._capacity is Capacity.RESERVED:
                targets += self._list_reserved_targets(channel, node)
            elif site not in expanded_sites and self._spare_egress_kbps[node] >= required_kbps:
                expanded_sites.add(site)
                for target_site, spare_kbps in self._spare_trunk_kbps[site].items():
                    if spare_kbps >= required_kbps:
                        targets += link_targets[target_site]
            for target in targets:
                target_delay_ms = delay_ms + self._delays_ms[site].get(nodes[target].site, math.inf) + _HOP_DELAY_MS
                if target_delay_ms < delays_ms.get(target, max_delay_ms):
                    if target == edge:
                        return [*path, edge]
                    delays_ms[target] = target_delay_ms
                    heapq.heappush(queue, (target_delay_ms, [*path, target]))
        return None

    def _list_reserved_targets(self, channel: int, node: int) -> list[int]:
        link_channels = self._usage.link_channels
        return [
            target
            for target, reserved_kbps in self._usage.reserved_kbps[node].items()
            if reserved_kbps >= _compute_required_kbps(self._observations, {channel, *link_channels[node, target]})
        ]


_create_graph = lru_cache(maxsize=1024)(_Graph)


def compute_free_kbps(
    observations: Observations, channel: int, link: LinkKey, time_s: float, capacity: Capacity
) -> float:
    """Return the unused reservation of `link` just before `time_s`, plus the rest of `capacity`."""
    topology, usage = observations.topology, _measure_usage(observations, math.floor(time_s) - 1)
    used_kbps = _compute_required_kbps(observations, {channel, *usage.link_channels[link]})
    unused_kbps = max(0, usage.reserved_kbps[link[0]].get(link[1], 0) - used_kbps)
    if capacity is Capacity.RESERVED:
        return unused_kbps
    taken_kbps, sites = usage.taken_kbps[capacity], (topology.nodes[link[0]].site, topology.nodes[link[1]].site)
    free_kbps = [topology.nodes[link[0]].egress_mbps * 1000 - taken_kbps[link[0]]]
    free_kbps += [trunk.capacity_mbps * 1000 - taken_kbps[sites] for trunk in topology.trunks if trunk.sites == sites]
    return unused_kbps + min(free_kbps)


def compute_link_delay_s(observations: Observations, link: LinkKey) -> float:
    topology = observations.topology
    sites = topology.nodes[link[0]].site, topology.nodes[link[1]].site
    delays_ms = (trunk.delay_ms for trunk in topology.trunks if trunk.sites == sites)
    return (next(delays_ms, topology.sites[sites[0]].local_delay_ms) + _HOP_DELAY_MS) / 1000


def compute_backlog_kbit(observations: Observations, channel: int, stall_duration_s: float) -> float:
    """Return an upper bound of the frames that a stall holds back."""
    load, specification = observations.manifest.load, observations.topology.channels[channel]
    duration_s, burst_kbit = _RATE_MARGIN * stall_duration_s, specification.keyframe_size_bytes / BYTES_PER_KBIT
    if not load.is_periodic:
        duration_s += min(_VIDEO_RATE_EXCESS * stall_duration_s, _VIDEO_BURST_S)
        burst_kbit = _compute_video_burst_kbit(observations, channel)
    return max(1.0, load.bitrate_factor) * (specification.bitrate_kbps * duration_s + burst_kbit)


def _compute_required_kbps(observations: Observations, channel_indexes: Collection[int]) -> int:
    """Return a reservation that suffices for one link with these channels."""
    load, channels = observations.manifest.load, [observations.topology.channels[each] for each in channel_indexes]
    if not channels:
        return 0

    def add_peaks(peaks: list[float]) -> float:
        return sum(peaks) if load.has_aligned_keyframes or load.channels_per_feed > 1 else math.hypot(*peaks)

    rates_kbps = [channel.bitrate_kbps for channel in channels]
    steady_kbps = _RATE_MARGIN * sum(rates_kbps)
    if load.is_periodic:
        burst_kbit = add_peaks([channel.keyframe_size_bytes / BYTES_PER_KBIT for channel in channels])
    else:
        burst_kbit = add_peaks([_compute_video_burst_kbit(observations, each) for each in channel_indexes])
        steady_kbps += _VIDEO_RATE_EXCESS * add_peaks(rates_kbps)
    factor = max(1.0, load.bitrate_factor)
    drain_time_s = BURST_DURATION_S + _QUEUE_DELAY_SHARE * min(each.delay_bound_ms for each in channels) / 1000
    burst_kbps = (factor * burst_kbit - BURST_SIZE_BYTES / BYTES_PER_KBIT) / drain_time_s
    return math.ceil(max(factor * steady_kbps, burst_kbps))


def _compute_video_burst_kbit(observations: Observations, channel: int) -> float:
    size_bytes = max((each.max_frame_size_bytes for each in observations.publications[channel].connections), default=0)
    recorded_kbit = size_bytes / BYTES_PER_KBIT / observations.manifest.load.frame_size_scale
    max_kbit = _VIDEO_BURST_S * observations.topology.channels[channel].bitrate_kbps
    return min(max_kbit, _RECORDED_BURST_MARGIN * recorded_kbit) or max_kbit
