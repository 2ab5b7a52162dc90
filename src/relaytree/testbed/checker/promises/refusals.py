"""No feasible request is refused, except while the cluster recovers or has no planner majority."""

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
    if not pair.publication.is_connected_throughout(first_time_s, last_time_s):
        return True
    outages = faults.select_outages(first_time_s, last_time_s + offset_s)
    if any(first_time_s <= outage.start_time_s or outage.end_time_s <= last_time_s for outage in outages):
        return True
    if faults.is_majority_recovering(first_time_s, last_time_s) or not faults.has_planner_majority(outages):
        # Nodes still join on standing headroom, so only its exhaustion or an unrepaired fault excuses a refusal.
        causes = (*outages, *faults.select_unrecovered_kills(first_time_s, last_time_s))
        start_time_s = min(outage.start_time_s for outage in causes if outage.fault.planners) - RECOVERY_LIMIT_S
        has_other_fault = not all(each.is_planner_fault for each in faults.select_outages(start_time_s, last_time_s))
        return has_other_fault or stream.request.reason in RESOURCE_REASONS
    return faults.is_cut_off(pair.channel, pair.edge, outages)
