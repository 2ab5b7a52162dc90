"""Drains of a node, a site or a trunk, and the decision that stopping one is safe."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from relaytree.controller.admin import names
from relaytree.model.directives import Directives
from relaytree.model.errors import InputError
from relaytree.model.node_plan import NO_NODE, PRIMARY_SOURCE, PRIMARY_TREE
from relaytree.model.plan import Plan
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology


class DrainTarget(NamedTuple):
    nodes: frozenset[int] = frozenset()
    trunks: frozenset[tuple[int, int]] = frozenset()
    site: int | None = None  # Set if `nodes` are all the edges of this site, which may still relay to each other.

    def add_to(self, directives: Directives) -> Directives:
        nodes, trunks = directives.drained_nodes | self.nodes, directives.drained_trunks | self.trunks
        return msgspec.structs.replace(directives, drained_nodes=nodes, drained_trunks=trunks)

    def remove_from(self, directives: Directives) -> Directives:
        nodes, trunks = directives.drained_nodes - self.nodes, directives.drained_trunks - self.trunks
        return msgspec.structs.replace(directives, drained_nodes=nodes, drained_trunks=trunks)


class DrainStatus(msgspec.Struct, frozen=True):
    target: str
    epoch: int
    is_drained: bool
    is_safe_to_stop: bool  # No edge outside the target would lose a frame.
    has_no_alternative: bool  # Routes still use the target, because nothing can replace it; waiting will not help.
    message: str
    viewer_count: int  # On the target's own edges; stopping them disconnects these viewers.


def parse_target(topology: Topology, text: str) -> DrainTarget:
    kind, _, name = text.partition(":")
    if kind == "node":
        return DrainTarget(nodes=frozenset({names.find_node(topology, name)}))
    if kind == "site":
        site = names.find_site(topology, name)
        roles = {
            index: node.role for index, node in enumerate(topology.nodes) if node.site == site and not node.is_removed
        }
        if set(roles.values()) == {"origin"}:
            return DrainTarget(frozenset(roles))
        return DrainTarget(frozenset(names.find_site_edges(topology, name)), site=site)
    if kind == "trunk":
        return DrainTarget(trunks=frozenset(names.find_trunks(topology, name)))
    raise InputError(f"target {text!r} is invalid; expected node:NAME, site:NAME or trunk:SITE_A/SITE_B")


def list_active_channels(plan: Plan, target: DrainTarget) -> list[int]:
    """Return the channels whose active origin is the target."""
    channels = enumerate(plan.topology.channels)
    return [index for index, each in channels if not each.is_removed and plan.get_active_origin(index) in target.nodes]


def check_backup_origins(plan: Plan, target: DrainTarget) -> None:
    """Raise `InputError` if the target is the only origin of a channel."""
    channels = [plan.topology.channels[index] for index in list_active_channels(plan, target)]
    if missing := [each.name for each in channels if {each.origin, each.backup_origin} <= {None, *target.nodes}]:
        raise InputError(
            f"the origin cannot be drained: no backup_origin outside it is set for {names.format_name_list(missing)}"
        )


def describe_remaining_channels(plan: Plan, origin: int, reports: Mapping[int, NodeReport]) -> tuple[str | None, bool]:
    """Return why the drained `origin` still sends frames, and whether that lasts until the operator acts."""
    unavailable_nodes = plan.lost_nodes | plan.directives.drained_nodes
    published_channels = reports[origin].published_channels if origin in reports.keys() - plan.lost_nodes else []
    channels = [channel for channel in published_channels if plan.get_active_origin(channel) == origin]
    ready_channels = {each for node in reports.keys() - unavailable_nodes for each in reports[node].published_channels}
    unready_channels = [channel for channel in channels if channel not in ready_channels]
    channel_names = names.format_name_list(plan.topology.channels[each].name for each in unready_channels or channels)
    if unready_channels:
        return f"no other available origin has a publisher of {channel_names}", True
    return (f"it did not yet hand over {channel_names}" if channels else None), False


def find_dependent_sites(plan: Plan, target: DrainTarget) -> list[int]:
    """Return the sites in which a primary route has a branch out of the target."""
    node_sites = np.full(NO_NODE + 1, -1)
    node_sites[: len(plan.topology.nodes)] = [node.site for node in plan.topology.nodes]
    is_target = np.zeros(NO_NODE + 1, np.bool_)
    is_target[list(target.nodes)] = True
    is_present = np.array([not channel.is_removed for channel in plan.topology.channels], np.bool_)
    dependent_sites = []
    for site, routes in enumerate(plan.routes):
        routes = routes[is_present & (routes[:, PRIMARY_TREE] != NO_NODE)]
        sources, trees = routes[:, PRIMARY_SOURCE], np.unique(routes[:, PRIMARY_TREE])
        drained_source_sites = [source_site for source_site, target_site in target.trunks if target_site == site]
        is_relayed = is_target[sources].any() or is_target[plan.local_trees[site][trees]].any()
        if (is_relayed and site != target.site) or np.isin(node_sites[sources], drained_source_sites).any():
            dependent_sites.append(site)
    return dependent_sites


def describe_remaining_traffic(
    plan: Plan, target: DrainTarget, reports: Mapping[int, NodeReport], rerouted_epoch: int
) -> str | None:
    """Return why frames may still pass through a target that no route has used since `rerouted_epoch`."""
    nodes = plan.topology.nodes
    busy_nodes, unconfirmed_nodes = [], []
    for source, receiver in plan.links[["source", "target"]].tolist():
        is_on_trunk = (nodes[source].site, nodes[receiver].site) in target.trunks
        is_leaving = source in target.nodes and receiver not in target.nodes
        if not (is_on_trunk or is_leaving) or {source, receiver} & plan.lost_nodes:
            continue
        report, source_report = reports.get(receiver), reports.get(source)
        if report is None or report.epoch < rerouted_epoch:
            unconfirmed_nodes.append(receiver)
        elif report.detoured_channels and (source_report is None or source_report.child_subscription_count):
            busy_nodes.append(receiver)
    if unconfirmed_nodes:
        return f"{_format_nodes(plan.topology, unconfirmed_nodes)} did not yet confirm epoch {rerouted_epoch}"
    if busy_nodes:
        return f"{_format_nodes(plan.topology, busy_nodes)} did not yet move every channel to its new parent"
    for node in target.nodes - plan.lost_nodes if target.site is None else ():
        if node in reports and reports[node].child_subscription_count:
            return f"{nodes[node].name} still serves {reports[node].child_subscription_count} child subscriptions"
    return None


def _format_nodes(topology: Topology, nodes: list[int]) -> str:
    return names.format_name_list(topology.nodes[node].name for node in nodes)
