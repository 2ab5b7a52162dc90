"""Which origin numbers a channel's frames. The planner decides, and a saved epoch fences the previous origin.

An origin's counters stay below `(adopted epoch + 1) << 32`, and it stops when it adopts an assignment that names
another node. So the watermarks of the new origin, from `OriginAssignment.epoch << 32`, exceed every earlier one.
See journal/origin-failover.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import msgspec

from relaytree.model.topology import Channel

EPOCH_SHIFT = 32


class OriginAssignment(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """`node` is the channel's active origin. A channel without an assignment has `OriginAssignment(Channel.origin)`."""

    node: int
    epoch: int = 0  # The first epoch in which `node` is active.
    # The previous origin's last frame after a handover. After a failover it is 0, and frames start at `epoch << 32`.
    last_sequence: int = 0
    # Positive: from this epoch on, `node` publishes nothing and reports its last frame. That is never revoked.
    handover_epoch: int = 0
    is_offered: bool = False  # A handover begins when the successor accepts it, just before its next keyframe.
    is_blocked: bool = False  # A handover is due, but the successor cannot serve every admitted viewer.
    # `apply` changed the `origin` of a channel with a `backup_origin`, and the new one has not been active since.
    is_origin_pending: bool = False
    handover_delay_ms: int = 0  # The delay of the channel's slowest path, or 0 for its delay bound.

    def get_handover_delay_s(self, channel: Channel) -> float:
        """Return the time in which the last frame before a handover reaches every edge."""
        return (self.handover_delay_ms or channel.delay_bound_ms) / 1000


class OriginState(NamedTuple):
    """What the planner knows about one origin of one channel."""

    is_lost: bool  # Or removed.
    is_drained: bool
    has_publisher: bool | None  # None until this planner has a report from the origin.
    # From `NodeReport.final_sequences`, if the report is from the process that `origin_starts` names, and its epoch is
    # at least the assignment's `handover_epoch`.
    final_sequence: int | None
    has_accepted_handover: bool = False


def select_assignment(
    channel: Channel, current: OriginAssignment, get_state: Callable[[int], OriginState], epoch: int
) -> OriginAssignment:
    """Return the channel's assignment for `epoch`. A working origin stays active, so there is no automatic failback."""
    active = get_state(current.node)
    declared_nodes = [node for node in (channel.origin, channel.backup_origin) if node is not None]
    others = {node: get_state(node) for node in declared_nodes if node != current.node}
    nodes = [node for node, state in others.items() if not state.is_lost]
    successor = min(nodes, key=lambda node: (not others[node].has_publisher, others[node].is_drained), default=None)
    is_replaced = current.node not in declared_nodes
    is_ready = successor is not None and others[successor].has_publisher
    if current.handover_epoch and active.final_sequence is not None:
        node = successor if successor is not None and (is_ready or not active.has_publisher) else current.node
        return OriginAssignment(node, epoch, active.final_sequence)
    if successor is None:
        return current
    if active.is_lost:
        return OriginAssignment(successor, epoch) if is_ready or is_replaced else current
    is_silent = active.has_publisher is False
    is_relieved = active.is_drained and not others[successor].is_drained
    if current.handover_epoch:
        return current
    is_offered = bool((is_replaced and (is_ready or is_silent)) or (is_relieved and is_ready))
    if is_offered and (is_silent or others[successor].has_accepted_handover):
        return msgspec.structs.replace(current, handover_epoch=epoch, is_offered=False)
    if is_silent and is_ready:
        return OriginAssignment(successor, epoch)
    return msgspec.structs.replace(current, is_offered=is_offered)
