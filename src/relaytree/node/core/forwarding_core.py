"""The forwarding core of a node. It performs no I/O, and reads the time only from the clock that it is given.

A driver passes received bytes to `connections`, and then calls `process_events`, which sends what they caused.
"""

import math
import random
from array import array
from collections import deque
from collections.abc import Callable, Collection, Mapping, Set
from contextlib import AbstractContextManager

from relaytree.model.control_messages import MAX_BROADCAST_NODE_COUNT, REPORT_INTERVAL_S
from relaytree.model.node_plan import NodePlan, NodeUpdate, StaleIndexes
from relaytree.model.rate_requests import Purpose
from relaytree.model.refusal import Refusal
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor
from relaytree.node.core import reporting
from relaytree.node.core.buffers.ranges import OPEN_END, FrameRange
from relaytree.node.core.check_schedule import MAX_CHECK_INTERVAL_S
from relaytree.node.core.connections.operations import LinkManager
from relaytree.node.core.forwarding import former_frames, histories, spare_rates, stale_frames
from relaytree.node.core.links.cpu_pressure import CpuTimes
from relaytree.node.core.links.shaper import Clock
from relaytree.node.core.origin.origin import Origin
from relaytree.node.core.origin.origin_switchover import OriginSwitchovers, has_former_tree_ended
from relaytree.node.core.shortage.floors import FloorMonitor
from relaytree.node.core.shortage.shedding import LoadShedder
from relaytree.node.core.state import Channel, Environment, NodeState, Phase
from relaytree.node.core.subscriptions import admission_probes, missing_frames, revocation
from relaytree.node.core.subscriptions.downstream import DownstreamManager
from relaytree.node.core.subscriptions.end_marks import has_end_mark
from relaytree.node.core.subscriptions.upstream import UpstreamManager
from relaytree.node.core.wire import PathState
from relaytree.node.interface import Buffer, ChannelListener, FrameFilter, FrameSource, HistoryListener, NodeStatus
from relaytree.node.origin_clocks import OriginClocks
from relaytree.node.timing import (
    ADMISSION_TIMEOUT_S,
    AVOIDANCE_DURATION_S,
    CHECK_INTERVAL_S,
    HEARTBEAT_INTERVAL_S,
    JOIN_REPORT_DELAY_S,
    MAX_COMPLETION_SLICE_S,
    MAX_LAG_S,
    PARENT_TIMEOUT_S,
    PAUSE_RECOVERY_TIMEOUT_S,
    REPAIR_DURATION_S,
    RETRY_GRACE_S,
    SITE_NOTICE_DURATION_S,
    STALL_TIMEOUT_S,
    UPDATE_SLICE_S,
)

# Each check trims the replay buffers of a share of the channels, so that all are visited within this time.
TRIM_INTERVAL_S = 2.0
# A check that is later than this means that the process was not running.
STALL_THRESHOLD_S = 0.6 * CHECK_INTERVAL_S


class ForwardingCore:
    """Implements `interface.DataPlane`, except for `probe_peer`."""

    def __init__(self, name: str, clock: Clock, environment: Environment, generator: random.Random) -> None:
        self.state = node = NodeState(name, clock, environment, generator)
        self._origin = Origin(node)
        self.switchovers = OriginSwitchovers(node, self._origin)
        self._upstreams = UpstreamManager(node)
        self._downstreams = DownstreamManager(node, self._origin, self._upstreams)
        self.links = LinkManager(node, self._upstreams, self._downstreams)
        self._floors = FloorMonitor(node)
        self._check_time_s = self._stall_end_s = -math.inf  # Of the latest check, and of the latest stall.
        self._pause_end_s = math.inf  # Of a stall that has closed the connections, until its streams are checked.
        self._trim_order: deque[Channel] = deque()
        self._trim_time_s = 0.0  # The earliest start of the next round.
        self._was_polling = False  # The previous check asked for this one after `CHECK_INTERVAL_S`.
        self._shedder = LoadShedder(node, self._upstreams, self._downstreams)
        # Of the polls that have read all input: the latest, and the shortest interval since the last check.
        self._poll_time_s, self._poll_interval_s = clock(), math.inf
        self._slice_cpu_time_s = 0.0  # `subscription_cpu_time_s` after the latest updates.
        self._check_cpu_time_s = 0.0  # At the latest check or stall.
        self.has_unread_input = False  # The driver sets it if it has read only part of what has arrived.
        self._changed_viewer_counts: dict[int, int] = {}
        self._reported_blocked_channels: set[int] = set()  # Of the latest report.
        self._departure_report_time_s = -math.inf
        self._origin_change_times_s: dict[int, float] = {}  # By channel.
        node.plan.stale_index_callbacks.append(self._discard_indexes)
        node.plan.descriptor_callbacks.append(self._update_rates)
        node.checks.request_check(clock())

    # The driver's methods.

    def observe_time(self) -> float:
        """Return the time. Call this before passing on received bytes, which are stale after a long pause."""
        now_s = self.state.clock()
        if now_s > self.state.checks.deadline_s + STALL_THRESHOLD_S and now_s > self._stall_end_s + STALL_THRESHOLD_S:
            stall_s, self._stall_end_s = now_s - max(self.state.checks.deadline_s, self._stall_end_s), now_s
            self._origin.batch.forward_frames()
            previous_cpu_time_s, self._check_cpu_time_s = self._check_cpu_time_s, self.state.read_cpu_time_s()
            # The process's own work ends, and any reaction to it would only add more.
            stop_s = stall_s - (self._check_cpu_time_s - previous_cpu_time_s)
            self.links.handle_own_stall(stall_s, stop_s)
            self._origin.handle_own_stall(stall_s + CHECK_INTERVAL_S)
            self.state.overload.record_stall(stop_s, now_s)
            if stop_s > stale_frames.MIN_SILENCE_S and self.state.overload.is_stalling(now_s):
                for channel in self.state.channels.values():  # Each such stop can lose frames, and another will follow.
                    self.state.note_slow_path(channel)
                self._shedder.record_own_slowdown(now_s)
            if stall_s > PARENT_TIMEOUT_S:
                self._pause_end_s = now_s
        return now_s

    def process_events(self) -> float:
        """Act on everything since the last call, and write to the connections. Return the time of the next call."""
        node, now_s = self.state, self.observe_time()
        if not self.has_unread_input:
            self.record_poll(now_s)
        if now_s >= node.checks.earliest_time_s:
            self._run_checks(now_s)
        if self.links.incoming.reconnect_times_s:
            self.links.incoming.reconnect_due_links(now_s)
        if node.due_spare_polls:
            spare_rates.answer_polls(node, now_s)
        release_delay_s = self._origin.release_waiting_frames(now_s)
        if node.advanced_channels:
            self._upstreams.check_advanced_channels(now_s)
        if node.updates:
            self._run_updates(now_s)
        flush_delay_s = min(self.links.flush_links(node.clock(), read_time_s=now_s), release_delay_s)
        node.backlog_poll_time_s = now_s if node.updates else math.inf
        if node.updates:
            return now_s
        if flush_delay_s < math.inf or node.spare_polls or self.links.incoming.partial_links:
            node.checks.request_check(now_s)
        return min(now_s + flush_delay_s, node.checks.deadline_s, *self.links.incoming.reconnect_times_s.values())

    def record_poll(self, now_s: float) -> None:
        """Note a poll that has read all input. One that has found only steady frames requires no other call."""
        interval_s, self._poll_time_s = now_s - self._poll_time_s, now_s
        if interval_s < self._poll_interval_s:
            self._poll_interval_s = interval_s

    def record_cpu_times(self, times: CpuTimes, now_s: float) -> None:
        self._shedder.record_cpu_times(times, now_s)

    def is_awaiting_answer(self) -> bool:
        """Return whether a child waits for the answer to a request. A long tick would delay it on every hop."""
        return any(channel.children.waiting_downstreams for channel in self.state.channel_deadlines_s)

    def is_awaiting_tokens(self) -> bool:
        """Return whether a frame waits for a token bucket, here or at a parent. A long tick would delay it twice."""
        return bool(self.links.incoming.partial_links) or self.state.clock() < self.links.token_wait_end_s

    def start_draining(self) -> None:
        self.state.is_draining = True
        self.state.report_callback()

    def count_supplied_children(self) -> int:
        """Return the child subscriptions, without those of channels that every parent has failed to provide."""
        return sum(
            len(channel.children.downstreams)
            for channel in self.state.channels.values()
            if not channel.route.is_blocked
        )

    def count_child_subscriptions(self) -> int:
        return sum(len(link.downstreams) for link in self.state.active_outgoing_links)

    # DataPlane.

    @property
    def plan(self) -> NodePlan:
        return self.state.plan

    @property
    def incarnation(self) -> int:
        return self.state.incarnation

    def is_ready(self) -> bool:
        return not self._may_be_origin() or self._origin.is_started()

    def is_draining(self) -> bool:
        return self.state.is_draining or self.plan.is_drained

    def get_subscription_cpu_time_s(self) -> float:
        return self.state.subscription_cpu_time_s

    def get_status(self) -> NodeStatus:
        return reporting.create_status(self.state, self.is_draining())

    def set_frame_filter(self, frame_filter: FrameFilter) -> None:
        self.state.filter_frames = frame_filter

    def watch_channel(self, channel: int, listener: ChannelListener) -> None:
        state = self.state.get_or_create_channel(channel)
        if state.is_origin:
            self._origin.start_channel(state)
        state.viewers.set_watcher(listener, self.state.clock())
        self._schedule_update(state)

    def unwatch_channel(self, channel: int) -> None:
        state = self.state.channels.get(channel)
        if state is not None:
            self.set_viewer_count(channel, 0)
            state.viewers.remove_watcher()
            self._schedule_update(state)

    def set_viewer_count(self, channel: int, viewer_count: int) -> None:
        state = self.state.channels[channel]
        if viewer_count != state.viewers.count:
            state.viewers.set_count(viewer_count)
            self._changed_viewer_counts[channel] = viewer_count
            self.state.note_viewer_count(state)
            if viewer_count == 0:
                self._report_departure()

    def _report_departure(self) -> None:
        """A join at another edge may require the pair's capacity, and the planner could not ask for it in time.

        In a small network, the confirmation of that join's epoch carries the departure. See journal/bugs/SB2-*.md.
        """
        now_s, is_large_network = self.state.clock(), len(self.plan.directory.nodes) > MAX_BROADCAST_NODE_COUNT
        if is_large_network and now_s >= self._departure_report_time_s + REPORT_INTERVAL_S:
            self._departure_report_time_s = now_s
            self.state.report_callback()

    def get_buffered_frames(self, channel: int) -> Mapping[int, Buffer]:
        return self.state.channels[channel].buffer

    def is_newest_sequence(self, channel: int, sequence: int) -> bool:
        state = self.state.channels[channel]
        return state.is_healthy and state.route.loss_time_s is None and sequence >= state.buffer.last_sequence

    def is_catching_up(self, channel: int) -> bool:
        state = self.state.channels[channel]
        poll = self.state.spare_polls.get(state)
        has_backlog = poll is not None and self.state.clock() < poll.backlog_time_s + 2 * spare_rates.POLL_INTERVAL_S
        return has_backlog or state.pacing_state.is_delayed

    def is_frame_demoted(self, channel: int, sequence: int) -> bool:
        return self.state.channels[channel].buffer.is_frame_demoted(sequence)

    def find_contiguous_start(self, channel: int, last_sequence: int) -> int:
        return self.state.channels[channel].buffer.find_contiguous_start(last_sequence)

    def get_keyframe_sequence(self, channel: int) -> int | None:
        state = self.state.channels[channel]
        sequence = state.buffer.keyframe_sequence or 0
        is_available = sequence >= state.buffer.replay_limit or sequence in state.buffer
        return sequence if is_available and sequence > state.stream.ended_sequence else None

    def get_replay_limit(self, channel: int) -> int:
        return self.state.channels[channel].buffer.replay_limit

    def find_expiry_time_s(self, channel: int, sequence: int) -> float | None:
        return self.state.channels[channel].buffer.select_expiry_history().find_expiry_time_s(sequence)

    def find_retained_sequences(self, channel: int) -> range:
        return range(*self.state.channels[channel].buffer.find_retained_range() or (0, 0))

    def get_announced_times_us(self, channel: int) -> Mapping[int, int]:
        return self.state.channels[channel].buffer.announced_times_us

    def get_origin_clocks(self, channel: int) -> OriginClocks:
        return self.state.channels[channel].clocks

    def get_switchover_time_s(self, channel: int) -> float:
        return self._origin_change_times_s.get(channel, self.state.clock())

    def request_replay(self, channel: int, first_sequence: int, purpose: Purpose) -> None:
        state, now_s = self.state.channels[channel], self.state.clock()
        frame_range = FrameRange(first_sequence, OPEN_END, purpose, now_s + ADMISSION_TIMEOUT_S)
        missing_frames.require_frames(state, frame_range, now_s)
        self._schedule_update(state)

    def end_cold_probe(self, channel: int) -> None:
        admission_probes.end_cold_probe(self.state, self.state.channels[channel])

    def fetch_former_frames(self, channel: int, sequences: range) -> bool:
        self.state.checks.request_check(self.state.clock())
        self.state.environment.schedule_processing()
        return former_frames.fetch_frames(self.state, self.state.channels[channel], sequences)

    def request_history(self, channel: int, end_sequence: int, listener: HistoryListener) -> None:
        histories.request_history(self.state, self.state.channels[channel], end_sequence, listener)
        self.state.environment.schedule_processing()

    def get_overload(self, channel: int | None = None) -> Refusal | None:
        overload, now_s = self.state.overload, self.state.clock()
        if channel is None:
            return overload.get_recent_refusal(now_s)
        state = self.state.channels[channel]
        if state.admission_state:
            return admission_probes.describe_probe(self.state)
        return state.route.overload or revocation.check_path_delay(self.state, state)

    def admit_channel(self, channel: int, viewer_count: int) -> Refusal | None:
        if self._is_admitted(channel):
            return None
        overload, now_s = self.state.overload, self.state.clock()
        refusal = overload.get_backlog_refusal(now_s) or overload.joins.admit_join(channel, viewer_count, now_s)
        return None if refusal is None or self.state.has_high_priority(channel) else refusal

    def refuse_retry(self, channel: int) -> Refusal | None:
        refusal = self.state.overload.joins.refuse_retry(channel, self.state.clock())
        is_exempt = refusal is None or self._is_admitted(channel) or self.state.has_high_priority(channel)
        return None if is_exempt else refusal

    def _is_admitted(self, channel: int) -> bool:
        """Return whether the node serves `channel`, or is joining or repairing it."""
        if (state := self.state.channels.get(channel)) is None:
            return False
        is_joining = state.viewers.watcher and self.state.clock() < state.viewers.watch_time_s + AVOIDANCE_DURATION_S
        is_served = state.is_healthy and (state.viewers.listener is not None or state.children.downstreams)
        return bool(is_served or is_joining or missing_frames.is_frame_missing(state, OPEN_END))

    def get_retry_grace_s(self) -> float:
        return RETRY_GRACE_S + self.state.overload.cpu.round_trip_delay_s

    def get_present_overload(self) -> Refusal | None:
        return self.state.overload.get_refusal(self.state.clock())

    def get_loss_cause(self, channel: int) -> Refusal | None:
        node, now_s = self.state, self.state.clock()
        if now_s < node.channels[channel].route.displacement_end_s:
            return node.channels[channel].route.displacement
        if not (node.channels[channel].is_path_slow(now_s) or node.overload.is_ingress_limited(now_s)):
            return self.get_overload(channel)
        message = f"a node or link on the path to {self.plan.name} delays frames by over {1000 * MAX_LAG_S:.0f} ms"
        return self.get_overload(channel) or Refusal("capacity", message)

    def get_failure_time_s(self, channel: int) -> float:
        # A slowdown begins before the loss that it causes.
        return -math.inf if self.get_loss_cause(channel) else self.state.channels[channel].route.failure_time_s

    def get_path_delay_s(self, channel: int) -> float:
        state = self.state.channels[channel]
        return (state.delay_ms + state.excess_delay_ms) / 1000

    def check_measured_delay(self, channel: int) -> Refusal | None:
        state = self.state.channels[channel]
        return revocation.check_path_delay(self.state, state, state.excess_delay_ms)

    def set_publisher_state(self, channel: int, has_publisher: bool) -> None:
        self.observe_time()
        self._origin.set_publisher_state(channel, has_publisher)
        self.state.environment.schedule_processing()

    def publish_frame(
        self, channel: int, payload: Buffer, flags: int, origin_time_us: int, source: FrameSource | None = None
    ) -> int | Refusal:
        self.observe_time()
        self.state.environment.schedule_processing()
        return self._origin.publish_frame(channel, payload, flags, origin_time_us, source)

    def batch_frames(self) -> AbstractContextManager[None]:
        return self._origin.batch

    def can_drain_backlog(self, channel: int, size_bytes: int, timeout_s: float) -> bool:
        self._origin.batch.forward_frames()
        return spare_rates.can_drain_backlog(
            self.state, self.state.get_or_create_channel(channel), size_bytes, timeout_s
        )

    def discard_waiting_frames(self, channel: int, source: FrameSource) -> None:
        self._origin.discard_waiting_frames(channel, source)

    def report_input(self, channel: int, descriptor: Descriptor, is_flowing: bool, is_starting: bool = False) -> None:
        self._origin.report_input(channel, descriptor, is_flowing, is_starting)

    def get_standby_channels(self) -> Set[int]:
        """Return the channels that this origin could continue for another one."""
        return frozenset() if self.state.is_draining or self.plan.is_origin_closed else self._origin.flowing_channels

    def set_standby_channels(self, origin: int, channels: Set[int]) -> None:
        self._origin.set_standby_channels(origin, channels)

    def mark_origin_unreachable(self, origin: int) -> None:
        self._origin.unreachable_origins.add(origin)

    def apply_update(self, update: NodeUpdate) -> None:
        node, plan = self.state, self.plan
        assignments = {
            index: plan.get_assignment(index) for index in update.origin_assignments if index in node.channels
        }
        for index, assignment in update.origin_assignments.items():
            if assignment.last_sequence:
                self._origin_change_times_s.setdefault(index, node.clock())
            else:
                self._origin_change_times_s.pop(index, None)
        was_deferring = plan.may_defer_confirmations
        plan.apply_update(update)
        node.epoch_time_s = node.clock()
        node.environment.record_event("epoch_adopted", epoch=update.epoch, epoch_hash=update.epoch_hash)
        have_envelopes_changed = bool(update.descriptors) or update.directory is not None or update.base_epoch is None
        self._update_former_trees(update)
        for index, assignment in assignments.items():
            if index in node.channels and plan.get_assignment(index).epoch > assignment.epoch:
                self._change_origin(node.channels[index], former_origin=assignment.node)
        for channel in self._select_affected_channels(update):
            self._apply_route(channel)
        self.links.handle_epoch(bool(update.links), have_envelopes_changed)
        self._origin.handle_epoch(update)
        self.switchovers.handle_epoch(update.origin_assignments)
        node.due_spare_polls |= {channel: None for channel, poll in node.spare_polls.items() if poll.requested_kbps}
        if self._is_report_urgent(update):
            node.report_callback()
        elif update.links or was_deferring:
            node.report_confirmation()
        if update.links:
            node.checks.request_check(node.epoch_time_s)
        node.environment.schedule_processing()

    def _is_report_urgent(self, update: NodeUpdate) -> bool:
        """The planner revokes an envelope that an unreported join cannot carry, and withdraws its refusal of one."""
        node, plan = self.state, self.plan
        if update.base_epoch is None or update.refusals or plan.assignment_conflicts:
            return True
        if plan.may_defer_confirmations:
            return not self._changed_viewer_counts.keys().isdisjoint(update.descriptors)
        is_waiting = bool(update.links) and not all(channel.is_healthy for channel in node.off_primary_channels)
        return is_waiting or not node.channels.keys().isdisjoint(update.descriptors)

    def create_report(self, is_snapshot: bool) -> NodeReport:
        report = reporting.create_report(self.state, is_snapshot)
        if not is_snapshot:
            report.viewer_counts = self._changed_viewer_counts
        self._changed_viewer_counts = {}
        self._origin.complete_report(report)
        self.switchovers.complete_report(report)
        report.floor_kbps = self._floors.get_floors_kbps()
        report.shed_sources = self._shedder.list_shed_sources(self.state.clock())
        report.conflicting_channels = tuple(self.plan.assignment_conflicts)
        report.child_subscription_count = self.count_child_subscriptions()
        self._reported_blocked_channels = set(report.blocked_channels)
        return report

    def set_report_callback(self, callback: Callable[[], None]) -> None:
        self.state.report_callback = callback

    def set_leader_contact(self, has_leader: bool) -> None:
        if has_leader != self.state.has_leader:
            self.state.has_leader = has_leader
            for index in sorted(self.plan.refusals.keys() & self.state.channels.keys()):
                self._schedule_update(self.state.channels[index])

    def record_silent_site(self, site: int) -> None:
        node, now_s = self.state, self.state.clock()
        node.site_notice_end_times_s[site] = now_s + SITE_NOTICE_DURATION_S
        node.checks.request_check(now_s)
        node.environment.schedule_processing()

    # Channel updates.

    def _run_updates(self, now_s: float) -> None:
        node, updates = self.state, self.state.updates
        node.checks.request_check(now_s)
        # Waiting channels cause messages and slow frames, which must not take all of the time from their updates.
        message_duration_s = min(node.subscription_cpu_time_s - self._slice_cpu_time_s, MAX_COMPLETION_SLICE_S)
        start_cpu_time_s = node.read_cpu_time_s()
        updates.sort_requests()
        start_time_s, duration_s = node.clock(), 0.0
        while updates and duration_s < UPDATE_SLICE_S:
            updates.sort_requests()
            while duration_s < max(message_duration_s, UPDATE_SLICE_S):
                if (channel := updates.pop_channel(is_completion_required=duration_s >= UPDATE_SLICE_S)) is None:
                    break
                if node.channels.get(channel.index) is channel:
                    self._update_channel(channel, now_s)
                duration_s = node.clock() - start_time_s
            self._upstreams.release_retries(now_s)
        updates.record_slice_end(now_s)
        node.subscription_cpu_time_s += node.read_cpu_time_s() - start_cpu_time_s
        self._slice_cpu_time_s = node.subscription_cpu_time_s

    def _update_rates(self, indexes: Collection[int]) -> None:
        for channel in filter(None, map(self.state.channels.get, indexes)):
            descriptor = self.plan.get_descriptor(channel.index)
            for upstream in channel.get_upstreams():
                upstream.link.set_upstream_rate(upstream, descriptor.mean_kbps)
            self._downstreams.update_loads(channel, descriptor)

    def _schedule_update(self, channel: Channel) -> None:
        self.state.mark_changed(channel)
        self.state.environment.schedule_processing()

    def _discard_indexes(self, stale: StaleIndexes) -> None:
        """The viewers and publishers of `stale.channels` have already been ended."""
        node = self.state
        self.links.discard_nodes(stale.nodes)
        self._origin.discard_indexes(stale)
        for index, refusal in stale.channels.items():
            self._changed_viewer_counts.pop(index, None)
            if (channel := node.channels.get(index)) is not None:
                for downstream in list(channel.children.downstreams.values()):
                    self._downstreams.refuse_downstream(downstream, Refusal("unreachable", refusal.message))
                self._release_channel(channel)

    def _select_affected_channels(self, update: NodeUpdate) -> list[Channel]:
        node, site = self.state, update.site
        if update.directory is not None or (
            site is not None and (site.channels is None or site.local_trees is not None)
        ):
            return list(node.channels.values())
        indexes = array("H", b"" if site is None else site.channels or b"")
        indexes.extend(self.plan.refusals if update.is_topology_changing else update.refusals)
        channels = filter(self._upstreams.is_awaiting_epoch, node.off_primary_channels)
        return [*channels, *(node.channels[index] for index in indexes if index in node.channels)]

    def _apply_route(self, channel: Channel) -> None:
        definition = self.plan.directory.channels[channel.index]
        if definition.is_removed:
            for downstream in list(channel.children.downstreams.values()):
                self._downstreams.refuse_downstream(
                    downstream, Refusal("unreachable", f"{definition.name} was removed")
                )
        is_late = revocation.check_path_delay(self.state, channel) is not None
        if self.plan.is_channel_revoked(channel.index) and self.plan.refusals[channel.index].reason != "delay":
            self._upstreams.displace_channel(channel, self.plan.refusals[channel.index])
        parents = self.plan.get_parents(channel.index)
        if parents == channel.route.parents and self._upstreams.is_retry_budgeted(channel):
            return
        is_off_primary = channel.route.is_detoured or not channel.is_healthy
        if parents != channel.route.parents or (is_off_primary and self._upstreams.is_awaiting_epoch(channel)):
            self._upstreams.set_parents(channel, parents)
        elif is_late or channel.index in self.plan.refusals or channel.revocation_time_s < math.inf:
            self.state.request_update(channel)

    def _update_former_trees(self, update: NodeUpdate) -> None:
        """The epoch that completes a switchover can overtake the last frames, for which an edge keeps waiting."""
        for index in sorted(self.plan.former_trees.keys() & update.origin_assignments.keys()):
            if (channel := self.state.channels.get(index)) is not None and not channel.is_origin:
                self.state.mark_changed(channel)
            elif update.origin_assignments[index].switchover is None:
                self.plan.leave_former_tree(index)

    def _follow_switchover(self, channel: Channel, now_s: float) -> None:
        node, former_tree = self.state, self.plan.former_trees[channel.index]
        if has_former_tree_ended(node, channel, now_s):
            final_sequence = channel.buffer.last_sequence if has_end_mark(node, channel) else None
            self.plan.leave_former_tree(channel.index, final_sequence)
            self._change_origin(channel, former_tree.assignment.node)
            self._apply_route(channel)
        elif channel.children.path_state is PathState.FAILED and former_tree.parents is not None:
            self.plan.former_trees[channel.index] = former_tree._replace(parents=None)
            self._apply_route(channel)

    def _change_origin(self, channel: Channel, former_origin: int) -> None:
        if not channel.is_origin:
            self._upstreams.leave_former_origin(channel, former_origin)
            if (
                channel.route.active is None
            ):  # A shortage on the former path must not turn the failover's gap into an end.
                self._upstreams.clear_shortage(channel)
        elif self.plan.get_assignment(channel.index).node != self.plan.index:
            refusal = Refusal("unreachable", f"{self.plan.name} is no longer the active origin")
            for downstream in list(channel.children.downstreams.values()):
                self._downstreams.refuse_downstream(downstream, refusal)

    def _may_be_origin(self) -> bool:
        """An idle origin runs checks too, because they detect a stall, during which a publisher may start."""
        plan = self.plan
        return plan.epoch is None or plan.directory.nodes[plan.index].role == "origin"

    def _run_checks(self, now_s: float) -> None:
        node, elapsed_s, self._check_time_s = self.state, now_s - self._check_time_s, now_s
        deadline_s = self.links.check_links(now_s)
        if self._may_be_origin():
            deadline_s = now_s
            self._origin.send_due_keepalives(now_s)
            self.switchovers.stop_due_channels(now_s)
            self.switchovers.repeat_end_marks(now_s)
        if node.spare_polls:
            spare_rates.expire_polls(node, now_s)
        if node.frame_searches:
            deadline_s = min(deadline_s, former_frames.expire_searches(node, now_s))
        deadline_s = min(deadline_s, self._floors.check_links(self.links.outgoing.busy_links, now_s))
        for channel, time_s in node.channel_deadlines_s.items():
            if time_s <= now_s:
                candidate = channel.route.candidate
                (node.note_progress if candidate is not None and candidate.standby else node.request_poll)(channel)
            deadline_s = min(deadline_s, time_s)
        if now_s >= self._pause_end_s + PAUSE_RECOVERY_TIMEOUT_S:
            self._end_paused_streams()
        if node.channels:
            deadline_s = min(deadline_s, now_s + MAX_CHECK_INTERVAL_S)
            self._expire_frames(elapsed_s, now_s)
        # A process with a CPU quota runs once in each period of 100 ms, even if it keeps up.
        poll_interval_s = now_s - self._poll_time_s if self._poll_interval_s == math.inf else self._poll_interval_s
        poll_lag_s = max(0.0, poll_interval_s - HEARTBEAT_INTERVAL_S) if self._was_polling else 0.0
        self._check_cpu_time_s = node.read_cpu_time_s()
        deadline_s = min(deadline_s, self._shedder.check_load(poll_lag_s, now_s))
        self._poll_interval_s, self._was_polling = math.inf, deadline_s <= now_s
        if (delay_s := node.overload.cpu.crowding_delay_s) and (self._may_be_origin() or node.has_pending_repair()):
            delay_s = 0.0  # An origin's checks measure its stalls, after which it expects a burst.
        node.checks.set_crowding_delay(delay_s)
        node.checks.set_deadline(min(deadline_s, self._pause_end_s + PAUSE_RECOVERY_TIMEOUT_S), now_s)

    def _expire_frames(self, elapsed_s: float, now_s: float) -> None:
        channels = self.state.channels
        self.state.channel_table.expire_frames(now_s)
        if not self._trim_order and now_s >= self._trim_time_s:
            self._trim_order.extend(channels.values())
            self._trim_time_s = now_s + TRIM_INTERVAL_S
        if self._trim_order:
            share = math.ceil(len(channels) * min(1.0, elapsed_s / TRIM_INTERVAL_S))
            for _ in range(min(share, len(self._trim_order))):
                self._trim_order.popleft().buffer.trim_positions()

    def _end_paused_streams(self) -> None:
        pause_end_s, self._pause_end_s = self._pause_end_s, math.inf
        message = f"{self.plan.name} was paused, and has found no parent within {PAUSE_RECOVERY_TIMEOUT_S:g} s"
        for channel in list(self.state.channels.values()):
            is_lost = (
                channel.route.loss_time_s is not None
                and channel.route.loss_time_s < pause_end_s
                and not channel.is_healthy
            )
            if is_lost and channel.viewers.listener is not None:
                channel.viewers.listener.handle_end(Refusal("unreachable", message))

    def _update_channel(self, channel: Channel, now_s: float) -> None:
        route, children = channel.route, channel.children
        node = self.state
        if channel.index in node.plan.former_trees and not channel.is_origin:
            self._follow_switchover(channel, now_s)
        channel.leave_hot_path()
        if not channel.is_origin:
            self._upstreams.apply_arrivals(channel, now_s)
        node.channel_deadlines_s.pop(channel, None)
        node.off_primary_channels.pop(channel, None)
        if channel.is_origin:
            channel.buffer.take_new_holes()
            self._downstreams.notify_children(channel, PathState.HEALTHY, is_forced=False)
        elif channel.viewers.watcher is None and not children.downstreams:
            if now_s < children.hold_end_s and channel.is_healthy and route.candidate is None:
                node.channel_deadlines_s[channel] = children.hold_end_s
            else:
                self._release_channel(channel)
            return
        elif (refusal := revocation.update_revocation(node, channel, now_s)) is not None:
            self._upstreams.record_refusal(channel, refusal)
            self._end_receivers(channel, refusal, is_overload=False)
            return
        else:
            path_state = self._upstreams.update_upstreams(channel, now_s)
            if route.is_shed and route.active is None and self._is_end_due(channel, now_s):
                assert route.overload is not None
                self._end_receivers(channel, route.overload, is_overload=True)
            self._downstreams.notify_children(channel, path_state, is_forced=self._catch_up_watermark(channel))
            if now_s >= channel.slowdown.deadline_s:
                self._apply_slowdown_deadline(channel)
            deadline_s = self._upstreams.get_deadline_s(channel, now_s)
            deadline_s = min(deadline_s, channel.revocation_time_s, channel.slowdown.deadline_s)
            if deadline_s < math.inf:
                node.channel_deadlines_s[channel] = deadline_s
        if children.waiting_downstreams:
            self._downstreams.answer_requests(channel)
        active = route.active
        if active is not None:
            self._shedder.record_upstream(active)
            self._upstreams.update_detour(active)
        if route.is_detoured or not channel.is_healthy:
            node.off_primary_channels[channel] = None
        if channel.index in self._reported_blocked_channels and channel.is_healthy:
            self._report_unblocked_channel(channel.index)
        if channel.viewers.watcher is not None:
            self._notify_watcher(channel, channel.viewers.watcher)
        if channel.viewers.listener is None or channel.viewers.is_join_slow:
            self._report_slow_join(channel, now_s)
        waiting = children.waiting_downstreams.values()  # Those that are ready wait for their child, not for a frame.
        is_awaiting_frame = channel.stale_times_us or (
            waiting and any(each.phase is not Phase.READY for each in waiting)
        )
        if (
            active is not None
            and active.is_healthy
            and not (is_awaiting_frame or channel.is_frozen or channel in node.updates)
        ):
            channel.enter_hot_path(active.link.source)

    def _report_slow_join(self, channel: Channel, now_s: float) -> None:
        """Without a link from the primary parent, an early epoch would replace the headroom with a slow handshake."""
        route, viewers = channel.route, channel.viewers
        candidate = route.candidate
        if viewers.watcher is None or viewers.listener is not None:
            viewers.set_join_slow(False)
        elif candidate is not None and candidate.link.source == route.parents[0] and not viewers.is_join_slow:
            round_trip_s = 2 * candidate.link.row.fixed_delay_ms / 1000
            if max(now_s - viewers.watch_time_s, round_trip_s) >= JOIN_REPORT_DELAY_S:
                viewers.set_join_slow(True)
                self.state.report_callback()

    def _report_unblocked_channel(self, index: int) -> None:
        """Until this report, the node gets every epoch at once, and the planner widens the channel's path."""
        self._reported_blocked_channels.remove(index)
        if self.plan.may_defer_confirmations:  # Otherwise the confirmation of the next epoch reports it.
            self.state.report_callback()

    def _is_end_due(self, channel: Channel, now_s: float) -> bool:
        """Running streams wait for another route, or for the capacity to return."""
        overload = self.state.overload
        is_ingress_full = overload.is_ingress_limited(now_s) and overload.ingress.queue_duration_s > REPAIR_DURATION_S
        if is_ingress_full or overload.cpu.is_host_saturated(now_s):
            return True  # The shortage has lasted, and no route avoids this node.
        return channel.route.loss_time_s is None or now_s >= channel.route.loss_time_s + REPAIR_DURATION_S

    def _apply_slowdown_deadline(self, channel: Channel) -> None:
        """The stall timeout counts from the last live frame, which a growing queue delivers long after its start."""
        active, candidate = channel.route.active, channel.route.candidate
        if (candidate and candidate.is_repair) or (active and active.path_state is PathState.LOST):
            return
        is_gap_due = channel.is_healthy and channel.slowdown.deadline_s <= channel.slowdown.start_s + STALL_TIMEOUT_S
        channel.slowdown.clear_deadline()
        if channel.viewers.listener is not None:
            channel.viewers.listener.handle_slowdown_deadline(self.get_loss_cause(channel.index), is_gap_due)

    def _end_receivers(self, channel: Channel, refusal: Refusal, is_overload: bool) -> None:
        """No parent provides a channel that was shed or revoked. What requests it from now on is a join."""
        self._upstreams.abandon_channel(channel)
        listener = channel.viewers.detach_listener()
        for downstream in list(channel.children.downstreams.values()):
            self._downstreams.refuse_downstream(downstream, refusal, is_overload)
        if listener is not None:
            listener.handle_end(refusal)

    def _release_channel(self, channel: Channel) -> None:
        active = channel.route.active
        if active is not None and active.is_repair and self.check_measured_delay(channel.index):
            self.state.shed_repair_epochs[channel.index] = self.plan.epoch  # A queue has ended its streams.
        for upstream in channel.get_upstreams():
            self._upstreams.close_upstream(upstream)
        if channel.route.is_detoured:
            self.state.report_confirmation()
        self.state.remove_channel(channel)

    def _catch_up_watermark(self, channel: Channel) -> bool:
        """Return whether the watermark rose to one that arrived in a notice, or while the channel was frozen."""
        if channel.route.active is None or channel.route.active.watermark <= channel.watermark or channel.is_frozen:
            return False
        channel.raise_watermark(channel.route.active.watermark)
        return True

    def _notify_watcher(self, channel: Channel, watcher: ChannelListener) -> None:
        viewers = channel.viewers
        watcher.set_pacing_wait(channel.pacing_state.wait_ms)
        if viewers.listener is None and channel.is_healthy:
            viewers.notify_grant(channel.buffer.last_sequence)
        # During a retry, `refusal` is only the first parent's answer.
        if viewers.watcher is not None and channel.route.is_blocked and channel.route.candidate is None:
            refusal = self.plan.refusals.get(channel.index, channel.route.refusal)
            if refusal is not None:
                viewers.notify_refusal(refusal)
