"""The leader's summary of the cluster."""

from collections import Counter

import msgspec
import numpy as np

from relaytree import __version__
from relaytree.consensus.service import PeerStatus, ReplicaStatus
from relaytree.controller.admin.problems import Health, Problem, State
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.model.lost_epochs import EpochLoss
from relaytree.model.plan import Plan
from relaytree.model.refusal import describe_refusal
from relaytree.planning.bill import Bill, LeaseUse, compute_plan_bill, list_leases

_MAX_LAGGING_NODE_COUNT = 10


class ClusterStatus(msgspec.Struct, frozen=True):
    state: State
    problems: list[Problem]
    version: str  # Of the leader.
    leader: str | None
    saved_epoch: int
    epoch_hash: str
    lost_epochs: EpochLoss | None  # The latest loss of saved epochs that is known.
    replicas: list[PeerStatus]
    healthy_replica_count: int  # In contact with the leader, not recovering, and with a working disk.
    quorum_count: int
    frontends: list[str]
    node_count: int
    connected_node_count: int
    max_epoch_lag: int  # Of the connected nodes, as of their latest reports.
    lagging_nodes: dict[str, int]  # The nodes with the largest lag.
    lost_nodes: list[str]
    lost_trunks: list[str]
    drained_nodes: list[str]
    drained_trunks: list[str]
    drained_sites: list[str]  # Also those without nodes.
    backup_origin_channels: dict[str, str]  # The active origin of each channel that is not at its `origin`.
    bill: Bill
    leases: list[LeaseUse]
    pair_count: int  # With viewers, as of the latest reports; a join on standing headroom causes no epoch.
    refused_pair_counts: dict[str, int]  # By reason.
    unprotected_pair_count: int


def create_cluster_status(
    plan: Plan, replica: PlannerReplica, log_status: ReplicaStatus, pair_count: int, health: Health
) -> ClusterStatus:
    topology, statistics, reports = plan.topology, replica.saved.statistics, replica.get_reports()
    nodes = [index for index, node in enumerate(topology.nodes) if not node.is_removed]
    connected_nodes = [node for node in nodes if replica.router.is_connected(node)]
    lags = Counter(
        {topology.nodes[node].name: plan.epoch - reports[node].epoch for node in connected_nodes if node in reports}
    )
    refused_pair_counts: Counter[str] = Counter()
    _, first_rows, counts = np.unique(plan.refusals["resource"], return_index=True, return_counts=True)
    for row, count in zip(plan.refusals[first_rows].tolist(), counts.tolist(), strict=True):
        refused_pair_counts[describe_refusal(topology, *row).reason] += count
    return ClusterStatus(
        state=health.state,
        problems=health.problems,
        version=__version__,
        leader=log_status.leader_name,
        saved_epoch=plan.epoch,
        epoch_hash=replica.saved.epoch_hash,
        lost_epochs=replica.epoch_loss,
        replicas=log_status.replicas,
        healthy_replica_count=sum(peer.is_healthy for peer in log_status.replicas),
        quorum_count=len(log_status.replicas) // 2 + 1,
        frontends=sorted(replica.frontends),
        node_count=len(nodes),
        connected_node_count=len(connected_nodes),
        max_epoch_lag=max([0, *lags.values()]),
        lagging_nodes=dict((+lags).most_common(_MAX_LAGGING_NODE_COUNT)),
        lost_nodes=sorted(topology.nodes[node].name for node in plan.lost_nodes.intersection(nodes)),
        lost_trunks=sorted(topology.format_trunk(trunk) for trunk in plan.lost_trunks),
        drained_nodes=sorted(topology.nodes[node].name for node in plan.directives.drained_nodes),
        drained_trunks=sorted(topology.format_trunk(trunk) for trunk in plan.directives.drained_trunks),
        drained_sites=sorted(topology.sites[site].name for site in plan.directives.drained_sites),
        backup_origin_channels={
            channel.name: topology.nodes[assignment.node].name
            for index, assignment in plan.origin_assignments.items()
            if assignment.node != (channel := topology.channels[index]).origin and not channel.is_removed
        },
        bill=compute_plan_bill(plan),
        leases=list_leases(plan),
        pair_count=pair_count,
        refused_pair_counts=dict(refused_pair_counts),
        unprotected_pair_count=statistics.unprotected_pair_count if statistics else 0,
    )
