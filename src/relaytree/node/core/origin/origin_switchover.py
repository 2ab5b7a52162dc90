"""A node's part in a planned change of a channel's origin. See journal/origin-switchover.md for the proof.

The epoch of a switchover already names the successor and its routes. A node that held the predecessor's assignment
keeps that and its parents, as a `FormerTree`, until its own event:

role         event                                          action
predecessor  a request of the successor, or `_is_stop_due`  fixes the final sequence number, and sends the end mark
successor    that number, from the predecessor or an epoch  continues after it
edge         the end mark, and every frame before it        subscribes at its new parent

The *end mark* is a keepalive with the watermark `epoch << EPOCH_SHIFT`, between the two origins' watermarks.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from relaytree.model.origin_assignment import EPOCH_SHIFT, FinalSequence, Switchover
from relaytree.model.reports import NodeReport
from relaytree.node.core.buffers.ranges import OPEN_END
from relaytree.node.core.origin.origin import Origin
from relaytree.node.core.state import Channel, NodeState
from relaytree.node.core.subscriptions import missing_frames
from relaytree.node.core.subscriptions.end_marks import has_end_mark
from relaytree.node.core.wire import RequestKind
from relaytree.node.timing import CHILD_TIMEOUT_S, KEEPALIVE_INTERVAL_S, PARENT_TIMEOUT_S, RECOVERY_BOUND_S

# An urgent switchover without a final sequence number after this long becomes a failover.
URGENT_TIMEOUT_S = RECOVERY_BOUND_S / 4
# In a rolling restart, the encoder of the other origin needs this long to reconnect and stand by.
STANDBY_PUBLISHER_TIMEOUT_S = 1.5 * RECOVERY_BOUND_S
# A stopping origin exits after this long without a switchover, as when no planner leads.
STOP_TIMEOUT_S = 5 * RECOVERY_BOUND_S
# For this long, a prepared switchover counts as progress while its successor answers. It waits for a keyframe.
MAX_KEYFRAME_INTERVAL_S = 60.0


def has_former_tree_ended(node: NodeState, channel: Channel, now_s: float) -> bool:
    """Return whether an edge that has a `FormerTree` for `channel` can expect no further frame from it."""
    route = channel.route
    assignment, upstreams = node.plan.get_planned_assignment(channel.index), (route.active, route.previous)
    is_urgent = assignment.switchover is not None and assignment.switchover.is_urgent
    if is_urgent and channel.is_path_slow(now_s):
        return True
    if any(upstream is not None and upstream.is_healthy for upstream in upstreams):
        missing_frames.update_ranges(channel, now_s)
        return has_end_mark(node, channel) and not missing_frames.is_frame_missing(channel, OPEN_END)
    end_watermark = assignment.epoch << EPOCH_SHIFT
    has_switched_child = any(
        child.watermark >= end_watermark for child in channel.children.waiting_downstreams.values()
    )
    return assignment.switchover is None or is_urgent or has_switched_child or has_end_mark(node, channel)


@dataclass(slots=True)
class _Progress:
    """A running switchover from or to this origin."""

    epoch: int
    switchover: Switchover
    update_time_s: float  # When an epoch last changed `switchover`.
    had_children: bool  # When the switchover began. Those that leave later may be repairing the former tree.
    final_sequence: int | None = None


class OriginSwitchovers:
    """Both origins' state machines. `control.switchover_requests` carries their messages."""

    def __init__(self, node: NodeState, origin: Origin) -> None:
        self._node, self._origin = node, origin
        self._running: dict[int, _Progress] = {}  # By channel.
        self._request_times_s: dict[int, float] = {}  # By successor: when its latest message arrived.
        self._leaderless_time_s = self._stop_time_s = self._repetition_time_s = -math.inf

    def handle_epoch(self, changed_channels: Iterable[int]) -> None:
        plan, now_s = self._node.plan, self._node.clock()
        for index in sorted({*changed_channels, *self._running}):
            progress = self._running.pop(index, None)
            if index >= len(plan.directory.channels):
                continue
            assignment = plan.get_planned_assignment(index)
            if (switchover := assignment.switchover) and plan.index in (assignment.node, switchover.predecessor):
                if progress is None or progress.epoch != assignment.epoch:
                    has_children = index in self._node.channels and bool(
                        self._node.channels[index].children.downstreams
                    )
                    progress = _Progress(assignment.epoch, switchover, now_s, has_children)
                    self._node.report_callback()
                elif progress.switchover != switchover:
                    progress.switchover, progress.update_time_s = switchover, now_s
                self._running[index] = progress
        self.stop_due_channels(now_s)

    def complete_report(self, report: NodeReport) -> None:
        plan, now_s = self._node.plan, self._node.clock()
        for index, progress in self._running.items():
            if progress.final_sequence is not None:
                report.final_sequences[index] = progress.final_sequence
            elif index not in plan.former_trees or _has_timed_out(progress, now_s):
                report.failed_switchovers += (index,)

    def count_unfinished_channels(self, signal_time_s: float) -> int:
        """Return for how many channels an origin waits that has been stopping since `signal_time_s`."""
        plan, now_s = self._node.plan, self._node.clock()
        progress_times_s = [
            min(self._request_times_s.get(successor, -math.inf), progress.update_time_s + MAX_KEYFRAME_INTERVAL_S)
            for index, progress in self._running.items()
            if progress.switchover.is_ready and (successor := plan.get_planned_assignment(index).node) != plan.index
        ]
        if now_s >= max(signal_time_s, self._stop_time_s, *progress_times_s) + STOP_TIMEOUT_S:
            return 0
        has_just_stopped = now_s < self._stop_time_s + PARENT_TIMEOUT_S  # The final sequence number may be in flight.

        def may_have_successor(index: int) -> bool:
            is_watched = index in self._node.channels and bool(self._node.channels[index].children.queues)
            has_backup = plan.directory.channels[index].backup_origin is not None
            is_publisher_expected = is_watched and has_backup and now_s < signal_time_s + STANDBY_PUBLISHER_TIMEOUT_S
            return is_publisher_expected or self._origin.has_standby_publisher(index)

        indexes = self._origin.flowing_channels | self._origin.find_connected_channels()
        unfinished_channels = {index for index in indexes if plan.can_publish(index) and may_have_successor(index)}
        unfinished_channels.update(index for index in self._running if index in plan.former_trees or has_just_stopped)
        for index, channel in self._node.channels.items():  # A resume may require its buffered frames.
            if (channel.children.queues or channel.buffer) and plan.get_assignment(index).node != plan.index:
                unfinished_channels.add(index)
        return len(unfinished_channels)

    # The predecessor.

    def answer_request(self, successor: int, epochs: dict[int, int]) -> list[FinalSequence]:
        """Stop each channel of `epochs` whose switchover has that epoch. Return all that `successor` may continue."""
        plan, final_sequences = self._node.plan, []
        self._request_times_s[successor] = self._node.clock()
        for index, progress in self._running.items():
            if plan.get_planned_assignment(index).node == successor != plan.index:
                if epochs.get(index) == progress.epoch and index in plan.former_trees:
                    self._stop_channel(index, progress)
                if progress.final_sequence is not None:
                    final_sequences.append(FinalSequence(index, progress.epoch, progress.final_sequence))
        return final_sequences

    def stop_due_channels(self, now_s: float) -> None:
        node = self._node
        if not node.has_leader:
            self._leaderless_time_s = now_s
        for index, progress in self._running.items():
            if index not in node.plan.former_trees:
                continue
            if progress.switchover.predecessor == node.plan.index and self._is_stop_due(index, progress, now_s):
                self._stop_channel(index, progress)
            elif _has_timed_out(progress, now_s):
                node.report_callback()

    def repeat_end_marks(self, now_s: float) -> None:
        """A link that drops its backlog drops the end mark too."""
        if self._stop_time_s > -math.inf and now_s >= self._repetition_time_s + KEEPALIVE_INTERVAL_S:
            self._repetition_time_s = now_s
            for channel in self._list_ended_channels():
                self._origin.send_end_mark(channel)

    def _list_ended_channels(self) -> list[Channel]:
        """Return the channels that this origin has stopped, and whose children have not all left."""
        plan, channels = self._node.plan, self._node.channels.values()
        return [
            channel
            for channel in channels
            if channel.children.queues and plan.get_assignment(channel.index).node != plan.index
        ]

    def _is_stop_due(self, index: int, progress: _Progress, now_s: float) -> bool:
        """Return whether waiting for the successor's request gains nothing.

        If that origin is unreachable, the planner passes the final sequence number on.
        """
        successor = self._node.plan.get_planned_assignment(index).node
        is_in_use = index in self._origin.flowing_channels and progress.had_children
        start_s = max(progress.update_time_s, self._leaderless_time_s, self._request_times_s.get(successor, -math.inf))
        return progress.switchover.is_urgent or not is_in_use or now_s >= start_s + CHILD_TIMEOUT_S

    def _stop_channel(self, index: int, progress: _Progress) -> None:
        if self._origin.is_started():
            progress.final_sequence = self._origin.stop_channel(index, progress.epoch << EPOCH_SHIFT)
        else:
            self._node.plan.leave_former_tree(index)
        self._stop_time_s = self._repetition_time_s = self._node.clock()
        self._node.report_callback()
        self._node.environment.schedule_processing()

    # The successor.

    def list_awaited_channels(self) -> dict[int, list[int]]:
        """Return by predecessor the channels whose final sequence numbers this origin waits for."""
        plan, channels = self._node.plan, dict[int, list[int]]()
        for index, progress in self._running.items():
            if progress.switchover.predecessor != plan.index and index in plan.former_trees:
                channels.setdefault(progress.switchover.predecessor, []).append(index)
        return channels

    def is_repair_waiting(self, index: int) -> bool:
        """Return whether a fault has broken the former tree of an awaited channel."""
        channel = self._node.channels.get(index)
        return channel is not None and any(
            child.kind is RequestKind.REPAIR for child in channel.children.downstreams.values()
        )

    def find_lead_s(self, index: int) -> float | None:
        """Return `Switchover.lead_ms` of an awaited channel, or None until its new tree is reserved and connected."""
        progress = self._running[index]
        connection_time_s = progress.update_time_s + progress.switchover.setup_ms / 1000
        is_connected = progress.switchover.is_ready and self._node.clock() >= connection_time_s
        return progress.switchover.lead_ms / 1000 if is_connected else None

    def continue_channel(self, final: FinalSequence) -> None:
        plan, progress = self._node.plan, self._running.get(final.channel)
        if progress is not None and progress.epoch == final.epoch and final.channel in plan.former_trees:
            progress.final_sequence = final.sequence
            plan.leave_former_tree(final.channel, final.sequence)
            self._origin.apply_assignment(final.channel)
            self._node.report_callback()
            self._node.environment.schedule_processing()


def _has_timed_out(progress: _Progress, now_s: float) -> bool:
    return progress.switchover.is_urgent and now_s >= progress.update_time_s + URGENT_TIMEOUT_S
