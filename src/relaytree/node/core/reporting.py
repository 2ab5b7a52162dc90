"""The node's state as the planner and the status API see it."""

import math

from relaytree.model.admission import compute_link_requirement_kbps, compute_typical_delay_ms
from relaytree.model.node_plan import NO_NODE
from relaytree.model.reports import NodeReport
from relaytree.node.core.state import (
    NO_RATE_REQUEST,
    ROUND_TRIP_SAMPLE_COUNT,
    Channel,
    IncomingLink,
    NodeState,
    OutgoingLink,
    Phase,
)
from relaytree.node.core.subscriptions.revocation import check_path_delay
from relaytree.node.interface import ChannelStatus, LinkStatus, NodeStatus
from relaytree.node.timing import HEARTBEAT_INTERVAL_S, RECOVERY_BOUND_S


def create_report(node: NodeState, is_snapshot: bool) -> NodeReport:
    assert node.plan.epoch is not None
    report = NodeReport(node.plan.index, node.incarnation, node.plan.epoch, is_snapshot, is_draining=node.is_draining)
    if is_snapshot:
        report.viewer_counts = {
            index: each.viewers.count for index, each in node.channels.items() if each.viewers.count
        }
    report.awaited_epoch = node.awaited_epoch if node.awaited_epoch > node.plan.epoch else 0
    now_s, overload = node.clock(), node.overload
    report.is_overloaded = overload.is_slow(now_s) or now_s < overload.capacity_loss_time_s + RECOVERY_BOUND_S
    report.is_overloaded |= overload.is_starved(now_s)
    # The planner answers these two lists with more rate, which cannot help against an overload.
    for channel in node.off_primary_channels:
        primary_link = node.incoming_links.get(channel.route.parents[0])
        if (channel.route.is_blocked or channel.viewers.is_join_slow) and channel.viewers.watcher is not None:
            if channel.route.overload is None and not channel.is_path_slow(now_s):
                report.blocked_channels.append(channel.index)
        elif (
            channel.route.is_detoured and channel.route.active and not (primary_link and primary_link.is_avoided(now_s))
        ):
            report.detoured_channels.append(channel.index)
    _report_routes(node, report)
    for target, outgoing_link in node.outgoing_links.items():
        if outgoing_link.rate_request != NO_RATE_REQUEST:
            report.rate_requests[target] = outgoing_link.rate_request
        if outgoing_link.speculative_limit_kbps:
            report.speculative_limits_kbps[target] = outgoing_link.speculative_limit_kbps
        rate_kbps = outgoing_link.shaper.rate_kbps
        if outgoing_link.downstreams:  # Their descriptors may have risen since they were admitted.
            rate_kbps = max(rate_kbps, compute_link_requirement_kbps(outgoing_link.row, outgoing_link.load))
        if rate_kbps > outgoing_link.row.limit_kbps:
            report.excess_kbps[target] = rate_kbps
    host_delay_ms = 1000 * overload.cpu.host_delay_s
    for source, link in node.incoming_links.items():
        # A handshake that names an earlier epoch could still reach a source that has the earlier limit.
        is_closed = link.connection is None and link.connecting_epoch in (None, node.plan.epoch)
        if is_closed and link.row.reserved_kbps > link.row.limit_kbps:
            report.closed_sources.append(source)
        if link.is_required and not link.is_reachable:
            report.suspected_sources.append(source)
        elif link.upstreams and link.quiet_time_s == link.receive_time_s:
            report.quiet_sources += (source,)
        delay_ms = _measure_delay_ms(link) if link.upstreams else 0.0
        if delay_ms and delay_ms > compute_typical_delay_ms(link.row) + host_delay_ms:
            report.slow_sources_ms[source] = delay_ms
        if now_s < link.move_hold_time_s + RECOVERY_BOUND_S and link.unplanned_delay_ms:
            report.slow_sources_ms[source] = link.row.hop_delay_ms + link.unplanned_delay_ms
    _report_shortages(node, report, now_s)
    if now_s < overload.stall_end_s + HEARTBEAT_INTERVAL_S:
        report.short_sources += (node.plan.index,)
    return report


def _report_shortages(node: NodeState, report: NodeReport, now_s: float) -> None:
    """Queues are measured only while the checks are unsettled, and until the last measurement has expired."""
    is_measuring = not node.checks.is_settled
    links = [link for link in node.incoming_links.values() if is_measuring or link.delay.excess_ms]
    if links and not node.overload.is_ingress_limited(now_s):
        report.lagging_sources = tuple(
            link.source for link in links if _has_lagged(link, now_s) or _is_late(node, link)
        )
    for link in links:
        if (capacity_kbps := link.capacity.measured.get_kbps(now_s)) < math.inf:
            report.measured_capacities_kbps[link.source] = round(capacity_kbps)
        if link.capacity.is_full(0, now_s) or link.capacity.is_near_measured_capacity(now_s):
            report.short_sources += (link.source,)


def _report_routes(node: NodeState, report: NodeReport) -> None:
    """Write every difference between the node's subscriptions and the primary routes of its epoch."""
    channels = node.off_primary_channels | dict.fromkeys(node.updates)
    report.unserved_channels = tuple(each.index for each in channels if each.viewers.watcher and not each.is_healthy)
    for channel in channels:
        if (
            channel.route.active is not None
            and channel.is_healthy
            and channel.route.active.link.source != channel.route.parents[0]
        ):
            report.detour_parents[channel.index] = channel.route.active.link.source


def _has_lagged(link: IncomingLink, now_s: float) -> bool:
    return link.capacity.has_collapsed or (
        link.is_slow(now_s)
        and now_s < link.capacity.queue_time_s + RECOVERY_BOUND_S
        and not link.capacity.has_recovered
    )


def _is_late(node: NodeState, link: IncomingLink) -> bool:
    """Return whether a channel exceeds its delay bound only because `link` is slower than planned."""
    return link.delay.excess_ms > 0 and any(
        check_path_delay(node, each.channel, each.channel.excess_delay_ms)
        and not check_path_delay(node, each.channel, each.excess_delay_ms)
        for each in link.upstreams.values()
        if each is each.channel.route.active
    )


def _measure_delay_ms(link: IncomingLink) -> float:
    if len(link.round_trips_ms) < ROUND_TRIP_SAMPLE_COUNT:
        return 0.0
    # The round trips cover a longer time than the one-way samples, and so omit a short queue.
    max_delay_ms = min(link.round_trips_ms) - link.min_round_trip_ms / 2
    return min(link.delay.measure_delay_ms(link.min_round_trip_ms), max_delay_ms)


def create_status(node: NodeState, is_draining: bool) -> NodeStatus:
    plan = node.plan
    channels = {
        plan.directory.channels[index].name: _create_channel_status(node, channel)
        for index, channel in node.channels.items()
    }
    links = [_create_link_status(node, link) for link in node.outgoing_links.values()]
    return NodeStatus(plan.name, plan.epoch, plan.epoch_hash, is_draining, channels, links, node.counters)


def _create_channel_status(node: NodeState, channel: Channel) -> ChannelStatus:
    upstreams = [upstream for upstream in channel.get_upstreams() if upstream.phase in (Phase.STANDBY, Phase.GRANTED)]
    upstreams.sort(key=lambda upstream: upstream.grant_time_s, reverse=True)
    return ChannelStatus(
        parents=[node.get_node_name(upstream.link.source) for upstream in upstreams],
        children=[node.get_node_name(downstream.link.target) for downstream in channel.get_granted_downstreams()],
        viewer_count=channel.viewers.count,
        last_sequence=channel.buffer.last_sequence,
        delay_ms=channel.delay_ms,
        backup_parent=None if channel.route.parents[1] == NO_NODE else node.get_node_name(channel.route.parents[1]),
    )


def _create_link_status(node: NodeState, link: OutgoingLink) -> LinkStatus:
    return LinkStatus(
        target=node.get_node_name(link.target),
        reserved_mbps=link.row.reserved_kbps / 1000,
        sent_bytes=link.shaper.sent_bytes,
        rate_mbps=link.shaper.rate_kbps / 1000,
        required_mbps=compute_link_requirement_kbps(link.row, link.load) / 1000 if link.downstreams else 0.0,
        queued_bytes=link.shaper.backlog_bytes,
        is_connected=link.shaper.connection is not None,
    )
