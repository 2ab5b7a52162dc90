"""The forwarding graph of each channel over time, from the nodes' event logs."""

import math
from collections import defaultdict
from typing import NamedTuple

from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S, Outage
from relaytree.testbed.history.events import Event
from relaytree.testbed.history.run import RunHistory


class Subscription(NamedTuple):
    """Active from the parent's grant until either end closes it or dies."""

    channel: int
    parent: int
    child: int
    grant_time_s: float
    close_time_s: float  # It was certainly active until this time.
    latest_close_time_s: float  # Later than `close_time_s` if a kill closed it, whose exact time is unknown.


class _DownInterval(NamedTuple):
    earliest_death_time_s: float
    latest_death_time_s: float
    restart_time_s: float


class SubscriptionTimeline:
    def __init__(self, history: RunHistory) -> None:
        self._topology, self._clock_offset_s = history.scenario.topology, history.manifest.clock_offset_s
        self.subscriptions = _read_subscriptions(history)
        self._by_child: dict[tuple[int, int], list[Subscription]] = defaultdict(list)
        self._from_origins: dict[int, list[Subscription]] = defaultdict(list)  # By channel.
        for subscription in self.subscriptions:
            self._by_child[subscription.channel, subscription.child].append(subscription)
            if self._topology.nodes[subscription.parent].role == "origin":
                self._from_origins[subscription.channel].append(subscription)

    def select_upstream(self, channel: int, node: int, first_time_s: float, last_time_s: float) -> list[Subscription]:
        """Return the subscriptions above `node`, at any distance, that were active at some time of the interval."""
        upstream, pending_nodes, visited_nodes = [], [node], {node}
        while pending_nodes:
            for subscription in self._by_child.get((channel, pending_nodes.pop()), ()):
                if subscription.grant_time_s <= last_time_s and first_time_s <= subscription.latest_close_time_s:
                    upstream.append(subscription)
                    if subscription.parent not in visited_nodes:
                        visited_nodes.add(subscription.parent)
                        pending_nodes.append(subscription.parent)
        return upstream

    def find_competing_channels(self, subscription: Subscription, first_time_s: float, last_time_s: float) -> set[int]:
        """Return the channels that used the sender or the trunk of `subscription` at some time of the interval."""
        nodes = self._topology.nodes
        sites = nodes[subscription.parent].site, nodes[subscription.child].site
        return {
            each.channel
            for subscriptions in self._by_child.values()
            for each in subscriptions
            if each.grant_time_s <= last_time_s and first_time_s <= each.latest_close_time_s
            if each.parent == subscription.parent
            or (sites[0] != sites[1] and (nodes[each.parent].site, nodes[each.child].site) == sites)
        }

    def is_downstream(self, channel: int, edge: int, outage: Outage, last_time_s: float = 0.0) -> bool:
        """Return whether the pair's frames passed the fault's target in its first 2 s or until `last_time_s`."""
        if outage.is_planner_fault:
            return False
        nodes, fault_time_s = self._topology.nodes, outage.start_time_s
        is_origin_fault = self._topology.channels[channel].origin in outage.nodes
        if edge in outage.nodes or (is_origin_fault and not self._is_backup_active(channel, fault_time_s)):
            return True
        last_time_s = max(last_time_s, outage.latest_start_time_s + RECOVERY_LIMIT_S)
        upstream = self.select_upstream(channel, edge, fault_time_s - self._clock_offset_s, last_time_s)
        return any(
            each.parent in outage.nodes or (nodes[each.parent].site, nodes[each.child].site) in outage.trunks
            for each in upstream
        )

    def _is_backup_active(self, channel: int, time_s: float) -> bool:
        """Return whether the backup origin granted the latest of the origins' subscriptions that were active."""
        parents = (
            each.parent
            for each in reversed(self._from_origins[channel])
            if each.grant_time_s <= time_s <= each.close_time_s
        )
        origin = self._topology.channels[channel].origin
        return next(parents, origin) != origin


def _read_subscriptions(history: RunHistory) -> list[Subscription]:
    channel_indexes = {channel.name: index for index, channel in enumerate(history.scenario.topology.channels)}
    close_times_s = {_get_key(event): event.time_s for event in reversed(history.select_events("subscription_closed"))}
    down_intervals_s = _find_down_intervals_s(history)
    subscriptions = []
    for event in history.select_events("subscription_granted"):
        close_time_s = latest_close_time_s = close_times_s.get(_get_key(event), math.inf)
        for interval in (*down_intervals_s[event.parent], *down_intervals_s[event.child]):
            if event.time_s < interval.restart_time_s:
                close_time_s = min(close_time_s, interval.earliest_death_time_s)
                latest_close_time_s = min(latest_close_time_s, interval.latest_death_time_s)
        channel = channel_indexes[event.channel]
        parent, child = history.node_indexes[event.parent], history.node_indexes[event.child]
        subscriptions.append(Subscription(channel, parent, child, event.time_s, close_time_s, latest_close_time_s))
    return subscriptions


def _get_key(event: Event) -> tuple[object, ...]:
    return event.channel, event.parent, event.child, event.subscription


def _find_down_intervals_s(history: RunHistory) -> dict[str, list[_DownInterval]]:
    """Return when each node was dead. A restart that follows no recorded kill gives an empty interval."""
    intervals_s: dict[str, list[_DownInterval]] = defaultdict(list)
    for event in history.select_events("process_started"):
        intervals_s[event.process].append(_DownInterval(event.time_s, event.time_s, event.time_s))
    for fault in history.faults:
        for name in fault.nodes if fault.action.startswith("kill") else ():
            restart_times_s = (each.restart_time_s for each in intervals_s[name])
            restart_time_s = min((each for each in restart_times_s if each > fault.start_time_s), default=math.inf)
            intervals_s[name].append(_DownInterval(*fault.get_signal_interval_s(name), restart_time_s))
    return intervals_s
