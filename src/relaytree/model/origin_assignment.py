"""Which origin numbers a channel's frames. The planner decides, and a saved epoch fences the previous origin.

An origin's counters stay below `(adopted epoch + 1) << 32`, and it stops when it adopts an assignment that names
another node. So the watermarks of the new origin, from `OriginAssignment.epoch << 32`, exceed every earlier one.
See journal/origin-failover.md.
"""

from collections.abc import Callable
from typing import Annotated, NamedTuple

import msgspec

from relaytree.model.topology import Channel

EPOCH_SHIFT = 32


class OriginAssignment(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """`node` is the channel's active origin. A channel without an assignment has `OriginAssignment(Channel.origin)`."""

    node: int
    epoch: int = 0  # The first epoch in which `node` is active.
    # The previous origin's last frame after a handover. After a failover it is 0, and frames start at `epoch << 32`.
    last_sequence: int = 0
    # Positive: after adopting this epoch, `node` stops publishing and reports its last frame. No epoch revokes that.
    handover_epoch: int = 0
    is_offered: bool = False  # A handover begins when the successor accepts it, just before its next keyframe.
    is_blocked: bool = False  # A handover is due, but the successor cannot serve every admitted viewer.
    # `apply` changed the `origin` of a channel with a `backup_origin`, and the new one has not been active since.
    is_origin_pending: bool = False
    handover_delay_ms: int = 0  # The delay of the channel's slowest path, or 0 for its delay bound.
    # No drained origin starts the channel: it had no publisher when `drain` called one of its origins safe to stop, or
    # when it was added or moved to a drained origin, or it has had none while only an inactive origin was drained.
    is_closed: bool = False

    def get_handover_delay_s(self, channel: Channel) -> float:
        """Return the time in which the last frame before a handover reaches every edge."""
        return (self.handover_delay_ms or channel.delay_bound_ms) / 1000


class HandoverCancellation(NamedTuple):
    """Asks a successor never to continue from `final_sequence`, because the active origin will."""

    channel: int
    handover_epoch: int
    final_sequence: int


class KeyframeSchedule(NamedTuple):
    """The expected keyframes of a publisher that stands by."""

    next_time_s: float | None  # None while a scene cut or an overdue keyframe makes it unpredictable.
    interval_s: Annotated[float, msgspec.Meta(gt=0)]

    def shift_time(self, offset_s: float) -> "KeyframeSchedule":
        return self if self.next_time_s is None else self._replace(next_time_s=self.next_time_s + offset_s)


class SuccessorStatus(NamedTuple):
    """The leader's latest probes of what a change of origin depends on."""

    unresponsive_origins: frozenset[int] = frozenset()
    verified_trunks: frozenset[tuple[int, int]] | None = None  # None: nothing is probed, as in an estimate.


class OriginState(NamedTuple):
    """What the planner knows about one origin of one channel."""

    is_lost: bool  # Or removed.
    is_drained: bool
    has_publisher: bool | None  # None until this planner has a report from the origin's latest process.
    # From `NodeReport.final_sequences`, if the report is from the origin's latest process, and its epoch is at least
    # the assignment's `handover_epoch`.
    final_sequence: int | None
    has_accepted_handover: bool = False
    # These two are of the active origin, and only if its successor would serve more viewers.
    is_failing: bool = False  # A fault interrupts its streams, which cannot wait for a handover.
    is_limited: bool = False  # Some edges with viewers have no path from it.
    is_required: bool = False  # Of the active origin: its successor would not serve all of its viewers.
    has_canceled_handover: bool = False  # It has published frames after `final_sequence`.
    has_unverified_trunks: bool = False  # Of the active origin: its successor's routes use a trunk that may be cut.
    may_resume: bool = False  # Its latest report has a publisher, which may have stalled or be lost with it.


def select_successor(
    channel: Channel, current: OriginAssignment, get_state: Callable[[int], OriginState]
) -> int | None:
    """Return the origin to which the channel would move, or None if no other is available."""
    active = get_state(current.node)
    is_working = not (active.is_lost or active.is_drained or active.is_failing or active.has_publisher is False)
    nodes = [channel.origin] if current.is_origin_pending and is_working else [channel.origin, channel.backup_origin]
    states = {node: get_state(node) for node in nodes if node is not None and node != current.node}
    available_nodes = (node for node, state in states.items() if not state.is_lost)
    return min(
        available_nodes, key=lambda node: (not states[node].has_publisher, states[node].is_drained), default=None
    )


def select_assignment(
    channel: Channel, current: OriginAssignment, get_state: Callable[[int], OriginState], epoch: int
) -> OriginAssignment:
    """Return the channel's assignment for `epoch`. A working origin stays active, so there is no automatic failback."""

    def assign_node(node: int, last_sequence: int = 0, is_blocked: bool = False) -> OriginAssignment:
        is_pending = current.is_origin_pending and node != channel.origin
        # An idle channel leaves a replaced origin even for a drained one.
        is_closed = node != current.node and get_state(node).is_drained and not get_state(node).has_publisher
        return OriginAssignment(
            node, epoch, last_sequence, is_blocked=is_blocked, is_origin_pending=is_pending, is_closed=is_closed
        )

    active, node = get_state(current.node), select_successor(channel, current, get_state)
    is_ready = node is not None and bool(get_state(node).has_publisher)
    is_silent = active.has_publisher is False
    is_required = active.is_required and not (is_silent or active.is_failing)
    if current.handover_epoch and active.final_sequence is not None:
        is_replaceable = is_ready and not (is_required or active.has_unverified_trunks)
        is_complete = (is_replaceable or (is_silent and not active.may_resume)) and not active.has_canceled_handover
        if node is not None and (is_complete or active.is_lost or (is_ready and active.is_failing)):
            return assign_node(node, active.final_sequence)
        return assign_node(current.node, active.final_sequence, is_blocked=is_required)
    if node is None:
        return msgspec.structs.replace(current, is_offered=False, is_blocked=False)
    successor = get_state(node)
    is_replaced = current.node not in (channel.origin, channel.backup_origin)
    is_replaced |= current.is_origin_pending and node == channel.origin
    # A replaced origin disconnects its publisher when the channel leaves it, and is never selected again.
    is_abandoned = is_replaced and not active.may_resume
    if active.is_lost:
        return assign_node(node) if is_ready or is_abandoned else current
    if active.is_failing and is_ready:
        return assign_node(node)
    if current.handover_epoch:
        return current
    is_preferred = (is_replaced or active.is_drained or active.is_limited) and not successor.is_drained
    is_due = (is_preferred and is_ready) or (is_abandoned and is_silent)
    if is_due and (is_silent or (successor.has_accepted_handover and not is_required)):
        return msgspec.structs.replace(current, handover_epoch=epoch, is_offered=False, is_blocked=False)
    if is_silent and is_ready:
        return assign_node(node)
    return msgspec.structs.replace(current, is_offered=is_due and not is_required, is_blocked=is_due and is_required)
