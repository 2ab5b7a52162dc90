"""The reported demand, as far as one plan's topology can index it."""

import asyncio
from collections.abc import Mapping

import numpy as np

from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.report_table import DemandRows
from relaytree.model.plan import Plan, check_members, compute_pair_keys, compute_table_keys
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology
from relaytree.planning.origins.virtual_origins import Publishers


async def get_live_demand(replica: PlannerReplica, topology: Topology) -> DemandRows:
    """Nodes may report in an earlier or a later epoch than that of `topology`, such as just after an `apply`."""
    return await asyncio.to_thread(select_present_pairs, await replica.get_demand(), topology)


def list_publishers(plan: Plan, reports: Mapping[int, NodeReport]) -> Publishers:
    """Return the publishers that the working origins have reported. A stalled one is expected to resume."""
    nodes, channel_count = plan.topology.nodes, len(plan.topology.channels)
    return {
        node: {each for each in (*report.published_channels, *report.stalled_channels) if each < channel_count}
        for node, report in reports.items()
        if node < len(nodes) and nodes[node].role == "origin" and node not in plan.lost_nodes
    }


def assume_publisher(publishers: Publishers, plan: Plan, channel: int) -> Publishers:
    """Return `publishers`, with one for `channel` at its active origin if it has none. That would hide any shortage."""
    if any(channel in channels for channels in publishers.values()):
        return publishers
    origin = plan.get_active_origin(channel)
    return {node: {*channels, channel} if node == origin else channels for node, channels in publishers.items()}


def count_unreported_edges(plan: Plan, reports: Mapping[int, NodeReport]) -> int:
    """Return the number of edges whose viewers are unknown: those that have neither reported nor are lost."""
    edges = {index for index, node in enumerate(plan.topology.nodes) if node.role == "edge" and not node.is_removed}
    return len(edges - reports.keys() - plan.lost_nodes)


def select_present_pairs(demand: DemandRows, topology: Topology) -> DemandRows:
    channels = [index for index, channel in enumerate(topology.channels) if not channel.is_removed]
    nodes = [index for index, node in enumerate(topology.nodes) if not node.is_removed]
    is_present = np.isin(demand.channels, channels) & np.isin(demand.edges, nodes)
    return DemandRows(*(column[is_present] for column in demand))


def remove_unplanned_requests(demand: DemandRows, plan: Plan, reports: Mapping[int, NodeReport]) -> DemandRows:
    """Omit the pairs that their edges lack, unless `plan` refuses them. An estimate would take them for streams."""
    rows = [(node, channel) for node, report in reports.items() for channel in report.blocked_channels]
    edges, channels = np.array(rows, np.intp).reshape(-1, 2).T
    keys = np.setdiff1d(compute_pair_keys(edges, channels), compute_table_keys(plan.refusals))
    is_kept = ~check_members(compute_pair_keys(demand.edges, demand.channels), keys)
    return DemandRows(*(column[is_kept] for column in demand))


def remove_refused_requests(demand: DemandRows, plan: Plan) -> DemandRows:
    is_kept = ~check_members(compute_pair_keys(demand.edges, demand.channels), compute_table_keys(plan.refusals))
    return DemandRows(*(column[is_kept] for column in demand))
