"""New load on a path whose real capacity has been measured. See journal/overload.md.

A subscription that may not fit is *on trial*: no stream depends on it yet, and it is the first to be removed. Only a
trial can show that a capacity has returned.
"""

import math

from relaytree.model.refusal import Refusal
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.forwarding.state import Channel, IncomingLink, NodeState, Upstream
from relaytree.node.links.capacity import CapacityEstimator
from relaytree.node.links.wire import RequestKind
from relaytree.node.recovery.trunk_shortages import check_shared_trunk
from relaytree.node.timing import (
    AVOIDANCE_DURATION_S,
    MIN_QUEUE_DURATION_S,
    MIN_TRIAL_DURATION_S,
    RECOVERY_BOUND_S,
    TRIAL_DURATION_S,
)

# On a longer link, the round trips and an epoch leave no time for a trial before `ADMISSION_TIMEOUT_S`.
_MAX_UNMEASURED_TRIAL_DELAY_MS = 120.0


def check_admission(
    node: NodeState, channel: Channel, link: IncomingLink, kind: RequestKind, now_s: float
) -> Refusal | None:
    """Return why `channel` may not be added to the load of `link` now, or None."""
    rate_kbps = node.plan.get_descriptor(channel.index).mean_kbps
    if (refusal := check_shared_trunk(node, channel, link, now_s - RECOVERY_BOUND_S)) is not None:
        return refusal
    if kind is RequestKind.REPAIR:  # Running streams cannot wait for a trial.
        is_detour = link.source != channel.parents[0] and not (channel.active and channel.active.is_leaving)
        if is_detour and node.overload.has_several_shortages(now_s):
            return channel.overload or Refusal("capacity", f"2 or more paths of {node.plan.name} are full")
        return check_replay(node, channel, link, rate_kbps, now_s)
    if kind is RequestKind.MOVE and _would_disturb_trial(node, channel, now_s):
        return describe_trial(node)
    if node.overload.is_cpu_limited(now_s):
        return node.overload.get_refusal(now_s)
    for estimator in list_estimators(node, link, kind, now_s):
        if not estimator.can_admit_load(rate_kbps, now_s):
            return describe_shortage(node, link, estimator, rate_kbps)
    would_saturate = link.saturation.would_saturate(link.capacity.load_kbps + rate_kbps, now_s)
    if kind is RequestKind.JOIN and would_saturate and not link.lag.has_jitter:
        return _describe_saturation(node, link, rate_kbps)
    return None


def _would_disturb_trial(node: NodeState, channel: Channel, now_s: float) -> bool:
    """A move ends the trial of its own channel, and its overlap can make that of another fail."""
    if channel.active is not None and channel.active.is_join_on_trial(now_s):
        return True
    rate_kbps = node.plan.get_descriptor(channel.index).mean_kbps
    if node.overload.ingress.is_valid(now_s) or not node.overload.is_near_capacity(rate_kbps, now_s):
        return False  # In a shortage, one trial follows another.
    return any(
        each.is_join_on_trial(now_s) for link in node.incoming_links.values() for each in link.upstreams.values()
    )


def check_saturation(node: NodeState, link: IncomingLink, now_s: float) -> Refusal | None:
    """Return a refusal if `link`, or one that may share its bottleneck, is saturated below its load."""
    for each in node.incoming_links.values():
        # One link that is known to be slow must not keep joins from the others.
        is_saturated = each.saturation.is_saturated and (each is link or not each.is_slow(now_s))
        is_saturated &= not each.lag.has_jitter
        if is_saturated and each.capacity.load_kbps > each.capacity.compute_recent_rate_kbps():
            return _describe_saturation(node, each, 0.0)
    return None


def _describe_saturation(node: NodeState, link: IncomingLink, extra_kbps: float) -> Refusal:
    resource = f"link {node.get_node_name(link.source)}/{node.plan.name}"
    return link.capacity.describe_shortage(resource, extra_kbps, link.capacity.compute_recent_rate_kbps())


def check_replay(
    node: NodeState, channel: Channel, link: IncomingLink, extra_kbps: float, now_s: float
) -> Refusal | None:
    """Return the shortage because of which a replay of `channel` on `link` would delay running streams, or None.

    A short queue counts only against a channel that an overload has interrupted.
    """
    overload, was_shed = node.overload, now_s < channel.slow_path_time_s + REPLAY_DURATION_S
    is_resume = was_shed and channel.is_healthy
    is_link_short = link.is_slow(now_s) or link.capacity.is_overloaded or channel.is_shed
    is_ingress_short = overload.is_ingress_limited(now_s) or (was_shed and overload.has_several_shortages(now_s))
    for estimator, is_short in ((link.capacity, is_link_short), (overload.ingress, is_ingress_short)):
        if (is_short or is_resume) and estimator.is_full(extra_kbps, now_s):
            return describe_shortage(node, link, estimator, extra_kbps)
    return None


def _may_exceed_capacity(node: NodeState, upstream: Upstream, now_s: float) -> bool:
    """Return whether a join needs a trial although no queue has shown a capacity."""
    link, overload = upstream.link, node.overload
    if link.row.fixed_delay_ms > _MAX_UNMEASURED_TRIAL_DELAY_MS:
        return False
    has_headroom = link.saturation.has_headroom(overload.ingress.load_kbps + upstream.rate_kbps, now_s)
    return overload.is_near_capacity(upstream.rate_kbps, now_s) and not has_headroom


def add_load(node: NodeState, upstream: Upstream, now_s: float) -> None:
    """Count a new request, and put it on trial if it may not fit."""
    is_trunk_short = check_shared_trunk(node, upstream.channel, upstream.link, now_s - AVOIDANCE_DURATION_S)
    if is_trunk_short and not upstream.is_repair:
        upstream.trial_end_s = now_s + TRIAL_DURATION_S
    elif upstream.kind is RequestKind.JOIN and _may_exceed_capacity(node, upstream, now_s):
        # A relay cannot extend its trial, and only a measured capacity would lengthen it below.
        is_full_trial = upstream.channel.downstreams and not upstream.link.capacity.is_valid(now_s)
        upstream.trial_end_s = now_s + (TRIAL_DURATION_S if is_full_trial else MIN_TRIAL_DURATION_S)
    for estimator in list_estimators(node, upstream.link, upstream.kind, now_s):
        trial_end_s = estimator.add_load(upstream.rate_kbps, now_s)
        if not upstream.is_repair:
            upstream.trial_end_s = max(upstream.trial_end_s, trial_end_s)


def start_trial(upstream: Upstream, parent_trial_s: float, now_s: float) -> None:
    """Set the end of the trial of a granted `upstream`. It outlasts the parent's, whose failure arrives later."""
    if parent_trial_s or upstream.trial_end_s > -math.inf:
        duration_s = max(MIN_TRIAL_DURATION_S, parent_trial_s + upstream.link.answer_delay_s)
        upstream.trial_end_s = max(upstream.trial_end_s, now_s + duration_s)


def extend_trial(upstream: Upstream, now_s: float) -> None:
    """A trial does not pass while a path is busy, because a queue may be forming."""
    end_s = min(now_s + MIN_QUEUE_DURATION_S, upstream.grant_time_s + TRIAL_DURATION_S)
    if not upstream.channel.queues:  # A child has the end of the trial from its grant.
        upstream.trial_end_s = max(upstream.trial_end_s, end_s)


def describe_shortage(
    node: NodeState, link: IncomingLink, estimator: CapacityEstimator, extra_kbps: float = 0.0
) -> Refusal:
    if estimator is node.overload.ingress:
        return node.overload.describe_ingress_shortage(extra_kbps)
    return estimator.describe_shortage(f"link {node.get_node_name(link.source)}/{node.plan.name}", extra_kbps)


def describe_trial(node: NodeState) -> Refusal:
    return Refusal("capacity", f"the path to {node.plan.name} was full, and is on trial for {TRIAL_DURATION_S:g} s")


def list_estimators(node: NodeState, link: IncomingLink, kind: RequestKind, now_s: float) -> list[CapacityEstimator]:
    if kind is RequestKind.MOVE:  # It keeps its old parent, so a trial for an outdated estimate delays nobody.
        return [link.capacity]
    overload, links = node.overload, node.incoming_links.values()
    estimators = [link.capacity] if link.capacity.is_valid(now_s) else []
    # One link that is known to be slow explains the queue of the ingress, and must not keep joins from the others.
    if overload.ingress.is_valid(now_s) and (
        overload.is_shortage_widespread(now_s) or not any(each.is_slow(now_s) for each in links)
    ):
        estimators.append(overload.ingress)
    return estimators
