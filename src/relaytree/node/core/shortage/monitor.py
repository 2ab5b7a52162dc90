"""Measures the queues of a node's incoming links, its ingress and its egress. See journal/overload.md.

It takes samples only from a sign of a queue until its measurements have expired, so a healthy node pays nothing.
"""

import math
from operator import attrgetter

from relaytree.node.core.links.bottleneck import RETENTION_S
from relaytree.node.core.shortage.ranking import is_replaced
from relaytree.node.core.state import IncomingLink, NodeState
from relaytree.node.core.subscriptions.trunk_shortages import TrunkShortageDetector
from relaytree.node.core.wire import LagReport
from relaytree.node.timing import KEEPALIVE_INTERVAL_S, MIN_QUEUE_DURATION_S, RECOVERY_BOUND_S

_get_reported_state = attrgetter("is_short", "has_collapsed", "has_recovered")


class QueueMonitor:
    def __init__(self, node: NodeState, trunks: TrunkShortageDetector) -> None:
        self._node, self._trunks = node, trunks
        self._is_sampling = False
        self._excesses_kbps: dict[IncomingLink, float] = {}  # Those with lasting evidence at the latest sample.
        # Of the sparse links whose latest sample showed nothing: when the next one is due.
        self._sample_times_s: dict[IncomingLink, float] = {}
        self.queued_links: list[IncomingLink] = []
        self.is_ingress_full = False  # The present queue is that of the node's interface.

    def sample_ingress(self, now_s: float) -> bool:
        """Return whether the monitor is sampling."""
        node = self._node
        if node.probing_channels:
            node.overload.record_queue_sign(now_s)
        if now_s >= node.overload.queue_sign_time_s + RETENTION_S and not self._has_measurement(now_s):
            if self._is_sampling:
                self._stop_sampling()
            return False
        self._is_sampling = True
        self._record_samples(now_s)
        self._locate_bottleneck(now_s)
        return True

    def report_queue(self, link: IncomingLink, now_s: float) -> None:
        """Tell the sender, whose egress may be the bottleneck."""
        node, capacity = self._node, link.capacity
        if capacity.is_short:
            node.overload.record_shortage(node.get_path(link.source), now_s)
        is_short = capacity.is_short and not node.overload.is_impaired(now_s)
        lag_ms = int(1000 * min(capacity.lag_s, RECOVERY_BOUND_S))
        excess_kbps = max(0.0, capacity.load_kbps - capacity.measured.limit_kbps) if link in self._excesses_kbps else 0
        node.send_to_parent(link, LagReport(lag_ms, is_short, excess_kbps=math.ceil(excess_kbps)))

    def sample_egress(self, probed_targets: set[int], now_s: float) -> bool:
        """Return whether the egress has a queue. The links to `probed_targets` carry admission probes."""
        node, egress, links = self._node, self._node.overload.egress, self._node.active_outgoing_links
        reports = {
            link: link.lag_report
            for link in links
            if link.lag_report is not None and now_s < link.lag_report_time_s + MIN_QUEUE_DURATION_S
        }
        load_kbps = sum(link.load[0] for link in links)
        # The shortage of a single link is that of the egress only if a probe on another link can have caused it.
        involved_targets = {link.target for link in reports if reports[link].excess_kbps} | probed_targets
        if (excess_kbps := sum(report.excess_kbps for report in reports.values())) and len(involved_targets) > 1:
            egress.measured.record_limit(max(0.0, load_kbps - excess_kbps), now_s)
        is_measured, egress.load_kbps = egress.measured.get_kbps(now_s) < math.inf, load_kbps
        if not (reports or egress.is_valid(now_s) or egress.lag_s or is_measured):
            egress.clear_samples()
            return False
        queued_size = sum(link.load[0] * report.lag_ms / 8 for link, report in reports.items())
        sent_size = node.deleted_link_sent_bytes + sum(link.shaper.sent_bytes for link in node.outgoing_links.values())
        delivered_size = sent_size - int(queued_size)
        is_shared = is_measured or len({node.get_path(link.target) for link in reports}) > 1
        lag_ms = max((report.lag_ms for report in reports.values() if report.is_short or is_shared), default=0)
        egress.record_sample(delivered_size, lag_ms / 1000, load_kbps, now_s)
        return egress.has_queue or excess_kbps > 0

    def _has_measurement(self, now_s: float) -> bool:
        """Admission compares a measured capacity with the present load."""
        if not self._is_sampling:
            return False
        node = self._node
        estimators = (
            node.overload.ingress,
            node.overload.egress,
            *(link.capacity for link in node.incoming_links.values()),
        )
        return any(
            estimator.is_valid(now_s) or estimator.measured.get_kbps(now_s) < math.inf for estimator in estimators
        )

    def _stop_sampling(self) -> None:
        self._is_sampling = False
        self._sample_times_s.clear()
        self._node.overload.ingress.clear_samples()
        for link in self._node.incoming_links.values():
            link.capacity.clear_samples()

    def _record_samples(self, now_s: float) -> None:
        node, total_kbps, max_lag_s = self._node, 0.0, 0.0
        self._excesses_kbps.clear()
        self.queued_links.clear()
        previous_times_s, self._sample_times_s = {} if node.probing_channels else self._sample_times_s, {}
        for link in node.incoming_links.values():
            capacity = link.capacity
            if not (link.upstreams or capacity.lag_s or capacity.load_kbps):
                continue
            is_quiet = link.extra_silence_s and not (link.is_inside_message or link.lag.has_heartbeat_lag)
            if is_quiet and now_s < previous_times_s.get(link, now_s) and link.load_kbps == capacity.load_kbps:
                self._sample_times_s[link] = previous_times_s[link]
            else:
                self._sample_link(link, now_s)
                is_measured = capacity.is_valid(now_s) or capacity.measured.get_kbps(now_s) < math.inf
                if is_quiet and not (capacity.lag_s or is_measured):
                    self._sample_times_s[link] = now_s + KEEPALIVE_INTERVAL_S
            total_kbps += capacity.load_kbps
            if capacity.load_kbps:  # The queue of a link that the node has left must not keep joins from the others.
                max_lag_s = max(max_lag_s, capacity.lag_s)
        node.overload.ingress.record_sample(node.counters.received_bytes, max_lag_s, total_kbps, now_s)
        if self._excesses_kbps:
            node.overload.ingress.measured.record_limit(total_kbps - sum(self._excesses_kbps.values()), now_s)

    def _sample_link(self, link: IncomingLink, now_s: float) -> None:
        node, capacity, reported_state = self._node, link.capacity, _get_reported_state(link.capacity)
        replaced_rates_kbps = (
            round(each.rate_kbps, 6) for each in link.transient_upstreams if is_replaced(each, now_s)
        )
        load_kbps = round(link.load_kbps - sum(replaced_rates_kbps), 6)
        link.lag.is_sensitive = node.overload.ingress.measured.get_kbps(now_s) < math.inf
        read_state = link.received_size, link.receive_time_s, link.parser.missing_size > 0
        lag_s = link.lag.sample_lag_s(*read_state, max(link.row.limit_kbps, load_kbps), now_s)
        if 0 < lag_s < node.overload.cpu.host_delay_s and not link.bottleneck.has_split_messages(now_s):
            lag_s = 0.0  # Whole messages have waited for a CPU, which says nothing about the link.
        link.bottleneck.record_sample(link.received_size, link.lag.unfiltered_lag_s, now_s)
        if (bottleneck_kbps := link.bottleneck.measure_capacity_kbps()) < load_kbps:
            capacity.measured.record_limit(bottleneck_kbps, now_s)
            self._excesses_kbps[link] = load_kbps - bottleneck_kbps
        elif _has_lost_limit(link, now_s):
            capacity.measured.record_carried_rate(math.inf)
        capacity.record_sample(link.received_size, lag_s, load_kbps, now_s)
        if capacity.has_queue or link in self._excesses_kbps:
            self.queued_links.append(link)
        elif not (lag_s or capacity.is_valid(now_s)):
            link.lag.record_jitter()
        if _get_reported_state(capacity) != reported_state:
            node.report_callback()

    def _locate_bottleneck(self, now_s: float) -> None:
        """Find out whether the bottleneck is the node's own, so that no other parent can help."""
        overload = self._node.overload
        self.is_ingress_full = overload.ingress.has_queue and (
            self.is_ingress_full or any(self._shares_ingress(link, now_s) for link in self.queued_links)
        )
        links = (link for link in self.queued_links if link.capacity.is_lagging and link.capacity.load_kbps)
        paths = {self._node.get_path(link.source) for link in links}
        is_lasting = overload.ingress.is_overloaded or overload.ingress.has_lasting_shortage
        if self.is_ingress_full or (len(paths) > 1 and is_lasting):
            overload.ingress_limit_time_s = now_s
        is_short = overload.ingress.is_short and (
            overload.is_ingress_limited(now_s) or self._has_unrelated_shortages(now_s)
        )
        overload.record_ingress_load(is_short, now_s)

    def _shares_ingress(self, link: IncomingLink, now_s: float) -> bool:
        """The links of one full trunk have a constant sum too. Only the planner can tell that from an ingress."""
        node, path = self._node, self._node.get_path(link.source)
        if not link.capacity.is_part_of(node.overload.ingress) or self._trunks.has_recent_move(link, now_s):
            return False
        others = (other for other in node.incoming_links.values() if other.upstreams and other is not link)
        return not any(node.get_path(other.source) == path for other in others)

    def _has_unrelated_shortages(self, now_s: float) -> bool:
        """Return whether links that share only this node's ingress were recently short, even at different times."""
        node = self._node
        links = (link for link in node.incoming_links.values() if link.capacity.has_recent_shortage(now_s))
        return len({node.get_path(link.source) for link in links}) > 1


def _has_lost_limit(link: IncomingLink, now_s: float) -> bool:
    """Return whether bursts far above the measured capacity of `link` arrive whole."""
    return (
        (capacity_kbps := link.capacity.measured.get_kbps(now_s)) < math.inf
        and not link.bottleneck.has_split_messages(now_s)
        and link.bottleneck.has_headroom(capacity_kbps, now_s)
    )
