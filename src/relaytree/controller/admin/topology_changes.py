"""Merging an operator's scenario files into the running topology, whose indexes must not change."""

import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from relaytree.model.directives import Directives
from relaytree.model.errors import InputError
from relaytree.model.plan import Plan
from relaytree.model.scenario_files import read_topology
from relaytree.model.topology import MAX_CHANNEL_COUNT, MAX_NODE_COUNT, MAX_SITE_COUNT, Channel, Node, Site, Topology
from relaytree.runtime.config import assign_node_addresses

Item = TypeVar("Item", Site, Node, Channel)
FileName = Literal["sites.csv", "nodes.csv", "trunks.csv", "channels.csv"]


class Difference(msgspec.Struct, frozen=True):
    action: Literal["add", "remove", "change"]
    kind: Literal["site", "node", "trunk", "channel", "event"]
    name: str
    details: str = ""


def parse_topology(files: Mapping[FileName, str]) -> Topology:
    with tempfile.TemporaryDirectory() as directory:
        for name, text in files.items():
            Path(directory, name).write_text(text, encoding="utf-8")
        try:
            return read_topology(Path(directory))
        except InputError as error:
            raise InputError(str(error).replace(f"{directory}/", "").replace(directory, "files")) from error


def merge_topology(current: Topology, requested: Topology) -> Topology:
    """Return `requested` with the indexes of `current`. A site that it omits remains, without nodes or trunks."""
    sites = _merge_by_name(current.sites, requested.sites, "sites", MAX_SITE_COUNT)
    site_indexes = _map_indexes(requested.sites, sites)
    addresses = {node.name: node.address for node in current.nodes}
    requested_urls = {node.http_url for node in requested.nodes}
    # A row without an address keeps the URL that a local cluster assigned, unless another node has that now.
    url_owners = {node.http_url: node.name for node in sorted(current.nodes, key=lambda node: not node.is_removed)}
    urls = {name: url for url, name in url_owners.items() if url not in requested_urls}
    requested_nodes = [
        replace(
            node,
            site=site_indexes[node.site],
            address=node.address or addresses.get(node.name),
            http_url=node.http_url or (None if node.address else urls.get(node.name)),
        )
        for node in requested.nodes
    ]
    removed_nodes = [replace(node, is_removed=True) for node in current.nodes]
    nodes = _merge_by_name(removed_nodes, requested_nodes, "nodes", MAX_NODE_COUNT)
    node_indexes = _map_indexes(requested.nodes, nodes)
    requested_channels = [
        replace(
            channel,
            origin=node_indexes[channel.origin],
            backup_origin=None if channel.backup_origin is None else node_indexes[channel.backup_origin],
        )
        for channel in requested.channels
    ]
    removed_channels = [replace(channel, is_removed=True) for channel in current.channels]
    channels = _merge_by_name(removed_channels, requested_channels, "channels", MAX_CHANNEL_COUNT)
    trunks = [
        replace(trunk, source_site=site_indexes[trunk.source_site], target_site=site_indexes[trunk.target_site])
        for trunk in requested.trunks
    ]
    positions = {trunk.sites: index for index, trunk in enumerate(current.trunks)}
    trunks.sort(key=lambda trunk: positions.get(trunk.sites, len(positions)))
    merged = assign_node_addresses(Topology(sites, nodes, tuple(trunks), channels))
    _check_immutable_fields(current, merged)
    return merged


def retain_bound_trunks(merged: Topology, plan: Plan, now_s: float) -> Topology:
    """Keep each removed trunk whose term runs at the Unix time `now_s`, without capacity, so that it stays billed."""
    bound_sites = {(source, target) for source, target, _, end_time_s in plan.leases.tolist() if end_time_s > now_s}
    trunks = {
        trunk.sites: replace(trunk, capacity_mbps=0.0, committed_mbps=0.0)
        for trunk in plan.topology.trunks
        if trunk.sites in bound_sites
    } | {trunk.sites: trunk for trunk in merged.trunks}
    positions = {trunk.sites: index for index, trunk in enumerate(plan.topology.trunks)}
    return replace(
        merged, trunks=tuple(sorted(trunks.values(), key=lambda each: positions.get(each.sites, len(positions))))
    )


def list_differences(current: Topology, merged: Topology) -> list[Difference]:
    differences = []
    old_items, new_items = _index_items(current), _index_items(merged)
    for key in old_items | new_items:
        old, new = old_items.get(key), new_items.get(key)
        if old is None or new is None:
            differences.append(Difference("add" if old is None else "remove", *key))
        elif old != new:
            fields = (
                (field, _get_field_value(merged, old, field), _get_field_value(merged, new, field))
                for field in old.__struct_fields__
            )
            details = ", ".join(f"{field} {before} -> {after}" for field, before, after in fields if before != after)
            differences.append(Difference("change", *key, details))
    return differences


def prune_directives(directives: Directives, topology: Topology) -> Directives:
    """Drop the drains and events of what `topology` no longer has."""
    return replace(
        directives,
        drained_nodes=directives.select_drained_nodes(topology),
        drained_trunks=directives.drained_trunks & {trunk.sites for trunk in topology.trunks},
        events=tuple(event for event in directives.events if not topology.channels[event.channel].is_removed),
    )


def list_removed_events(current: Directives, pruned: Directives, now_s: float) -> list[Difference]:
    """Return the events that have not ended at `now_s`, and that `prune_directives` has dropped."""
    kept_names = {event.name for event in pruned.events}
    return [
        Difference("remove", "event", event.name, "its channel is removed")
        for event in current.events
        if event.name not in kept_names and event.end_time_s > now_s
    ]


def _get_field_value(topology: Topology, item: msgspec.Struct, field: str) -> object:
    value = getattr(item, field)
    return topology.nodes[value].name if field in ("origin", "backup_origin") and value is not None else value


def _merge_by_name(old_items: Sequence[Item], new_items: Sequence[Item], kind: str, limit: int) -> tuple[Item, ...]:
    items = {item.name: item for item in old_items} | {item.name: item for item in new_items}
    if len(items) > limit:
        raise InputError(f"the cluster would have had {len(items)} {kind}, with removed ones; the limit is {limit}")
    return tuple(items.values())


def _map_indexes(items: Sequence[Item], merged_items: Sequence[Item]) -> list[int]:
    indexes = {item.name: index for index, item in enumerate(merged_items)}
    return [indexes[item.name] for item in items]


def _check_immutable_fields(current: Topology, merged: Topology) -> None:
    for old_node, node in zip(current.nodes, merged.nodes, strict=False):
        if (old_node.site, old_node.role) != (node.site, node.role):
            identity = f"role {old_node.role!r} in site {current.sites[old_node.site].name!r}"
            raise InputError(f"node {node.name!r} has {identity}, which cannot change; add it under a new name")
    names_by_address: dict[str | None, str] = {}
    for node in merged.nodes:
        if not node.is_removed and (name := names_by_address.setdefault(node.address, node.name)) != node.name:
            raise InputError(f"nodes {name!r} and {node.name!r} both have address {node.address}")


def _index_items(topology: Topology) -> dict[tuple[Literal["site", "node", "trunk", "channel"], str], msgspec.Struct]:
    return {
        **{("site", site.name): site for site in topology.sites},
        **{("node", node.name): node for node in topology.nodes if not node.is_removed},
        **{("trunk", topology.format_trunk(item.sites)): item for item in topology.trunks},
        **{("channel", channel.name): channel for channel in topology.channels if not channel.is_removed},
    }
