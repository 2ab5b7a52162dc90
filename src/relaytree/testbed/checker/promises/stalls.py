"""There is no silent stall, a stream is interrupted only by a fault, and a paused edge emits no stale backlog."""

from collections.abc import Iterator

import numpy as np

from relaytree.testbed.checker.obligations import find_obligation
from relaytree.testbed.checker.promises.answers import RESOURCE_REASONS
from relaytree.testbed.checker.streams import Pair, Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S, Outage
from relaytree.testbed.checker.timelines.subscriptions import Subscription
from relaytree.testbed.checker.violations import Kind, Violation

# The reading of "as soon as it resumes".
RESUME_LIMIT_S = 0.5
# A stream of reduced frame rate has nothing to deliver between its frames, so longer periods extend the deadline.
_NORMAL_FRAME_PERIOD_S = 0.05
# A process can be stopped between its clock check and its write, so the frames of that one write are not a backlog.
_PAUSE_ONSET_S = 0.1


def check_stalls(stream: Stream) -> Iterator[Violation]:
    """After its first frame, a stream has a live frame, a truthful keepalive or its end by each deadline."""
    pair, request = stream.pair, stream.request
    is_live = stream.is_live.copy()
    is_live[:1] = True
    for backlog in pair.backlogs:  # Its late frames count, until a fault sets the deadline.
        fault_times_s = (each.start_time_s for each in pair.upstream_outages)
        last_time_s = min([backlog.end_time_s, *(each for each in fault_times_s if each > backlog.stall_time_s)])
        is_live |= (backlog.start_time_s <= stream.receive_times_s) & (stream.receive_times_s <= last_time_s)
    times_s, send_times_s = stream.receive_times_s[is_live], stream.send_times_s[is_live]
    if request.keepalive_times_s:
        keepalive_times_s = stream.get_idle_keepalive_times_s()
        times_s = np.sort(np.concatenate([times_s, keepalive_times_s]))
        send_times_s = np.sort(np.concatenate([send_times_s, keepalive_times_s - pair.delay_bound_s]))
    if not len(times_s):
        return
    next_times_s = np.append(times_s[1:], request.end_time_s)
    # The first frame may be a cached one, which was sent before faults that the request never experienced.
    send_times_s = np.maximum(send_times_s, request.start_time_s)
    for index in np.flatnonzero(next_times_s - send_times_s > RECOVERY_LIMIT_S):
        time_s, next_time_s = times_s[index], next_times_s[index]
        if next_time_s > _compute_deadline_s(pair, send_times_s[index], time_s):
            ending = f"the request was {request.outcome}" if index == len(times_s) - 1 else "the next one"
            message = f"no live frame for {next_time_s - time_s:.3f} s, until {ending}; "
            yield stream.create_violation(Kind.STALL, next_time_s, message + pair.describe_last_fault(next_time_s))


def _compute_deadline_s(pair: Pair, send_time_s: float, receive_time_s: float) -> float:
    """Return the deadline after a live frame: 2 s from the fault that stopped the stream, or else from its arrival.

    A fault that begins during the stall does not extend it, unless it pauses the edge.
    """
    extension_s = max(0.0, pair.frame_period_s - _NORMAL_FRAME_PERIOD_S)
    next_frame_time_s = receive_time_s + extension_s + _NORMAL_FRAME_PERIOD_S
    times_s = sorted(
        outage.start_time_s
        for outage in pair.upstream_outages
        if send_time_s < outage.start_time_s <= next_frame_time_s + pair.delay_bound_s
    )
    fault_time_s = max(times_s[:1] + [each for each in times_s if each <= next_frame_time_s], default=receive_time_s)
    deadline_s = fault_time_s + RECOVERY_LIMIT_S + extension_s + pair.observations.clock_offset_s
    for pause in pair.pauses:
        first_time_s, last_time_s = pair.get_recovery_window_s(pause)
        if send_time_s < pause.end_time_s and first_time_s <= deadline_s:
            deadline_s = max(deadline_s, last_time_s + extension_s)
    return pair.extend_deadline_s(deadline_s)


def check_interruption(stream: Stream) -> Iterator[Violation]:
    """Only a fault or a higher priority ends a served stream, and only the edge's death breaks a connection."""
    pair, request, faults = stream.pair, stream.request, stream.pair.observations.faults
    time_s = request.end_time_s
    recent_outages = faults.select_outages(time_s - RECOVERY_LIMIT_S, time_s + pair.observations.clock_offset_s)
    if request.outcome == "lost":
        # A process that is restarted during a pause may be stopped before it listens.
        is_excused = any(
            kill in recent_outages
            or any(each in recent_outages and each.overlaps(kill.end_time_s, kill.end_time_s) for each in pair.pauses)
            for kill in faults.select_kills(pair.edge)
        )
        description = "the connection was lost"
    elif request.outcome == "ended" and not stream.is_refused:
        is_below_slowdown = any(each.is_slowdown and each in recent_outages for each in pair.upstream_outages)
        is_cut_off = faults.is_cut_off(pair.channel, pair.edge, recent_outages)
        evidence = find_obligation(stream)
        is_below_stop = any(stop in recent_outages for stop in pair.avoidable_stops)
        is_excused = not evidence and (is_cut_off or is_below_slowdown or is_below_stop or pair.is_recovering(time_s))
        is_excused |= request.reason in RESOURCE_REASONS and any(
            each.permits_end and each.start_time_s <= time_s <= each.end_time_s for each in pair.backlogs
        )
        is_excused |= not evidence and request.reason == "capacity" and _may_be_preempted(pair, time_s)
        description = f"{evidence}, but the edge ended the stream" if evidence else "the edge ended the stream"
    else:
        return
    if not is_excused:
        message = f"{description} ({request.reason}: {request.message}); {pair.describe_last_fault(time_s)}"
        yield stream.create_violation(Kind.INTERRUPTION, time_s, message)


def _may_be_preempted(pair: Pair, time_s: float) -> bool:
    """Return whether a higher priority got a new branch around `time_s`, on a sender or trunk of the pair's path."""
    topology, timeline = pair.observations.topology, pair.observations.subscriptions

    def list_resources(subscription: Subscription) -> list[int | tuple[int, int]]:
        sites = topology.nodes[subscription.parent].site, topology.nodes[subscription.child].site
        return [subscription.parent] if sites[0] == sites[1] else [subscription.parent, sites]

    path = timeline.select_upstream(pair.channel, pair.edge, time_s - RECOVERY_LIMIT_S, time_s)
    resources = {resource for subscription in path for resource in list_resources(subscription)}
    return any(
        topology.channels[subscription.channel].priority > topology.channels[pair.channel].priority
        and abs(subscription.grant_time_s - time_s) <= RECOVERY_LIMIT_S
        and not resources.isdisjoint(list_resources(subscription))
        for subscription in timeline.subscriptions
    )


def _compute_resume_deadline_s(pair: Pair, pause: Outage) -> float:
    """While another fault upstream withholds the frames, no record is due until 2 s after the earlier of the two."""
    start_times_s = [
        min(pause.start_time_s, each.start_time_s)
        for each in pair.upstream_outages
        if each is not pause and each.overlaps(pause.end_time_s, pause.end_time_s + _PAUSE_ONSET_S)
    ]
    next_frame_time_s = max(pause.end_time_s, pause.start_time_s + pair.frame_period_s)
    deadline_s = max([next_frame_time_s + RESUME_LIMIT_S, *(each + RECOVERY_LIMIT_S for each in start_times_s)])
    max_deadline_s = max(pause.end_time_s + RESUME_LIMIT_S, pause.start_time_s + RECOVERY_LIMIT_S)
    return min(deadline_s, max_deadline_s) + pair.observations.clock_offset_s


def check_resumption(stream: Stream) -> Iterator[Violation]:
    request = stream.request
    for pause in stream.pair.pauses:
        if not request.start_time_s < pause.end_time_s < request.end_time_s + RESUME_LIMIT_S:
            continue
        if request.after_sequence is None or request.start_time_s < pause.start_time_s:
            is_stale = stream.delays_s > RECOVERY_LIMIT_S + stream.pair.observations.clock_offset_s
            is_stale &= (request.start_time_s < stream.send_times_s) & (stream.send_times_s < pause.end_time_s)
            is_stale &= stream.receive_times_s > pause.start_time_s
            write_end_time_s = np.min(stream.send_times_s[is_stale], initial=np.inf) + _NORMAL_FRAME_PERIOD_S
            is_stale &= stream.send_times_s > min(write_end_time_s, pause.start_time_s + _PAUSE_ONSET_S)
            if is_stale.any():
                message = (
                    f"after its pause the edge emitted {np.count_nonzero(is_stale)} frames "
                    f"that were up to {stream.delays_s[is_stale].max():.3f} s old"
                )
                yield stream.create_violation(Kind.STALE_BACKLOG, pause.end_time_s, message)
        deadline_s = _compute_resume_deadline_s(stream.pair, pause)
        if stream.first_frame_time_s < pause.start_time_s and request.end_time_s > deadline_s:
            times_s = np.append(stream.receive_times_s, [gap.time_s for gap in request.gaps])
            times_s = np.append(times_s, stream.get_idle_keepalive_times_s())
            is_paused_again = any(
                each is not pause and each.overlaps(deadline_s, deadline_s) for each in stream.pair.pauses
            )
            # The end of a pause is recorded after the signal, so a record can precede it.
            first_time_s = max(pause.end_time_s - RESUME_LIMIT_S, pause.start_time_s + _PAUSE_ONSET_S)
            if not is_paused_again and not ((first_time_s < times_s) & (times_s <= deadline_s)).any():
                message = f"no frame, gap marker or end record within {RESUME_LIMIT_S} s of the end of the edge's pause"
                yield stream.create_violation(Kind.STALL, deadline_s, message)
