"""Joins on a path that may carry less than is declared. See journal/admission-by-lasting-evidence.md.

Such a join starts as an *admission probe*: its frames flow, but no stream depends on them yet.

state           of a join that                           fails with           passes
ADMITTED        has no reason for doubt
COLD            exceeds a window in TCP's slow start     lasting evidence     with that window, or with a replay
DOUBTFUL        may exceed a capacity not yet measured   lasting evidence     without a backlog, or at its deadline
ABOVE_CAPACITY  exceeds a measured capacity              a queue at that rate without a backlog
"""

import math
from collections.abc import Iterable

from relaytree.model.admission import add_load
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.core.links.bottleneck import MIN_FULL_BUSY_SHARE
from relaytree.node.core.links.capacity import CapacityEstimator
from relaytree.node.core.links.measured_capacity import INITIAL_PROBE_SHARE, REFUTATION_FACTOR
from relaytree.node.core.links.warm_up import is_link_cold
from relaytree.node.core.state import Channel, Downstream, IncomingLink, NodeState, Upstream
from relaytree.node.core.subscriptions.trunk_shortages import check_shared_trunk
from relaytree.node.core.wire import AdmissionNotice, AdmissionState, RequestKind
from relaytree.node.timing import (
    ADMISSION_PROBE_DURATION_S,
    ADMISSION_PROBE_TIMEOUT_S,
    ADMISSION_TIMEOUT_S,
    AVOIDANCE_DURATION_S,
    MIN_ADMISSION_PROBE_DURATION_S,
    RECOVERY_BOUND_S,
)

_MAX_PROBED_LINK_DELAY_MS = 120.0  # On a longer link, the round trips and an epoch leave no time for evidence.
_MIN_DETECTABLE_SHARE = 0.04  # Of the node's load. A smaller excess causes no queue before a probe's deadline.


def check_admission(
    node: NodeState, channel: Channel, link: IncomingLink, kind: RequestKind, now_s: float
) -> Refusal | None:
    """Return why `channel` may not be added to the load of `link` now, or None."""
    route = channel.route
    rate_kbps = node.plan.get_descriptor(channel.index).mean_kbps
    if kind is not RequestKind.MOVE and _can_displace(node, channel, link, kind, now_s):
        return None
    if (refusal := check_shared_trunk(node, channel, link, now_s - RECOVERY_BOUND_S)) is not None:
        return refusal
    if kind is RequestKind.REPAIR:  # Running streams cannot wait for a probe.
        if route.is_shed and node.overload.cpu.is_host_saturated(now_s):
            return node.overload.cpu.describe_saturation()
        is_detour = link.source != route.parents[0] and not (route.active and route.active.is_leaving)
        if is_detour and node.overload.has_several_shortages(now_s):
            return route.overload or Refusal("capacity", f"2 or more paths of {node.plan.name} are full")
        return check_replay(node, channel, link, rate_kbps, now_s)
    if kind is RequestKind.MOVE and (channel.admission_state or _would_disturb_probe(node, link, rate_kbps, now_s)):
        return describe_probe(node)
    # On a saturated host, `ForwardingCore.admit_channel` limits the joins, and those that it admits are completed.
    is_cpu_short = kind is RequestKind.MOVE or node.overload.cpu.is_core_full(now_s)
    if is_cpu_short and (refusal := node.overload.cpu.get_refusal(now_s)) and not node.has_high_priority(channel.index):
        return refusal
    for estimator in _list_estimators(node, link, kind, now_s):
        if not estimator.can_add_load(rate_kbps, now_s) or _is_probe_premature(node, estimator, rate_kbps, now_s):
            return describe_shortage(node, link, estimator, rate_kbps)
    return None


def _can_displace(node: NodeState, channel: Channel, link: IncomingLink, kind: RequestKind, now_s: float) -> bool:
    """Return whether `channel` fits each measured capacity of its path once the lower priorities are shed."""
    if not node.has_lower_priority(channel.index):
        return False
    definitions, links = node.plan.directory.channels, node.incoming_links.values()
    priority, rate_kbps = definitions[channel.index].priority, node.plan.get_descriptor(channel.index).mean_kbps
    is_displacing = False
    for estimator in _list_estimators(node, link, kind, now_s):
        if estimator.has_queue or not estimator.measured.can_carry(estimator.load_kbps + rate_kbps, now_s):
            upstreams = (
                item for other in ([link] if estimator is link.capacity else links) for item in other.upstreams.items()
            )
            if (
                sum(upstream.rate_kbps for index, upstream in upstreams if definitions[index].priority < priority)
                < rate_kbps
            ):
                return False
            is_displacing = True
    return is_displacing


def _would_disturb_probe(node: NodeState, link: IncomingLink, rate_kbps: float, now_s: float) -> bool:
    """The overlap of a move can make a probe fail. With a measured capacity, one probe may follow another forever."""
    ingress = node.overload.ingress
    is_probing = any(channel.admission_state for channel in node.probing_channels)
    if not is_probing or ingress.measured.get_kbps(now_s) < math.inf:
        return False
    return not link.bottleneck.has_headroom(ingress.load_kbps + rate_kbps, now_s)


def _is_probe_premature(node: NodeState, estimator: CapacityEstimator, rate_kbps: float, now_s: float) -> bool:
    """While a measured limit still shows, small probes run one at a time, each after the queue has drained."""
    capacity_kbps = estimator.measured.get_kbps(now_s)
    if estimator.measured.can_carry(estimator.load_kbps + rate_kbps, now_s):
        return False
    if estimator.compute_recent_rate_kbps() > REFUTATION_FACTOR * capacity_kbps:
        return False
    links = [link for link in node.incoming_links.values() if estimator in (link.capacity, node.overload.ingress)]
    if any(link.bottleneck.has_headroom(capacity_kbps, now_s) for link in links):
        return False
    if _has_backlog(links, now_s):
        return True
    probe_kbps = sum(probe.rate_kbps for link in links for probe in link.upstreams.values() if probe.admission_state)
    is_large = probe_kbps > 0 and probe_kbps + rate_kbps > INITIAL_PROBE_SHARE * capacity_kbps
    return is_large and _sum_busy_shares(links, now_s) > MIN_FULL_BUSY_SHARE / 2


def _has_backlog(links: Iterable[IncomingLink], now_s: float) -> bool:
    return any(link.bottleneck.has_backlog(now_s) for link in links if link.upstreams)


def _sum_busy_shares(links: Iterable[IncomingLink], now_s: float) -> float:
    return sum(link.bottleneck.compute_busy_share(now_s) for link in links if link.upstreams)


def check_replay(
    node: NodeState, channel: Channel, link: IncomingLink, extra_kbps: float, now_s: float
) -> Refusal | None:
    """Return the shortage because of which a replay of `channel` on `link` would delay running streams, or None.

    A short queue counts only against a channel that an overload has interrupted.
    """
    overload, was_shed = node.overload, now_s < channel.slowdown.slow_path_time_s + REPLAY_DURATION_S
    is_resume = was_shed and channel.is_healthy
    is_link_short = link.is_slow(now_s) or link.capacity.is_overloaded or channel.route.is_shed
    is_ingress_short = overload.is_ingress_limited(now_s) or (was_shed and overload.has_several_shortages(now_s))
    for estimator, is_short in ((link.capacity, is_link_short), (overload.ingress, is_ingress_short)):
        if (is_short or is_resume) and estimator.is_full(extra_kbps, now_s):
            return describe_shortage(node, link, estimator, extra_kbps)
    return None


def add_upstream(node: NodeState, upstream: Upstream, now_s: float) -> None:
    """Count the load of a new request, and decide whether it starts as a probe."""
    link, state, end_s = upstream.link, AdmissionState.ADMITTED, -math.inf
    if upstream.kind is RequestKind.JOIN and _can_displace(node, upstream.channel, link, upstream.kind, now_s):
        return
    if upstream.kind is RequestKind.JOIN and _is_doubtful(node, upstream, now_s):
        state, end_s = AdmissionState.DOUBTFUL, now_s
    if check_shared_trunk(node, upstream.channel, link, now_s - AVOIDANCE_DURATION_S):
        state, end_s = AdmissionState.ABOVE_CAPACITY, now_s + ADMISSION_PROBE_DURATION_S
    for estimator in _list_estimators(node, link, upstream.kind, now_s):
        estimator.load_kbps += upstream.rate_kbps
        if not estimator.measured.can_carry(estimator.load_kbps, now_s):
            state, end_s = AdmissionState.ABOVE_CAPACITY, max(end_s, estimator.measured.start_probe(now_s))
    if upstream.kind is RequestKind.MOVE and not link.capacity.can_carry_load():  # Its wait delays nobody.
        end_s = now_s + ADMISSION_PROBE_DURATION_S
    if not upstream.is_repair:
        upstream.admission_time_s = end_s
    if upstream.kind is RequestKind.JOIN:
        upstream.own_admission_state = state


def _is_doubtful(node: NodeState, upstream: Upstream, now_s: float) -> bool:
    link, ingress = upstream.link, node.overload.ingress
    if link.capacity.has_queue or link.is_slow(now_s) or _has_failed_recently(upstream.channel, now_s):
        return True
    return (
        upstream.rate_kbps > _MIN_DETECTABLE_SHARE * ingress.load_kbps > 0
        and link.row.fixed_delay_ms <= _MAX_PROBED_LINK_DELAY_MS
        and any(other.bottleneck.has_split_messages(now_s) for other in node.incoming_links.values())
        and not link.bottleneck.has_headroom(ingress.load_kbps + upstream.rate_kbps, now_s)
    )


def _has_failed_recently(channel: Channel, now_s: float) -> bool:
    return now_s < channel.route.probe_failure_time_s + RECOVERY_BOUND_S


def add_downstream(node: NodeState, downstream: Downstream, is_child_probing: bool, now_s: float) -> None:
    """The same for a child's join, and the node's egress."""
    egress = node.overload.egress
    egress.load_kbps += downstream.load[0]
    downstream.admission_time_s = now_s + MIN_ADMISSION_PROBE_DURATION_S
    if not egress.measured.can_carry(egress.load_kbps, now_s):
        downstream.own_admission_state = AdmissionState.ABOVE_CAPACITY
        downstream.admission_time_s = max(downstream.admission_time_s, egress.measured.start_probe(now_s))
    elif is_child_probing or _may_delay_sibling(node, downstream, now_s):
        downstream.own_admission_state = AdmissionState.DOUBTFUL
    elif _meets_cold_link(downstream):
        downstream.own_admission_state = AdmissionState.COLD


def _meets_cold_link(downstream: Downstream) -> bool:
    """The link's load does not include `downstream` yet."""
    return is_link_cold(downstream.link.shaper, add_load(downstream.link.load, downstream.load))


def _may_delay_sibling(node: NodeState, downstream: Downstream, now_s: float) -> bool:
    egress = node.overload.egress
    if downstream.load[0] <= _MIN_DETECTABLE_SHARE * egress.load_kbps / 2 and not egress.is_valid(now_s):
        return False
    siblings = (link for link in node.active_outgoing_links if link is not downstream.link)
    return any(now_s < link.lag_report_time_s + RECOVERY_BOUND_S for link in siblings)


def record_upstream_grant(node: NodeState, upstream: Upstream, parent_state: AdmissionState, now_s: float) -> None:
    if parent_state or upstream.admission_time_s > -math.inf:
        upstream.admission_time_s = max(upstream.admission_time_s, now_s + MIN_ADMISSION_PROBE_DURATION_S)
    if upstream.kind is RequestKind.JOIN:
        upstream.parent_admission_state = parent_state
        if upstream.admission_state:
            node.probing_channels[upstream.channel] = None


def record_downstream_grant(node: NodeState, downstream: Downstream) -> AdmissionState:
    """Return the state for the grant. `update_probes` sends its changes."""
    downstream.notified_admission_state = downstream.admission_state
    if downstream.admission_state:
        node.probing_channels[downstream.channel] = None
    return downstream.admission_state


def find_failure(node: NodeState, upstream: Upstream, now_s: float) -> Refusal | None:
    for estimator in _list_estimators(node, upstream.link, upstream.kind, now_s):
        if estimator.confirm_excess(now_s):
            return describe_shortage(node, upstream.link, estimator)
    return None


def update_probes(node: NodeState, channels: Iterable[Channel], now_s: float) -> None:
    """Admit those probes of `channels` that have passed, and tell the children."""
    for channel in channels:
        if channel.route.active is not None:
            _update_upstream(node, channel.route.active, now_s)
        is_probing = bool(channel.admission_state)
        for downstream in channel.children.downstreams.values():
            if downstream.own_admission_state:
                _update_downstream(node, downstream, now_s)
            if channel.is_healthy and downstream.admission_state < downstream.notified_admission_state:
                downstream.notified_admission_state = downstream.admission_state
                node.send_to_child(downstream.link, AdmissionNotice(channel.index, downstream.admission_state))
            is_probing |= bool(downstream.notified_admission_state)
        if not is_probing:
            node.probing_channels.pop(channel, None)


def _update_downstream(node: NodeState, downstream: Downstream, now_s: float) -> None:
    overtime_s, link = now_s - downstream.admission_time_s, downstream.link
    if overtime_s >= ADMISSION_PROBE_DURATION_S:
        downstream.own_admission_state = AdmissionState.ADMITTED
    elif overtime_s >= 0 and not node.overload.egress.lag_s:
        is_cold = is_link_cold(link.shaper, link.load)
        downstream.own_admission_state = AdmissionState.COLD if is_cold else AdmissionState.ADMITTED


def end_cold_probe(node: NodeState, channel: Channel, downstream: Downstream | None = None) -> None:
    """Admit `channel` and `downstream` if they are only `COLD`: a replay's frames would expire during that probe."""
    if downstream is not None and downstream.own_admission_state is AdmissionState.COLD:
        downstream.own_admission_state = AdmissionState.ADMITTED
    if (upstream := channel.route.active) is not None and upstream.parent_admission_state is AdmissionState.COLD:
        upstream.parent_admission_state = AdmissionState.ADMITTED
        node.mark_changed(channel)


def _update_upstream(node: NodeState, upstream: Upstream, now_s: float) -> None:
    channel, state = upstream.channel, upstream.admission_state
    viewers = channel.viewers
    if upstream.own_admission_state is AdmissionState.ABOVE_CAPACITY and _is_limit_refuted(node, upstream, now_s):
        upstream.own_admission_state = AdmissionState.DOUBTFUL
    # A viewer starts with the next frame, which must arrive before its request times out.
    timeout_s = ADMISSION_PROBE_TIMEOUT_S - 1 / node.plan.directory.channels[channel.index].fps
    is_due = viewers.watcher is not None and timeout_s <= now_s - viewers.watch_time_s < ADMISSION_TIMEOUT_S
    is_doubtful = upstream.admission_state in (AdmissionState.COLD, AdmissionState.DOUBTFUL)
    if is_doubtful and is_due and not _has_failed_recently(channel, now_s):
        upstream.own_admission_state = upstream.parent_admission_state = AdmissionState.ADMITTED
    elif upstream.own_admission_state and now_s >= upstream.admission_time_s and _has_passed(node, upstream, now_s):
        upstream.own_admission_state = AdmissionState.ADMITTED
    if upstream.admission_state is not state:
        node.mark_changed(channel)


def _is_limit_refuted(node: NodeState, upstream: Upstream, now_s: float) -> bool:
    estimators = _list_estimators(node, upstream.link, upstream.kind, now_s)
    is_measured = any(estimator.measured.get_kbps(now_s) < math.inf for estimator in estimators)
    return not (is_measured or check_shared_trunk(node, upstream.channel, upstream.link, now_s - AVOIDANCE_DURATION_S))


def _has_passed(node: NodeState, upstream: Upstream, now_s: float) -> bool:
    """The node's links may share a bottleneck. A busy one can have no queue until the next keyframe."""
    links = node.incoming_links.values()
    is_idle = _sum_busy_shares(links, now_s) <= MIN_FULL_BUSY_SHARE and not _has_backlog(links, now_s)
    return is_idle or now_s >= upstream.grant_time_s + ADMISSION_PROBE_TIMEOUT_S


def describe_shortage(
    node: NodeState, link: IncomingLink, estimator: CapacityEstimator, extra_kbps: float = 0.0
) -> Refusal:
    if estimator is node.overload.ingress:
        return node.overload.describe_ingress_shortage(extra_kbps)
    return estimator.describe_shortage(f"link {node.get_node_name(link.source)}/{node.plan.name}", extra_kbps)


def describe_probe(node: NodeState) -> Refusal:
    return Refusal("capacity", f"the path to {node.plan.name} was full, and its capacity is being measured again")


def _list_estimators(node: NodeState, link: IncomingLink, kind: RequestKind, now_s: float) -> list[CapacityEstimator]:
    """One link that is known to be slow explains the queue of the ingress, and must not keep joins from the others."""
    overload, links = node.overload, node.incoming_links.values()
    if kind is RequestKind.MOVE:
        return [link.capacity]
    is_explained = overload.ingress.is_valid(now_s) and any(other.is_slow(now_s) for other in links)
    if is_explained and not overload.is_shortage_widespread(now_s):
        return [link.capacity]
    return [link.capacity, overload.ingress]
