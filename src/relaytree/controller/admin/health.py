"""One overall state of the cluster, with each current problem and the viewers that it affects.

`status`, the dashboard and the `planner_problems` metric all show this, so they cannot disagree.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import chain, compress, zip_longest

import numpy as np
from numpy.typing import NDArray

from relaytree.consensus.service import ReplicaService
from relaytree.controller.admin.audiences import Audience, create_audience, group_audiences
from relaytree.controller.admin.live_demand import get_live_demand
from relaytree.controller.admin.problem_checks import (
    Observations,
    Pair,
    find_problems,
    find_published_channels,
    list_late_pairs,
)
from relaytree.controller.admin.problems import WATCH_TIME_SAVE_INTERVAL_S, Finding, Health, ProblemKind, ProblemTable
from relaytree.controller.admin.timeline.changes import list_publisher_changes, list_replaced_publishers
from relaytree.controller.admin.timeline.downstream import DownstreamSites
from relaytree.controller.admin.timeline.entry import create_node_scope
from relaytree.controller.lifecycle import supervise_tasks
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.report_table import DemandRows, compute_current_demand
from relaytree.model.control_messages import REPORT_INTERVAL_S, SequencedReport
from relaytree.model.delay_histogram import compute_percentile_ms
from relaytree.model.plan import Plan, check_members, compute_pair_keys, find_refused_pairs, sort_distinct
from relaytree.model.reports import NodeReport
from relaytree.runtime.config import ClusterConfig

SAMPLE_INTERVAL_S = REPORT_INTERVAL_S
# Nodes report their delays every 5 s, so a shorter window is often empty or covers only some of them.
_DELAY_WINDOW_SAMPLE_COUNT = 7
# Viewers leave a channel without video, and retry too briefly for most reports. It counts as watched for this long.
_AUDIENCE_RETENTION_S = 300.0
_MAX_DEMAND_CPU_FRACTION = 0.02
# A sample holds the interpreter's lock, for which reports and epochs wait. Only an overload makes it this long.
_MAX_SAMPLE_CPU_FRACTION = 0.2
# A join or repair in progress appears in at most two samples, and a viewer that retries is absent from some.
_UNSERVED_WINDOW_SAMPLE_COUNT, _MIN_UNSERVED_SAMPLE_COUNT = 5, 3
# A change of the table waits this long for an epoch, and then causes one. That epoch must not delay a repair.
_SAVE_DELAY_S = 2.0
# After this time, a new leader has found every saved problem that persists, even if its process is new too.
_DETECTION_TIME_S = 10.0

Reports = Mapping[int, SequencedReport]  # By node.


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
        self._samples: deque[NDArray[np.uint32]] = deque(maxlen=_UNSERVED_WINDOW_SAMPLE_COUNT)

    def add_sample(self, reports: Mapping[int, NodeReport]) -> None:
        """It uses arrays, because an overload can leave most pairs unserved for a moment."""
        lists = [report.unserved_channels for report in reports.values()]
        edges = np.repeat(np.array(list(reports), np.uint32), list(map(len, lists)))
        self._samples.append(compute_pair_keys(np.fromiter(chain(*lists), np.uint32, len(edges)), edges))
        keys, counts = np.unique(np.concatenate(self._samples), return_counts=True)
        self.pairs = {divmod(key, 1 << 16) for key in keys[counts >= _MIN_UNSERVED_SAMPLE_COUNT].tolist()}


class HealthMonitor:
    def __init__(
        self, name: str, config: ClusterConfig, replica: PlannerReplica, service: ReplicaService, problems: ProblemTable
    ) -> None:
        self.delays = DelayWindow()
        self.list_expired_controllers: Callable[[], set[str]] = set  # Planners and frontends with ended certificates.
        self._name, self._replica, self._service = name, replica, service
        self._frontend_names = {frontend.name for frontend in config.frontends}
        self._problems = problems
        self._leadership_start_time_s, self._update_count = math.inf, 0
        self._audiences: dict[int, tuple[Audience, float]] = {}  # By channel: its viewers, and when it last had any.
        self._refused_audiences: dict[int, Audience] = {}
        self._start_time_s = time.monotonic()
        self._unserved = UnservedPairs()
        self._downstream_sites = DownstreamSites()
        self.sampled_health: Health | None = None  # Of the latest sample.
        self._sample_cpu_time_s = 0.0
        self._unserved_viewer_counts: dict[tuple[int, int], int] = {}  # Of the pairs that no other problem explains.

    async def run(self) -> None:
        self._replica.handle_origin_report = self._handle_origin_report
        await supervise_tasks(self._sample_health, self._sample_demand, self._save_problems)

    def evaluate_health(self) -> Health:
        plan, reports = self._replica.saved.plan, self._replica.get_sequenced_reports()
        self._update_problems([] if plan is None else list(find_problems(self._collect_observations(plan, reports))))
        return self._problems.get_health()

    def _update_problems(self, findings: list[Finding]) -> None:
        """Complete the `findings` of `find_problems`, and store them."""
        plan, now_s = self._replica.saved.plan, time.monotonic()
        findings = [*self._check_controllers(), *(() if plan is None else self._check_connections(plan)), *findings]
        self._update_count += 1
        self._problems.update_rows(findings, now_s, time.time())
        is_leader = self._replica.planning.is_leader
        self._leadership_start_time_s = min(self._leadership_start_time_s, now_s) if is_leader else math.inf
        if is_leader:
            self._problems.end_absent_rows(now_s > self._leadership_start_time_s + _DETECTION_TIME_S, time.time())

    async def _save_problems(self) -> None:
        while True:
            has_changes = self._problems.has_unsaved_changes()
            await asyncio.sleep(_SAVE_DELAY_S if has_changes else SAMPLE_INTERVAL_S)
            if has_changes and self._problems.has_unsaved_changes():
                await self._replica.planning.request_epoch()

    async def _sample_health(self) -> None:
        """It uses threads, because thousands of findings would stall the event loop for an election timeout."""
        while True:
            await asyncio.sleep(max(SAMPLE_INTERVAL_S, self._sample_cpu_time_s / _MAX_SAMPLE_CPU_FRACTION))
            self.delays.add_sample(self._replica.delay_frame_counts)
            update_count, findings = self._update_count, list[Finding]()
            if (plan := self._replica.saved.plan) is not None:
                findings = await asyncio.to_thread(self._sample_reports, plan, self._replica.get_sequenced_reports())
            if update_count == self._update_count:  # Otherwise `evaluate_health` has stored later findings.
                self._update_problems(findings)
            self._record_publishers(self._replica.get_reports())
            self.sampled_health = await asyncio.to_thread(self._problems.get_health)

    def _sample_reports(self, plan: Plan, reports: Reports) -> list[Finding]:
        start_cpu_time_s = time.thread_time()
        self._unserved.add_sample({node: report.state for node, report in reports.items()})
        self._count_unserved_viewers(plan, reports)
        findings = self._downstream_sites.extend_findings(
            plan, find_problems(self._collect_observations(plan, reports))
        )
        self._sample_cpu_time_s = time.thread_time() - start_cpu_time_s
        return findings

    def _handle_origin_report(self, previous: NodeReport, report: NodeReport) -> None:
        """A publisher that reconnects at once would be missing from the samples."""
        if previous.published_channels != report.published_channels:
            self._record_publishers({report.node: report})
        if (
            previous.input_health != report.input_health
            and self._replica.planning.is_leader
            and self._replica.saved.plan
        ):
            entries = list_replaced_publishers(self._replica.saved.plan, previous, report, time.time())
            self._problems.timeline.add_unsaved_entries(entries)

    def _record_publishers(self, reports: Mapping[int, NodeReport]) -> None:
        if self._replica.planning.is_leader and (plan := self._replica.saved.plan) is not None:
            timeline = self._problems.timeline
            timeline.add_unsaved_entries(list_publisher_changes(plan, reports, timeline.list_publishers(), time.time()))

    def _count_unserved_viewers(self, plan: Plan, sequenced_reports: Reports) -> None:
        """A pair keeps its largest audience, because its viewers leave between their retries."""
        reports = {node: report.state for node, report in sequenced_reports.items()}
        published_channels = find_published_channels(plan, reports)
        edges = {edge for _, edge in self._unserved.pairs} & reports.keys() - plan.lost_nodes
        pairs = [pair for pair in self._unserved.pairs if pair[0] in published_channels and pair[1] in edges]
        is_refused = find_refused_pairs(plan, *np.array(pairs, np.int32).reshape(-1, 2).T)
        pairs, previous_counts = list(compress(pairs, ~is_refused)), self._unserved_viewer_counts
        counts = _count_viewers(sequenced_reports, pairs)
        self._unserved_viewer_counts = {pair: max(counts.get(pair, 1), previous_counts.get(pair, 1)) for pair in pairs}

    async def _sample_demand(self) -> None:
        while True:
            now_s, start_cpu_time_s = time.monotonic(), time.process_time()
            if (plan := self._replica.saved.plan) is not None:
                demand = await get_live_demand(self._replica, plan.topology)
                self._refused_audiences = await asyncio.to_thread(_group_refused_audiences, plan, demand)
                self._update_audiences(plan, await asyncio.to_thread(group_audiences, demand), now_s)
            await asyncio.sleep(
                max(SAMPLE_INTERVAL_S, (time.process_time() - start_cpu_time_s) / _MAX_DEMAND_CPU_FRACTION)
            )

    def _update_audiences(self, plan: Plan, current_audiences: dict[int, Audience], now_s: float) -> None:
        """A channel without a publisher keeps its largest audience, because its viewers leave for that reason."""
        published_channels = find_published_channels(plan, self._replica.get_reports())
        audiences = {
            channel: (audience, time_s)
            for channel, (audience, time_s) in (self._restore_audiences() | self._audiences).items()
            if channel not in published_channels and now_s < time_s + _AUDIENCE_RETENTION_S
        }
        for channel, audience in current_audiences.items():
            retained = audiences.get(channel, (audience, now_s))[0]
            audiences[channel] = retained if retained.viewer_count > audience.viewer_count else audience, now_s
        self._audiences = audiences  # It is never modified, because a thread reads it.

    def _restore_audiences(self) -> dict[int, tuple[Audience, float]]:
        """Return the viewers before this process's start, of the channels that are saved as `no_publisher`."""
        clock_offset_s, audiences = time.time() - time.monotonic(), {}
        for entry in self._problems.list_saved_entries(ProblemKind.NO_PUBLISHER):
            if entry.viewer_count and entry.scope.channel is not None:
                saved_time_s = (entry.watch_time_s or math.inf) + WATCH_TIME_SAVE_INTERVAL_S - clock_offset_s
                audience = create_audience({})._replace(viewer_count=entry.viewer_count)  # The row has the locations.
                audiences[entry.scope.channel] = audience, min(saved_time_s, self._start_time_s)
        return audiences

    def _collect_observations(self, plan: Plan, last_reports: Reports) -> Observations:
        topology = plan.topology
        nodes = last_reports.keys() & range(len(topology.nodes))
        reports = {node: last_reports[node].state for node in nodes - plan.lost_nodes}
        lost_demand = compute_current_demand([last_reports[node] for node in nodes & plan.lost_nodes])
        lost_counts = _sum_by_index(lost_demand.edges, lost_demand.viewer_counts)
        channels = {index for index, channel in enumerate(topology.channels) if not channel.is_removed}
        late_channels, late_edges, _ = list_late_pairs(reports)
        late_demand = _select_demand(last_reports, late_channels, late_edges)
        audiences, clock_offset_s = self._audiences, time.time() - time.monotonic()
        return Observations(
            plan=plan,
            reports=reports,
            audiences={channel: audience for channel, (audience, _) in audiences.items() if channel in channels},
            watch_times_s={channel: time_s + clock_offset_s for channel, (_, time_s) in audiences.items()},
            lost_edge_audiences=dict.fromkeys(nodes & plan.lost_nodes, 0) | lost_counts,
            refused_audiences=self._refused_audiences,
            late_audiences=group_audiences(late_demand),
            unserved_audiences=self._unserved_viewer_counts,
        )

    def _check_controllers(self) -> Iterator[Finding]:
        if self._service.get_status().leader_name is None:
            yield Finding(ProblemKind.NO_LEADER, self._name)
        for name in self._service.list_unavailable_replicas():
            yield Finding(ProblemKind.REPLICA_DOWN, name)
        for name in self._frontend_names - self._replica.frontends.keys():
            yield Finding(ProblemKind.FRONTEND_DOWN, name)
        for name in self.list_expired_controllers():
            yield Finding(ProblemKind.EXPIRED_CERTIFICATES, name)

    def _check_connections(self, plan: Plan) -> Iterator[Finding]:
        router = self._replica.router
        kind = ProblemKind.DISCONNECTED_NODES if router.connected_node_count else ProblemKind.NO_NODES
        for index, node in enumerate(plan.topology.nodes):
            if not node.is_removed and index not in plan.lost_nodes:
                if not router.is_connected(index):
                    yield Finding(kind, node.name, scope=create_node_scope(plan.topology, [index]))
                if index in self._replica.planning.partitioned_nodes:
                    yield Finding(
                        ProblemKind.PARTITIONED_NODES, node.name, scope=create_node_scope(plan.topology, [index])
                    )


def _group_refused_audiences(plan: Plan, demand: DemandRows) -> dict[int, Audience]:
    is_refused = find_refused_pairs(plan, demand.channels, demand.edges)
    return group_audiences(DemandRows(*(column[is_refused] for column in demand)))


def _count_viewers(reports: Reports, pairs: Sequence[Pair]) -> dict[Pair, int]:
    """Return the viewers of those of `pairs` that have any. Their edges must have reported."""
    demand = _select_demand(reports, *np.array(pairs, np.uint32).reshape(-1, 2).T)
    rows = zip(*(column.tolist() for column in demand), strict=True)
    return {(channel, edge): count for channel, edge, count in rows}


def _select_demand(reports: Reports, channels: NDArray[np.uint32], edges: NDArray[np.uint32]) -> DemandRows:
    demand = compute_current_demand([reports[edge] for edge in sort_distinct(edges).tolist()])
    is_selected = check_members(compute_pair_keys(demand.edges, demand.channels), compute_pair_keys(edges, channels))
    return DemandRows(*(column[is_selected] for column in demand))


def _sum_by_index(indexes: NDArray[np.int32], counts: NDArray[np.int32]) -> dict[int, int]:
    return {index: int(total) for index, total in enumerate(np.bincount(indexes, counts).tolist()) if total}
