"""Searching the timeline by time, channel, site and node."""

import asyncio
import heapq
import math
import re
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import chain
from typing import Annotated

import msgspec

from relaytree.controller.admin.names import find_site, format_name_list
from relaytree.controller.admin.problems import ProblemKind, ProblemTable
from relaytree.controller.admin.timeline.drain_periods import list_drain_periods
from relaytree.controller.admin.timeline.entry import ChangeKind, TimelineEntry
from relaytree.controller.admin.timeline.selection import Selection
from relaytree.controller.admin.timeline.store import SavedTimeline
from relaytree.model.errors import InputError
from relaytree.model.topology import Channel, Node, Topology

_MAX_ENTRY_COUNT = 50_000
_UNIT_DURATIONS_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400}
_DESCRIPTIONS = {kind.value: kind.description for kinds in (ChangeKind, ProblemKind) for kind in kinds}
_KIND_RANKS = {kind: rank for rank, kind in enumerate(_DESCRIPTIONS)}


class _Parameters(msgspec.Struct, frozen=True):
    since: str = "24h"
    until: str = ""
    channel: str = ""
    site: str = ""
    node: str = ""
    limit: Annotated[int, msgspec.Meta(gt=0, le=10_000)] = 200


@dataclass(frozen=True)
class TimelineQuery:
    selection: Selection
    start_time_s: float
    end_time_s: float
    max_line_count: int

    def matches_entry(self, entry: TimelineEntry) -> bool:
        if entry.start_time_s > self.end_time_s or (entry.end_time_s or math.inf) < self.start_time_s:
            return False
        return self.selection.matches_entry(entry)


class TimelineRow(msgspec.Struct, frozen=True):
    name: str
    detail: str
    viewer_count: int | None
    occurrence_count: int

    def format_label(self) -> str:
        notes = [self.detail] * bool(self.detail) + [f"{self.occurrence_count} times"] * (self.occurrence_count > 1)
        return f"{self.name} ({'; '.join(notes)})" if notes else self.name


class TimelineLine(msgspec.Struct, frozen=True):
    """The entries that have one kind, state, start and end."""

    start_time: datetime
    end_time: datetime | None  # None: the problem or drain persists.
    kind: str
    state: str | None  # None: a change.
    viewer_count: int | None
    message: str  # With the first few of `rows`.
    rows: list[TimelineRow]


class TimelineReport(msgspec.Struct, frozen=True):
    lines: list[TimelineLine]  # By start time; causes precede their effects within a second.
    is_truncated: bool  # Lines that ended earlier than these match too.


async def read_timeline(problems: ProblemTable, topology: Topology, parameters: Mapping[str, str]) -> TimelineReport:
    query, timeline = parse_query(topology, parameters, time.time()), problems.timeline
    later_entries = [*timeline.unsaved_entries, *problems.list_entries()]
    return await asyncio.to_thread(search_timeline, timeline.saved, later_entries, query)


def parse_query(topology: Topology, parameters: Mapping[str, str], now_s: float) -> TimelineQuery:
    """An empty parameter has its default."""
    try:
        query = msgspec.convert({key: value for key, value in parameters.items() if value}, _Parameters, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid parameter of the timeline: {error}") from error
    start_time_s = int(_parse_time("since", query.since, now_s))
    end_time_s = _parse_time("until", query.until, now_s) if query.until else math.inf
    if end_time_s < start_time_s:
        raise InputError(f"until={query.until!r} is before since={query.since!r}")
    channel, node = (
        _find_name("channel", topology.channels, query.channel),
        _find_name("node", topology.nodes, query.node),
    )
    site = find_site(topology, query.site) if query.site else None
    return TimelineQuery(Selection(topology, channel, site, node), start_time_s, end_time_s, query.limit)


def search_timeline(
    saved: SavedTimeline, later_entries: Sequence[TimelineEntry], query: TimelineQuery
) -> TimelineReport:
    """Return the matching lines that ended last. `later_entries` are unsaved or persist."""
    groups: dict[tuple[int, int | None, str, str | None], list[TimelineEntry]] = {}
    batches = chain([later_entries], saved.iterate_entries(query.start_time_s, query.end_time_s))
    entries = (
        each
        for each in chain.from_iterable(map(reversed, batches))
        if query.matches_entry(each) and each.kind != ChangeKind.DRAIN
    )
    drains = sorted(
        filter(query.matches_entry, list_drain_periods(saved, query.selection.topology)), key=_get_end_time_s
    )
    is_truncated, last_end_time_s = False, None
    for index, entry in enumerate(heapq.merge(entries, reversed(drains), key=_get_end_time_s, reverse=True)):
        key = entry.start_time_s, entry.end_time_s, entry.kind, entry.state
        if key in groups or len(groups) < query.max_line_count:
            groups.setdefault(key, []).append(entry)
            last_end_time_s = entry.end_time_s
        elif entry.end_time_s == last_end_time_s:  # Later entries may belong to a line of `groups`.
            is_truncated = True
        if index >= _MAX_ENTRY_COUNT or entry.end_time_s != last_end_time_s:
            is_truncated = True
            break
    keys = sorted(groups, key=lambda key: (key[0], _KIND_RANKS.get(key[2], 0)))
    return TimelineReport([_create_line(groups[key], query.selection) for key in keys], is_truncated)


def get_description(kind: str) -> str:
    return _DESCRIPTIONS.get(kind, kind)


def _get_end_time_s(entry: TimelineEntry) -> float:
    return math.inf if entry.end_time_s is None else entry.end_time_s


def _create_line(entries: Sequence[TimelineEntry], selection: Selection) -> TimelineLine:
    first, ordered_entries = entries[0], sorted(entries, key=lambda entry: entry.name)
    rows = [TimelineRow(item.name, *selection.describe_entry(item), item.occurrence_count) for item in ordered_entries]
    viewer_counts = [row.viewer_count for row in rows if row.viewer_count is not None]
    return TimelineLine(
        start_time=datetime.fromtimestamp(first.start_time_s, UTC),
        end_time=None if first.end_time_s is None else datetime.fromtimestamp(first.end_time_s, UTC),
        kind=first.kind,
        state=first.state,
        viewer_count=sum(viewer_counts) if viewer_counts else None,
        message=f"{get_description(first.kind)}: {format_name_list(row.format_label() for row in rows)}",
        rows=rows,
    )


def _parse_time(parameter: str, text: str, now_s: float) -> float:
    if text.strip() == "now":
        return now_s
    if match := re.fullmatch(r"(\d{1,9}(?:\.\d+)?) ?([smhd])", text.strip()):
        return now_s - float(match[1]) * _UNIT_DURATIONS_S[match[2]]
    try:
        value = datetime.fromisoformat(text.strip())
    except ValueError as error:
        expected = "an age such as 90s, 10m, 2h or 7d, now, or a time such as 2027-01-09T20:15"
        raise InputError(f"{parameter}={text[:40]!r}; expected {expected}") from error
    return value.replace(tzinfo=value.tzinfo or UTC).timestamp()


def _find_name(kind: str, items: Iterable[Channel | Node], name: str) -> int | None:
    """It also finds a removed item, whose entries remain."""
    if not name:
        return None
    for index, item in enumerate(items):
        if item.name == name:
            return index
    raise InputError(f"{kind} {name!r} is not in the topology")
