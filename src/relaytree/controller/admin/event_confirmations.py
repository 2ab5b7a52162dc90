"""Which edges of the pending events are confirmed after a change of the topology."""

import dataclasses
import time

from msgspec.structs import replace

from relaytree.controller.admin.estimates import Change, RefusedEventEdge, estimate_refusals_after_change
from relaytree.controller.admin.events import create_running_event, list_confirmed_parts
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.plan import Plan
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
    topology = change.topology or plan.topology
    return {(int(row["channel"]), int(row["edge"])): describe_refusal(topology, *row.tolist()) for row in rows}
