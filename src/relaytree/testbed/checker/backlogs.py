"""A pair may be late only while free capacity cannot have carried its publisher's backlog."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from relaytree.testbed.checker.feasibility import (
    Capacity,
    compute_backlog_kbit,
    compute_free_kbps,
    compute_link_delay_s,
    find_feasible_path,
)
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.timelines.faults import Outage
from relaytree.testbed.checker.timelines.subscriptions import Subscription
from relaytree.testbed.history.manifest import AppliedFault

MAX_BACKLOG_DURATION_S = 10.0


class Backlog(NamedTuple):
    """The interval in which a pair may be late."""

    stall_time_s: float
    start_time_s: float
    end_time_s: float
    permits_end: bool  # No path can carry it within `MAX_BACKLOG_DURATION_S`.


def find_backlogs(observations: Observations, channel: int, edge: int) -> Iterator[Backlog]:
    bound_s, faults = observations.topology.channels[channel].delay_bound_ms / 1000, observations.faults
    previous_end_time_s = 0.0
    for stall_time_s, start_time_s in observations.operations.list_stalls_s(channel):
        last_time_s = start_time_s + MAX_BACKLOG_DURATION_S
        upstream = observations.subscriptions.select_upstream(channel, edge, start_time_s, last_time_s)
        # Without a planner majority, no capacity outside the reservations is free.
        has_majority = faults.find_planner_absence_time_s(stall_time_s, start_time_s + bound_s) is None
        capacity = Capacity.UNRESERVED if has_majority else Capacity.RESERVED
        durations_s = {
            each: _compute_transfer_duration_s(observations, each, stall_time_s, start_time_s, capacity)
            for each in upstream
        }
        # The transfer follows that of an earlier backlog.
        duration_s = max(durations_s.values(), default=0.0) + max(0.0, previous_end_time_s - start_time_s)
        previous_end_time_s = min(start_time_s + duration_s, last_time_s)
        if duration_s + _compute_path_delay_s(observations, upstream, edge) <= bound_s:
            continue
        permits_end = duration_s >= MAX_BACKLOG_DURATION_S
        if permits_end and has_majority:
            full_links = [each for each in upstream if durations_s[each] >= MAX_BACKLOG_DURATION_S]
            permits_end = not _has_detour(observations, edge, full_links, stall_time_s, start_time_s)
        yield Backlog(stall_time_s, start_time_s, previous_end_time_s + bound_s, permits_end)


def _compute_transfer_duration_s(
    observations: Observations, subscription: Subscription, stall_time_s: float, end_time_s: float, capacity: Capacity
) -> float:
    """Return the time that the link needs for the backlogs of all its channels whose stalls end near `end_time_s`."""
    link, last_transfer_s = (subscription.parent, subscription.child), end_time_s + MAX_BACKLOG_DURATION_S
    backlog_kbit = sum(
        compute_backlog_kbit(observations, channel, last_time_s - first_time_s)
        for channel in observations.subscriptions.find_competing_channels(subscription, stall_time_s, last_transfer_s)
        for first_time_s, last_time_s in observations.operations.list_stalls_s(channel)
        if first_time_s <= end_time_s and stall_time_s <= last_time_s
    )
    free_kbps = compute_free_kbps(observations, subscription.channel, link, stall_time_s, capacity)
    return backlog_kbit / free_kbps if free_kbps > 0 else math.inf


def _compute_path_delay_s(observations: Observations, upstream: list[Subscription], node: int) -> float:
    """Return the longest delay from an origin to `node` over the subscriptions of `upstream`."""
    others = [each for each in upstream if each.child != node]
    return max(
        (
            compute_link_delay_s(observations, (parent, node)) + _compute_path_delay_s(observations, others, parent)
            for parent in {each.parent for each in upstream if each.child == node}
        ),
        default=0.0,
    )


def _has_detour(
    observations: Observations, edge: int, full_links: list[Subscription], stall_time_s: float, end_time_s: float
) -> bool:
    """Return whether a path without the trunks of `full_links` could carry the backlog within the limit."""
    nodes, last_time_s = observations.topology.nodes, end_time_s + MAX_BACKLOG_DURATION_S
    trunks = frozenset((nodes[each.parent].site, nodes[each.child].site) for each in full_links)
    if not trunks or any(source_site == target_site for source_site, target_site in trunks):
        return False
    channel = full_links[0].channel
    cut = Outage(AppliedFault("cut", "", stall_time_s, None), stall_time_s, math.inf, frozenset(), frozenset(), trunks)
    outages = (*observations.faults.select_outages(stall_time_s, last_time_s), cut)
    drained = observations.operations.find_drained_resources(stall_time_s, last_time_s)
    extra_kbps = compute_backlog_kbit(observations, channel, end_time_s - stall_time_s) / MAX_BACKLOG_DURATION_S
    path = find_feasible_path(
        observations, channel, edge, stall_time_s - 1, outages, Capacity.UNRESERVED, drained, extra_kbps
    )
    return path is not None
