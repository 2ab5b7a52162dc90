"""Validation, deduplication and merging of node reports."""

from collections.abc import Collection
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.control_messages import ForwardedReport, SequencedReport
from relaytree.model.plan import Plan, compute_pair_keys
from relaytree.model.reports import PAIR_SIZE_BYTES, NodeReport
from relaytree.model.scenario import find_last_rows
from relaytree.model.topology import Topology

# Superseded viewer counts are removed whenever a node's counts grow past a multiple of this size.
_COMPACTION_INTERVAL_BYTES = 2048
_MAX_INTEGER = (1 << 31) - 1
_MAX_EPOCH = 1 << 62
_EMPTY_LIST: list[int] = []  # Never modified.


class DemandRows(NamedTuple):
    """Parallel arrays in the order of `PlanningEngine.update_demand`'s parameters."""

    channels: NDArray[np.int32]
    edges: NDArray[np.int32]
    viewer_counts: NDArray[np.int32]


class ReportTable:
    """For each node, one report that has the effect of all that were added."""

    def __init__(self) -> None:
        self.reports: dict[int, SequencedReport] = {}

    def is_next(self, report: SequencedReport) -> bool:
        """Return whether `report` continues its node's reports, as opposed to a duplicate or an outdated one."""
        latest = self.reports.get(report.state.node)
        if report.state.is_snapshot:
            return latest is None or (report.start_epoch, report.sequence) > (latest.start_epoch, latest.sequence)
        if latest is None or report.start_epoch != latest.start_epoch:
            return False
        return latest.sequence < report.sequence <= latest.sequence + 1 + report.merged_count

    def is_outdated(self, report: ForwardedReport) -> bool:
        latest = self.reports.get(report.node)
        return latest is not None and (report.start_epoch, report.sequence) <= (latest.start_epoch, latest.sequence)

    def add_report(self, report: SequencedReport) -> None:
        """Merge `report`, whose value stays the same, into its node's entry."""
        _share_empty_lists(report.state)
        previous = self.reports.get(report.state.node)
        if previous is not None and not report.state.is_snapshot:
            state = report.state
            if previous.state.is_snapshot:
                state = msgspec.structs.replace(state, is_snapshot=True)
            counts = previous.viewer_counts + report.viewer_counts
            if len(counts) // _COMPACTION_INTERVAL_BYTES > len(previous.viewer_counts) // _COMPACTION_INTERVAL_BYTES:
                counts = _compact_counts(counts, state.is_snapshot)
            merged_count = previous.merged_count + report.sequence - previous.sequence
            report = SequencedReport(
                report.start_epoch, report.sequence, state, counts, merged_count=merged_count, lag_ms=report.lag_ms
            )
        self.reports[report.state.node] = report

    def take_reports(self) -> list[SequencedReport]:
        reports, self.reports = self.reports, {}
        return list(reports.values())


def encode_report(report: SequencedReport) -> ForwardedReport:
    return ForwardedReport(report.state.node, report.start_epoch, report.sequence, msgspec.msgpack.encode(report))


def collect_demand(reports: Collection[SequencedReport]) -> DemandRows:
    """Return the viewer counts of `reports` in order; a pair may occur more than once, and its last row counts."""
    pairs = np.frombuffer(b"".join(report.viewer_counts for report in reports), np.int32).reshape(-1, 2)
    nodes = np.array([report.state.node for report in reports], np.int32)
    edges = np.repeat(nodes, [len(report.viewer_counts) // PAIR_SIZE_BYTES for report in reports])
    return DemandRows(pairs[:, 0].copy(), edges, pairs[:, 1].copy())


def compute_current_demand(reports: Collection[SequencedReport]) -> DemandRows:
    """Return one row for each pair that has viewers; `reports` are the snapshots of a `ReportTable`."""
    demand = collect_demand(reports)
    rows = find_last_rows(compute_pair_keys(demand.edges, demand.channels))
    rows = rows[demand.viewer_counts[rows] > 0]
    return DemandRows(*(column[rows] for column in demand))


def count_report_entries(state: NodeReport) -> int:
    """Return a measure of the size of `state`: the number of indexes in the fields that an overload makes long."""
    channel_count = len(state.blocked_channels) + len(state.detoured_channels) + len(state.unserved_channels)
    return channel_count + 2 * len(state.detour_parents) + 4 * len(state.rate_requests)


def find_report_error(report: SequencedReport, node: int, topology: Topology) -> str | None:
    """Return why the planner must not receive this report from `node`, or None if it is valid."""
    state, counts = report.state, report.viewer_counts
    if state.node != node:
        return f"node={state.node}; expected {node}"
    if state.viewer_counts or len(counts) % PAIR_SIZE_BYTES or len(state.late_delays_ms) % PAIR_SIZE_BYTES:
        return f"viewer counts and late delays must be packed as pairs of {PAIR_SIZE_BYTES} bytes"
    if counts and topology.nodes[node].role != "edge":
        return "an origin has viewer counts"
    words, descriptors = memoryview(counts).cast("I"), state.descriptors
    channels = [*words[::2], *state.blocked_channels, *state.detoured_channels]
    channels += *state.detour_parents, *state.unserved_channels, *state.minimum_descriptors, *state.conflicting_channels
    channels += *state.stalled_channels, *state.starting_channels, *state.has_video, *state.keyframeless_channels
    channels += *state.published_channels, *state.failed_switchovers, *state.final_sequences, *descriptors
    nodes = [*state.excess_kbps, *state.floor_kbps, *state.rate_requests, *state.short_sources, *state.shed_sources]
    nodes += *state.closed_sources, *state.suspected_sources, *state.slow_sources_ms, *state.lagging_sources
    nodes += state.quiet_sources
    nodes += *state.detour_parents.values(), *state.speculative_limits_kbps, *state.measured_capacities_kbps
    integers = [state.child_subscription_count, *words[1::2], *state.excess_kbps.values(), *state.floor_kbps.values()]
    integers += [rate_kbps for request in state.rate_requests.values() for rate_kbps in request]
    integers += *state.speculative_limits_kbps.values(), *state.measured_capacities_kbps.values()
    for name, values, limit in (
        ("channel index", channels, len(topology.channels)),
        ("node index", nodes, len(topology.nodes)),
        ("count", integers, _MAX_INTEGER),
        ("sequence number", list(state.final_sequences.values()), 1 << 63),
        ("saved epoch", [state.epoch], _MAX_EPOCH),
    ):
        if values and (min(values) < 0 or max(values) >= limit):
            return f"a {name} is outside the range from 0 to {limit - 1}"
    measurements = list(state.slow_sources_ms.values())
    if (descriptors or state.published_channels or state.final_sequences) and topology.nodes[node].role != "origin":
        return "an edge reports a descriptor, a publisher or a final sequence number"
    for descriptor in descriptors.values():
        measurements += descriptor.mean_kbps, descriptor.burst_kbit, descriptor.deviation_kbps
    if not all(0 <= value < _MAX_INTEGER for value in measurements):
        return f"a delay or a descriptor is not a number from 0 to {_MAX_INTEGER}"
    return None


def restrict_report(report: SequencedReport, node: int, topology: Topology) -> SequencedReport:
    """Return `report` of `node`, or if it has indexes of a lost epoch, its demand and publishers within `topology`."""
    if find_report_error(report, node, topology) is None or len(report.viewer_counts) % PAIR_SIZE_BYTES:
        return report
    old, channel_count = report.state, len(topology.channels)
    state = NodeReport(
        node,
        old.incarnation,
        old.epoch,
        old.is_snapshot,
        descriptors={channel: each for channel, each in old.descriptors.items() if channel < channel_count},
        published_channels=[channel for channel in old.published_channels if channel < channel_count],
        is_draining=old.is_draining,
        steered_percent=old.steered_percent,
    )
    pairs = np.frombuffer(report.viewer_counts, np.uint32).reshape(-1, 2)
    counts = pairs[pairs[:, 0] < channel_count].tobytes()
    return SequencedReport(report.start_epoch, report.sequence, state, counts, merged_count=report.merged_count)


def remove_stale_publishers(report: SequencedReport, plan: Plan) -> SequencedReport:
    """Return `report`, without its publishers if `plan` has removed the node. `apply` can add that index again."""
    state, nodes = report.state, plan.topology.nodes
    if (
        state.epoch > plan.epoch
        or state.node >= len(nodes)
        or not (nodes[state.node].is_removed and state.published_channels)
    ):
        return report
    state = msgspec.structs.replace(state, published_channels=[])
    return msgspec.structs.replace(report, state=state)


def _share_empty_lists(state: NodeReport) -> None:
    """The garbage collector visits every list. With 12,000 reports its pauses reached the election timeout."""
    state.blocked_channels = state.blocked_channels or _EMPTY_LIST
    state.detoured_channels = state.detoured_channels or _EMPTY_LIST
    state.closed_sources = state.closed_sources or _EMPTY_LIST
    state.suspected_sources = state.suspected_sources or _EMPTY_LIST


def _compact_counts(counts: bytes, is_snapshot: bool) -> bytes:
    pairs = np.frombuffer(counts, np.int32).reshape(-1, 2)
    pairs = pairs[find_last_rows(pairs[:, 0])]
    return (pairs[pairs[:, 1] > 0] if is_snapshot else pairs).tobytes()
