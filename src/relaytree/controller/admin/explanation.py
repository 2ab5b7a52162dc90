"""The path of one (channel, edge) pair, or the resource that refuses it."""

from collections.abc import Mapping

import msgspec
import numpy as np

from relaytree.controller.admin.problem_checks import find_published_channels
from relaytree.model.node_plan import NO_NODE, Link
from relaytree.model.plan import Plan, compute_pair_keys, compute_parents
from relaytree.model.plan_delta import select_rows
from relaytree.model.refusal import describe_refusal
from relaytree.model.reports import NodeReport, unpack_channel_values
from relaytree.planning.bill import LinkPricing


class Hop(msgspec.Struct, frozen=True):
    source: str
    target: str
    delay_ms: float  # Predicted propagation and scheduling delay. The hop with the longest queue includes that.
    price_per_mbps: float
    cost: float  # Per month, of the channel's mean rate on this hop.
    reserved_mbps: float  # Of the whole link.


class PairRefusal(msgspec.Struct, frozen=True):
    reason: str
    message: str
    required: float  # In ms for reason "delay", and in Mbit/s for "capacity".
    available: float


class Explanation(msgspec.Struct, frozen=True):
    channel: str
    edge: str
    epoch: int
    viewer_count: int
    is_estimate: bool  # The saved epoch does not serve the pair, so this is the plan that a viewer would cause.
    delay_bound_ms: float
    delay_ms: float | None  # Predicted.
    path: list[Hop]  # From the origin; empty if the pair is refused.
    backup_path: list[Hop]
    refusal: PairRefusal | None
    origin: str  # The active one.
    has_publisher: bool
    no_video_reason: str | None  # Why the pair has no video now, or would have none.
    late_delay_ms: int | None  # The measured delay, if it exceeds the bound.


def explain_pair(
    plan: Plan, channel: int, edge: int, viewer_count: int, epoch: int, reports: Mapping[int, NodeReport]
) -> Explanation:
    """`plan` is the saved `epoch`, or an estimate that started from it."""
    topology, refusal, edge_report = plan.topology, None, reports.get(edge)
    has_publisher = channel in find_published_channels(plan, reports)
    shortage = None if edge_report is None else edge_report.viewer_shortage
    rate_kbps, priority = plan.get_descriptor(channel).mean_kbps, topology.channels[channel].priority
    rows, is_refused = select_rows(plan.refusals, compute_pair_keys(np.array([edge]), np.array([channel])))
    if is_refused[0]:
        _, _, resource, resource_index, required, available = rows[0].tolist()
        description = describe_refusal(topology, edge, channel, resource, resource_index, required, available)
        refusal = PairRefusal(description.reason, description.message, required, available)
    elif lost_nodes := plan.lost_nodes & {edge, plan.get_active_origin(channel)}:
        refusal = PairRefusal("unreachable", f"{topology.nodes[min(lost_nodes)].name} is lost", 0.0, 0.0)
    elif not viewer_count and shortage and not shortage.can_admit_viewer(rate_kbps, priority):
        refusal = PairRefusal(shortage.reason, shortage.message, rate_kbps / 1000, shortage.free_kbps / 1000)
    path = [] if refusal else _trace_path(plan, channel, edge, is_backup=False)
    return Explanation(
        channel=topology.channels[channel].name,
        edge=topology.nodes[edge].name,
        epoch=epoch,
        viewer_count=viewer_count,
        is_estimate=plan.epoch != epoch,
        delay_bound_ms=topology.channels[channel].delay_bound_ms,
        delay_ms=round(sum(hop.delay_ms for hop in path), 2) if path else None,
        path=path,
        backup_path=[] if refusal else _trace_path(plan, channel, edge, is_backup=True),
        refusal=refusal,
        origin=topology.nodes[plan.get_active_origin(channel)].name,
        has_publisher=has_publisher,
        no_video_reason=refusal.message if refusal else _find_interruption(plan, channel, edge, has_publisher, reports),
        late_delay_ms=None if edge_report is None else unpack_channel_values(edge_report.late_delays_ms).get(channel),
    )


def _find_interruption(
    plan: Plan, channel: int, edge: int, has_publisher: bool, reports: Mapping[int, NodeReport]
) -> str | None:
    nodes, origin = plan.topology.nodes, plan.get_active_origin(channel)
    if not has_publisher:
        return f"the channel has no publisher at its origin {nodes[origin].name}"
    if channel in reports[origin].interrupted_channels:
        return f"the publisher at {nodes[origin].name} stalls"
    if edge in reports and channel in reports[edge].unserved_channels:
        return f"{nodes[edge].name} has no working parent"
    return None


def _trace_path(plan: Plan, channel: int, edge: int, is_backup: bool) -> list[Hop]:
    """Return the hops from the origin, or nothing unless each of them has a reserved link and a working source."""
    topology, pricing = plan.topology, LinkPricing(plan.topology)
    parents = compute_parents(plan, np.array([channel]), is_backup)[0].tolist()
    mean_kbps = plan.get_descriptor(channel).mean_kbps
    hops: list[Hop] = []
    queue_delays_ms = []
    node = edge
    while node != plan.get_active_origin(channel):
        if parents[node] == NO_NODE or parents[node] in plan.lost_nodes or len(hops) > len(parents):
            return []
        rows, is_reserved = select_rows(plan.links, compute_pair_keys(np.array([parents[node]]), np.array([node])))
        if not is_reserved[0]:
            return []
        link = Link(*rows[0].tolist())
        price = float(pricing.compute_costs(rows["source"], rows["target"], np.array([1000]))[0])
        names = topology.nodes[link.source].name, topology.nodes[node].name
        cost = price * mean_kbps / 1000
        hops.append(Hop(*names, round(link.fixed_delay_ms, 2), price, cost, link.reserved_kbps / 1000))
        queue_delays_ms.append(link.queue_delay_ms)
        node = link.source
    if hops:
        index = int(np.argmax(queue_delays_ms))
        hops[index] = msgspec.structs.replace(hops[index], delay_ms=hops[index].delay_ms + queue_delays_ms[index])
    return hops[::-1]
