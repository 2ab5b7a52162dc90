"""Promise 1: an edge that was cut off serves again within DEADLINE_S of the heal."""

import itertools
from collections.abc import Iterator

from .check_streams import PUBLISHER_SILENCE_S, compute_delays, create_violation
from .record import Fault, Record, Request, Violation
from .timeline import DEADLINE_S, EPSILON_S, INFINITY, SIGNAL_LAG_S, Timeline

MIN_JOIN_TIME_S = 1.0  # A first request that is sent closer to the deadline may be answered after it.


def group_retries(requests: list[Request]) -> list[list[Request]]:
    """Return the requests of each viewer at one edge: the first one and its retries."""
    groups: dict[tuple[str, str, float | None], list[list[Request]]] = {}
    for request in sorted(requests, key=lambda request: request.start_time_s):
        candidates = groups.get((request.channel, request.edge, request.previous_close_time_s))
        group = candidates.pop() if candidates else []
        group.append(request)
        groups.setdefault((request.channel, request.edge, request.close_time_s), []).append(group)
    return list(itertools.chain.from_iterable(groups.values()))


def compute_heal_deadline(channel: str, edge: str, heal_s: float, fault: Fault, timeline: Timeline) -> float:
    """Restart the DEADLINE_S only for a cause that begins before they expire and that affects this pair."""
    periods_s = [(other.start_time_s, other.start_time_s) for other in timeline.get_upstream_faults(channel, edge)]
    # The publisher's own absences count. A connection that the origin rejects is no absence.
    connections = [each for each in timeline.publications[channel].connections if not each.is_backup]
    close_times_s = [-INFINITY, *(connection.close_time_s for connection in connections)]
    start_times_s = [*(connection.start_time_s for connection in connections), INFINITY]
    absences_s = zip(close_times_s, start_times_s, strict=True)
    periods_s += [(start_s, end_s) for start_s, end_s in absences_s if end_s - start_s > PUBLISHER_SILENCE_S]
    # A restarted node refuses service until there is a planner majority.
    kills = [
        (name, fault)
        for name, time_s in timeline.heal_times_s[fault].items()
        if fault.action == "kill" and time_s == heal_s
    ]
    for name in (edge, *timeline.network.channels[channel].origins):
        kills += [(name, kill) for kill in timeline.list_faults(name, "kill")]
    periods_s += [(timeline.heal_times_s[kill][name], timeline.find_majority_time(name, kill)) for name, kill in kills]
    deadline_s = heal_s + DEADLINE_S
    for start_s, end_s in sorted(periods_s):
        if start_s <= deadline_s:
            deadline_s = max(deadline_s, end_s + DEADLINE_S)
    return deadline_s


def find_service_time(request: Request, heal_s: float, timeline: Timeline) -> float | None:
    """Return when the first frame arrived.

    In a stream from before the heal, it must be live and sent after the heal. A later stream that the edge ends
    without such a frame does not count either.
    """
    if not len(request.rows):
        return None
    frames, delays_s, _ = compute_delays(request, timeline)
    bound_s = timeline.network.channels[request.channel].delay_bound_s
    is_live = (frames["time_s"] - delays_s > heal_s) & (delays_s <= bound_s)
    if request.rows["time_s"][0] < heal_s - SIGNAL_LAG_S or (request.outcome != "left" and not is_live.any()):
        frames = frames[is_live]
    return frames["time_s"][0] if len(frames) else None


def compute_keyframe_deadline(request: Request, heal_deadline_s: float, timeline: Timeline) -> float:
    """`start=keyframe` may wait, or get `no_keyframe`, until the publisher connection's first keyframe is due."""
    if not (request.is_keyframe_start and (len(request.rows) or request.error.get("reason") == "no_keyframe")):
        return heal_deadline_s
    send_time_s = timeline.select_keyframe_times(request.channel, heal_deadline_s).min(initial=INFINITY)
    return max(heal_deadline_s, send_time_s + timeline.network.channels[request.channel].delay_bound_s)


def check_heal(requests: list[Request], heal_s: float, fault: Fault, timeline: Timeline) -> Iterator[Violation]:
    """A viewer that waits or retries is served by the deadline, plus its own last retry interval."""
    channel, edge = requests[0].channel, requests[0].edge
    deadline_s = compute_heal_deadline(channel, edge, heal_s, fault, timeline)
    if min(requests[0].start_time_s + MIN_JOIN_TIME_S, requests[0].close_time_s) > deadline_s:
        return
    if any(timeline.sample_cut_off(channel, edge, heal_s + EPSILON_S, deadline_s)):
        return  # The next heal has its own deadline.
    for request in requests:
        if request.close_time_s <= heal_s:
            continue
        if request.behavior == "slow" and request.status == 200:
            return  # Its receive times do not show when it was served.
        service_time_s = find_service_time(request, heal_s, timeline)
        time_s = service_time_s or request.close_time_s
        retry_time_s = max(request.previous_close_time_s or request.start_time_s, deadline_s - DEADLINE_S)
        limit_s = compute_keyframe_deadline(request, deadline_s, timeline) - heal_s
        if time_s - max(0.0, request.start_time_s - retry_time_s) > heal_s + limit_s:
            outcome = "served" if service_time_s else f"not served ({request.outcome} {request.error})"
            message = f"{outcome} {time_s - heal_s:.2f} s after the heal; the limit is {limit_s:.2f} s"
            if any(start_s < time_s and heal_s < end_s for start_s, end_s in timeline.outages):
                message += "; there was no planner majority"
            yield create_violation("slow_heal", time_s, request, message)
            return
        if service_time_s:
            return


def check_heals(record: Record, timeline: Timeline) -> Iterator[Violation]:
    heals = timeline.list_heals()
    for requests in group_retries(record.observations.requests):
        channel, edge = requests[0].channel, requests[0].edge
        for heal_s, fault in heals:
            if (
                heal_s < requests[-1].close_time_s
                and timeline.is_cut_off(channel, edge, heal_s)
                and not timeline.is_cut_off(channel, edge, heal_s + EPSILON_S)
            ):
                yield from check_heal(requests, heal_s, fault, timeline)
