"""Drains of a node, a site or a trunk, and the decision that stopping one is safe."""

from collections.abc import Mapping, Set
from typing import NamedTuple

import msgspec
import numpy as np

from relaytree.controller.admin import names
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import Directives
from relaytree.model.errors import InputError
from relaytree.model.plan import Plan, find_refused_pairs
from relaytree.model.reports import NodeReport
from relaytree.model.route_senders import find_route_senders
from relaytree.model.topology import Topology
from relaytree.planning.result import DrainProgress


class DrainTarget(NamedTuple):
    nodes: frozenset[int] = frozenset()
    trunks: frozenset[tuple[int, int]] = frozenset()
    site: int | None = None  # Set if `nodes` are all the nodes of this site, whose edges may still relay to each other.
    whole_sites: frozenset[int] = frozenset()  # The site of a `site:` target, with or without edges.
    partial_sites: frozenset[int] = frozenset()  # The site of a `node:` target.

    def is_drained(self, directives: Directives) -> bool:
        if not (self.nodes or self.trunks):  # `apply` has removed the site's nodes.
            return self.whole_sites <= directives.drained_sites
        return self.nodes <= directives.drained_nodes and self.trunks <= directives.drained_trunks

    def add_to(self, directives: Directives) -> Directives:
        nodes, trunks = directives.drained_nodes | self.nodes, directives.drained_trunks | self.trunks
        sites = directives.drained_sites | self.whole_sites
        return msgspec.structs.replace(directives, drained_nodes=nodes, drained_trunks=trunks, drained_sites=sites)

    def remove_from(self, directives: Directives) -> Directives:
        nodes, trunks = directives.drained_nodes - self.nodes, directives.drained_trunks - self.trunks
        sites = directives.drained_sites - self.whole_sites - self.partial_sites
        return msgspec.structs.replace(directives, drained_nodes=nodes, drained_trunks=trunks, drained_sites=sites)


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
        node = names.find_node(topology, name)
        return DrainTarget(frozenset({node}), partial_sites=frozenset({topology.nodes[node].site}))
    if kind == "site":
        site = names.find_site(topology, name)
        roles = {
            index: node.role for index, node in enumerate(topology.nodes) if node.site == site and not node.is_removed
        }
        if set(roles.values()) == {"origin"}:
            return DrainTarget(frozenset(roles), whole_sites=frozenset({site}))
        return DrainTarget(frozenset(roles), site=site, whole_sites=frozenset({site}))
    if kind == "trunk":
        return DrainTarget(trunks=frozenset(names.find_trunks(topology, name)))
    raise InputError(f"target {text!r} is invalid; expected node:NAME, site:NAME or trunk:SITE_A/SITE_B")


def extend_drains(directives: Directives, topology: Topology) -> Directives:
    """Also drain the nodes that `topology` adds to a drained site, and a new direction of a drained trunk."""
    nodes = enumerate(topology.nodes)
    site_nodes = {index for index, node in nodes if node.site in directives.drained_sites and not node.is_removed}
    trunks = {each.sites for each in topology.trunks if each.sites[::-1] in directives.drained_trunks}
    return DrainTarget(frozenset(site_nodes), frozenset(trunks)).add_to(directives)


def list_active_channels(plan: Plan, target: DrainTarget) -> list[int]:
    """Return the channels whose active origin is the target."""
    channels = enumerate(plan.topology.channels)
    return [index for index, each in channels if not each.is_removed and plan.get_active_origin(index) in target.nodes]


def find_closed_channels(plan: Plan) -> set[int]:
    """Return the channels that their active origin does not publish because of its drain."""
    return set(list_active_channels(plan, DrainTarget(plan.directives.closed_origins)))


def _collect_published_channels(reports: Mapping[int, NodeReport], excluded_nodes: Set[int]) -> set[int]:
    return {each for node in reports.keys() - excluded_nodes for each in reports[node].published_channels}


def _find_pending_failovers(plan: Plan, report: NodeReport, reports: Mapping[int, NodeReport]) -> set[int]:
    """Return the channels whose only publisher stands by at the origin of `report`."""
    channels, origin = plan.topology.channels, report.node
    return {
        index
        for index in set(report.published_channels) - _collect_published_channels(reports, plan.lost_nodes | {origin})
        if index < len(channels)
        and not channels[index].is_removed
        and origin in {channels[index].origin, channels[index].backup_origin} - {plan.get_active_origin(index)}
    }


def find_open_origins(plan: Plan, target: DrainTarget) -> frozenset[int]:
    """Return the origins of `target` that could still start a channel or take one over."""
    nodes = target.nodes - plan.directives.closed_origins
    return frozenset(node for node in nodes if plan.topology.nodes[node].role == "origin")


def check_backup_origins(plan: Plan, target: DrainTarget) -> None:
    """Raise `InputError` if the target has only origins, and is the only origin of a channel."""
    if target.site is not None:
        return  # Its edges can be drained. `find_obstacle` reports the channels that are in use at its origins.
    channels = [plan.topology.channels[index] for index in list_active_channels(plan, target)]
    if missing := [each.name for each in channels if {each.origin, each.backup_origin} <= {None, *target.nodes}]:
        raise InputError(
            f"the origin cannot be drained: no backup_origin outside it is set for {names.format_name_list(missing)}"
        )


def find_obstacle(
    plan: Plan,
    target: DrainTarget,
    reports: Mapping[int, NodeReport],
    watched_channels: Set[int],
    progress: DrainProgress,
) -> tuple[str | None, bool]:
    """Return why the drained `target` is not safe to stop, and whether nothing can replace it.

    `watched_channels` have viewers outside the target. `progress` is not older than `plan`.
    """
    origins = {node for node in target.nodes if plan.topology.nodes[node].role == "origin"}
    obstacles = [
        describe_remaining_channels(plan, origin, reports, watched_channels, progress.evacuated_epoch)
        for origin in origins
    ]
    target = target._replace(nodes=target.nodes - origins)
    # The routes omit the former tree of a running switchover, which may use any edge or trunk.
    if switching_names := [
        plan.topology.channels[index].name
        for index, assignment in plan.origin_assignments.items()
        if assignment.switchover
        and (target.nodes or target.trunks or origins & {assignment.node, assignment.switchover.predecessor})
    ]:
        obstacles.append((f"the origin of {names.format_name_list(switching_names)} is changing", False))
    if progress.interrupted & {*target.nodes, *target.trunks}:
        obstacles.append(("viewers that a fault has left without a path may return to it", False))
    if not (dependent_sites := find_dependent_sites(plan, target)):
        obstacles.append((describe_remaining_traffic(plan, target, reports, progress.evacuated_epoch), False))
    else:
        site_names = ", ".join(plan.topology.sites[site].name for site in dependent_sites)
        is_final = progress.settled_epoch == plan.epoch
        state = "have no alternative to it" if is_final else "did not yet leave it"
        obstacles.append((f"routes into {site_names} {state}", is_final))
    return max(obstacles, key=lambda obstacle: (obstacle[1], obstacle[0] is not None))


def describe_remaining_channels(
    plan: Plan, origin: int, reports: Mapping[int, NodeReport], watched_channels: Set[int], drain_epoch: int
) -> tuple[str | None, bool]:
    """Return why streams depend on the drained `origin`, and whether that lasts until the operator acts."""
    channels, unavailable_nodes = plan.topology.channels, plan.lost_nodes | plan.directives.drained_nodes
    report, is_lost = reports.get(origin, NodeReport(origin, 0, -1)), origin in plan.lost_nodes
    if report.epoch < drain_epoch and not is_lost:
        return _describe_unconfirmed_nodes(plan.topology, [origin], drain_epoch), False
    active_channels = set(list_active_channels(plan, DrainTarget(frozenset([origin]))))
    used_channels = active_channels & {*report.published_channels, *watched_channels}
    if origin in plan.directives.closed_origins:
        used_channels.clear()
    elif not is_lost:
        used_channels |= _find_pending_failovers(plan, report, reports)
    unready_channels = used_channels - _collect_published_channels(reports, unavailable_nodes)
    channel_names = names.format_name_list(channels[each].name for each in unready_channels or used_channels)
    successors = {node for each in unready_channels for node in (channels[each].origin, channels[each].backup_origin)}
    if unreported_nodes := [node for node in successors - unavailable_nodes - reports.keys() if node is not None]:
        return _describe_unconfirmed_nodes(plan.topology, unreported_nodes, drain_epoch), False
    if unready_channels:
        return f"no other available origin has a publisher of {channel_names}", True
    blocked_channels = {index for index, each in plan.origin_assignments.items() if each.is_blocked}
    if used_channels and used_channels <= blocked_channels:
        return f"no other origin has the paths and the capacity for every viewer of {channel_names}", True
    if used_channels:
        return f"it did not yet hand over {channel_names}", False
    if is_lost:
        return None, False
    if count := report.child_subscription_count:
        return f"{plan.topology.nodes[origin].name} still serves {count} child subscriptions", False
    return None, False


class SuccessorConfirmations:
    """Waits until each edge receives the channels that a drained origin could take back from their active origins.

    A pair that has confirmed once is not checked again, nor is a later join, or an audience in flux would never pass.
    """

    def __init__(self) -> None:
        # By target: the assignment epochs of its channels, and their unconfirmed (channel, edge) pairs.
        self._pending: dict[DrainTarget, tuple[dict[int, int], set[tuple[int, int]]]] = {}

    def describe_unconfirmed_edges(
        self, plan: Plan, target: DrainTarget, reports: Mapping[int, NodeReport], demand: DemandRows
    ) -> str | None:
        epochs = {
            index: plan.origin_assignments[index].epoch
            for node in (target.nodes & reports.keys()) - plan.lost_nodes
            for index in reports[node].published_channels
            if index in plan.origin_assignments and plan.get_active_origin(index) not in target.nodes
        }
        is_affected = np.isin(demand.channels, list(epochs)) & ~np.isin(demand.edges, [*target.nodes, *plan.lost_nodes])
        channels, edges = demand.channels[is_affected], demand.edges[is_affected]
        is_admitted = ~find_refused_pairs(plan, channels, edges)
        pairs = {
            (channel, edge)
            for channel, edge in zip(channels[is_admitted].tolist(), edges[is_admitted].tolist(), strict=True)
            if (report := reports.get(edge)) is None
            or report.epoch < epochs[channel]
            or channel in report.unserved_channels
        }
        old_epochs, old_pairs = self._pending.pop(target, ({}, set()))
        pairs = {pair for pair in pairs if pair in old_pairs or old_epochs.get(pair[0]) != epochs[pair[0]]}
        if epochs:
            self._pending[target] = epochs, pairs
        if not pairs:
            return None
        edge_names = _format_nodes(plan.topology, sorted({edge for _, edge in pairs}))
        return f"{edge_names} did not yet receive every channel from its new origin"


def find_dependent_sites(plan: Plan, target: DrainTarget) -> list[int]:
    """Return the sites in which a primary route has a branch out of the target."""
    rows, nodes = np.argwhere(find_route_senders(plan)).tolist(), plan.topology.nodes
    return sorted({site for site, node in rows if node in target.nodes or (nodes[node].site, site) in target.trunks})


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
        elif source_report is None or source_report.epoch < rerouted_epoch:
            unconfirmed_nodes.append(source)
        elif source in report.detour_parents.values() or (
            source_report.child_subscription_count and report.detoured_channels - report.detour_parents.keys()
        ):
            busy_nodes.append(receiver)
    if unconfirmed_nodes:
        return _describe_unconfirmed_nodes(plan.topology, unconfirmed_nodes, rerouted_epoch)
    if busy_nodes:
        return f"{_format_nodes(plan.topology, busy_nodes)} did not yet move every channel to its new parent"
    for node in target.nodes - plan.lost_nodes if target.site is None else ():
        if node in reports and reports[node].child_subscription_count:
            return f"{nodes[node].name} still serves {reports[node].child_subscription_count} child subscriptions"
    return None


def _describe_unconfirmed_nodes(topology: Topology, nodes: list[int], epoch: int) -> str:
    return f"{_format_nodes(topology, nodes)} did not yet confirm epoch {epoch}"


def _format_nodes(topology: Topology, nodes: list[int]) -> str:
    return names.format_name_list(topology.nodes[node].name for node in nodes)
