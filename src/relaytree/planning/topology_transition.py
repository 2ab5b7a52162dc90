"""Lowers capacities in two phases, so that every epoch's reservations fit the topology that it has and are billed.

The planner plans for the target topology at once. Epochs keep each lowered capacity and each removed trunk until the
senders have released the excess. Meanwhile, edges end the streams of the pairs that the plan refuses.
"""

import numpy as np
from msgspec.structs import replace

from relaytree.model.directives import CapacityChange
from relaytree.model.plan import Plan, Table
from relaytree.model.route_senders import find_route_senders
from relaytree.model.topology import NodeRole, Topology


def create_transition(current: Topology, target: Topology) -> tuple[Topology, CapacityChange]:
    """Return `target` with no capacity below that of `current`, and the change that turns it into `target`."""
    removed_trunks = {trunk.sites: trunk for trunk in current.trunks}
    trunks, nodes = list(target.trunks), list(target.nodes)
    trunk_capacities_mbps, egress_capacities_mbps = {}, {}
    for index, trunk in enumerate(target.trunks):
        if (capacity_mbps := removed_trunks.pop(trunk.sites, trunk).capacity_mbps) > trunk.capacity_mbps:
            trunk_capacities_mbps[index] = trunk.capacity_mbps
            trunks[index] = replace(trunk, capacity_mbps=capacity_mbps)
    for index, (old_node, node) in enumerate(zip(current.nodes, target.nodes, strict=False)):
        if old_node.egress_mbps > node.egress_mbps:
            egress_capacities_mbps[index] = node.egress_mbps
            nodes[index] = replace(node, egress_mbps=old_node.egress_mbps)
    topology = replace(target, nodes=tuple(nodes), trunks=(*trunks, *removed_trunks.values()))
    return topology, CapacityChange(trunk_capacities_mbps, egress_capacities_mbps, len(removed_trunks))


def compute_target_topology(plan: Plan) -> Topology:
    """Return the topology that the operator applied last."""
    topology, change = plan.topology, plan.directives.capacity_change
    if retiring_nodes := list_retiring_nodes(topology, "origin", "edge"):
        topology = _replace_nodes(topology, retiring_nodes, is_retiring=False, is_removed=True)
    if change is None:
        return topology
    trunks, nodes = list(topology.trunks[: len(topology.trunks) - change.removed_trunk_count]), list(topology.nodes)
    for index, capacity_mbps in change.trunk_capacities_mbps.items():
        trunks[index] = replace(trunks[index], capacity_mbps=capacity_mbps)
    for index, egress_mbps in change.egress_capacities_mbps.items():
        nodes[index] = replace(nodes[index], egress_mbps=egress_mbps)
    return replace(topology, nodes=tuple(nodes), trunks=tuple(trunks))


def list_retiring_nodes(topology: Topology, *roles: NodeRole) -> set[int]:
    return {index for index, node in enumerate(topology.nodes) if node.is_retiring and node.role in roles}


def retain_active_origins(target: Topology, plan: Plan) -> Topology:
    """Return `target`, in which each removed origin that is still active in `plan` is only retiring."""
    indexes = (index for index in range(len(plan.topology.channels)) if not target.channels[index].is_removed)
    switchovers = filter(None, (assignment.switchover for assignment in plan.origin_assignments.values()))
    origins = {*map(plan.get_active_origin, indexes), *(switchover.predecessor for switchover in switchovers)}
    origins &= _list_removed_nodes(target, plan)
    # An origin cannot hand over to a successor that waits for its address.
    addresses = {node.address for node in target.nodes if not node.is_removed} - {None}
    return _retain_nodes(target, plan, {node for node in origins if target.nodes[node].address not in addresses})


def list_address_successors(topology: Topology) -> set[int]:
    """Return the edges that have the address of a retiring node, and so cannot relay yet."""
    addresses = {node.address for node in topology.nodes if node.is_retiring} - {None}
    return {
        index
        for index, node in enumerate(topology.nodes)
        if node.address in addresses and node.role == "edge" and not (node.is_retiring or node.is_removed)
    }


def retain_loaded_relays(target: Topology, plan: Plan, retired_edges: set[int]) -> Topology:
    """Return `target`, in which the removed relays are only retiring if a second copy of their links does not fit.

    Their channels must then move in steps, and each step waits for the relays to release capacity.
    """
    nodes, links = plan.topology.nodes, plan.links
    edges = {node for node in _list_removed_nodes(target, plan) - retired_edges if nodes[node].role == "edge"}
    if not edges:
        return target
    relays = list(edges.intersection(np.flatnonzero(find_route_senders(plan).any(axis=0)).tolist()))
    relay_links = links[np.isin(links["source"], relays) | np.isin(links["target"], relays)]
    is_full = bool(list_exceeded_resources(plan.topology, np.concatenate([links, relay_links])))
    return _retain_nodes(target, plan, {node for node in edges if nodes[node].is_retiring}.union(relays * is_full))


def _list_removed_nodes(target: Topology, plan: Plan) -> set[int]:
    """Return the nodes that run in `plan` and that `target` removes."""
    return {
        index
        for index, (old, new) in enumerate(zip(plan.topology.nodes, target.nodes, strict=False))
        if new.is_removed and not (old.is_removed or index in plan.lost_nodes)
    }


def _retain_nodes(target: Topology, plan: Plan, indexes: set[int]) -> Topology:
    if not indexes:
        return target
    topology = _replace_nodes(target, indexes, is_retiring=True, is_removed=False)
    return plan.topology if topology == plan.topology else topology


def _replace_nodes(topology: Topology, indexes: set[int], **fields: bool) -> Topology:
    nodes = (replace(node, **fields) if index in indexes else node for index, node in enumerate(topology.nodes))
    return replace(topology, nodes=tuple(nodes))


def list_exceeded_resources(topology: Topology, links: Table) -> list[str]:
    """Describe each trunk and egress of `topology` that the reservations of `links` exceed."""
    site_count, sites = len(topology.sites), np.array([node.site for node in topology.nodes], np.intp)
    rates_kbps = links["reserved_kbps"]
    keys = sites[links["source"]] * site_count + sites[links["target"]]
    excess_kbps = np.bincount(keys, rates_kbps, site_count**2).astype(np.float64).reshape(site_count, site_count)
    np.fill_diagonal(excess_kbps, 0)
    for trunk in topology.trunks:
        excess_kbps[trunk.sites] -= 1000 * trunk.capacity_mbps
    output_rates_kbps = np.bincount(links["source"], rates_kbps, len(sites)).tolist()
    return [
        *(f"trunk {topology.format_trunk((source, target))}" for source, target in np.argwhere(excess_kbps > 0)),
        *(
            f"egress of {node.name}"
            for node, rate_kbps in zip(topology.nodes, output_rates_kbps, strict=True)
            if rate_kbps > 1000 * node.egress_mbps
        ),
    ]
