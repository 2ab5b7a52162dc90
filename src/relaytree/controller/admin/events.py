"""Audience events as operators write and read them."""

import math
from collections.abc import Mapping, Set
from datetime import UTC, datetime
from typing import Annotated

import msgspec
from msgspec.structs import replace

from relaytree.controller.admin import names
from relaytree.model.directives import EVENT_LEAD_TIME_S, AudienceEvent, Directives
from relaytree.model.errors import InputError
from relaytree.model.topology import Topology

MAX_EVENT_COUNT = 1000
MAX_EVENT_NAME_LENGTH = 200
_MAX_EVENT_SET_COUNT = 16  # Each set takes one estimate. Beyond this, consecutive sets count as simultaneous.

ZonedTime = Annotated[datetime, msgspec.Meta(tz=True)]


class EventRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    channel: str
    viewer_count: Annotated[int, msgspec.Meta(ge=1, le=1_000_000_000)]
    start_time: ZonedTime
    end_time: ZonedTime
    # The audience is on these edges and on every edge of these sites. With neither, it is on every edge.
    edges: list[str] = []
    sites: list[str] = []


class EventSummary(msgspec.Struct, frozen=True):
    name: str
    channel: str
    viewer_count: int
    edge_count: int
    start_time: datetime
    end_time: datetime
    unconfirmed_edge_count: int  # Those of `edge_count` whose capacity is not guaranteed.


def create_event(topology: Topology, name: str, request: EventRequest, now_s: float) -> AudienceEvent:
    start_time_s, end_time_s = request.start_time.timestamp(), request.end_time.timestamp()
    if end_time_s <= max(start_time_s, now_s) or not 1970 < request.start_time.year <= request.end_time.year < 9999:
        raise InputError(f"end_time is {request.end_time}; expected a future time after {request.start_time}")
    if len(name) > MAX_EVENT_NAME_LENGTH:
        raise InputError(f"the event's name has {len(name)} characters; the limit is {MAX_EVENT_NAME_LENGTH}")
    edges = {names.find_edge(topology, edge) for edge in dict.fromkeys(request.edges)}
    site_names = dict.fromkeys(request.sites)
    edges.update(edge for site in site_names for edge in names.find_site_edges(topology, site))
    channel, sorted_edges = names.find_channel(topology, request.channel), sorted(edges) or names.list_edges(topology)
    sites = tuple(sorted({names.find_site(topology, site) for site in site_names})) if edges else None
    return AudienceEvent(name, channel, tuple(sorted_edges), request.viewer_count, start_time_s, end_time_s, sites)


def create_running_event(event: AudienceEvent) -> AudienceEvent:
    return replace(event, start_time_s=-math.inf, end_time_s=math.inf)


def find_covering_event(directives: Directives, event: AudienceEvent) -> AudienceEvent:
    """Return the saved event that `event` replaces, if it covers its channel and period, else one without edges."""
    for other in directives.events:
        is_covering = other.start_time_s <= event.start_time_s <= event.end_time_s <= other.end_time_s
        if is_covering and (other.name, other.channel) == (event.name, event.channel):
            return other
    return replace(event, edges=())


def list_other_events(directives: Directives, event: AudienceEvent, now_s: float) -> list[AudienceEvent]:
    """Return the confirmed part of every other pending event as running, because viewers may stay after its end."""
    return list_confirmed_parts(
        [other for other in directives.events if other.name != event.name and other.end_time_s > now_s]
    )


def list_confirmed_parts(events: list[AudienceEvent]) -> list[AudienceEvent]:
    """Return `events` as running, with only their confirmed edges."""
    return [
        replace(create_running_event(event), edges=tuple(edges), unconfirmed_edges=())
        for event in events
        if (edges := event.list_confirmed_edges())
    ]


def list_simultaneous_events(directives: Directives, event: AudienceEvent, now_s: float) -> list[list[AudienceEvent]]:
    """Return the maximal sets of other events whose reservations coincide with each other and with that of `event`.

    The events of the result are running. There is at least one set, which may be empty.
    """
    periods_s = {
        other: (
            max(other.start_time_s, event.start_time_s) - EVENT_LEAD_TIME_S,
            min(other.end_time_s, event.end_time_s),
        )
        for other in directives.events
        if other.name != event.name
    }
    event_sets: list[list[AudienceEvent]] = [[]]
    for time_s in sorted({max(start_s, now_s) for start_s, _ in periods_s.values()}):
        events = [other for other, (start_s, end_s) in periods_s.items() if start_s <= time_s < end_s]
        if set(events) >= set(event_sets[-1]):
            event_sets[-1] = events
        elif not set(events) <= set(event_sets[-1]):
            event_sets.append(events)
    step = math.ceil(len(event_sets) / _MAX_EVENT_SET_COUNT)
    return [
        list(dict.fromkeys(create_running_event(other) for each in event_sets[start : start + step] for other in each))
        for start in range(0, len(event_sets), step)
    ]


def add_new_edges(directives: Directives, old_topology: Topology, topology: Topology) -> Directives:
    """Give each event the edges that `topology` adds to its sites, as unconfirmed, and drop those that it removes."""
    edges = set(names.list_edges(topology))
    new_edges = edges.difference(names.list_edges(old_topology))

    def update_edges(event: AudienceEvent) -> AudienceEvent:
        added_edges = {edge for edge in new_edges if event.sites is None or topology.nodes[edge].site in event.sites}
        return replace(
            event,
            edges=tuple(sorted(edges.intersection(event.edges) | added_edges)),
            unconfirmed_edges=tuple(sorted(edges.intersection(event.unconfirmed_edges) | added_edges)),
        )

    return replace(directives, events=tuple(map(update_edges, directives.events)))


def add_event(directives: Directives, event: AudienceEvent, now_s: float) -> Directives:
    """Replace the event of the same name, and drop those that have ended."""
    events = [other for other in directives.events if other.name != event.name and other.end_time_s > now_s]
    if len(events) >= MAX_EVENT_COUNT:
        raise InputError(f"{len(events)} events are scheduled, which is the limit")
    return msgspec.structs.replace(directives, events=(*events, event))


def replace_events(directives: Directives, replacements: Mapping[AudienceEvent, AudienceEvent]) -> Directives:
    return replace(directives, events=tuple(replacements.get(event, event) for event in directives.events))


def remove_event(directives: Directives, name: str) -> Directives:
    events = tuple(event for event in directives.events if event.name != name)
    if len(events) == len(directives.events):
        raise InputError(f"no event is called {name!r}")
    return msgspec.structs.replace(directives, events=events)


def summarize_event(
    topology: Topology, event: AudienceEvent, preempted_pairs: Set[tuple[int, int]] = frozenset()
) -> EventSummary:
    """`preempted_pairs` is `Directives.preempted_event_pairs`."""
    confirmed_count = sum((event.channel, edge) not in preempted_pairs for edge in event.list_confirmed_edges())
    return EventSummary(
        name=event.name,
        channel=topology.channels[event.channel].name,
        viewer_count=event.viewer_count,
        edge_count=len(event.edges),
        start_time=datetime.fromtimestamp(event.start_time_s, UTC),
        end_time=datetime.fromtimestamp(event.end_time_s, UTC),
        unconfirmed_edge_count=len(event.edges) - confirmed_count,
    )
