"""Whether the reservations of the latest saved epoch could carry a repair without a planner."""

import functools
from collections import defaultdict

from .check_cluster import replay_reservations
from .network import Channel
from .record import Fault, Request
from .timeline import DEADLINE_S, Timeline

MEAN_RATE_MARGIN = 1.5  # For scenes above the declared bitrate, and for the replay.
KEYFRAME_DELAY_SHARE = 0.25  # Of the delay bound, on each link.


def compute_required_kbps(channels: list[Channel]) -> float:
    """Return a rate that carries `channels` on one link, with the largest keyframe among them."""
    return MEAN_RATE_MARGIN * sum(each.bitrate_kbps for each in channels) + max(
        each.bitrate_kbps / each.fps * each.keyframe_ratio / (KEYFRAME_DELAY_SHARE * each.delay_bound_s)
        for each in channels
    )


def has_reserved_path(request: Request, timeline: Timeline, unplanned_faults: list[Fault]) -> bool:
    """Return whether links that had the channel, or the spare for it, led around all faults when `request` closed."""
    network, start_s, end_s = timeline.network, request.close_time_s - DEADLINE_S, request.close_time_s
    faults = [each for each in timeline.data_faults if each.start_time_s <= end_s and start_s <= each.end_time_s]
    failed_nodes = {name for fault in faults + unplanned_faults for name in fault.processes}
    failed_trunks = [set(fault.trunk) for fault in faults if fault.trunk]
    rates_kbps: dict[tuple[str, str], int] = {}
    for event, changes in replay_reservations(timeline):
        if event["time_s"] <= start_s:
            rates_kbps |= changes
        elif event["time_s"] <= end_s:  # A rate that was raised this late may not have reached the nodes.
            rates_kbps |= {link: min(rate_kbps, rates_kbps.get(link, 0)) for link, rate_kbps in changes.items()}
    link_channels = defaultdict(set)
    for (channel, child), subscriptions in timeline.subscriptions.items():
        for parent, grant_time_s, close_time_s in subscriptions:
            if grant_time_s <= end_s and start_s <= close_time_s:
                link_channels[parent, child].add(channel)
    children = defaultdict(list)
    for (parent, child), rate_kbps in rates_kbps.items():
        is_carried = any(
            name == parent and grant_time_s <= start_s and end_s < close_time_s
            for name, grant_time_s, close_time_s in timeline.subscriptions.get((request.channel, child), [])
        )
        channels = [network.channels[name] for name in link_channels[parent, child] | {request.channel}]
        is_healthy = {network.node_sites[parent], network.node_sites[child]} not in failed_trunks
        if is_healthy and (is_carried or rate_kbps >= compute_required_kbps(channels)):
            children[parent].append(child)
    nodes = list({timeline.get_active_origin(request.channel, start_s)} - failed_nodes)
    for node in nodes:
        nodes.extend(set(children[node]) - failed_nodes - set(nodes))
    return request.edge in nodes


@functools.lru_cache(maxsize=1 << 16)
def is_on_reserved_path(edge: str, timeline: Timeline, fault: Fault) -> bool:
    """Return whether `fault` hit a path to `edge` whose links were reserved at some time of its first DEADLINE_S."""
    rates_kbps: dict[tuple[str, str], int] = {}
    for event, changes in replay_reservations(timeline):
        if event["time_s"] <= fault.start_time_s:
            rates_kbps |= changes
        elif event["time_s"] <= fault.start_time_s + DEADLINE_S:
            rates_kbps |= {link: rate_kbps for link, rate_kbps in changes.items() if rate_kbps}
    parents = defaultdict(set)
    for (parent, child), rate_kbps in rates_kbps.items():
        if rate_kbps:
            parents[child].add(parent)
    nodes, sites = [edge], timeline.network.node_sites
    for node in nodes:
        nodes.extend(parents[node] - set(nodes))
    return not set(nodes).isdisjoint(fault.processes) or any(
        {sites[parent], sites[node]} == set(fault.trunk or ()) for node in nodes for parent in parents[node]
    )
