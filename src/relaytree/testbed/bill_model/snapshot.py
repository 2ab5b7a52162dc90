"""The plan for the demand at time 0, as `relaytree plan` writes it."""

import time
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Plan, create_empty_plan, find_refused_pairs, iterate_used_parents
from relaytree.model.refusal import describe_refusal
from relaytree.model.scenario import Scenario
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Topology
from relaytree.planning.bill import Bill, LeaseUse, compute_plan_bill, list_leases
from relaytree.planning.demand.counts import count_by_site
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.planning.origins.virtual_origins import list_declared_publishers
from relaytree.planning.result import PlanResult, PlanStatistics
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.steiner.lease_bound import LeaseBound
from relaytree.planning.steiner.lower_bound import compute_lower_bound
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.video.settings import VideoSettings


class PlannedLink(msgspec.Struct, gc=False):
    source: str
    target: str
    reserved_mbps: float


class PlannedChannel(msgspec.Struct):
    parents: dict[str, str]  # Every node of the tree except the origin.
    refused: dict[str, str]  # The reason by edge.


class PlanReport(msgspec.Struct, omit_defaults=True):
    bill: Bill
    lower_bound: float  # For the served pairs.
    planning_time_s: float
    statistics: PlanStatistics
    links: list[PlannedLink]
    channels: dict[str, PlannedChannel]
    # Only if a trunk is leased.
    leases: list[LeaseUse] | None = None
    lease_lower_bound: float | None = None


def compute_first_plan(
    engine: PlanningEngine, demand: NDArray[Any], descriptors: dict[int, Descriptor] | None = None
) -> PlanResult:
    """Return the first epoch of a new `engine`, for the rows of `demand`. Backup origins have publishers too."""
    engine.acknowledge_publishers(engine.plan, list_declared_publishers(engine.plan.topology))
    engine.set_descriptors(descriptors or {})
    engine.update_demand(demand["channel"], demand["edge"], demand["viewers"])
    result = engine.compute_plan(0.0)
    assert result is not None, "the first epoch is due at once"
    return result


def apply_active_origins(plan: Plan) -> Topology:
    """Return the topology of `plan` with each channel's active origin as its `origin`, for the lower bounds."""
    channels = list(plan.topology.channels)
    for index, assignment in plan.origin_assignments.items():
        channels[index] = msgspec.structs.replace(channels[index], origin=assignment.node)
    return msgspec.structs.replace(plan.topology, channels=tuple(channels))


def create_plan_report(
    scenario: Scenario, settings: PlannerSettings, video: VideoSettings, stream_age_s: float
) -> PlanReport:
    topology, demand = scenario.topology, scenario.get_demand_at(0.0)
    descriptors = Origins(topology.channels, video, stream_age_s).pop_descriptors()
    compile_kernels()
    start_time_s = time.perf_counter()
    result = compute_first_plan(PlanningEngine(create_empty_plan(topology), settings), demand, descriptors)
    planning_time_s = time.perf_counter() - start_time_s
    plan, names = result.plan, np.array([node.name for node in topology.nodes], object)
    served = demand[~find_refused_pairs(plan, demand["channel"], demand["edge"])]
    channels = []
    batches = iterate_used_parents(plan, served["channel"], served["edge"])
    for parents in (row for _, batch in batches for row in batch):
        nodes = np.flatnonzero(parents != NO_NODE)
        channels.append(PlannedChannel(dict(zip(names[nodes], names[parents[nodes]], strict=True)), {}))
    for edge, channel, *cause in plan.refusals.tolist():
        channels[channel].refused[names[edge]] = describe_refusal(topology, edge, channel, *cause).reason
    links = plan.links[["source", "target", "reserved_kbps"]].tolist()
    topology = apply_active_origins(plan)
    lease_bound = LeaseBound(topology).compute_bound(count_by_site(topology, served["channel"], served["edge"]))
    return PlanReport(
        bill=compute_plan_bill(plan),
        lower_bound=compute_lower_bound(topology, served["channel"], served["edge"]),
        planning_time_s=planning_time_s,
        statistics=result.statistics,
        links=[PlannedLink(names[source], names[target], rate_kbps / 1000) for source, target, rate_kbps in links],
        channels={channel.name: planned for channel, planned in zip(topology.channels, channels, strict=True)},
        leases=None if lease_bound is None else list_leases(plan),
        lease_lower_bound=lease_bound,
    )
