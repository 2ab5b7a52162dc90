"""The requests that a node omits while its host is saturated, so that they do not keep it saturated.

See journal/K6-retries-sustain-saturation.md.
"""

from relaytree.model.rate_requests import Purpose
from relaytree.node.core.state import Channel, NodeState
from relaytree.node.timing import MAX_RETRY_DELAY_S


def is_awaiting_route(node: NodeState, channel: Channel) -> bool:
    """Return whether `channel` asks no parent until an epoch withdraws its `unreachable` refusal."""
    refusal = node.plan.refusals.get(channel.index)
    is_unreachable = refusal is not None and refusal.reason == "unreachable" and node.has_leader
    return is_unreachable and _can_suppress_requests(node, channel)


def should_skip_epoch_retry(node: NodeState, channel: Channel) -> bool:
    """Return whether an epoch that keeps the parents of `channel` leaves its backoff running."""
    is_overloaded = channel.route.overload is not None and _can_suppress_requests(node, channel)
    return channel.route.is_blocked and (is_overloaded or is_awaiting_route(node, channel))


def postpone_update(node: NodeState, channel: Channel, deadline_s: float) -> float:
    """Return the time of the next update of `channel`. With spare CPU time, a held or shed one has it at each check."""
    if (channel.route.is_held or channel.route.is_shed) and _can_suppress_requests(node, channel):
        return max(deadline_s, node.clock() + MAX_RETRY_DELAY_S * node.generator.uniform(0.75, 1.25))
    return deadline_s


def _can_suppress_requests(node: NodeState, channel: Channel) -> bool:
    """The repair of a running stream is never suppressed."""
    is_saturated = node.overload.is_host_saturated(node.clock())
    return is_saturated and not any(each.purpose is Purpose.LIVE for each in channel.missing_ranges)
