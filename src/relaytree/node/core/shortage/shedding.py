"""Removes the load that exceeds the measured capacity of a link, or of the node. See journal/overload.md.

The receiver decides, because it alone sees every queue between the sender's token bucket and itself. It removes the
newest channels first and then the least watched ones. A channel moves to its other parent if it has one that works;
otherwise it is *shed*: its children ask their other parents, and its viewers get `end` unless an epoch reroutes it or
the capacity returns in time.
"""

import math
from collections.abc import Iterable
from operator import attrgetter

from relaytree.model.refusal import Refusal
from relaytree.node.core.links.capacity import CapacityEstimator
from relaytree.node.core.state import IncomingLink, NodeState, Phase, Upstream
from relaytree.node.core.subscriptions.admission_probes import describe_shortage, find_failure, update_probes
from relaytree.node.core.subscriptions.downstream import DownstreamManager
from relaytree.node.core.subscriptions.parent_selection import has_unimpaired_alternative
from relaytree.node.core.subscriptions.trunk_shortages import TrunkShortageDetector, check_shared_trunk
from relaytree.node.core.subscriptions.upstream import UpstreamManager
from relaytree.node.core.wire import LagReport, RequestKind
from relaytree.node.timing import (
    ADMISSION_PROBE_DURATION_S,
    AVOIDANCE_DURATION_S,
    MAX_ADMISSION_LAG_S,
    MAX_RETRY_DELAY_S,
    MIN_QUEUE_DURATION_S,
    OVERLAP_DURATION_S,
    RECOVERY_BOUND_S,
    SUSPICION_TIMEOUT_S,
)

# A move costs no frame, so this multiple of the excess moves, and the queue drains quickly.
_MOVED_EXCESS_FACTOR = 2

_get_reported_state = attrgetter("is_short", "has_collapsed", "has_recovered")


class LoadShedder:
    def __init__(self, node: NodeState, upstreams: UpstreamManager, downstreams: DownstreamManager) -> None:
        self._node, self._upstreams, self._downstreams = node, upstreams, downstreams
        self._is_ingress_full = False  # The present queue is that of the node's interface or process.
        self._shed_times_s: dict[int, float] = {}  # By source: when its link last lost running streams.
        self._excesses_kbps: dict[IncomingLink, float] = {}  # Those with lasting evidence at the latest check.
        self._trunks = TrunkShortageDetector(node)
        self._join_times_s: dict[int, float] = {}  # By channel: when its latest join was granted.

    def record_upstream(self, active: Upstream) -> None:
        if active.kind is RequestKind.JOIN:
            self._join_times_s[active.channel.index] = active.grant_time_s

    def list_shed_sources(self, now_s: float) -> tuple[int, ...]:
        return tuple(source for source, time_s in self._shed_times_s.items() if now_s < time_s + RECOVERY_BOUND_S)

    def is_check_required(self, now_s: float) -> bool:
        """Sparse links that deliver whole frames have no queue to measure, and need no `check_load`."""
        node, overload = self._node, self._node.overload
        for link in node.incoming_links.values():
            if (link.upstreams and not link.extra_silence_s) or link.capacity.lag_s or link.parser.missing_size:
                return True
            if link.is_source_slow or (link.capacity.load_kbps and not link.upstreams):
                return True
        return bool(
            node.probing_channels
            or overload.ingress.lag_s
            or overload.egress.lag_s
            or overload.is_stalling(now_s)
            or any(now_s < link.lag_report_time_s + RECOVERY_BOUND_S for link in node.active_outgoing_links)
        )

    def check_load(self, poll_lag_s: float, now_s: float) -> None:
        """`poll_lag_s` is the delay that the process itself has added to every frame since the previous call."""
        node, overload = self._node, self._node.overload
        queued_links = self._record_samples(poll_lag_s, now_s)
        self._locate_bottleneck(queued_links, poll_lag_s, now_s)
        if queued_links or self._is_ingress_full:
            self._end_failed_probes(now_s)
        if self._is_ingress_full:
            self._shed_excess(overload.ingress, node.incoming_links.values(), now_s)
        for link in queued_links:
            self._trunks.check_link(link, now_s)
            if link.capacity.is_overloaded or (link.capacity.has_lasting_shortage and link.capacity.has_lost_capacity):
                for upstream in self._sort_upstreams([link], now_s):
                    node.note_slow_path(upstream.channel, link.capacity.slowdown_start_s)
                if not self._is_ingress_full:
                    self._move_excess(link, now_s)
                    self._shed_excess(link.capacity, [link], now_s)
            self._report_queue(link, now_s)
        self._check_egress(now_s)
        update_probes(node, list(node.probing_channels), now_s)
        for link in node.incoming_links.values():
            if link.is_source_slow and not (link.is_silent or overload.is_shortage_widespread(now_s)):
                for upstream in self._sort_upstreams([link], now_s):
                    self._leave_parent(upstream, now_s)
        self._shed_trunk_detours(now_s)
        for channel in node.channels.values() if overload.is_stalling(now_s) else ():
            node.note_slow_path(channel)

    def _shed_trunk_detours(self, now_s: float) -> None:
        """Remove what this standby has recently added to a trunk on which a gateway has a queue."""
        links, min_time_s = self._node.incoming_links.values(), now_s - MIN_QUEUE_DURATION_S
        if any(time_s > min_time_s for link in links for time_s in link.short_trunk_times_s.values()):
            for upstream in [each for link in links for each in link.upstreams.values()]:
                channel = upstream.channel
                if (refusal := check_shared_trunk(self._node, channel, upstream.link, min_time_s)) is None:
                    continue
                if upstream is channel.route.candidate:
                    self._upstreams.fail_overloaded_upstream(upstream, refusal)
                elif upstream is channel.route.active and _is_new(upstream, now_s):
                    self._shed_channel(upstream, refusal)

    def _report_queue(self, link: IncomingLink, now_s: float) -> None:
        node, capacity = self._node, link.capacity
        if capacity.is_short:
            node.overload.record_shortage(node.get_path(link.source), now_s)
        is_short = capacity.is_short and not node.overload.is_impaired(now_s)
        lag_ms = int(1000 * min(capacity.lag_s, RECOVERY_BOUND_S))
        excess_kbps = max(0.0, capacity.load_kbps - capacity.measured.limit_kbps) if link in self._excesses_kbps else 0
        node.send_to_parent(link, LagReport(lag_ms, is_short, excess_kbps=math.ceil(excess_kbps)))

    def _record_samples(self, poll_lag_s: float, now_s: float) -> list[IncomingLink]:
        """Return the links that have a queue."""
        node, queued_links, total_kbps, max_lag_s = self._node, [], 0.0, poll_lag_s
        self._excesses_kbps.clear()
        for link in node.incoming_links.values():
            capacity, reported_state = link.capacity, _get_reported_state(link.capacity)
            if not (link.upstreams or capacity.lag_s or capacity.load_kbps):
                continue
            load_kbps = sum([each.rate_kbps for each in link.upstreams.values() if not _is_replaced(each, now_s)])
            link.lag.is_sensitive = node.overload.ingress.measured.get_kbps(now_s) < math.inf
            read_state = link.received_size, link.receive_time_s, link.parser.missing_size > 0
            lag_s = link.lag.sample_lag_s(*read_state, max(link.row.limit_kbps, load_kbps), now_s)
            link.bottleneck.record_sample(link.received_size, link.lag.unfiltered_lag_s, now_s)
            if (bottleneck_kbps := link.bottleneck.measure_capacity_kbps()) < load_kbps:
                capacity.measured.record_limit(bottleneck_kbps, now_s)
                self._excesses_kbps[link] = load_kbps - bottleneck_kbps
            elif _has_lost_limit(link, now_s):
                capacity.measured.record_carried_rate(math.inf)
            capacity.record_sample(link.received_size, lag_s, load_kbps, now_s)
            total_kbps += load_kbps
            if capacity.has_queue or link in self._excesses_kbps:
                queued_links.append(link)
            elif not (lag_s or capacity.is_valid(now_s)):
                link.lag.record_jitter()
            if _get_reported_state(capacity) != reported_state:
                node.report_callback()
            if load_kbps:  # The queue of a link that the node has left must not keep joins from the other links.
                max_lag_s = max(max_lag_s, capacity.lag_s)
        node.overload.ingress.record_sample(node.counters.received_bytes, max_lag_s, total_kbps, now_s)
        if self._excesses_kbps:
            node.overload.ingress.measured.record_limit(total_kbps - sum(self._excesses_kbps.values()), now_s)
        return queued_links

    def _end_failed_probes(self, now_s: float) -> None:
        """With fair queueing at the node's interface, a probe on a thin link makes only the widest link lag."""
        node = self._node
        for upstream in self._sort_upstreams(node.incoming_links.values(), now_s) if node.probing_channels else ():
            if upstream.admission_state and (refusal := find_failure(node, upstream, now_s)) is not None:
                self._shed_channel(upstream, refusal)

    def _check_egress(self, now_s: float) -> None:
        """A probe for one child can make the link of another lag, so the sender ends it. The children shed."""
        node, egress, links = self._node, self._node.overload.egress, self._node.active_outgoing_links
        reports = {
            link: link.lag_report
            for link in links
            if link.lag_report is not None and now_s < link.lag_report_time_s + MIN_QUEUE_DURATION_S
        }
        load_kbps = sum(link.load[0] for link in links)
        children = (child for channel in node.probing_channels for child in channel.children.downstreams.values())
        probes = [child for child in children if child.own_admission_state]
        # The shortage of a single link is that of the egress only if a probe on another link can have caused it.
        involved_links = {link for link in reports if reports[link].excess_kbps} | {probe.link for probe in probes}
        if (excess_kbps := sum(report.excess_kbps for report in reports.values())) and len(involved_links) > 1:
            egress.measured.record_limit(max(0.0, load_kbps - excess_kbps), now_s)
        is_measured, egress.load_kbps = egress.measured.get_kbps(now_s) < math.inf, load_kbps
        if not (reports or egress.is_valid(now_s) or egress.lag_s or is_measured):
            egress.clear_samples()
            return
        queued_size = sum(link.load[0] * report.lag_ms / 8 for link, report in reports.items())
        sent_size = node.deleted_link_sent_bytes + sum(link.shaper.sent_bytes for link in node.outgoing_links.values())
        delivered_size = sent_size - int(queued_size)
        is_shared = is_measured or len({node.get_path(link.target) for link in reports}) > 1
        lag_ms = max((report.lag_ms for report in reports.values() if report.is_short or is_shared), default=0)
        egress.record_sample(delivered_size, lag_ms / 1000, load_kbps, now_s)
        if egress.has_queue or excess_kbps:
            for downstream in sorted(probes, key=lambda probe: (probe.viewer_count, -probe.admission_time_s)):
                if egress.confirm_excess(now_s):
                    self._downstreams.refuse_downstream(
                        downstream, node.overload.describe_egress_shortage(), is_overload=True
                    )
                    egress.load_kbps -= downstream.load[0]

    def _move_excess(self, link: IncomingLink, now_s: float) -> None:
        capacity, overload, is_late = link.capacity, self._node.overload, link.capacity.is_severely_short
        is_local = capacity.has_collapsed or not overload.has_several_shortages(now_s)
        if is_local and self._has_lost_capacity(link, now_s) and self._trunks.can_move(link, now_s):
            excess_kbps = math.inf if is_late else _MOVED_EXCESS_FACTOR * capacity.compute_excess_kbps()
            if self._trunks.is_first_move(link, now_s) and not capacity.has_collapsed:
                excess_kbps = capacity.compute_excess_kbps()
            for upstream in self._sort_upstreams([link], now_s):
                has_failed = not is_late and now_s < upstream.channel.route.leave_time_s + RECOVERY_BOUND_S
                if excess_kbps > 0 and (has_failed or self._leave_parent(upstream, now_s)):
                    excess_kbps -= upstream.rate_kbps

    def _has_lost_capacity(self, link: IncomingLink, now_s: float) -> bool:
        """Return False if the link's queue is the node's own, or if new joins explain it. Then nothing moves."""
        joined_kbps = sum(
            each.rate_kbps for each in self._sort_upstreams([link], now_s) if self._is_new_join(each, now_s)
        )
        is_explained = 0 < link.capacity.compute_excess_kbps() <= joined_kbps and not link.capacity.has_collapsed
        return not (is_explained or self._node.overload.is_ingress_limited(now_s))

    def _shed_excess(self, estimator: CapacityEstimator, links: Iterable[IncomingLink], now_s: float) -> None:
        if not estimator.is_overloaded or estimator.queue_duration_s < OVERLAP_DURATION_S:
            return
        # The sender first ends the probes of its other children, which returns their rate to this path.
        is_draining = estimator.compute_recent_rate_kbps() > estimator.load_kbps
        grace_s = ADMISSION_PROBE_DURATION_S if is_draining else SUSPICION_TIMEOUT_S
        if now_s < estimator.measured.evidence_start_s + grace_s and not estimator.is_severely_short:
            return
        if estimator.is_relief_pending(now_s) or (estimator.is_balanced and not estimator.is_severely_short):
            return
        node, upstreams, excess_kbps = self._node, self._sort_upstreams(links, now_s), estimator.compute_excess_kbps()
        if not estimator.has_collapsed:  # Older streams go only if the queue still grows without the new ones.
            upstreams = [each for each in upstreams if self._is_new_join(each, now_s)] or upstreams
        if selection := _select_upstreams(upstreams, excess_kbps):
            estimator.measured.record_limit(estimator.capacity_kbps, now_s)
        for upstream, refusal in [(each, describe_shortage(node, each.link, estimator)) for each in selection]:
            if not self._is_new_join(upstream, now_s):
                self._record_capacity_loss(upstream.link, now_s)
            node.note_slow_path(upstream.channel, estimator.slowdown_start_s)
            self._shed_channel(upstream, refusal)
        for each in (node.overload.ingress, *(link.capacity for link in links)) if selection else ():
            each.record_relief()

    def _record_capacity_loss(self, link: IncomingLink, now_s: float) -> None:
        """Ask the planner to route around `link`, or around this node. Growing demand alone must move nothing."""
        if self._node.overload.is_ingress_limited(now_s):
            self._node.overload.capacity_loss_time_s = now_s
        else:
            self._node.avoid_link(link, AVOIDANCE_DURATION_S)
            self._shed_times_s[link.source] = now_s
        self._node.report_callback()

    def _leave_parent(self, upstream: Upstream, now_s: float) -> bool:
        """Start a repair, and keep `upstream` until it succeeds. Return False if that would only move the overload."""
        node, channel = self._node, upstream.channel
        if upstream.is_leaving or now_s < channel.route.leave_time_s + OVERLAP_DURATION_S:
            return False
        if not has_unimpaired_alternative(node, channel, upstream.link.source, now_s):
            return False
        self._upstreams.start_leaving(upstream, now_s)
        self._trunks.record_move(upstream, now_s)
        upstream.link.capacity.load_kbps -= upstream.rate_kbps
        node.avoid_link(upstream.link, AVOIDANCE_DURATION_S)
        node.mark_changed(channel)
        return True

    def _shed_channel(self, upstream: Upstream, refusal: Refusal) -> None:
        node, name = self._node, self._node.plan.directory.channels[upstream.channel.index].name
        upstream.link.capacity.load_kbps -= upstream.rate_kbps
        node.overload.ingress.load_kbps -= upstream.rate_kbps
        node.counters.shed_channel_count += not upstream.admission_state
        event = "trial_failed" if upstream.admission_state else "channel_shed"
        node.environment.record_event(event, channel=name, message=refusal.message)
        self._upstreams.shed_channel(upstream, refusal)

    def _locate_bottleneck(self, queued_links: list[IncomingLink], poll_lag_s: float, now_s: float) -> None:
        """Find out whether the bottleneck is the node's own, so that no other parent can help."""
        overload = self._node.overload
        self._is_ingress_full = overload.ingress.has_queue and (
            self._is_ingress_full
            or poll_lag_s > MAX_ADMISSION_LAG_S
            or any(
                link.capacity.is_part_of(overload.ingress) and not self._trunks.has_recent_move(link, now_s)
                for link in queued_links
            )
        )
        links = (link for link in queued_links if link.capacity.is_lagging and link.capacity.load_kbps)
        paths = {self._node.get_path(link.source) for link in links}
        is_lasting = overload.ingress.is_overloaded or overload.ingress.has_lasting_shortage
        if self._is_ingress_full or (len(paths) > 1 and is_lasting):
            overload.ingress_limit_time_s = now_s
        is_short = overload.ingress.is_short and (
            overload.is_ingress_limited(now_s) or self._has_unrelated_shortages(now_s)
        )
        overload.record_ingress_load(is_short, now_s)

    def _has_unrelated_shortages(self, now_s: float) -> bool:
        """Return whether links that share only this node's ingress were recently short, even at different times."""
        node = self._node
        links = (link for link in node.incoming_links.values() if link.capacity.has_recent_shortage(now_s))
        return len({node.get_path(link.source) for link in links}) > 1

    def _sort_upstreams(self, links: Iterable[IncomingLink], now_s: float) -> list[Upstream]:
        """Return the active upstreams on `links`, in the order in which they are removed."""

        def compute_rank(upstream: Upstream) -> tuple[float, ...]:
            join_time_s = self._get_join_time_s(upstream)
            if _is_new(upstream, now_s):
                age_rank = -(upstream.grant_time_s // MAX_RETRY_DELAY_S)
            else:
                age_rank = -(join_time_s // MAX_RETRY_DELAY_S) if self._is_new_join(upstream, now_s) else math.inf
            return age_rank, upstream.channel.total_viewer_count, -upstream.rate_kbps, -join_time_s

        upstreams = (each for link in links for each in link.upstreams.values())
        return sorted(
            (each for each in upstreams if each is each.channel.route.active and not _is_replaced(each, now_s)),
            key=compute_rank,
        )

    def _is_new_join(self, upstream: Upstream, now_s: float) -> bool:
        """A join stays new when it moves from the headroom of its backup link to its primary parent."""
        is_recent = (
            min(now_s, upstream.link.capacity.queue_start_s) < self._get_join_time_s(upstream) + RECOVERY_BOUND_S
        )
        return is_recent or (upstream.kind is RequestKind.JOIN and _is_new(upstream, now_s))

    def _get_join_time_s(self, upstream: Upstream) -> float:
        return self._join_times_s.get(upstream.channel.index, -math.inf)


def _has_lost_limit(link: IncomingLink, now_s: float) -> bool:
    """Return whether bursts far above the measured capacity of `link` arrive whole."""
    return (
        (capacity_kbps := link.capacity.measured.get_kbps(now_s)) < math.inf
        and not link.bottleneck.has_split_messages(now_s)
        and link.bottleneck.has_headroom(capacity_kbps, now_s)
    )


def _is_replaced(upstream: Upstream, now_s: float) -> bool:
    """Return whether another subscription carries the channel in place of `upstream`, or is about to."""
    channel = upstream.channel
    route = channel.route
    if upstream.phase is Phase.READY:
        return True
    return upstream is route.previous or (upstream.is_leaving and now_s < route.leave_time_s + OVERLAP_DURATION_S)


def _select_upstreams(upstreams: list[Upstream], excess_kbps: float) -> list[Upstream]:
    """Return the first `upstreams` that add up to `excess_kbps`, without those that a later one makes unnecessary."""
    selection = []
    for upstream in upstreams:
        if excess_kbps > 0:
            selection.append(upstream)
            excess_kbps -= upstream.rate_kbps
    for upstream in selection[::-1]:
        if excess_kbps + upstream.rate_kbps <= 0:
            selection.remove(upstream)
            excess_kbps += upstream.rate_kbps
    return selection


def _is_new(upstream: Upstream, now_s: float) -> bool:
    """Return whether `upstream` has recently added load, which may be the cause of a lag."""
    # A probe cannot detect a small excess, so a subscription that has passed one stays new for longer.
    end_s = max(upstream.grant_time_s + RECOVERY_BOUND_S, upstream.admission_time_s + AVOIDANCE_DURATION_S)
    return upstream.kind is not RequestKind.MOVE and min(now_s, upstream.link.capacity.queue_start_s) < end_s
