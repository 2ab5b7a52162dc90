"""Promises 1 and 2: order, gaps, stalls, delay and refusals, as publishers and viewers saw them."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from .record import END, FRAME, GAP, KEEPALIVE, SLOWDOWN_ACTIONS, Fault, Record, Request, Violation
from .reserved_paths import has_reserved_path, is_on_reserved_path
from .timeline import DEADLINE_S, SIGNAL_LAG_S, Timeline
from .workload import SLOW_READER_PAUSE_S

REPLAY_BUFFER_S = 3.0
RESUME_DEADLINE_S = 0.5
PUBLISHER_SILENCE_S = 0.2
FRAME_JITTER_S = 0.05
MAX_RELAY_STALL_S = 0.3
JOIN_HORIZON_S = 20.0
MAX_REFUSED_JOIN_SHARE = 0.035


def create_violation(kind: str, time_s: float, request: Request, message: str) -> Violation:
    start = f"after={request.after}" if request.after else "keyframe" if request.is_keyframe_start else "live"
    age_s = time_s - request.start_time_s
    return Violation(kind, time_s, f"{request.channel} at {request.edge} ({start}, open {age_s:.2f} s): {message}")


def check_order(request: Request, timeline: Timeline) -> Iterator[Violation]:
    rows = request.rows[request.rows["kind"] <= GAP]
    if not len(rows):
        return
    last_sequences = np.where(rows["kind"] == GAP, rows["number"], rows["sequence"])
    expected = np.r_[rows["sequence"][0] if request.after is None else request.after + 1, last_sequences[:-1] + 1]
    for index in np.flatnonzero((rows["sequence"] != expected) | (last_sequences < rows["sequence"]))[:1]:
        message = f"sequence {rows['sequence'][index]}, expected {expected[index]}"
        yield create_violation("order", rows["time_s"][index], request, message)
    frames = rows[rows["kind"] == FRAME]
    sent = timeline.publications[request.channel].rows[frames["number"]]
    for frame in frames[(frames["checksum"] != sent["checksum"]) | (frames["flags"] != sent["flags"])][:1]:
        yield create_violation("payload", frame["time_s"], request, f"frame {frame['number']} was changed")
    if request.is_keyframe_start and not (rows[0]["kind"] == FRAME and rows[0]["flags"] & 1):
        yield create_violation("keyframe_start", rows[0]["time_s"], request, "the first record is not a keyframe")


def check_gaps(request: Request, timeline: Timeline) -> Iterator[Violation]:
    channel, rows = request.channel, request.rows[request.rows["kind"] <= GAP]
    changes_s = timeline.list_origin_changes(channel)
    windows_s = timeline.list_recovery_windows(channel, request.edge)
    windows_s += [(f.start_time_s, f.end_time_s + DEADLINE_S) for f in timeline.list_faults(request.edge, "slow")]
    resume_times_s = [pause.end_time_s for pause in timeline.list_faults(request.edge, "pause")]
    for index in np.flatnonzero(rows["kind"] == GAP):
        time_s, first, last = rows[index][["time_s", "sequence", "number"]].item()
        previous_time_s = timeline.get_send_time_s(channel, first, "before")
        next_time_s = timeline.get_send_time_s(channel, last + 1, "after")
        # Only the marker for the skipped numbers is exempt, and each restart or failover has one.
        is_skip = last - first >= len(timeline.publications[channel].rows)
        causes_s = [each for each in changes_s if previous_time_s < each[1] and each[0] < max(next_time_s, time_s)]
        if is_skip and causes_s:
            changes_s.remove(causes_s[0])
            continue
        # A slow reader's receive time is only an upper bound of the time at which the edge wrote the marker.
        earliest_time_s = previous_time_s if request.behavior == "slow" else time_s
        is_exempt = not is_skip and (
            any(start_s <= time_s and earliest_time_s <= end_s for start_s, end_s in windows_s)
            or any(
                earliest_time_s - DEADLINE_S <= end_s <= time_s + SIGNAL_LAG_S and previous_time_s < end_s
                for end_s in resume_times_s
            )
            or (index == 0 and request.after is not None and request.start_time_s - previous_time_s > REPLAY_BUFFER_S)
        )
        if not is_exempt:
            message = f"gap of {last - first + 1} frames, the first sent {time_s - previous_time_s:.2f} s ago"
            yield create_violation("gap", time_s, request, message)


def compute_delays(request: Request, timeline: Timeline) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the frames, their delays, and which of them were cached when a requested replay began."""
    frames = request.rows[request.rows["kind"] == FRAME]
    send_times_s = timeline.publications[request.channel].rows["time_s"][frames["number"]]
    is_replay = request.after is not None or request.is_keyframe_start
    return frames, frames["time_s"] - send_times_s, is_replay & (send_times_s < request.rows["time_s"][0])


def needs_absent_failover(request: Request, timeline: Timeline) -> bool:
    """Return whether only the inactive origin had a publisher, while no planner could reserve a path from it."""
    channel, start_s, end_s = request.channel, request.close_time_s - DEADLINE_S, request.close_time_s
    silence_s = timeline.get_longest_silence_s(channel, start_s, end_s, timeline.get_active_origin(channel, start_s))
    has_backup = silence_s > timeline.get_longest_silence_s(channel, start_s, end_s) + PUBLISHER_SILENCE_S
    return request.error.get("reason") == "no_publisher" and has_backup and timeline.has_outage(start_s, end_s)


def select_idle_times(request: Request, timeline: Timeline) -> list[float]:
    """Return the times of the truthful keepalives: there was no publisher, and the edge was not cut off."""
    return [
        time_s
        for time_s in request.rows["time_s"][request.rows["kind"] == KEEPALIVE]
        if timeline.get_longest_silence_s(request.channel, time_s - 0.6, time_s) > PUBLISHER_SILENCE_S
        and not timeline.is_cut_off_throughout(request.channel, request.edge, time_s - 0.4, time_s)
    ]


def compute_stall_deadline(request: Request, timeline: Timeline, send_time_s: float, time_s: float) -> float:
    """Return the deadline after a live frame that arrived at `time_s`. Later faults do not extend a stall."""
    bound_s = timeline.network.channels[request.channel].delay_bound_s
    starts_s = [fault.start_time_s for fault in timeline.get_upstream_faults(request.channel, request.edge)]
    if causes_s := [start_s for start_s in starts_s if send_time_s < start_s <= time_s + bound_s]:
        cause_s = max(causes_s[:1] + [start_s for start_s in causes_s if start_s <= time_s + FRAME_JITTER_S])
    else:
        cause_s = max((start_s for start_s in starts_s if time_s - 1 < start_s <= time_s), default=time_s)
    deadline_s = cause_s + DEADLINE_S
    for pause in timeline.list_faults(request.edge, "pause"):
        if pause.start_time_s <= deadline_s and time_s <= pause.end_time_s:
            deadline_s = max(deadline_s, pause.end_time_s + RESUME_DEADLINE_S)
    return timeline.extend_deadline(request.edge, deadline_s)


def check_stalls(request: Request, timeline: Timeline) -> Iterator[Violation]:
    frames, delays_s, _ = compute_delays(request, timeline)
    is_live = delays_s <= timeline.network.channels[request.channel].delay_bound_s
    other_times_s = [request.rows["time_s"][0], *select_idle_times(request, timeline), request.close_time_s]
    times_s = np.r_[frames["time_s"][is_live], other_times_s]
    send_times_s = np.r_[(frames["time_s"] - delays_s)[is_live], other_times_s]
    order = np.argsort(times_s, kind="stable")
    times_s, send_times_s = times_s[order], send_times_s[order]
    for index in np.flatnonzero(np.diff(times_s) > 1.0):
        begin_s, end_s = times_s[index], times_s[index + 1]
        if end_s > (deadline_s := compute_stall_deadline(request, timeline, send_times_s[index], begin_s)):
            message = f"no live frame or end for {end_s - begin_s:.3f} s, {end_s - deadline_s:.3f} s past the deadline"
            yield create_violation("stall", deadline_s, request, message)


def compute_resume_deadline(request: Request, timeline: Timeline, pause: Fault) -> float:
    """While another fault upstream withholds the frames, no gap or end is due before the first fault's DEADLINE_S."""
    deadline_s = pause.end_time_s + RESUME_DEADLINE_S
    starts_s = [
        fault.start_time_s
        for fault in timeline.get_upstream_faults(request.channel, request.edge)
        if fault is not pause
        and pause.end_time_s - DEADLINE_S < fault.start_time_s < pause.end_time_s + SIGNAL_LAG_S
        and pause.end_time_s < fault.end_time_s
    ]
    return max(deadline_s, min(pause.start_time_s, *starts_s) + DEADLINE_S) if starts_s else deadline_s


def check_pauses(request: Request, timeline: Timeline) -> Iterator[Violation]:
    """After a pause of any duration, the edge reports by `compute_resume_deadline` and emits no stale frame."""
    frames, delays_s, is_cached = compute_delays(request, timeline)
    for pause in timeline.list_faults(request.edge, "pause"):
        deadline_s = compute_resume_deadline(request, timeline, pause)
        if request.rows["time_s"][0] < pause.start_time_s and deadline_s < request.close_time_s:
            times_s = np.r_[
                request.rows["time_s"][request.rows["kind"] < KEEPALIVE], select_idle_times(request, timeline)
            ]
            if not ((pause.end_time_s - SIGNAL_LAG_S < times_s) & (times_s <= deadline_s)).any():
                message = f"no frame, gap marker or end within {deadline_s - pause.end_time_s:.2f} s of resuming"
                yield create_violation("stall", deadline_s, request, message)
        is_stale = ~is_cached & (delays_s > DEADLINE_S) & (frames["time_s"] > pause.start_time_s)
        is_stale &= frames["time_s"] - delays_s < pause.end_time_s
        for index in np.flatnonzero(is_stale)[:1]:
            message = f"a frame was {delays_s[index]:.2f} s old after the pause"
            yield create_violation("stale_backlog", frames["time_s"][index], request, message)


def check_answer_time(request: Request, timeline: Timeline) -> Iterator[Violation]:
    """A live frame, a refusal or `end` is due DEADLINE_S after the request, redirects and replay included."""
    channel, edge, answer_time_s = request.channel, request.edge, request.close_time_s
    start_time_s = request.start_time_s - request.redirect_duration_s
    # The edge that redirected the request may have been stopped itself.
    if any(fault.action in ("pause", "slow") for fault in select_site_faults(request, start_time_s, timeline)):
        start_time_s = request.start_time_s
    for pause in timeline.list_faults(edge, "pause"):
        if pause.start_time_s <= start_time_s + DEADLINE_S:
            start_time_s = max(start_time_s, pause.end_time_s)
    deadline_s = timeline.extend_deadline(edge, start_time_s + DEADLINE_S)
    if len(request.rows):
        frames, delays_s, _ = compute_delays(request, timeline)
        # A fault that begins after the request has its own deadline for live frames, which `check_stalls` applies.
        if not any(start_time_s < start_s < deadline_s for start_s, _ in timeline.list_recovery_windows(channel, edge)):
            frames = frames[delays_s <= timeline.network.channels[channel].delay_bound_s]
        answer_time_s = min([answer_time_s, *frames["time_s"][:1], *select_idle_times(request, timeline)[:1]])
    if answer_time_s > deadline_s:
        message = f"status {request.status} after {request.redirect_duration_s:.2f} s of redirects, {request.error}"
        yield create_violation("slow_answer", answer_time_s, request, message)


def select_site_faults(request: Request, start_time_s: float, timeline: Timeline) -> Iterator[Fault]:
    """Yield the faults in the edge's site that were active between `start_time_s` and the request."""
    sites = timeline.network.node_sites
    for fault in timeline.data_faults:
        is_active = fault.start_time_s <= request.start_time_s and start_time_s <= fault.end_time_s
        if is_active and sites[request.edge] in map(sites.get, fault.processes):
            yield fault


def check_outcome(request: Request, timeline: Timeline) -> Iterator[Violation]:
    """Check that a fault explains an `end` record or a broken connection, and that status 200 was truthful."""
    channel, time_s = request.channel, request.close_time_s
    frame_times_s = request.rows["time_s"][request.rows["kind"] == FRAME]
    answer_time_s = min([time_s, *frame_times_s[:1], *select_idle_times(request, timeline)[:1]])
    if request.outcome == "broken":
        # A restarted edge may refuse connections until it listens, but must not break one that it has answered.
        kills = timeline.list_faults(request.edge, "kill")
        latest_time_s = time_s - DEADLINE_S if request.status is None else request.start_time_s
        if not any(
            kill.start_time_s <= time_s and latest_time_s <= timeline.heal_times_s[kill][request.edge] for kill in kills
        ):
            yield create_violation("interruption", time_s, request, f"broken connection: {request.error}")
    if request.outcome == "ended" and not (
        (timeline.has_upstream_fault(channel, request.edge, time_s) and needs_absent_planner(request, timeline))
        or needs_absent_failover(request, timeline)
        or any(timeline.sample_cut_off(channel, request.edge, max(request.start_time_s, time_s - DEADLINE_S), time_s))
    ):
        yield create_violation("interruption", time_s, request, f"end although a path remained: {request.error}")
    if request.outcome == "ended" and not request.error.get("reason"):
        yield create_violation("wrong_answer", time_s, request, f"end without a reason: {request.error}")
    if len(request.rows):
        if timeline.is_cut_off_throughout(channel, request.edge, request.start_time_s - DEADLINE_S, answer_time_s):
            yield create_violation("wrong_answer", answer_time_s, request, "status 200 from an edge that is cut off")
        if timeline.get_longest_silence_s(channel, request.start_time_s - 0.5, answer_time_s) > 0.5 and not any(
            connection.start_time_s <= answer_time_s and request.start_time_s - 0.5 <= connection.close_time_s
            for connection in timeline.publications[channel].connections
        ):
            yield create_violation("wrong_answer", answer_time_s, request, "status 200 without a publisher")


def check_relay_repair(request: Request, timeline: Timeline) -> Iterator[Violation]:
    """The kill of one edge, with no other data fault near it, costs the other edges no frame and a short stall."""
    loss_times_s = request.rows["time_s"][1:][np.isin(request.rows["kind"][1:], (GAP, END))]
    for kill in timeline.get_upstream_faults(request.channel, request.edge):
        start_s, end_s = kill.start_time_s, kill.start_time_s + DEADLINE_S
        if kill.action != "kill" or kill.target not in ("edge", "relay:busiest") or request.edge in kill.processes:
            continue
        nearby_count = sum(f.start_time_s < end_s and f.end_time_s > start_s - DEADLINE_S for f in timeline.data_faults)
        for time_s in loss_times_s[(loss_times_s > start_s) & (loss_times_s < end_s) & (nearby_count == 1)][:1]:
            message = f"frames were lost after the kill of {kill.processes[0]}; {request.error}"
            yield create_violation("relay_repair", time_s, request, message)
        times_s = request.rows["time_s"][np.isin(request.rows["kind"], (FRAME, END, KEEPALIVE))]
        stalls_s = np.diff(times_s) * (times_s[1:] > start_s) * (times_s[:-1] < end_s)
        is_published = timeline.get_longest_silence_s(request.channel, start_s - 1, end_s) < PUBLISHER_SILENCE_S
        if nearby_count == 1 and is_published and stalls_s.max(initial=0) > MAX_RELAY_STALL_S:
            message = f"no frame for {stalls_s.max():.3f} s after the kill of {kill.processes[0]}"
            yield create_violation("relay_stall", times_s[stalls_s.argmax()], request, message)


def select_changed_faults(timeline: Timeline, start_time_s: float, end_time_s: float) -> list[Fault]:
    """Return the faults of nodes and trunks that began or healed within the interval."""
    changes = [(fault.start_time_s, fault) for fault in timeline.data_faults] + timeline.list_heals()
    return list({fault for time_s, fault in changes if start_time_s <= time_s <= end_time_s})


def classify_refusal(request: Request, timeline: Timeline) -> str | None:
    """Return what excuses the refusal. Every request of the workload is assumed to be feasible."""
    channel, start_time_s, time_s = request.channel, request.start_time_s, request.close_time_s
    reason = request.error.get("reason")
    # `check_heals` has the deadline after a cut-off.
    if any(timeline.sample_cut_off(channel, request.edge, min(start_time_s, time_s - DEADLINE_S), time_s)):
        return "cut_off"
    is_open = any(
        each.start_time_s <= time_s <= each.close_time_s for each in timeline.publications[channel].connections
    )
    if reason == "no_publisher" and (
        not is_open or timeline.get_longest_silence_s(channel, start_time_s - 0.4, time_s) > PUBLISHER_SILENCE_S
    ):
        return "no_publisher"
    if reason == "no_keyframe":
        send_times_s = timeline.select_keyframe_times(channel, time_s)
        if not ((time_s - REPLAY_BUFFER_S < send_times_s) & (send_times_s < time_s - 0.4)).any():
            return "no_keyframe"
    faults = select_changed_faults(timeline, time_s - DEADLINE_S, time_s)
    if any(is_on_join_path(request, timeline, fault) for fault in faults):
        return "within_2_s_of_fault_or_heal"
    if (
        reason == "capacity"
        and timeline.has_outage(time_s - DEADLINE_S, time_s)
        and needs_reservation(request, timeline)
    ):
        return "no_join_headroom"
    return "no_planner_majority" if needs_absent_planner(request, timeline) else None


def is_on_join_path(request: Request, timeline: Timeline, fault: Fault) -> bool:
    """A join follows the channel's path into the site. If there is none yet, it can take any reserved path."""
    channel, sites = request.channel, timeline.network.node_sites
    site_edges = [edge for edge in timeline.network.edges if sites[edge] == sites[request.edge]]
    if any(fault in timeline.get_upstream_faults(channel, edge) for edge in site_edges):
        return True
    return not any(
        grant_time_s < fault.start_time_s <= close_time_s
        for edge in site_edges
        for _, grant_time_s, close_time_s in timeline.subscriptions.get((channel, edge), [])
    ) and is_on_reserved_path(request.edge, timeline, fault)


def needs_reservation(request: Request, timeline: Timeline) -> bool:
    """Return False if the edge already received, and had buffered, all that the request asks for."""
    is_replay = request.after is not None or request.is_keyframe_start
    return not any(
        grant_time_s < request.start_time_s - REPLAY_BUFFER_S * is_replay and request.close_time_s < close_time_s
        for _, grant_time_s, close_time_s in timeline.subscriptions.get((request.channel, request.edge), [])
    )


def check_join_headroom(record: Record, timeline: Timeline) -> Iterator[Violation]:
    """Reservations cover 20 s of forecast joins. A forecast is a distribution, so a few joins may exceed it."""
    for start_s, end_s in timeline.outages:
        joins = [
            request
            for request in record.observations.requests
            if start_s < request.start_time_s < min(end_s, start_s + JOIN_HORIZON_S) - DEADLINE_S
            and request.outcome != "redirected"
            and not request.is_retry
        ]
        count = sum(
            join.outcome == "refused" and classify_refusal(join, timeline) == "no_join_headroom" for join in joins
        )
        if count > 1 + MAX_REFUSED_JOIN_SHARE * len(joins):
            yield Violation("join_headroom", start_s, f"{count} of {len(joins)} joins without planners got `capacity`")


def needs_absent_planner(request: Request, timeline: Timeline) -> bool:
    """The failure of a leader leaves a majority, so it excuses only a restarted node's `not_ready`."""
    time_s = request.close_time_s
    is_starting = request.error.get("reason") == "not_ready"
    for begin_s, end_s in timeline.list_planner_absences() if is_starting else timeline.outages:
        if begin_s <= time_s <= end_s + DEADLINE_S:
            # Running nodes keep joining within their headroom, also around one failed edge.
            # A healed fault excuses nothing, but a restarted node still waits for the majority.
            faults = select_changed_faults(timeline, begin_s - DEADLINE_S, time_s)
            # The first frame after a heal takes up to the delay bound.
            heal_s = time_s - timeline.network.channels[request.channel].delay_bound_s
            faults = [fault for fault in faults if fault.action == "kill" or heal_s <= fault.end_time_s]
            endpoints = {request.edge, *timeline.network.channels[request.channel].origins}
            is_restarted = any(fault.action == "kill" and endpoints.intersection(fault.processes) for fault in faults)
            join_faults = [fault for fault in faults if is_on_join_path(request, timeline, fault)]
            faults = [
                each for each in faults if each in join_faults or is_on_reserved_path(request.edge, timeline, each)
            ]
            needs_plan = len(faults) > 1 or any(len(fault.processes) != 1 for fault in faults)
            is_affected = request.outcome == "ended" or bool(join_faults)
            needs_plan = needs_plan and is_affected and not has_reserved_path(request, timeline, faults)
            if (request.error.get("reason") == "delay" and faults) or is_restarted or needs_plan:
                return True
    return needs_absent_failover(request, timeline)


def check_refusal(request: Request, timeline: Timeline) -> Iterator[Violation]:
    reason, message = request.error.get("reason"), request.error.get("message", "")
    has_values = reason not in ("capacity", "delay") or any(word[0].isdigit() for word in message.split())
    if request.status != 503 or not reason or not message or not has_values:
        yield create_violation("wrong_answer", request.close_time_s, request, f"{request.status} {request.error}")
    elif classify_refusal(request, timeline) is None:
        yield create_violation("feasible_refusal", request.close_time_s, request, f"{reason}: {message}")


def check_slow_reader(request: Request, timeline: Timeline) -> Iterator[Violation]:
    has_resumed = request.close_time_s - request.start_time_s > SLOW_READER_PAUSE_S + DEADLINE_S
    kills = timeline.list_faults(request.edge, "kill")
    is_killed = any(request.start_time_s - SIGNAL_LAG_S < kill.start_time_s < request.close_time_s for kill in kills)
    if request.outcome != "ended" and (has_resumed or request.outcome == "broken") and not is_killed:
        message = f"no end record after {SLOW_READER_PAUSE_S} s without reading: {request.outcome} {request.error}"
        yield create_violation("slow_reader", request.close_time_s, request, message)


def compute_pair_delays(record: Record, timeline: Timeline) -> Iterator[tuple[str, Request, float, float, int]]:
    """Yield (kind, request, p99 delay, arrival time of that frame, frame count) for frames and for keyframes."""
    parts = defaultdict(list)
    for request in record.observations.requests:
        if len(request.rows) and request.behavior != "slow":
            parts[request.channel, request.edge].append((request, *compute_delays(request, timeline)))
    for (channel, edge), pair_parts in parts.items():
        requests, *columns = zip(*pair_parts, strict=True)
        frames, delays_s, is_exempt = map(np.concatenate, columns)
        slow_windows_s = [
            (fault.start_time_s, fault.end_time_s + DEADLINE_S)
            for fault in timeline.get_upstream_faults(channel, edge)
            if fault.action in SLOWDOWN_ACTIONS and timeline.is_cut_off(channel, edge, fault.start_time_s)
        ]
        for start_s, end_s in timeline.list_recovery_windows(channel, edge) + slow_windows_s:
            is_exempt |= (frames["time_s"] >= start_s) & (frames["time_s"] <= end_s)
        for kind, is_counted in (("delay", ~is_exempt), ("keyframe_delay", ~is_exempt & (frames["flags"] == 1))):
            if count := int(is_counted.sum()):
                index = np.flatnonzero(is_counted)[np.argsort(delays_s[is_counted])[int(np.ceil(count * 0.99)) - 1]]
                time_s = frames["time_s"][index]
                request = max((r for r in requests if r.start_time_s <= time_s), key=lambda r: r.start_time_s)
                yield kind, request, delays_s[index], time_s, count


def check_publishers(timeline: Timeline) -> Iterator[Violation]:
    for channel, publication in timeline.publications.items():
        for connection in publication.connections:
            origin = timeline.network.channels[channel].origins[connection.is_backup]
            windows_s = [
                (kill.start_time_s, timeline.find_majority_time(origin, kill) + DEADLINE_S)
                for kill in timeline.list_faults(origin, "kill")
            ]
            time_s = connection.close_time_s
            if connection.error and not any(start_s <= time_s <= end_s for start_s, end_s in windows_s):
                yield Violation("publisher", time_s, f"{channel}: {connection.error}")
    for channel, numbering in timeline.numberings.items():
        sent = timeline.publications[channel].rows[numbering["number"]]
        publication, sequence_steps = timeline.publications[channel], np.diff(numbering["sequence"])
        # The frames for a channel's two origins are interleaved, and a backup may begin with an earlier keyframe.
        ranks = np.argsort(np.argsort(publication.rows["connection"], kind="stable"))[numbering["number"]]
        is_backup = np.array([connection.is_backup for connection in publication.connections])[sent["connection"]]
        is_wrong = (sequence_steps <= 0) | ((np.diff(numbering["number"]) <= 0) & ~np.diff(is_backup))
        is_wrong |= (np.diff(sent["connection"]) == 0) & (sequence_steps != np.diff(ranks))
        for index in np.flatnonzero(is_wrong)[:1]:
            message = f"{channel}: (sequence, frame number) {numbering[index]} precedes {numbering[index + 1]}"
            yield Violation("numbering", sent["time_s"][index], message)


def check_streams(record: Record, timeline: Timeline) -> Iterator[Violation]:
    yield from check_publishers(timeline)
    yield from check_join_headroom(record, timeline)
    for request in record.observations.requests:
        yield from check_order(request, timeline)
        yield from check_gaps(request, timeline)
        if request.behavior == "slow" and request.status == 200:
            yield from check_slow_reader(request, timeline)
            continue
        yield from check_answer_time(request, timeline)
        yield from check_outcome(request, timeline)
        if request.outcome == "refused":
            yield from check_refusal(request, timeline)
        if len(request.rows):
            yield from check_stalls(request, timeline)
            yield from check_pauses(request, timeline)
            yield from check_relay_repair(request, timeline)
    for kind, request, delay_s, time_s, count in compute_pair_delays(record, timeline):
        if delay_s >= record.network.channels[request.channel].delay_bound_s:
            yield create_violation(kind, time_s, request, f"the pair's p99 is {delay_s:.3f} s over {count} frames")
