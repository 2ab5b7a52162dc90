"""Lowers capacities in two phases, so that every epoch's reservations fit the topology that it has and are billed.

The planner plans for the target topology at once. Epochs keep each lowered capacity and each removed trunk until the
senders have released the excess. Meanwhile, edges end the streams of the pairs that the plan refuses.
"""

import numpy as np
from msgspec.structs import replace

from relaytree.model.directives import CapacityChange
from relaytree.model.plan import Plan, Table
from relaytree.model.topology import Topology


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
    if retiring_origins := list_retiring_origins(topology):
        topology = _replace_nodes(topology, retiring_origins, is_retiring=False, is_removed=True)
    if change is None:
        return topology
    trunks, nodes = list(topology.trunks[: len(topology.trunks) - change.removed_trunk_count]), list(topology.nodes)
    for index, capacity_mbps in change.trunk_capacities_mbps.items():
        trunks[index] = replace(trunks[index], capacity_mbps=capacity_mbps)
    for index, egress_mbps in change.egress_capacities_mbps.items():
        nodes[index] = replace(nodes[index], egress_mbps=egress_mbps)
    return replace(topology, nodes=tuple(nodes), trunks=tuple(trunks))


def list_retiring_origins(topology: Topology) -> set[int]:
    return {index for index, node in enumerate(topology.nodes) if node.is_retiring}


def retain_active_origins(target: Topology, plan: Plan) -> Topology:
    """Return `target`, in which each removed origin that is still active in `plan` is only retiring."""
    indexes = (index for index in range(len(plan.topology.channels)) if not target.channels[index].is_removed)
    addresses = {node.address for node in target.nodes if not node.is_removed} - {None}
    origins = {
        node
        for node in set(map(plan.get_active_origin, indexes)) - plan.lost_nodes
        if target.nodes[node].is_removed
        and not (plan.topology.nodes[node].is_removed or target.nodes[node].address in addresses)
    }
    if not origins:
        return target
    topology = _replace_nodes(target, origins, is_retiring=True, is_removed=False)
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
