"""Which origin numbers a channel's frames. The planner decides, and a saved epoch fences the previous origin.

An origin's counters stay below `(adopted epoch + 1) << EPOCH_SHIFT`, and it stops when it adopts an assignment that
names another node. So the watermarks of the new origin, from `OriginAssignment.epoch << EPOCH_SHIFT`, exceed every
earlier one. See journal/origin-failover.md, and journal/origin-switchover.md for planned changes.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from relaytree.model.topology import Channel

EPOCH_SHIFT = 26  # It leaves 37 bits for epochs, which last 43 years; see consensus.epoch_skips.


class Switchover(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """A running change of origin without a gap: `predecessor` publishes until it fixes its final sequence number."""

    predecessor: int
    predecessor_epoch: int  # Its `OriginAssignment.epoch`.
    setup_ms: int = 0  # From `is_ready` until the links of the new tree are connected.
    lead_ms: int = 0  # From the predecessor's stop until every edge has subscribed along the new tree.
    is_ready: bool = False  # The new tree is reserved, and its idle trunks pass their probes.
    is_urgent: bool = False  # A fault has interrupted some streams, so the predecessor awaits no keyframe.
    # The predecessor's `OriginAssignment.last_sequence`, in case it skips the epoch that completes its switchover.
    preceding_sequence: int = 0


class OriginAssignment(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """`node` is the channel's active origin. A channel without an assignment has `OriginAssignment(Channel.origin)`."""

    node: int
    epoch: int = 0  # The first epoch in which `node` is active.
    last_sequence: int = 0  # The predecessor's last frame, once a switchover is complete.
    unused_epoch: int = 0  # Stored plans have a value at this position. It is ignored, like `unused_delay_ms`.
    is_offered: bool = False  # A switchover is due, and waits for probes or for other switchovers.
    is_blocked: bool = False  # A switchover is due, but the successor cannot serve every admitted viewer.
    # `apply` changed the `origin` of a channel with a `backup_origin`, and the new one has not been active since.
    is_origin_pending: bool = False
    unused_delay_ms: int = 0
    was_closed: bool = False  # Only in stored plans, from which the planner derives `Directives.closed_origins`.
    switchover: Switchover | None = None
    # After a canceled switchover: `node` continues its assignment of this epoch, unless it has already stopped.
    resumed_epoch: int | None = None
    # If the tree of `node` is nearly full: the age of the oldest retained GOP whose replay it drains in time.
    max_replay_ms: int | None = None

    @property
    def is_failover(self) -> bool:
        """Whether the frames are known to start at `epoch << EPOCH_SHIFT`."""
        return not self.last_sequence and self.switchover is None and self.resumed_epoch is None


class FinalSequence(NamedTuple):
    """The predecessor of the switchover of `epoch` will number no frame of `channel` after `sequence`."""

    channel: int
    epoch: int
    sequence: int


class SuccessorStatus(NamedTuple):
    """The leader's latest probes of what a change of origin depends on."""

    unresponsive_origins: frozenset[int] = frozenset()
    verified_trunks: frozenset[tuple[int, int]] | None = None  # None: nothing is probed, as in an estimate.


class OriginState(NamedTuple):
    """What the planner knows about one origin of one channel."""

    is_lost: bool  # Or removed.
    is_drained: bool
    has_publisher: bool | None  # None until this planner has a report from the origin's latest process.
    # These two are from a report of the origin's latest process, whose epoch is at least that of the assignment.
    final_sequence: int | None
    has_failed_switchover: bool = False
    # These two are of the active origin, and only if its successor would serve more viewers.
    is_failing: bool = False  # A fault interrupts its streams, which cannot wait for a keyframe.
    is_limited: bool = False  # Some edges with viewers have no path from it.
    is_required: bool = False  # Of the active origin: its successor would not serve all of its viewers.
    is_responsive: bool = True  # It answers the leader's pings.
    may_resume: bool = False  # Its latest report has a publisher, which may have stalled or be lost with it.


def select_successor(
    channel: Channel, current: OriginAssignment, get_state: Callable[[int], OriginState]
) -> int | None:
    """Return the origin to which the channel would move, or None if no other is available."""
    if current.switchover is not None:
        predecessor = get_state(current.switchover.predecessor)
        return None if predecessor.is_lost or predecessor.has_failed_switchover else current.switchover.predecessor
    active = get_state(current.node)
    is_working = not (active.is_lost or active.is_drained or active.is_failing or active.has_publisher is False)
    nodes = [channel.origin] if current.is_origin_pending and is_working else [channel.origin, channel.backup_origin]
    states = {node: get_state(node) for node in nodes if node is not None and node != current.node}
    available_nodes = (node for node, state in states.items() if not state.is_lost)
    return min(
        available_nodes, key=lambda node: (not states[node].has_publisher, states[node].is_drained), default=None
    )


def create_assignment(
    channel: Channel, current: OriginAssignment, epoch: int, node: int, switchover: Switchover | None = None
) -> OriginAssignment:
    is_pending = current.is_origin_pending and node != channel.origin
    switchover = switchover and replace(switchover, preceding_sequence=current.last_sequence)
    return OriginAssignment(node, epoch, is_origin_pending=is_pending, switchover=switchover)


def _create_urgent_switchover(current: OriginAssignment, active: OriginState) -> Switchover | None:
    """An origin that still works must not give a gap to the viewers that a fault has spared."""
    is_possible = active.is_failing and active.is_responsive and not active.is_lost
    return Switchover(current.node, current.epoch, is_ready=True, is_urgent=True) if is_possible else None


def _advance_switchover(
    channel: Channel, current: OriginAssignment, get_state: Callable[[int], OriginState], epoch: int
) -> OriginAssignment:
    """Complete the running switchover of `current`, cancel it, turn it into a failover, or leave it running."""
    assert current.switchover is not None
    switchover = current.switchover
    predecessor, successor = get_state(switchover.predecessor), get_state(current.node)
    is_silent = successor.has_publisher is False and bool(predecessor.has_publisher)
    is_unusable = successor.is_lost or successor.is_failing or is_silent
    if (final_sequence := successor.final_sequence or predecessor.final_sequence) is not None:
        completed = replace(current, switchover=None, last_sequence=final_sequence)
        if not (is_unusable and predecessor.has_publisher) or predecessor.is_lost:
            return completed
    elif predecessor.is_lost or predecessor.has_failed_switchover:
        # Without a report, the successor may have the final sequence number.
        is_unknown = successor.has_publisher is None and not successor.is_lost
        return current if is_unknown else replace(current, epoch=epoch, switchover=None)
    elif successor.has_failed_switchover and switchover.is_urgent and not is_unusable:
        return replace(current, epoch=epoch, switchover=None)
    elif not (is_unusable or successor.has_failed_switchover):
        return current
    # Only `apply` moves a channel from a working origin in service to its `origin`.
    was_pending = current.node == channel.origin and not (predecessor.is_drained or switchover.is_urgent)
    is_pending = current.is_origin_pending or (was_pending and channel.backup_origin is not None)
    reverted = OriginAssignment(switchover.predecessor, epoch, is_origin_pending=is_pending)
    if final_sequence is None:
        return replace(reverted, resumed_epoch=switchover.predecessor_epoch)
    reversal = _create_urgent_switchover(current, successor)
    return replace(reverted, switchover=reversal and replace(reversal, preceding_sequence=final_sequence))


def select_assignment(
    channel: Channel, current: OriginAssignment, get_state: Callable[[int], OriginState], epoch: int
) -> OriginAssignment:
    """Return the channel's assignment for `epoch`. A working origin stays active, so there is no automatic failback."""
    assign_node = partial(create_assignment, channel, current, epoch)
    if current.switchover is not None:
        return _advance_switchover(channel, current, get_state, epoch)
    active, node = get_state(current.node), select_successor(channel, current, get_state)
    if node is None:
        return replace(current, is_offered=False, is_blocked=False)
    successor, is_silent = get_state(node), active.has_publisher is False
    is_ready = bool(successor.has_publisher)
    is_replaced = current.node not in (channel.origin, channel.backup_origin)
    is_replaced |= current.is_origin_pending and node == channel.origin
    # A replaced origin disconnects its publisher when the channel leaves it, and is never selected again.
    is_abandoned = is_replaced and not active.may_resume
    if active.is_lost:
        return assign_node(node) if is_ready or is_abandoned else current
    if active.is_failing and is_ready:
        return assign_node(node, _create_urgent_switchover(current, active))
    is_preferred = (is_replaced or active.is_drained or active.is_limited) and not successor.is_drained
    is_due = (is_preferred and is_ready) or (is_abandoned and is_silent)
    if is_silent and (is_due or is_ready):
        return assign_node(node, Switchover(current.node, current.epoch, is_ready=True) if is_due else None)
    return replace(current, is_offered=is_due and not active.is_required, is_blocked=is_due and active.is_required)
