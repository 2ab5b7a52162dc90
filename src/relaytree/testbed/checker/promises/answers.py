"""Each request gets a timely and truthful answer, and an edge serves again within 2 s of a heal."""

import math
from collections.abc import Iterator

from relaytree.testbed.checker.streams import Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation

NO_PUBLISHER = "no_publisher"
RESOURCE_REASONS = ("capacity", "delay")


def check_answer_time(stream: Stream) -> Iterator[Violation]:
    """Cached frames are no answer, unless a fault interrupts them; the deadline of a stall applies then."""
    pair, request = stream.pair, stream.request
    deadline_s = stream.arrival_time_s + RECOVERY_LIMIT_S
    answer_time_s = min([request.end_time_s, *stream.receive_times_s[stream.is_live][:1]])
    if any(request.start_time_s < outage.start_time_s < deadline_s for outage in pair.upstream_outages):
        answer_time_s = min(answer_time_s, stream.first_frame_time_s)
    if answer_time_s <= deadline_s:
        return
    for pause in pair.pauses:
        if pause.overlaps(request.start_time_s, deadline_s):
            deadline_s = pair.get_recovery_window_s(pause)[1]
    deadline_s = pair.extend_deadline_s(deadline_s)
    if min([answer_time_s, *stream.get_idle_keepalive_times_s()]) > deadline_s:
        message = (
            f"no live frame or refusal for {answer_time_s - stream.arrival_time_s:.3f} s after the request "
            f"({stream.receive_times_s.searchsorted(answer_time_s)} older frames; outcome {request.outcome!r} "
            f"{request.reason}); {pair.describe_last_fault(deadline_s)}"
        )
        yield stream.create_violation(Kind.SLOW_ANSWER, deadline_s, message)


def check_answer_content(stream: Stream) -> Iterator[Violation]:
    request = stream.request
    if (problem := _find_wrong_answer(stream)) is not None:
        yield stream.create_violation(Kind.WRONG_ANSWER, request.start_time_s, problem)
    for time_s in request.failed_patch_times_s:
        if time_s + RECOVERY_LIMIT_S < request.end_time_s:
            yield stream.create_violation(Kind.WRONG_ANSWER, time_s, "the edge rejected PATCH of an open subscription")


def _find_wrong_answer(stream: Stream) -> str | None:
    pair, request, faults = stream.pair, stream.request, stream.pair.observations.faults
    if request.status is None or request.outcome == "redirected":
        return None
    answer = f"HTTP {request.status} {request.reason}".strip()
    if request.status not in (200, 503):
        return f"{answer} ({request.message}); expected 200 or 503"
    if stream.is_refused and not (request.reason and request.message):
        return f"the refusal ({answer}) lacks a reason or a message"
    if request.reason in RESOURCE_REASONS and not any(character.isdigit() for character in request.message):
        return f"the refusal ({answer}: {request.message}) does not give the values of the limiting resource"

    # A paused edge reads the request when it resumes.
    read_time_s = request.start_time_s
    for pause in pair.pauses:
        if pause.overlaps(read_time_s, read_time_s + RECOVERY_LIMIT_S) and pause.end_time_s < stream.first_frame_time_s:
            read_time_s = min(pause.end_time_s, request.end_time_s)
    last_time_s = min(request.end_time_s, read_time_s + RECOVERY_LIMIT_S)
    if request.status == 200 and pair.is_cut_off_throughout(request.start_time_s - RECOVERY_LIMIT_S, last_time_s):
        return f"{answer} from an edge that had been cut off for over {RECOVERY_LIMIT_S:g} s; expected 503"
    first_time_s = request.start_time_s - RECOVERY_LIMIT_S - pair.observations.clock_offset_s
    last_time_s += pair.observations.clock_offset_s
    outages = faults.select_outages(first_time_s, last_time_s)
    has_publisher = any(
        each.start_time_s <= last_time_s and first_time_s <= each.end_time_s for each in pair.publication.connections
    )
    if not has_publisher and (request.status == 200 or (not outages and request.reason != NO_PUBLISHER)):
        return f"{answer} for a channel without a publisher; expected 503 {NO_PUBLISHER}"
    return None


def check_heal(stream: Stream) -> Iterator[Violation]:
    """A retry that was sent before the deadline of a heal, and was served, has its first frame by that deadline.

    A retry that was refused after the deadline is judged as a refusal.
    """
    pair, request, faults = stream.pair, stream.request, stream.pair.observations.faults
    if stream.previous_stream is None or not len(stream.sequences):
        return
    outages = faults.select_outages(request.start_time_s - RECOVERY_LIMIT_S, stream.first_frame_time_s)
    if not outages or not faults.is_cut_off(pair.channel, pair.edge, outages):
        return
    # A heal is recorded when the last emulator confirms it, so a frame can precede it. A slowdown passes frames too.
    current_outages = faults.select_outages(stream.first_frame_time_s, stream.first_frame_time_s)
    if faults.is_cut_off(pair.channel, pair.edge, current_outages):
        return
    times_s = [connection.start_time_s for connection in pair.publication.connections]
    # Running nodes join without planners, but a restarted node waits for a majority.
    is_restarted = faults.is_cut_off(pair.channel, pair.edge, tuple(each for each in outages if each.is_kill))
    if is_restarted:
        if faults.find_planner_absence_time_s(stream.first_frame_time_s, stream.first_frame_time_s) is not None:
            return  # A majority starts nodes before it can plan.
        times_s += [end_s for _, end_s in faults.majority_absences_s]
    for outage in outages:
        if is_restarted or not outage.is_planner_fault:
            times_s += [outage.start_time_s, *outage.heal_times_s]
    change_time_s = max((time_s for time_s in times_s if time_s <= stream.first_frame_time_s), default=math.inf)
    # The viewer's own wait before the retry is not the edge's time.
    wait_s = max(0.0, request.start_time_s - max(stream.previous_stream.request.end_time_s, change_time_s))
    if stream.first_frame_time_s > change_time_s + RECOVERY_LIMIT_S + wait_s + pair.observations.clock_offset_s:
        message = f"the first frame came {stream.first_frame_time_s - change_time_s:.3f} s after the heal"
        yield stream.create_violation(Kind.SLOW_HEAL, stream.first_frame_time_s, message)
