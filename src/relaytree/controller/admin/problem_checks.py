"""The checks that find problems in the saved plan and the nodes' reports.

A new kind of problem requires a member of `ProblemKind` and one `yield` here.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.controller.admin.audiences import Audience, create_audience
from relaytree.controller.admin.drains import find_closed_channels
from relaytree.controller.admin.input_table import iterate_inputs
from relaytree.controller.admin.names import format_name_list, list_edges
from relaytree.controller.admin.problems import Finding, ProblemKind, State
from relaytree.controller.admin.timeline.entry import MAX_NODE_COUNT, Scope, create_node_scope, create_scope
from relaytree.model.input_health import InputHealth
from relaytree.model.plan import Plan
from relaytree.model.reports import PAIR_SIZE_BYTES, NodeReport
from relaytree.planning.tables.saved_state import decode_state
from relaytree.planning.topology_transition import compute_target_topology, list_exceeded_resources

Pair = tuple[int, int]  # (channel, edge)


def find_published_channels(plan: Plan, reports: Mapping[int, NodeReport]) -> set[int]:
    """Return the channels whose active origin is in service and has a publisher."""
    return {
        channel
        for node in reports.keys() - plan.lost_nodes
        for channel in reports[node].published_channels
        if channel < len(plan.topology.channels) and plan.get_active_origin(channel) == node
    } - find_closed_channels(plan)


@dataclass(frozen=True)
class Observations:
    plan: Plan
    reports: Mapping[int, NodeReport]  # Of the nodes that are neither lost nor removed.
    audiences: Mapping[int, Audience]  # Of each watched channel.
    watch_times_s: Mapping[int, float]  # The Unix time at which each of those last had a viewer.
    lost_edge_audiences: Mapping[int, int]  # By lost edge of which the planner has a report.
    refused_audiences: Mapping[int, Audience]  # By channel: its viewers at the edges where the plan refuses it.
    late_audiences: Mapping[int, Audience]  # By channel: its viewers at the edges where it is late.
    unserved_audiences: Mapping[Pair, int]  # Of the planned pairs that stay without a working parent.

    @cached_property
    def channel_names(self) -> dict[int, str]:
        """A report may be of an epoch with other channels, so its indexes must be looked up here."""
        channels = enumerate(self.plan.topology.channels)
        return {index: channel.name for index, channel in channels if not channel.is_removed}

    @cached_property
    def refused_edges(self) -> dict[int, list[int]]:
        """By channel."""
        rows = self.plan.refusals[np.argsort(self.plan.refusals["channel"], kind="stable")]
        channels, starts = np.unique(rows["channel"], return_index=True)
        groups = zip(channels.tolist(), np.split(rows["edge"], starts)[1:], strict=True)
        return {channel: edges.tolist() for channel, edges in groups if channel in self.channel_names}

    @cached_property
    def node_sites(self) -> NDArray[np.intp]:
        return np.array([node.site for node in self.plan.topology.nodes], np.intp)

    def create_channel_finding(
        self, kind: ProblemKind, channel: int, audience: Audience | None, detail: str, scope: Scope
    ) -> Finding:
        name = self.channel_names[channel]
        if audience is None:
            return Finding(kind, name, None, detail, None, scope)
        return Finding(
            kind, name, audience.viewer_count, detail, None, scope, audience.create_breakdown(self.node_sites)
        )

    def get_node_name(self, node: int) -> str:
        return self.plan.topology.nodes[node].name

    def create_node_scope(self, *nodes: int, channel: int | None = None) -> Scope:
        return create_node_scope(self.plan.topology, nodes, channel)

    def create_source_scope(self, channel: int) -> Scope:
        """Return the scope of a problem at the active origin of `channel`, which affects every site."""
        return create_scope(channel, [self.plan.get_active_origin(channel)])


def find_problems(observations: Observations) -> Iterator[Finding]:
    for check in (_check_plan, _check_sites, _check_nodes, _check_publishers, _check_inputs, _check_pairs):
        yield from check(observations)


def _check_plan(observations: Observations) -> Iterator[Finding]:
    plan, topology, origin_audiences = observations.plan, observations.plan.topology, Counter[int]()
    for channel, audience in observations.audiences.items():
        origin_audiences[plan.get_active_origin(channel)] += audience.viewer_count
    for index in plan.lost_nodes:
        if (node := topology.nodes[index]).is_removed:
            continue
        scope = observations.create_node_scope(index)
        if node.role == "origin":
            state = State.IMPAIRED if origin_audiences[index] else State.DEGRADED
            yield Finding(ProblemKind.LOST_NODES, node.name, origin_audiences[index], "origin", state, scope)
        else:
            yield Finding(ProblemKind.LOST_NODES, node.name, observations.lost_edge_audiences.get(index), scope=scope)
    for trunk in plan.lost_trunks:
        yield Finding(ProblemKind.LOST_TRUNKS, topology.format_trunk(trunk), scope=create_scope(sites=trunk))
    for resource_kind, source, target, _ in decode_state(plan.planner_state).slow_resources:
        if resource_kind == "trunk":
            name, scope = topology.format_trunk((source, target)), create_scope(sites=(source, target))
        else:
            name, scope = topology.nodes[source].name, observations.create_node_scope(source)
        yield Finding(ProblemKind.SLOW_RESOURCES, name, scope=scope)
    if plan.directives.capacity_change is not None:
        for name in list_exceeded_resources(compute_target_topology(plan), plan.links):
            yield Finding(ProblemKind.UNRELEASED_CAPACITY, name)


def _check_sites(observations: Observations) -> Iterator[Finding]:
    plan, audiences = observations.plan, observations.lost_edge_audiences
    edges_by_site: dict[int, set[int]] = {}
    for edge in list_edges(plan.topology):
        edges_by_site.setdefault(plan.topology.nodes[edge].site, set()).add(edge)
    for site, edges in edges_by_site.items():
        name, scope = plan.topology.sites[site].name, create_scope(sites=[site])
        if edges <= plan.lost_nodes:
            viewer_count = sum(audiences[edge] for edge in edges) if edges <= audiences.keys() else None
            yield Finding(ProblemKind.LOST_SITES, name, viewer_count, scope=scope)
        elif edges - plan.lost_nodes <= plan.directives.drained_nodes:
            yield Finding(ProblemKind.DRAINED_SITES, name, scope=scope)


def _check_nodes(observations: Observations) -> Iterator[Finding]:
    def create_finding(kind: ProblemKind, node: int, detail: str = "") -> Finding:
        return Finding(kind, observations.get_node_name(node), None, detail, None, observations.create_node_scope(node))

    for node, report in observations.reports.items():
        if report.has_expired_certificate:
            yield create_finding(ProblemKind.EXPIRED_CERTIFICATES, node)
        if report.is_unreachable_by_viewers:
            yield create_finding(ProblemKind.UNREACHABLE_EDGES, node)
        for source, capacity_kbps in report.measured_capacities_kbps.items():
            name = f"{observations.get_node_name(source)}/{observations.get_node_name(node)}"
            detail, scope = f"{capacity_kbps / 1000:.1f} Mbit/s", observations.create_node_scope(source, node)
            yield Finding(ProblemKind.MEASURED_CAPACITY, name, detail=detail, scope=scope)
        if report.is_overloaded:
            yield create_finding(ProblemKind.OVERLOADED_NODES, node)
        if report.viewer_shortage and report.viewer_shortage.has_refused_request:
            yield create_finding(ProblemKind.FULL_EDGES, node)
        elif reasons := [
            reason
            for channel, reason in report.refused_requests
            # Other kinds show these with their causes.
            if reason != "no_publisher" and channel not in observations.refused_edges
        ]:
            yield create_finding(ProblemKind.REFUSED_REQUESTS, node, format_name_list(reasons))


def _check_publishers(observations: Observations) -> Iterator[Finding]:
    plan, reports, audiences = observations.plan, observations.reports, observations.audiences
    published_channels = find_published_channels(plan, reports)
    requested_channels = {channel for report in reports.values() for channel, _ in report.refused_requests}
    stalled_channels = {
        channel: channel in report.interrupted_channels
        for node, report in reports.items()
        for channel in report.recently_interrupted_channels
        if channel in observations.channel_names and plan.get_active_origin(channel) == node
    }
    for channel in (audiences.keys() | requested_channels) & observations.channel_names.keys():
        if channel not in published_channels or channel in stalled_channels:
            kind = ProblemKind.STALLED_PUBLISHERS if channel in published_channels else ProblemKind.NO_PUBLISHER
            scope = observations.create_source_scope(channel)
            finding = observations.create_channel_finding(kind, channel, audiences.get(channel), "", scope)
            if kind is ProblemKind.NO_PUBLISHER:
                yield finding._replace(watch_time_s=int(observations.watch_times_s.get(channel, 0)))
            else:
                yield finding._replace(is_over=not stalled_channels[channel])


def _check_inputs(observations: Observations) -> Iterator[Finding]:
    inputs: dict[tuple[ProblemKind, int], list[tuple[int, InputHealth]]] = {}
    for node, health in iterate_inputs(observations.plan, observations.reports):
        if health.recent_errors:
            inputs.setdefault((ProblemKind.SOURCE_ERRORS, health.channel), []).append((node, health))
        if health.state == "failed" or health.has_failed_url:
            inputs.setdefault((ProblemKind.FAILED_INPUTS, health.channel), []).append((node, health))
    for (kind, channel), items in inputs.items():
        # Origins replace missing tables at each keyframe, so those errors alone harm no viewer.
        is_visible = any(
            health.state == "active" and set(health.recent_errors) - {"pat_errors", "pmt_errors"} for _, health in items
        )
        audience = observations.audiences.get(channel) if is_visible and kind is ProblemKind.SOURCE_ERRORS else None
        state = State.IMPAIRED if audience else State.DEGRADED
        if kind is ProblemKind.SOURCE_ERRORS and not any(health.has_repeated_errors for _, health in items):
            state = State.HEALTHY  # Among thousands of sources, one has always just lost a datagram.
        detail = "; ".join(
            f"{observations.get_node_name(node)}{' backup' * (health.role == 'backup')}: "
            + (health.message if kind is ProblemKind.FAILED_INPUTS else ", ".join(sorted(health.recent_errors)))
            for node, health in items
        )
        scope = create_scope(channel, [node for node, _ in items])
        yield observations.create_channel_finding(kind, channel, audience, detail, scope)._replace(state=state)


def _check_pairs(observations: Observations) -> Iterator[Finding]:
    names, reports = observations.channel_names, observations.reports
    node_names = [node.name for node in observations.plan.topology.nodes]

    def describe_edges(edges: list[int]) -> str:
        return f"at {format_name_list(map(node_names.__getitem__, edges))}"

    def group_edges(pairs: Iterable[Pair]) -> Iterator[tuple[int, list[int], str]]:
        edges_by_channel: dict[int, list[int]] = {}
        for channel, edge in pairs:
            if channel in names and edge in reports:
                edges_by_channel.setdefault(channel, []).append(edge)
        for channel, edges in edges_by_channel.items():
            yield channel, edges, describe_edges(edges)

    def create_finding(
        kind: ProblemKind, channel: int, edges: list[int], audience: Audience | None, detail: str
    ) -> Finding:
        scope = observations.create_node_scope(*edges, channel=channel)
        return observations.create_channel_finding(kind, channel, audience, detail, scope)

    for channel, edges in observations.refused_edges.items():
        detail = f"at {len(edges)} edge{'s' * (len(edges) > 1)}"
        yield create_finding(
            ProblemKind.REFUSED_PAIRS, channel, edges, observations.refused_audiences.get(channel), detail
        )
    for channel, edges, location in group_edges(observations.unserved_audiences):
        audience = create_audience({edge: observations.unserved_audiences[channel, edge] for edge in edges})
        yield create_finding(ProblemKind.UNSERVED_PAIRS, channel, edges, audience, location)
    late_pairs = list_late_pairs(reports)
    late_channels, late_edges, delays_ms = late_pairs.take(late_pairs[0].argsort(kind="stable"), axis=1)
    channels, starts = np.unique(late_channels, return_index=True)
    groups = (each.tolist() for each in np.split(late_edges, starts)[1:])
    max_delays_ms = np.maximum.reduceat(delays_ms, starts).tolist()
    for channel, start, edges, delay_ms in zip(channels.tolist(), starts.tolist(), groups, max_delays_ms, strict=True):
        if channel in names:
            detail = f"{delay_ms} ms {describe_edges(edges)}"
            finding = create_finding(
                ProblemKind.DELAY, channel, edges, observations.late_audiences.get(channel), detail
            )
            if finding.breakdown is not None:
                values = zip(edges, delays_ms[start : start + MAX_NODE_COUNT].tolist(), strict=False)
                edge_delays_ms = tuple(values) if len(edges) <= MAX_NODE_COUNT else None
                finding = finding._replace(
                    breakdown=msgspec.structs.replace(finding.breakdown, edge_delays_ms=edge_delays_ms)
                )
            yield finding


def list_late_pairs(reports: Mapping[int, NodeReport]) -> NDArray[np.uint32]:
    """Return the channels, the edges and the delays in ms. An overload can make most pairs late."""
    tables = [report.late_delays_ms for report in reports.values()]
    channels, delays_ms = np.frombuffer(b"".join(tables), np.uint32).reshape(-1, 2).T
    edges = np.repeat(np.array(list(reports), np.uint32), [len(table) // PAIR_SIZE_BYTES for table in tables])
    return np.stack([channels, edges, delays_ms])
