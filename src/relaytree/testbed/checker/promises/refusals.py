"""No feasible request is refused, except while the data plane recovers or the request needs an absent planner."""

import math
from collections.abc import Iterator

from relaytree.testbed.checker.feasibility import find_feasible_path
from relaytree.testbed.checker.promises.answers import RESOURCE_REASONS
from relaytree.testbed.checker.streams import Pair, Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation


def check_refusals(pair: Pair) -> Iterator[Violation]:
    """Judge the refusals that need no excuse; of a viewer's retries, one in every 2 s."""
    observations, next_time_s = pair.observations, 0.0
    for stream in pair.streams:
        request, time_s = stream.request, stream.request.end_time_s
        if not stream.is_refused or time_s < next_time_s or _is_excused(stream):
            continue
        next_time_s = time_s + RECOVERY_LIMIT_S
        if path := find_feasible_path(observations, pair.channel, pair.edge, time_s):
            names = " -> ".join(observations.topology.nodes[node].name for node in path)
            message = (
                f"refused ({request.reason}: {request.message}), but {names} had the capacity and met the delay "
                f"bound; {pair.describe_last_fault(time_s)}"
            )
            yield stream.create_violation(Kind.FEASIBLE_REFUSAL, time_s, message)


def _is_excused(stream: Stream) -> bool:
    pair, faults, offset_s = stream.pair, stream.pair.observations.faults, stream.pair.observations.clock_offset_s
    first_time_s, last_time_s = stream.request.end_time_s - RECOVERY_LIMIT_S - offset_s, stream.request.end_time_s
    connection_time_s = max(first_time_s, stream.request.start_time_s - pair.delay_bound_s - offset_s)
    if not pair.publication.is_connected_throughout(connection_time_s, last_time_s):
        return True
    outages = faults.select_outages(first_time_s, last_time_s + offset_s)
    changes = [outage for outage in outages if outage.has_change(first_time_s, last_time_s + offset_s)]
    if not all(each.is_planner_fault for each in changes) or faults.is_cut_off(pair.channel, pair.edge, outages):
        return True
    if faults.is_majority_recovering(first_time_s, last_time_s) or not faults.has_planner_majority(outages):
        causes = (*outages, *faults.select_unrecovered_kills(first_time_s, last_time_s))
        absence_time_s = min((each.start_time_s for each in causes if each.fault.planners), default=-math.inf)
    elif changes:  # The leader may be changing.
        absence_time_s = first_time_s
    else:
        return False
    return stream.request.reason in RESOURCE_REASONS or _needs_planner(
        pair, absence_time_s - RECOVERY_LIMIT_S, last_time_s
    )


def _needs_planner(pair: Pair, first_time_s: float, last_time_s: float) -> bool:
    """Running nodes join on standing headroom, also around one failed edge. A restart or a larger loss needs a plan."""
    outages = [
        outage
        for outage in pair.observations.faults.outages
        if not outage.is_planner_fault and outage.has_change(first_time_s, last_time_s)
    ]
    endpoints = {pair.edge, pair.observations.topology.channels[pair.channel].origin}
    return len(outages) > 1 or any(
        each.trunks or len(each.nodes) > 1 or (each.is_kill and each.nodes & endpoints) for each in outages
    )
