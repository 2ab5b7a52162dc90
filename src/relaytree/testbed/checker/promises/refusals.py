"""No feasible request is refused."""

from collections.abc import Iterator

from relaytree.testbed.checker.obligations import find_obligation
from relaytree.testbed.checker.streams import Pair, Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation


def check_refusals(pair: Pair) -> Iterator[Violation]:
    """Judge every refusal. Of a viewer's retries, report one in every 2 s."""
    next_time_s = 0.0
    for stream in pair.streams:
        request, time_s = stream.request, stream.request.end_time_s
        if not stream.is_refused or time_s < next_time_s or not _has_publisher(stream):
            continue
        if evidence := find_obligation(stream):
            next_time_s = time_s + RECOVERY_LIMIT_S
            message = f"refused ({request.reason}: {request.message}), but {evidence}; "
            yield stream.create_violation(Kind.FEASIBLE_REFUSAL, time_s, message + pair.describe_last_fault(time_s))


def _has_publisher(stream: Stream) -> bool:
    pair, request = stream.pair, stream.request
    first_time_s = max(request.end_time_s - RECOVERY_LIMIT_S, request.start_time_s - pair.delay_bound_s)
    return pair.publication.is_connected_throughout(first_time_s - pair.observations.clock_offset_s, request.end_time_s)
