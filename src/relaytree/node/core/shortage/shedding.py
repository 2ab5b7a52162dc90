"""Removes the load that exceeds the measured capacity of a link, or of the node. See journal/shortage-rule.md.

The receiver decides, because it alone sees every queue between the sender's token bucket and itself. It removes the
least that suffices, in the order of `ranking`. A removed channel is repaired at its other parent if that can help.
Otherwise it is *shed*: its viewers get `end`, unless an epoch reroutes it or the capacity returns in time.
"""

import math
from collections.abc import Collection
from itertools import takewhile

from relaytree.model.refusal import Refusal
from relaytree.node.core.links.capacity import CapacityEstimator
from relaytree.node.core.links.cpu_pressure import CpuTimes
from relaytree.node.core.shortage.monitor import QueueMonitor
from relaytree.node.core.shortage.ranking import Ranking, is_new, select_upstreams
from relaytree.node.core.state import IncomingLink, NodeState, Upstream
from relaytree.node.core.subscriptions.admission_probes import describe_shortage, find_failure, update_probes
from relaytree.node.core.subscriptions.downstream import DownstreamManager
from relaytree.node.core.subscriptions.parent_selection import has_unimpaired_alternative
from relaytree.node.core.subscriptions.trunk_shortages import TrunkShortageDetector, check_shared_trunk
from relaytree.node.core.subscriptions.upstream import UpstreamManager
from relaytree.node.timing import (
    ADMISSION_PROBE_DURATION_S,
    AVOIDANCE_DURATION_S,
    MIN_QUEUE_DURATION_S,
    OVERLAP_DURATION_S,
    RECOVERY_BOUND_S,
    SUSPICION_TIMEOUT_S,
)

_CPU_SHED_SHARE = 0.05  # Of a node's channels, for each sample without enough CPU time.


class LoadShedder:
    def __init__(self, node: NodeState, upstreams: UpstreamManager, downstreams: DownstreamManager) -> None:
        self._node, self._upstreams, self._downstreams = node, upstreams, downstreams
        self._shed_times_s: dict[int, float] = {}  # By source: when its link last lost running streams.
        self._trunks = TrunkShortageDetector(node)
        self._monitor, self._ranking = QueueMonitor(node, self._trunks), Ranking(node)

    def record_upstream(self, active: Upstream) -> None:
        self._ranking.record_upstream(active)

    def list_shed_sources(self, now_s: float) -> tuple[int, ...]:
        return tuple(source for source, time_s in self._shed_times_s.items() if now_s < time_s + RECOVERY_BOUND_S)

    def record_own_slowdown(self, now_s: float) -> None:
        """The node's stalls end streams below it. No child can leave an origin, so the planner must know."""
        self._record_ending_streams(self._node.plan.index, now_s)

    def record_cpu_times(self, times: CpuTimes, now_s: float) -> None:
        """No node knows the excess of a full core or host, so each sheds a share of its channels while one is late.

        It keeps those that it relays, whose children would repair them. They end with their last viewer.
        """
        node, cpu = self._node, self._node.overload.cpu
        was_late = cpu.is_forwarding_late(now_s)
        cpu.record_sample(times, self._measure_delay_share, now_s)
        node.overload.joins.update_tokens(len(node.channels), now_s)
        if was_late and cpu.is_forwarding_late(now_s) and (refusal := cpu.get_refusal(now_s)) is not None:
            upstreams = self._ranking.sort_upstreams(node.incoming_links.values(), now_s)
            upstreams = [upstream for upstream in upstreams if not upstream.channel.children.downstreams]
            for upstream in upstreams[: int(_CPU_SHED_SHARE * len(upstreams) + node.generator.random())]:
                self._shed_channel(upstream, refusal)

    def check_load(self, poll_lag_s: float, now_s: float) -> float:
        """Return the deadline of the next call. Each sign of a queue must request a check.

        `poll_lag_s` is the delay that the process itself has added to every frame since the previous call.
        """
        node, overload, monitor = self._node, self._node.overload, self._monitor
        if is_behind := overload.cpu.record_poll_lag(poll_lag_s, now_s):
            for link in node.incoming_links.values():  # Their bytes wait for this process.
                link.lag.record_interruption(now_s)
        if not monitor.sample_ingress(now_s):
            return now_s if is_behind else math.inf  # Only the next check can end the lag.
        if monitor.queued_links or monitor.is_ingress_full:
            self._end_failed_probes(now_s)
        if monitor.is_ingress_full:
            self._remove_excess(overload.ingress, node.incoming_links.values(), now_s)
        for link in monitor.queued_links:
            self._trunks.check_link(link, now_s)
            if link.capacity.is_overloaded or (link.capacity.has_lasting_shortage and link.capacity.has_lost_capacity):
                for upstream in self._ranking.sort_upstreams([link], now_s) if link.capacity.has_evidence else ():
                    node.note_slow_path(upstream.channel, link.capacity.slowdown_start_s)
                if not monitor.is_ingress_full:
                    self._remove_excess(link.capacity, [link], now_s)
            monitor.report_queue(link, now_s)
        self._end_child_probes(now_s)
        update_probes(node, list(node.probing_channels), now_s)
        for link in node.incoming_links.values():
            if link.is_source_slow and not (link.is_silent or overload.is_shortage_widespread(now_s)):
                for upstream in self._ranking.sort_upstreams([link], now_s):
                    self._leave_parent(upstream, now_s)
        self._shed_trunk_detours(now_s)
        return now_s

    def _measure_delay_share(self) -> float:
        definitions = self._node.plan.directory.channels
        return max(
            (
                1000 * channel.viewers.listener.get_delay_s() / definitions[index].delay_bound_ms
                for index, channel in self._node.channels.items()
                if channel.viewers.listener is not None and channel.is_healthy
            ),
            default=0.0,
        )

    def _remove_excess(self, estimator: CapacityEstimator, links: Collection[IncomingLink], now_s: float) -> None:
        node = self._node
        upstreams = self._select_upstreams(estimator, links, _compute_repair_load_kbps(estimator), now_s)
        for upstream in upstreams if upstreams and self._can_other_parent_help(estimator, upstreams[0], now_s) else ():
            self._leave_parent(upstream, now_s)
        if not _is_shedding_due(estimator, now_s):
            return
        upstreams = self._select_upstreams(estimator, links, estimator.compute_excess_kbps(), now_s)
        if upstreams:
            for relieved_estimator in (node.overload.ingress, *(link.capacity for link in links)):
                relieved_estimator.record_relief()
        refusals = [describe_shortage(node, upstream.link, estimator) for upstream in upstreams]
        for upstream, refusal in zip(upstreams, refusals, strict=True):
            if not self._ranking.is_new_join(upstream, now_s):
                self._record_capacity_loss(upstream.link, now_s)
            node.note_slow_path(upstream.channel, estimator.slowdown_start_s)
            self._shed_channel(upstream, refusal)

    def _select_upstreams(
        self, estimator: CapacityEstimator, links: Collection[IncomingLink], excess_kbps: float, now_s: float
    ) -> list[Upstream]:
        """If new joins are the first in the order, older streams go only if the queue still grows without them."""
        upstreams, is_new_join = self._ranking.sort_upstreams(links, now_s), self._ranking.is_new_join
        if upstreams and is_new_join(upstreams[0], now_s) and not estimator.has_collapsed:
            upstreams = list(takewhile(lambda upstream: is_new_join(upstream, now_s), upstreams))
        return select_upstreams(upstreams, excess_kbps)

    def _can_other_parent_help(self, estimator: CapacityEstimator, first_upstream: Upstream, now_s: float) -> bool:
        """Return False if the queue is the node's own, or if new joins explain it."""
        overload = self._node.overload
        if overload.is_ingress_limited(now_s) or not self._trunks.can_move(first_upstream.link, now_s):
            return False
        if estimator.has_collapsed:
            return True
        joins = (
            upstream
            for upstream in first_upstream.link.upstreams.values()
            if self._ranking.is_new_join(upstream, now_s)
        )
        is_explained = 0 < estimator.compute_excess_kbps() <= sum(join.rate_kbps for join in joins)
        return not (is_explained or overload.has_several_shortages(now_s))

    def _shed_trunk_detours(self, now_s: float) -> None:
        """Remove what this standby has recently added to a trunk on which a gateway has a queue."""
        links, min_time_s = self._node.incoming_links.values(), now_s - MIN_QUEUE_DURATION_S
        if any(time_s > min_time_s for link in links for time_s in link.short_trunk_times_s.values()):
            for upstream in [upstream for link in links for upstream in link.upstreams.values()]:
                channel = upstream.channel
                if (refusal := check_shared_trunk(self._node, channel, upstream.link, min_time_s)) is None:
                    continue
                if upstream is channel.route.candidate:
                    self._upstreams.fail_overloaded_upstream(upstream, refusal)
                elif upstream is channel.route.active and is_new(upstream, now_s):
                    if upstream.is_repair:  # Running streams depend on it, and their gateway has nothing left to shed.
                        self._record_ending_streams(upstream.link.source, now_s)
                    self._shed_channel(upstream, refusal)

    def _end_failed_probes(self, now_s: float) -> None:
        """With fair queueing at the node's interface, a probe on a thin link makes only the widest link lag."""
        node = self._node
        for upstream in (
            self._ranking.sort_upstreams(node.incoming_links.values(), now_s) if node.probing_channels else ()
        ):
            if upstream.admission_state and (refusal := find_failure(node, upstream, now_s)) is not None:
                self._shed_channel(upstream, refusal)

    def _end_child_probes(self, now_s: float) -> None:
        """A probe for one child can make the link of another lag, so the sender ends it."""
        node, egress = self._node, self._node.overload.egress
        children = (child for channel in node.probing_channels for child in channel.children.downstreams.values())
        probes = [child for child in children if child.own_admission_state]
        if self._monitor.sample_egress({probe.link.target for probe in probes}, now_s):
            for probe in sorted(probes, key=lambda probe: (*node.get_child_rank(probe), -probe.admission_time_s)):
                if egress.confirm_excess(now_s):
                    refusal = node.overload.describe_egress_shortage()
                    self._downstreams.refuse_downstream(probe, refusal, is_overload=True)
                    egress.load_kbps -= probe.load[0]

    def _record_capacity_loss(self, link: IncomingLink, now_s: float) -> None:
        """Ask the planner to route around `link`, or around this node. Growing demand alone must move nothing."""
        if self._node.overload.is_ingress_limited(now_s):
            self._node.overload.capacity_loss_time_s = now_s
        else:
            self._node.avoid_link(link, AVOIDANCE_DURATION_S)
            self._shed_times_s[link.source] = now_s
        self._node.report_callback()

    def _record_ending_streams(self, source: int, now_s: float) -> None:
        if source not in self.list_shed_sources(now_s):
            self._node.report_callback()
        self._shed_times_s[source] = now_s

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


def _compute_repair_load_kbps(estimator: CapacityEstimator) -> float:
    """Return the load that leaves for other parents. A repair costs no frame, so the whole queue must drain.

    The queued frames of a removed channel stay in the connection. Once they make the other channels late, all leave.
    """
    return math.inf if estimator.is_severely_short else estimator.compute_excess_kbps(max_lag_s=0.0)


def _is_shedding_due(estimator: CapacityEstimator, now_s: float) -> bool:
    """Unlike a repair, shedding ends streams, so it waits until a stall or an earlier relief would have drained."""
    if not (estimator.is_overloaded and estimator.has_evidence) or estimator.queue_duration_s < OVERLAP_DURATION_S:
        return False
    if estimator.is_relief_pending(now_s):
        return False
    # The sender first ends the probes of its other children, which returns their rate to this path.
    is_draining = estimator.compute_recent_rate_kbps() > estimator.load_kbps
    grace_s = ADMISSION_PROBE_DURATION_S if is_draining else SUSPICION_TIMEOUT_S
    is_confirmed = now_s >= estimator.measured.evidence_start_s + grace_s and not estimator.is_balanced
    return is_confirmed or estimator.is_severely_short
