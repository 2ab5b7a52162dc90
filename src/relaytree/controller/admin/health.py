"""One overall state of the cluster, with each current problem and the viewers that it affects.

`status`, the dashboard and the `planner_problems` metric all show this, so they cannot disagree.
"""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator, Mapping
from datetime import UTC, datetime
from enum import StrEnum
from itertools import compress, zip_longest
from typing import NamedTuple

import msgspec
import numpy as np

from relaytree.consensus.service import ReplicaService
from relaytree.controller.admin.drains import find_closed_channels
from relaytree.controller.admin.live_demand import get_live_demand
from relaytree.controller.admin.names import format_name_list
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.planner.report_table import compute_current_demand
from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.delay_histogram import compute_percentile_ms
from relaytree.model.plan import Plan, find_refused_pairs
from relaytree.model.reports import NodeReport
from relaytree.planning.tables.saved_state import decode_state
from relaytree.planning.topology_transition import compute_target_topology, list_exceeded_resources
from relaytree.runtime.config import ClusterConfig

SAMPLE_INTERVAL_S = REPORT_INTERVAL_S
# Nodes report their delays every 5 s, so a shorter window is often empty or covers only some of them.
_DELAY_WINDOW_SAMPLE_COUNT = 7
# Viewers leave a channel without video, and retry too briefly for most reports. It counts as watched for this long.
_AUDIENCE_RETENTION_S = 300.0
_MAX_DEMAND_CPU_FRACTION = 0.02
# A join or repair in progress appears in at most two samples, and a viewer that retries is absent from some.
_UNSERVED_WINDOW_SAMPLE_COUNT, _MIN_UNSERVED_SAMPLE_COUNT = 5, 3
# A refused viewer leaves, and the plan drops its pair until the retry. The problem stays listed for this long.
_REFUSAL_RETENTION_S = 5.0


class State(StrEnum):
    """In ascending order of severity."""

    HEALTHY = "healthy"
    DEGRADED = "degraded"  # Redundancy is lost.
    IMPAIRED = "impaired"  # Viewers have late video or none.
    UNKNOWN = "unknown"  # This planner's figures are outdated.


class ProblemKind(StrEnum):
    NO_LEADER = "no_leader"
    NO_NODES = "no_nodes"
    NO_PUBLISHER = "no_publisher"
    REFUSED_PAIRS = "refused_pairs"
    UNSERVED_PAIRS = "unserved_pairs"
    DELAY = "delay"
    OVERLOADED_NODES = "overloaded_nodes"
    FULL_EDGES = "full_edges"
    LOST_NODES = "lost_nodes"
    LOST_TRUNKS = "lost_trunks"
    PARTITIONED_NODES = "partitioned_nodes"
    DISCONNECTED_NODES = "disconnected_nodes"
    SLOW_RESOURCES = "slow_resources"
    REPLICA_DOWN = "replica_down"
    FRONTEND_DOWN = "frontend_down"
    UNRELEASED_CAPACITY = "unreleased_capacity"
    EXPIRED_CERTIFICATES = "expired_certificates"


_STATES = {
    **dict.fromkeys(ProblemKind, State.DEGRADED),
    **dict.fromkeys((ProblemKind.NO_PUBLISHER, ProblemKind.REFUSED_PAIRS, ProblemKind.DELAY), State.IMPAIRED),
    **dict.fromkeys((ProblemKind.UNSERVED_PAIRS, ProblemKind.OVERLOADED_NODES, ProblemKind.FULL_EDGES), State.IMPAIRED),
    **dict.fromkeys((ProblemKind.NO_LEADER, ProblemKind.NO_NODES), State.UNKNOWN),
}


class Problem(msgspec.Struct, frozen=True):
    kind: ProblemKind
    state: State
    start_time: datetime  # When this planner first saw a problem of this kind.
    viewer_count: int | None
    message: str
    names: list[str]  # All affected processes, trunks or channels; `message` has the first few.


class Health(msgspec.Struct, frozen=True):
    state: State
    problems: list[Problem]  # The most severe first.


class _Finding(NamedTuple):
    kind: ProblemKind
    description: str
    names: list[str]  # Empty: the problem is absent.
    viewer_count: int | None = None


class DelayWindow:
    """The frames of the last few samples of a cumulative `delay_histogram`."""

    def __init__(self) -> None:
        self._histograms: deque[list[int]] = deque([[]], maxlen=_DELAY_WINDOW_SAMPLE_COUNT)

    def add_sample(self, cumulative_counts: list[int]) -> None:
        self._histograms.append(cumulative_counts)

    def compute_percentile_ms(self, percent: float) -> float | None:
        pairs = zip_longest(self._histograms[-1], self._histograms[0], fillvalue=0)
        return compute_percentile_ms([new - old for new, old in pairs], percent)


class UnservedPairs:
    """The (channel, edge) pairs that edges keep reporting without a working parent, whatever the plan says."""

    def __init__(self) -> None:
        self.pairs: set[tuple[int, int]] = set()
        self._samples: deque[list[tuple[int, int]]] = deque(maxlen=_UNSERVED_WINDOW_SAMPLE_COUNT)

    def add_sample(self, reports: Mapping[int, NodeReport]) -> None:
        self._samples.append([(channel, edge) for edge, each in reports.items() for channel in each.unserved_channels])
        counts = Counter(pair for sample in self._samples for pair in sample)
        self.pairs = {pair for pair, count in counts.items() if count >= _MIN_UNSERVED_SAMPLE_COUNT}


def find_published_channels(plan: Plan, reports: Mapping[int, NodeReport]) -> set[int]:
    """Return the channels whose active origin is in service and has a publisher, or does not report that."""
    all_channels = range(len(plan.topology.channels))
    return {
        channel
        for node in reports.keys() - plan.lost_nodes
        for channel in (all_channels if reports[node].omits_publishers else reports[node].published_channels)
        if channel < len(plan.topology.channels) and plan.get_active_origin(channel) == node
    } - find_closed_channels(plan)


class HealthMonitor:
    def __init__(self, name: str, config: ClusterConfig, replica: PlannerReplica, service: ReplicaService) -> None:
        self.delays = DelayWindow()
        self.list_expired_controllers: Callable[[], set[str]] = set  # Planners and frontends with ended certificates.
        self._name, self._replica, self._service = name, replica, service
        self._frontend_names = {frontend.name for frontend in config.frontends}
        self._start_times: dict[ProblemKind, datetime] = {}
        self._audiences: dict[int, tuple[int, float]] = {}  # By channel: its viewers, and when it last had any.
        self._refused_viewer_count = 0
        self._latest_refusals: tuple[_Finding, float] | None = None  # With the time at which it expires.
        self._unserved = UnservedPairs()
        self._unserved_viewer_counts: dict[tuple[int, int], int] = {}  # Of the pairs that no other problem explains.

    async def run(self) -> None:
        await asyncio.gather(self._sample_health(), self._sample_demand())

    def evaluate_health(self) -> Health:
        findings = list(self._inspect_control_plane())
        if (plan := self._replica.saved.plan) is not None:
            reports = self._replica.get_reports()
            findings += [*self._inspect_network(plan, reports), *self._inspect_streams(plan, reports)]
        findings = sorted(
            (each for each in findings if each.names), key=lambda each: list(ProblemKind).index(each.kind)
        )
        now = datetime.now(UTC).replace(microsecond=0)
        self._start_times = times = {each.kind: self._start_times.get(each.kind, now) for each in findings}
        problems = [
            Problem(kind, _STATES[kind], times[kind], viewer_count, f"{text}: {format_name_list(names)}", sorted(names))
            for kind, text, names, viewer_count in findings
        ]
        return Health(problems[0].state if problems else State.HEALTHY, problems)

    async def _sample_health(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            self.delays.add_sample(self._replica.delay_frame_counts)
            self._unserved.add_sample(self._replica.get_reports())
            if (plan := self._replica.saved.plan) is not None:
                self._count_unserved_viewers(plan)
            self.evaluate_health()

    def _count_unserved_viewers(self, plan: Plan) -> None:
        """A pair keeps its largest audience, because its viewers leave between their retries."""
        reports = self._replica.get_sequenced_reports()
        published_channels = find_published_channels(plan, self._replica.get_reports())
        edges = {edge for _, edge in self._unserved.pairs} & reports.keys() - plan.lost_nodes
        pairs = [pair for pair in self._unserved.pairs if pair[0] in published_channels and pair[1] in edges]
        is_refused = find_refused_pairs(plan, *np.array(pairs, np.int32).reshape(-1, 2).T)
        counts = {pair: self._unserved_viewer_counts.get(pair, 1) for pair in compress(pairs, ~is_refused)}
        demand = compute_current_demand([reports[edge] for edge in {edge for _, edge in counts}])
        for channel, edge, count in zip(*(column.tolist() for column in demand), strict=True):
            if (channel, edge) in counts:
                counts[channel, edge] = max(count, counts[channel, edge])
        self._unserved_viewer_counts = counts

    async def _sample_demand(self) -> None:
        while True:
            now_s = time.monotonic()
            if (plan := self._replica.saved.plan) is not None:
                channels, edges, counts = await get_live_demand(self._replica, plan.topology)
                is_refused = await asyncio.to_thread(find_refused_pairs, plan, channels, edges)
                self._refused_viewer_count = int(counts[is_refused].sum())
                totals = await asyncio.to_thread(np.bincount, channels, counts)
                self._update_audiences(plan, totals.astype(np.int64).tolist(), now_s)
            await asyncio.sleep(max(SAMPLE_INTERVAL_S, (time.monotonic() - now_s) / _MAX_DEMAND_CPU_FRACTION))

    def _update_audiences(self, plan: Plan, viewer_counts: list[int], now_s: float) -> None:
        """A channel without a publisher keeps its largest audience, because its viewers leave for that reason."""
        published_channels = find_published_channels(plan, self._replica.get_reports())
        self._audiences = {
            channel: (count, time_s)
            for channel, (count, time_s) in self._audiences.items()
            if channel not in published_channels and now_s < time_s + _AUDIENCE_RETENTION_S
        }
        for channel, count in enumerate(viewer_counts):
            if count:
                self._audiences[channel] = max(count, self._audiences.get(channel, (0, now_s))[0]), now_s

    def _inspect_control_plane(self) -> Iterator[_Finding]:
        if self._service.get_status().leader_name is None:
            yield _Finding(ProblemKind.NO_LEADER, "no contact with a leader, so all figures are outdated", [self._name])
        replica_names = self._service.list_unavailable_replicas()
        yield _Finding(
            ProblemKind.REPLICA_DOWN, "planners unreachable, recovering or with a stalled disk", replica_names
        )
        frontend_names = list(self._frontend_names - self._replica.frontends.keys())
        yield _Finding(ProblemKind.FRONTEND_DOWN, "frontends not connected", frontend_names)

    def _inspect_network(self, plan: Plan, reports: Mapping[int, NodeReport]) -> Iterator[_Finding]:
        topology, router = plan.topology, self._replica.router
        names = {index: node.name for index, node in enumerate(topology.nodes) if not node.is_removed}
        lost_nodes, serving_nodes = plan.lost_nodes & names.keys(), names.keys() - plan.lost_nodes
        kind = ProblemKind.DISCONNECTED_NODES if router.connected_node_count else ProblemKind.NO_NODES
        nodes = [node for node in serving_nodes if not router.is_connected(node)]
        yield _Finding(kind, f"{len(nodes)} of {len(names)} nodes not connected", [names[node] for node in nodes])
        last_reports = self._replica.planning.reports.reports
        demand = compute_current_demand([last_reports[node] for node in lost_nodes & last_reports.keys()])
        lost_names = [names[node] for node in lost_nodes]
        is_known = all(node in last_reports or topology.nodes[node].role == "origin" for node in lost_nodes)
        viewer_count = int(demand.viewer_counts.sum()) if is_known else None
        yield _Finding(ProblemKind.LOST_NODES, "nodes lost", lost_names, viewer_count)
        yield _Finding(ProblemKind.LOST_TRUNKS, "trunks lost", list(map(topology.format_trunk, plan.lost_trunks)))
        nodes = list(serving_nodes & self._replica.planning.partitioned_nodes)
        yield _Finding(
            ProblemKind.PARTITIONED_NODES, "edges separated from their site", [names[node] for node in nodes]
        )
        nodes = [node for node in serving_nodes & reports.keys() if reports[node].is_overloaded]
        yield _Finding(ProblemKind.OVERLOADED_NODES, "nodes overloaded", [names[node] for node in nodes])
        shortages = {node: reports[node].viewer_shortage for node in serving_nodes & reports.keys()}
        full_names = [names[node] for node, shortage in shortages.items() if shortage and shortage.has_refused_request]
        yield _Finding(ProblemKind.FULL_EDGES, "full edges refuse viewers", full_names)
        slow_names = {
            topology.format_trunk((source, target)) if resource_kind == "trunk" else topology.nodes[source].name
            for resource_kind, source, target, _ in decode_state(plan.planner_state).slow_resources
        }
        yield _Finding(ProblemKind.SLOW_RESOURCES, "avoided as slow", list(slow_names))
        if plan.directives.capacity_change is not None:
            resources = list_exceeded_resources(compute_target_topology(plan), plan.links)
            yield _Finding(ProblemKind.UNRELEASED_CAPACITY, "reserved above the applied capacity", resources)
        nodes = [node for node in serving_nodes & reports.keys() if reports[node].has_expired_certificate]
        expired_names = [*self.list_expired_controllers(), *(names[node] for node in nodes)]
        yield _Finding(ProblemKind.EXPIRED_CERTIFICATES, "certificates expired, so new connections fail", expired_names)

    def _inspect_refusals(self, plan: Plan) -> Iterator[_Finding]:
        channels, now_s = plan.topology.channels, time.monotonic()
        if len(plan.refusals):
            names = [channels[channel].name for channel in np.flatnonzero(np.bincount(plan.refusals["channel"]))]
            description = f"{len(plan.refusals)} pairs refused, of channels"
            finding = _Finding(ProblemKind.REFUSED_PAIRS, description, names, self._refused_viewer_count)
            self._latest_refusals = finding, now_s + _REFUSAL_RETENTION_S
        if self._latest_refusals is not None and now_s < self._latest_refusals[1]:
            yield self._latest_refusals[0]

    def _inspect_streams(self, plan: Plan, reports: Mapping[int, NodeReport]) -> Iterator[_Finding]:
        channels = plan.topology.channels
        audiences = {key: count for key, (count, _) in self._audiences.items() if not channels[key].is_removed}
        silent_channels = audiences.keys() - find_published_channels(plan, reports)
        names, viewer_count = (
            [channels[each].name for each in silent_channels],
            sum(audiences[each] for each in silent_channels),
        )
        yield _Finding(ProblemKind.NO_PUBLISHER, "watched channels without a publisher", names, viewer_count)
        yield from self._inspect_refusals(plan)
        counts = {pair: count for pair, count in self._unserved_viewer_counts.items() if pair[0] < len(channels)}
        names = list({channels[channel].name for channel, _ in counts})
        description = f"{len(counts)} pairs planned but without video, of channels"
        yield _Finding(ProblemKind.UNSERVED_PAIRS, description, names, sum(counts.values()))
        # The histogram has all channels, so only the largest bound is certain to apply.
        bound_ms = max((channels[channel].delay_bound_ms for channel in audiences), default=None)
        if bound_ms is not None and (delay_ms := self.delays.compute_percentile_ms(99) or 0.0) > bound_ms:
            yield _Finding(
                ProblemKind.DELAY, f"p99 delay of {delay_ms:.0f} ms exceeds {bound_ms:g} ms", ["all edges together"]
            )
