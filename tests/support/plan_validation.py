"""Checks a `Plan` against the topology and the demand. It shares only the model with the planner."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from relaytree.model.node_plan import NO_NODE, Link
from relaytree.model.plan import Plan, compute_parents
from relaytree.model.sizing import compute_channel_load, compute_required_kbps

Pair = tuple[int, int]  # (channel, edge)
_DELAY_TOLERANCE_MS = 1e-3


class PlanInspector:
    """Follows the routes of `pairs` as the nodes would. Refused pairs and lost edges are left out."""

    def __init__(self, plan: Plan, pairs: Iterable[Pair]) -> None:
        self.plan, self.topology = plan, plan.topology
        channels = np.arange(len(plan.topology.channels))
        self.primary_parents = compute_parents(plan, channels)
        self.backup_parents = compute_parents(plan, channels, is_backup=True)
        self.links = {(row[0], row[1]): Link(*row) for row in plan.links.tolist()}
        self.refused_pairs = {(channel, edge) for edge, channel, *_ in plan.refusals.tolist()}
        self.served_pairs = {pair for pair in pairs if pair[1] not in plan.lost_nodes} - self.refused_pairs
        self.loads = [
            np.array(compute_channel_load(plan.get_descriptor(channel)))
            for channel in range(len(self.topology.channels))
        ]
        self.paths = {pair: self.get_path(*pair) for pair in self.served_pairs}
        self.link_channels: dict[tuple[int, int], set[int]] = defaultdict(set)
        self.active_pairs: set[Pair] = set()
        for (channel, _), path in self.paths.items():
            for target, source in pairwise(path):
                self.link_channels[source, target].add(channel)
                self.active_pairs.add((channel, target))

    def get_path(self, channel: int, edge: int) -> list[int]:
        """Return the primary path from `edge` up to the channel's origin."""
        path = [edge]
        while path[-1] != self.plan.get_active_origin(channel):
            parent = int(self.primary_parents[channel, path[-1]])
            assert parent != NO_NODE, f"channel {channel} has no route at node {path[-1]}; the path is {path}"
            assert parent not in path, f"channel {channel} has a loop through {[*path, parent]}"
            path.append(parent)
        return path

    def get_required_kbps(self, key: tuple[int, int], added_channels: Iterable[int] = ()) -> float:
        load = sum(self.loads[channel] for channel in self.link_channels.get(key, set()) | set(added_channels))
        return compute_required_kbps(*load, self.links[key].queue_delay_ms)

    def can_admit(self, key: tuple[int, int], added_channels: Iterable[int] = ()) -> bool:
        """Return whether the link admits its channels and `added_channels` as joins."""
        channels, link = self.link_channels.get(key, set()) | set(added_channels), self.links[key]
        is_within_join_limit = sum(self.loads[channel][0] for channel in channels) <= link.join_limit_kbps + 1e-3
        return is_within_join_limit and self.get_required_kbps(key, channels) <= link.limit_kbps + 1e-3

    def check_capacities(self) -> None:
        nodes = self.topology.nodes
        trunks = {(trunk.source_site, trunk.target_site): trunk for trunk in self.topology.trunks}
        egress_kbps, trunk_kbps = defaultdict(int), defaultdict(int)
        for link in self.links.values():
            assert link.join_limit_kbps <= link.limit_kbps <= link.reserved_kbps, link
            assert link.reserved_kbps > 0 and nodes[link.target].role == "edge", link
            egress_kbps[link.source] += link.reserved_kbps
            sites = (nodes[link.source].site, nodes[link.target].site)
            assert sites[0] == sites[1] or sites in trunks or link.limit_kbps == 0, f"{link} has no trunk"
            if sites in trunks:
                trunk_kbps[sites] += link.reserved_kbps
        for node, rate_kbps in egress_kbps.items():
            assert rate_kbps <= nodes[node].egress_mbps * 1000, f"{nodes[node]} sends {rate_kbps} kbit/s"
        for sites, rate_kbps in trunk_kbps.items():
            assert rate_kbps <= trunks[sites].capacity_mbps * 1000, f"{trunks[sites]} carries {rate_kbps} kbit/s"

    def check_served_pairs(self) -> None:
        nodes = self.topology.nodes
        trunk_delays_ms = {(trunk.source_site, trunk.target_site): trunk.delay_ms for trunk in self.topology.trunks}
        trunk_delays_ms |= {(index, index): site.local_delay_ms for index, site in enumerate(self.topology.sites)}
        for (source, target), channels in self.link_channels.items():
            assert (source, target) in self.links, f"channels {channels} use the missing link {source} -> {target}"
            link, sites = self.links[source, target], (nodes[source].site, nodes[target].site)
            assert self.can_admit((source, target)), f"{channels} exceed {link}"
            assert link.hop_delay_ms > trunk_delays_ms[sites] + link.queue_delay_ms, link
            assert source not in self.plan.lost_nodes and sites not in self.plan.lost_trunks, f"{link} is lost"
        for (channel, edge), path in self.paths.items():
            assert all(nodes[node].role == "edge" for node in path[:-1]), f"channel {channel} crosses another origin"
            keys = list(zip(path[1:], path, strict=False))
            delay_ms = sum(self.links[key].fixed_delay_ms for key in keys)
            slack_ms = self.topology.channels[channel].delay_bound_ms + _DELAY_TOLERANCE_MS - delay_ms
            assert slack_ms >= 0, f"channel {channel} takes {delay_ms} ms to edge {edge}"
            for key in (key for key in keys if self.links[key].queue_delay_ms > slack_ms):
                load = sum(self.loads[channel] for channel in self.link_channels[key])
                assert compute_required_kbps(*load, slack_ms) <= self.links[key].limit_kbps, f"{key} queues too long"

    def find_unprotected_pairs(self) -> set[Pair]:
        """Return the served pairs that have no backup path with capacity after the failure of some other edge."""
        affected_pairs: dict[int, set[Pair]] = defaultdict(set)
        for (channel, _), path in self.paths.items():
            for position in range(1, len(path) - 1):
                affected_pairs[path[position]].update((channel, node) for node in path[:position])
        unprotected_pairs = set()
        for failed_node, pairs in affected_pairs.items():
            paths = {pair: self._get_repair_links(pair, failed_node, pairs) for pair in pairs & self.served_pairs}
            added_channels = defaultdict(set)
            for (channel, _), keys in paths.items():
                for key in keys or ():
                    added_channels[key].add(channel)
            full_links = {
                key
                for key, channels in added_channels.items()
                if key not in self.links or self.get_required_kbps(key, channels) > self.links[key].limit_kbps
            }
            unprotected_pairs |= {pair for pair, keys in paths.items() if keys is None or full_links.intersection(keys)}
        return unprotected_pairs

    def _get_repair_links(self, pair: Pair, failed_node: int, affected: set[Pair]) -> list[tuple[int, int]] | None:
        (channel, node), keys = pair, []
        while node != self.plan.get_active_origin(channel):
            if (channel, node) in self.active_pairs and (channel, node) not in affected:
                break
            key = (int(self.backup_parents[channel, node]), node)
            if key[0] in (NO_NODE, failed_node) or key in keys:
                return None
            keys.append(key)
            node = key[0]
        return keys

    def can_join(self, channel: int, node: int, depth: int = 0) -> bool:
        """Return whether standing headroom admits a cold join through the primary or the backup parent."""
        if node == self.plan.get_active_origin(channel) or (channel, node) in self.active_pairs:
            return True
        parents = dict.fromkeys([int(self.primary_parents[channel, node]), int(self.backup_parents[channel, node])])
        return depth < len(self.topology.nodes) and any(
            (parent, node) in self.links
            and self.can_admit((parent, node), [channel])
            and self.can_join(channel, parent, depth + 1)
            for parent in parents
        )


def validate_plan(plan: Plan, pairs: Iterable[Pair]) -> PlanInspector:
    """Assert that `plan` fits every capacity, and serves each of `pairs` within its delay bound or refuses it."""
    inspector = PlanInspector(plan, pairs)
    inspector.check_capacities()
    inspector.check_served_pairs()
    return inspector
