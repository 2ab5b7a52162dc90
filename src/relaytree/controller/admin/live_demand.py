"""The reported demand, as far as one plan's topology can index it."""

import asyncio

import numpy as np

from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.report_table import DemandRows
from relaytree.model.topology import Topology


async def get_live_demand(replica: PlannerReplica, topology: Topology) -> DemandRows:
    """Nodes may report in an earlier or a later epoch than that of `topology`, such as just after an `apply`."""
    return await asyncio.to_thread(select_present_pairs, await replica.get_demand(), topology)


def select_present_pairs(demand: DemandRows, topology: Topology) -> DemandRows:
    channels = [index for index, channel in enumerate(topology.channels) if not channel.is_removed]
    nodes = [index for index, node in enumerate(topology.nodes) if not node.is_removed]
    is_present = np.isin(demand.channels, channels) & np.isin(demand.edges, nodes)
    return DemandRows(*(column[is_present] for column in demand))
