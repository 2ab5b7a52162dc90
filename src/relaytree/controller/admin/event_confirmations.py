"""Which edges of the pending events are confirmed after a change of the topology, or beside a higher priority."""

import dataclasses
import time

import numpy as np
from msgspec.structs import replace

from relaytree.controller.admin.estimates import Change, RefusedEventEdge, estimate_refusals_after_change
from relaytree.controller.admin.events import create_running_event, list_confirmed_parts
from relaytree.controller.admin.live_demand import remove_refused_requests
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import EVENT_LEAD_TIME_S, AudienceEvent, Directives
from relaytree.model.plan import Plan, Table, compute_table_keys
from relaytree.model.refusal import Refusal, describe_refusal
from relaytree.model.topology import Topology
from relaytree.planning.settings import PlannerSettings


async def estimate_confirmations(
    plan: Plan, demand: DemandRows, topology: Topology, directives: Directives, settings: PlannerSettings
) -> tuple[dict[AudienceEvent, AudienceEvent], list[RefusedEventEdge]]:
    """Return the replacement of each pending event of `directives`, and the confirmed edges that `topology` refuses."""
    plan = dataclasses.replace(plan, lost_nodes=frozenset(), lost_trunks=frozenset())  # They will have returned.
    events = _list_pending_events(directives)
    refusals = await _estimate_refusals(plan, demand, Change(topology, directives), settings)
    # The confirmed pairs that are refused without the change too, for example during a drain. They stay confirmed,
    # and no other edge is confirmed on the capacity that they leave unused.
    blocked_pairs = refusals.keys() & {(each.channel, edge) for each in events for edge in each.list_confirmed_edges()}
    if blocked_pairs:
        blocked_pairs &= (await _estimate_refusals(plan, demand, Change(), settings)).keys()
    replacements, refused_edges = {}, []
    for event in events:
        edges = [edge for edge in event.unconfirmed_edges if blocked_pairs or (event.channel, edge) in refusals]
        for edge in event.list_confirmed_edges():
            if (refusal := refusals.get(pair := (event.channel, edge))) is not None and pair not in blocked_pairs:
                edges.append(edge)
                edge_name = topology.nodes[edge].name
                refused_edges.append(RefusedEventEdge(event.name, edge_name, refusal.reason, refusal.message))
        replacements[event] = replace(event, unconfirmed_edges=tuple(sorted(edges)))
    return replacements, refused_edges


async def estimate_displacements(
    plan: Plan, demand: DemandRows, event: AudienceEvent, settings: PlannerSettings
) -> tuple[dict[AudienceEvent, AudienceEvent], list[RefusedEventEdge]]:
    """Like `estimate_confirmations`, for the simultaneous events of lower priorities whose capacity `event` takes.

    The viewers of `event` would preempt them, so they cannot stay confirmed.
    """
    channels, others = plan.topology.channels, _list_pending_events(plan.directives)
    others = [other for other in others if other.name != event.name]
    lower_events = [
        other
        for other in others
        if channels[other.channel].priority < channels[event.channel].priority
        and max(other.start_time_s, event.start_time_s) - EVENT_LEAD_TIME_S < min(other.end_time_s, event.end_time_s)
    ]
    if not (lower_parts := list_confirmed_parts(lower_events)):
        return {}, []
    kept_parts = list_confirmed_parts([other for other in others if other not in lower_events])
    running_event, demand = create_running_event(event), remove_refused_requests(demand, plan)
    stages = [[*kept_parts, *lower_parts], [*kept_parts, *lower_parts, running_event]]
    old_rows = await estimate_refusals_after_change(plan, demand, Change(), stages, settings)
    if not (old_count := np.count_nonzero(old_rows["channel"] == event.channel)):
        return {}, []
    stages = [kept_parts, [*kept_parts, running_event], stages[-1]]
    rows = await estimate_refusals_after_change(plan, demand, Change(), stages, settings)
    if np.count_nonzero(rows["channel"] == event.channel) >= old_count:
        return {}, []
    rows = rows[~np.isin(compute_table_keys(rows), compute_table_keys(old_rows))]
    refusals, replacements, refused_edges = _describe_refusals(plan.topology, rows), {}, []
    for other in lower_events:
        edges = [edge for edge in other.list_confirmed_edges() if (other.channel, edge) in refusals]
        replacements[other] = replace(other, unconfirmed_edges=tuple(sorted((*other.unconfirmed_edges, *edges))))
        for edge in edges:
            refusal, edge_name = refusals[other.channel, edge], plan.topology.nodes[edge].name
            message = f"{refusal.message}; the event {event.name} has a higher priority"
            refused_edges.append(RefusedEventEdge(other.name, edge_name, refusal.reason, message))
    return replacements, refused_edges


def _list_pending_events(directives: Directives) -> list[AudienceEvent]:
    pending_events = (event for event in directives.events if event.end_time_s > time.time())
    return sorted(pending_events, key=lambda event: event.start_time_s)


async def _estimate_refusals(
    plan: Plan, demand: DemandRows, change: Change, settings: PlannerSettings
) -> dict[tuple[int, int], Refusal]:
    """Return the refusals by (channel, edge) when all pending events run, and their confirmed edges started first."""
    if not (events := _list_pending_events(change.directives or plan.directives)):
        return {}
    stages = [list_confirmed_parts(events)]
    if any(event.unconfirmed_edges for event in events):
        stages.append(list(map(create_running_event, events)))
    rows = await estimate_refusals_after_change(plan, demand, change, stages, settings)
    return _describe_refusals(change.topology or plan.topology, rows)


def _describe_refusals(topology: Topology, rows: Table) -> dict[tuple[int, int], Refusal]:
    return {(int(row["channel"]), int(row["edge"])): describe_refusal(topology, *row.tolist()) for row in rows}
