"""/v1/watch: redirects stay in the site and never loop, and the viewers of a dead edge continue at another one."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from .check_streams import PUBLISHER_SILENCE_S, compute_delays, create_violation
from .record import GAP, Record, Request, Violation
from .timeline import DEADLINE_S, Timeline


def check_redirects(requests: list[Request], timeline: Timeline) -> Iterator[Violation]:
    sites, visited_edges = timeline.network.node_sites, []
    for request, next_request in itertools.pairwise(requests):
        visited_edges = [*visited_edges, request.edge] if request.outcome == "redirected" else []
        if visited_edges and (sites[next_request.edge] != sites[request.edge] or next_request.edge in visited_edges):
            message = f"redirected through {visited_edges} to {next_request.edge}"
            yield create_violation("redirect", request.close_time_s, request, message)


def check_failover(lost: Request, later_requests: list[Request], timeline: Timeline) -> Iterator[Violation]:
    """After the kill of its edge, with no other data fault near it, a viewer is live in time and loses no frame."""
    first_s, deadline_s = lost.close_time_s - DEADLINE_S, lost.close_time_s + DEADLINE_S
    faults = [fault for fault in timeline.data_faults if fault.start_time_s < deadline_s and first_s < fault.end_time_s]
    is_published = timeline.get_longest_silence_s(lost.channel, deadline_s - 0.5, deadline_s) < PUBLISHER_SILENCE_S
    if [fault.processes for fault in faults] != [[lost.edge]] or not is_published:
        return
    live_time_s, gap_count = later_requests[-1].close_time_s, 0
    for request in (request for request in later_requests if len(request.rows)):
        frames, delays_s, _ = compute_delays(request, timeline)
        live_times_s = frames["time_s"][delays_s <= timeline.network.channels[request.channel].delay_bound_s]
        live_time_s = min([live_time_s, *live_times_s[:1]])
        gap_count += int(((request.rows["kind"] == GAP) & (request.rows["time_s"] <= live_time_s)).sum())
    if live_time_s > deadline_s or gap_count:
        message = (
            f"live again {live_time_s - lost.close_time_s:.2f} s after its edge died, with {gap_count} gap markers"
        )
        yield create_violation("viewer_failover", lost.close_time_s, lost, message)


def check_steering(record: Record, timeline: Timeline) -> Iterator[Violation]:
    viewers = defaultdict(list)
    for request in sorted(record.observations.requests, key=lambda request: request.start_time_s):
        if request.steered_viewer is not None:
            viewers[request.steered_viewer].append(request)
    for requests in viewers.values():
        yield from check_redirects(requests, timeline)
        for index, request in enumerate(requests[:-1]):
            if request.outcome == "broken" and len(request.rows):
                yield from check_failover(request, requests[index + 1 :], timeline)
