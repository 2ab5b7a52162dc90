"""The table of current problems, from which the cluster's overall state follows.

A row is one kind of problem at one name, with its start time and its affected viewers. The leader saves the table in
the epoch log whenever a row starts or ends, so start times survive restarts and changes of leader. A row that
ends becomes an entry of the timeline.
"""

from collections.abc import Iterable, Set
from datetime import UTC, datetime
from enum import StrEnum
from typing import NamedTuple

import msgspec

from relaytree.controller.admin.names import format_name_list
from relaytree.controller.admin.timeline.entry import (
    Breakdown,
    Scope,
    TimelineEntry,
    find_largest_count,
    merge_breakdowns,
)
from relaytree.controller.admin.timeline.store import Timeline, decode_entries, encode_entries

# The saved `watch_time_s` of a row is at most this much behind.
WATCH_TIME_SAVE_INTERVAL_S = 30


class State(StrEnum):
    """In ascending order of severity."""

    HEALTHY = "healthy"
    DEGRADED = "degraded"  # Redundancy is lost.
    IMPAIRED = "impaired"  # Viewers have late video or none.
    UNKNOWN = "unknown"  # This planner's figures are outdated.


class ProblemKind(StrEnum):
    """Causes precede their effects, and problems of equal severity are listed in this order."""

    state: State
    description: str
    retention_s: float  # A row stays for this long after its last finding.

    def __new__(
        cls, value: str, state: State = State.DEGRADED, description: str = "", retention_s: float = 0.0
    ) -> "ProblemKind":
        kind = str.__new__(cls, value)
        kind._value_, kind.state, kind.description, kind.retention_s = value, state, description, retention_s
        return kind

    NO_LEADER = "no_leader", State.UNKNOWN, "no contact with a leader, so all figures are outdated"
    NO_NODES = "no_nodes", State.UNKNOWN, "no node is connected"
    LOST_SITES = "lost_sites", State.IMPAIRED, "metros without a working edge"
    LOST_NODES = "lost_nodes", State.DEGRADED, "nodes lost"
    LOST_TRUNKS = "lost_trunks", State.DEGRADED, "trunks lost"
    NO_PUBLISHER = "no_publisher", State.IMPAIRED, "watched channels without a publisher"
    STALLED_PUBLISHERS = "stalled_publishers", State.IMPAIRED, "watched channels whose publisher stalls"
    SOURCE_ERRORS = "source_errors", State.DEGRADED, "channels whose source is damaged"
    FAILED_INPUTS = "failed_inputs", State.DEGRADED, "channels on whose input URL an origin cannot listen"
    # A refused viewer leaves, and the plan drops its pair until the retry.
    REFUSED_PAIRS = "refused_pairs", State.IMPAIRED, "channels that the plan refuses", 5.0
    UNSERVED_PAIRS = "unserved_pairs", State.IMPAIRED, "channels planned but without video"
    DELAY = "delay", State.IMPAIRED, "channels later than their delay bound"
    OVERLOADED_NODES = "overloaded_nodes", State.IMPAIRED, "nodes overloaded"
    FULL_EDGES = "full_edges", State.IMPAIRED, "full edges refuse viewers"
    REFUSED_REQUESTS = "refused_requests", State.IMPAIRED, "edges refuse viewers"
    UNREACHABLE_EDGES = "unreachable_edges", State.IMPAIRED, "edges at whose http_url no redirected viewer arrives"
    DRAINED_SITES = "drained_sites", State.DEGRADED, "metros whose working edges are all drained"
    PARTITIONED_NODES = "partitioned_nodes", State.DEGRADED, "edges separated from their site"
    DISCONNECTED_NODES = "disconnected_nodes", State.DEGRADED, "nodes not connected"
    SLOW_RESOURCES = "slow_resources", State.DEGRADED, "avoided as slow"
    # Other kinds show whether viewers are affected.
    MEASURED_CAPACITY = "measured_capacity", State.HEALTHY, "links that carry less than declared"
    REPLICA_DOWN = "replica_down", State.DEGRADED, "planners unreachable, recovering or with a stalled disk"
    FRONTEND_DOWN = "frontend_down", State.DEGRADED, "frontends not connected"
    UNRELEASED_CAPACITY = "unreleased_capacity", State.DEGRADED, "reserved above the applied capacity"
    EXPIRED_CERTIFICATES = "expired_certificates", State.DEGRADED, "certificates expired, so new connections fail"


_Key = tuple[str, str]  # The kind and the name. A saved kind may be unknown to this release.
_get_severity = list(State).index


class Finding(NamedTuple):
    """One observation of a problem."""

    kind: ProblemKind
    name: str  # Of a process, site, trunk or channel.
    viewer_count: int | None = None  # None: unknown.
    detail: str = ""
    state: State | None = None  # None: that of `kind`.
    scope: Scope = Scope()  # For searches of the timeline.
    breakdown: Breakdown | None = None  # Likewise.
    is_over: bool = False  # Only the kind's window keeps it listed, so its entry has ended.
    watch_time_s: int = 0  # As in `TimelineEntry`.


class ProblemRow(msgspec.Struct, frozen=True):
    name: str
    state: State
    start_time: datetime
    viewer_count: int | None
    detail: str

    def format_label(self) -> str:
        return f"{self.name} ({self.detail})" if self.detail else self.name


class Problem(msgspec.Struct, frozen=True):
    """Rows of one kind, with their worst state, earliest start and total of viewers."""

    kind: ProblemKind
    state: State
    start_time: datetime
    viewer_count: int | None
    message: str
    names: list[str]  # `message` has the first few.
    rows: list[ProblemRow]


class Health(msgspec.Struct, frozen=True):
    state: State
    problems: list[Problem]  # One for each kind, the most severe first.

    def get_rows(self, kind: ProblemKind) -> dict[str, ProblemRow]:
        return {row.name: row for problem in self.problems if problem.kind is kind for row in problem.rows}


class _ActiveRow(NamedTuple):
    finding: Finding
    entry: TimelineEntry  # All of this process's findings of the row.
    expiry_time_s: float  # Monotonic.


class ProblemTable:
    def __init__(self, timeline: Timeline) -> None:
        self.timeline = timeline
        self.saved_data = b""  # The latest argument of `load_saved_rows`.
        self._rows: dict[_Key, _ActiveRow] = {}
        self._ended_rows: dict[_Key, _ActiveRow] = {}  # In the latest update.
        self._saved_keys: Set[_Key] = frozenset()
        self._inherited_rows: dict[_Key, TimelineEntry] = {}  # The saved rows that are not known to have ended.

    def update_rows(self, findings: Iterable[Finding], now_s: float, unix_time_s: float) -> None:
        """`findings` are all that hold at the monotonic time `now_s`."""
        rows = {key: row for key, row in self._rows.items() if now_s < row.expiry_time_s}
        repeated_keys = set[_Key]()
        for finding in findings:
            key, row = (finding.kind.value, finding.name), self._rows.get((finding.kind, finding.name))
            if row is not None and row.finding.is_over and not finding.is_over:  # A new occurrence has its own entry.
                repeated_keys.add(key)
                row = None
            if row is None or row.finding != finding:
                end_time_s = ((row and row.entry.end_time_s) or int(unix_time_s)) if finding.is_over else None
                entry = TimelineEntry(
                    *key,
                    int(unix_time_s),
                    end_time_s,
                    finding.scope,
                    finding.detail,
                    (finding.state or finding.kind.state).value,
                    finding.viewer_count,
                    breakdown=finding.breakdown,
                    watch_time_s=finding.watch_time_s,
                )
                entry = _merge_entries(row and row.entry, entry)
            else:
                entry = row.entry
            rows[key] = _ActiveRow(finding, entry, now_s + finding.kind.retention_s)
        ended_keys = (self._rows.keys() - rows.keys()) | repeated_keys
        self._rows, self._ended_rows = rows, {key: self._rows[key] for key in ended_keys}

    def end_absent_rows(self, is_detection_complete: bool, unix_time_s: float) -> None:
        """On the leader: end the rows whose findings have ceased, and finally the saved ones that never had one."""
        entries = [
            _merge_entries(self._inherited_rows.pop(key, None), row.entry) for key, row in self._ended_rows.items()
        ]
        if is_detection_complete:
            entries += map(self._inherited_rows.pop, self._inherited_rows.keys() - self._rows.keys())
        self.timeline.add_unsaved_entries(
            msgspec.structs.replace(entry, end_time_s=max(entry.start_time_s, entry.end_time_s or int(unix_time_s)))
            for entry in sorted(entries, key=lambda entry: (entry.kind, entry.name))
            if entry.kind != ProblemKind.NO_LEADER  # The entry of the change of leader has that period.
        )

    def has_unsaved_changes(self) -> bool:
        if self.timeline.unsaved_entries or self._rows.keys() | self._inherited_rows.keys() != self._saved_keys:
            return True
        return any(
            row.entry.watch_time_s > saved.watch_time_s + WATCH_TIME_SAVE_INTERVAL_S
            for key, saved in self._inherited_rows.items()
            if key[0] == ProblemKind.NO_PUBLISHER and (row := self._rows.get(key)) is not None
        )

    def list_saved_entries(self, kind: ProblemKind) -> list[TimelineEntry]:
        """Return the saved rows of `kind` that are not known to have ended."""
        return [entry for entry in self._inherited_rows.values() if entry.kind == kind]

    def list_entries(self) -> list[TimelineEntry]:
        """Return the rows that are not known to have ended."""
        inherited_rows = self._inherited_rows
        rows = {key: _merge_entries(inherited_rows.get(key), row.entry) for key, row in self._rows.items()}
        return list((inherited_rows | rows).values())

    def encode_rows(self) -> bytes:
        return encode_entries(self.list_entries())

    def load_saved_rows(self, data: bytes) -> None:
        """`data` is from `encode_rows`, or empty in the log of an earlier release."""
        rows = {(row.kind, row.name): row for row in decode_entries(data)}
        ended_keys = {(entry.kind, entry.name) for entry in self.timeline.unsaved_entries}  # During the proposal.
        self._inherited_rows = {key: row for key, row in rows.items() if key not in ended_keys}
        self.saved_data, self._saved_keys = data, frozenset(rows)

    def discard_unsaved_changes(self) -> None:
        self.timeline.unsaved_entries = ()
        self.load_saved_rows(self.saved_data)

    def get_health(self) -> Health:
        rows_by_kind: dict[ProblemKind, list[ProblemRow]] = {kind: [] for kind in ProblemKind}
        # A thread may call this, because `_rows` is replaced, never modified.
        for key, (finding, entry, _) in self._rows.items():
            inherited_row, viewer_count = self._inherited_rows.get(key), finding.viewer_count
            if viewer_count is None and inherited_row is not None:
                viewer_count = inherited_row.viewer_count
            start_time = datetime.fromtimestamp((inherited_row or entry).start_time_s, UTC)
            row = ProblemRow(
                finding.name, finding.state or finding.kind.state, start_time, viewer_count, finding.detail
            )
            rows_by_kind[finding.kind].append(row)
        problems = _sort_problems(_create_problem(kind, rows) for kind, rows in rows_by_kind.items() if rows)
        return Health(problems[0].state if problems else State.HEALTHY, problems)


def _merge_entries(earlier: TimelineEntry | None, later: TimelineEntry) -> TimelineEntry:
    """Return the first start time, the worst state and scope, and the largest number of viewers with its detail."""
    if earlier is None:
        return later
    return msgspec.structs.replace(
        later,
        start_time_s=earlier.start_time_s,
        scope=earlier.scope.merge(later.scope),
        state=State.IMPAIRED.value if earlier.state == State.IMPAIRED else later.state,
        viewer_count=find_largest_count((earlier.viewer_count, later.viewer_count)),
        detail=earlier.detail if (earlier.viewer_count or 0) > (later.viewer_count or 0) else later.detail,
        breakdown=merge_breakdowns(earlier.breakdown, later.breakdown),
        watch_time_s=max(earlier.watch_time_s, later.watch_time_s),
    )


def split_problems(problems: Iterable[Problem]) -> list[Problem]:
    """Return `problems` in parts whose names have one state and one start time, for the lines of a table."""
    groups: dict[tuple[ProblemKind, State, datetime], list[ProblemRow]] = {}
    for problem in problems:
        for row in sorted(problem.rows, key=lambda row: row.start_time):
            groups.setdefault((problem.kind, row.state, row.start_time), []).append(row)
    return _sort_problems(_create_problem(kind, rows) for (kind, _, _), rows in groups.items())


def _sort_problems(problems: Iterable[Problem]) -> list[Problem]:
    return sorted(problems, key=lambda problem: -_get_severity(problem.state))


def _create_problem(kind: ProblemKind, rows: list[ProblemRow]) -> Problem:
    rows = sorted(rows, key=lambda row: row.name)
    viewer_counts = [row.viewer_count for row in rows if row.viewer_count is not None]
    return Problem(
        kind=kind,
        state=max((row.state for row in rows), key=_get_severity),
        start_time=min(row.start_time for row in rows),
        viewer_count=sum(viewer_counts) if viewer_counts else None,
        message=f"{kind.description}: {format_name_list(row.format_label() for row in rows)}",
        names=[row.name for row in rows],
        rows=rows,
    )
