"""A gap marker appears only within 2 s of a fault upstream, or for one of the three exempt causes."""

from collections.abc import Iterator

from relaytree.testbed.checker.streams import REPLAY_BUFFER_S, Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.history.clients import GapRecord

INCARNATION_SHIFT = 26  # Each start of an origin continues at a new multiple of 2 ** 26.


def check_gaps(stream: Stream) -> Iterator[Violation]:
    pair = stream.pair
    for gap in stream.request.gaps:
        description = f"gap {gap.first_sequence} to {gap.last_sequence} ({gap.reason})"
        if _spans_origin_change(stream, gap):
            continue
        if gap.last_sequence - gap.first_sequence >= len(pair.publication.send_times_s):
            message = f"{description} covers more than was published, and is not the one marker of an origin restart"
            yield stream.create_violation(Kind.GAP, gap.time_s, message)
        elif not pair.is_recovering(gap.time_s) and not _is_older_than_replay_buffer(stream, gap):
            yield stream.create_violation(
                Kind.GAP, gap.time_s, f"{description}; {pair.describe_last_fault(gap.time_s)}"
            )


def _spans_origin_change(stream: Stream, gap: GapRecord) -> bool:
    """Return whether the gap covers the numbers that a restarted origin, or the successor of a failed one, skipped.

    Only a restart is exempt from the 2 s. A viewer that resumes gets the marker of a failover whenever it does so.
    A failover requires a fault of one of the origins, or one that separates them.
    """
    faults = stream.pair.observations.faults
    origins = faults.list_origins(stream.pair.channel)
    is_resuming = not stream.is_live[: gap.frame_count].any()
    may_fail_over = len(origins) > 1 and (stream.pair.is_recovering(gap.time_s) or is_resuming)
    # A fault explains only the marker that spans it, and a restart only one that follows the killed origin's frame.
    first_time_s, previous_origins = stream.request.start_time_s - REPLAY_BUFFER_S, origins
    previous_frame, publication = stream.get_frame_before(gap.frame_count), stream.pair.publication
    if previous_frame is not None and previous_frame.frame_number < len(publication.send_times_s):
        first_time_s = publication.send_times_s[previous_frame.frame_number]
        previous_origins = origins[-1:] if publication.is_backup[previous_frame.frame_number] else origins[:1]
    outages = tuple(
        outage
        for outage in faults.select_outages(first_time_s - RECOVERY_LIMIT_S, gap.time_s)
        if is_resuming or outage not in stream.pair.avoidable_stops
    )
    has_changed = (may_fail_over and faults.are_origins_separated(stream.pair.channel, outages)) or any(
        (may_fail_over and outage.nodes.intersection(origins))
        or (outage.is_kill and first_time_s < outage.end_time_s and outage.nodes.intersection(previous_origins))
        for outage in outages
    )
    return has_changed and (gap.first_sequence - 1) >> INCARNATION_SHIFT < (gap.last_sequence + 1) >> INCARNATION_SHIFT


def _is_older_than_replay_buffer(stream: Stream, gap: GapRecord) -> bool:
    """Return whether the gap begins with a frame that `after` asked for and that no buffer holds any more."""
    previous_frame, publication = stream.get_frame_before(gap.frame_count), stream.pair.publication
    if stream.request.after_sequence is None or previous_frame is None:
        return False
    offset = gap.first_sequence - previous_frame.sequence
    send_time_s = publication.find_later_send_time_s(previous_frame.frame_number, offset)
    # An `after` that was still buffered at the request must be replayed completely.
    after_frame = stream.get_frame_before(0) or previous_frame
    oldest_time_s = min(send_time_s, publication.find_later_send_time_s(after_frame.frame_number, 1))
    buffer_s = REPLAY_BUFFER_S - stream.pair.observations.clock_offset_s
    return (
        send_time_s < stream.request.start_time_s
        and send_time_s + buffer_s <= gap.time_s
        and oldest_time_s + buffer_s <= stream.request.start_time_s
    )
