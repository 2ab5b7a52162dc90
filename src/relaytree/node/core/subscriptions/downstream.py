"""The parent's side of subscriptions: admission, grants, notices and the rate of each outgoing link."""

import math
from collections.abc import Iterable
from typing import Protocol

from relaytree.model import admission
from relaytree.model.node_plan import Link
from relaytree.model.rate_requests import TARGET_DURATIONS_S, Purpose
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import Descriptor, Load, compute_channel_load
from relaytree.node.core.buffers.expiry_history import encode_history
from relaytree.node.core.buffers.ranges import decode_range
from relaytree.node.core.forwarding import former_frames, frames, histories, paced_subscriptions, replays
from relaytree.node.core.state import Channel, Downstream, NodeState, OutgoingLink, Overdraft, Phase
from relaytree.node.core.subscriptions import admission_probes, missing_frames
from relaytree.node.core.subscriptions.end_marks import is_origin_for_request
from relaytree.node.core.subscriptions.parent_selection import find_fallback_parents
from relaytree.node.core.subscriptions.upstream import MAX_HOP_COUNT, UpstreamManager
from relaytree.node.core.wire import (
    ChildMessage,
    CycleProbe,
    FetchFrames,
    FindFrames,
    Grant,
    LagReport,
    LinkProtocolError,
    PathNotice,
    PathState,
    Ping,
    Prepare,
    Ready,
    Refuse,
    RequestFrames,
    RequestHistory,
    RequestKind,
    Subscribe,
    UpdateDemand,
)
from relaytree.node.timing import (
    AVOIDANCE_DURATION_S,
    CHECK_INTERVAL_S,
    DISPLACEMENT_DURATION_S,
    OVERLAP_DURATION_S,
    RECOVERY_BOUND_S,
    REPAIR_DURATION_S,
    SUSPICION_TIMEOUT_S,
)

# Smaller changes of the predicted delay are not passed on. A stale value that is too high could refuse a feasible join.
DELAY_DECREASE_THRESHOLD_MS = 0.005
DELAY_INCREASE_THRESHOLD_MS = 2.0
# A repair displaces another only with this many times its viewers. Counts are incomplete while requests still arrive.
DISPLACEMENT_FACTOR = 2
_REQUEST_TYPES, _SEARCH_TYPES = (Prepare, Subscribe), (FindFrames, FetchFrames)


class ChannelSource(Protocol):
    """The methods of `Origin` that subscriptions call."""

    def is_started(self) -> bool: ...

    def start_channel(self, channel: Channel) -> None: ...

    def send_keepalive(self, channel: Channel) -> None: ...


class DownstreamManager:
    def __init__(self, node: NodeState, origin: ChannelSource, upstreams: UpstreamManager) -> None:
        self._node, self._origin, self._upstreams = node, origin, upstreams
        self._displacement_times_s: dict[int, float] = {}  # By channel, of its latest granted repair.

    def handle_message(self, link: OutgoingLink, message: ChildMessage) -> None:
        if isinstance(message, Ping):
            link.shaper.queue.prepend(self._node.create_heartbeat(link, message.send_time_ms))
            return
        if isinstance(message, LagReport):
            self._handle_lag_report(link, message)
            return
        downstream = link.downstreams.get(message.channel)
        if isinstance(message, _REQUEST_TYPES):
            self._handle_request(link, downstream, message)
        elif isinstance(message, CycleProbe):
            if downstream is not None:
                self._upstreams.handle_cycle_probe(downstream.channel, message)
        elif isinstance(message, _SEARCH_TYPES):
            former_frames.handle_request(self._node, link, message)
        elif downstream is None:  # The message crossed a refusal, or it cancels a deferred request.
            link.deferred_prepares.pop(message.channel, None)
        elif isinstance(message, UpdateDemand):
            downstream.channel.children.set_viewer_count(downstream, message.viewer_count)
            self._node.note_viewer_count(downstream.channel)
            downstream.spare_kbps, self._node.due_spare_polls[downstream.channel] = message.spare_kbps, None
            downstream.min_spare_kbps = message.min_spare_kbps
            if message.has_alternative != downstream.has_alternative:
                downstream.has_alternative = message.has_alternative
                self._node.request_update(downstream.channel)
        elif isinstance(message, RequestFrames):
            admission_probes.end_cold_probe(self._node, downstream.channel, downstream)
            self._handle_frame_request(downstream, message)
        elif isinstance(message, RequestHistory):
            admission_probes.end_cold_probe(self._node, downstream.channel, downstream)
            histories.serve_request(self._node, downstream, message)
        else:
            self.close_downstream(downstream)

    def apply_row(self, link: OutgoingLink, row: Link) -> None:
        """Adopt the link's row of a new epoch. Admitted subscriptions stay, whatever the new limit."""
        if row.fixed_delay_ms != link.row.fixed_delay_ms:
            for downstream in link.downstreams.values():
                downstream.channel.children.clear_notified_delay()
                self._node.request_poll(downstream.channel)
        link.row = row
        if link.join_slack_ms < row.queue_delay_ms:
            joins = (each for each in link.downstreams.values() if each.kind is RequestKind.JOIN)
            link.join_slack_ms = max(0.0, min(map(self._compute_slack_ms, joins), default=math.inf))
        self._update_rate(link)

    def update_loads(self, channel: Channel, descriptor: Descriptor) -> None:
        """Adopt a new epoch's descriptor. `apply_row` then sets the rates of the links."""
        load = compute_channel_load(descriptor)
        for downstream in channel.children.downstreams.values():
            if downstream.load != load:
                link = downstream.link
                link.load = admission.add_load(admission.add_load(link.load, load), downstream.load, -1)
                downstream.load = load

    def resume_deferred_prepares(self, link: OutgoingLink) -> None:
        prepares, link.deferred_prepares = link.deferred_prepares, {}
        for prepare in prepares.values():
            self._handle_request(link, None, prepare)

    def close_downstream(self, downstream: Downstream) -> None:
        channel, link = downstream.channel, downstream.link
        del link.downstreams[channel.index]
        channel.children.remove_downstream(downstream)
        link.remove_poll(channel.index)
        link.paced_queues.pop(downstream, None)
        link.recent_repairs.pop(downstream, None)
        if downstream.phase is Phase.GRANTED:
            self._record_event("subscription_closed", downstream)
            replays.cancel_requests(downstream)
        link.overdrafts.pop(channel.index, None)
        link.load = admission.add_load(link.load, downstream.load, -1) if link.downstreams else admission.NO_LOAD
        self._update_rate(link)
        self._node.mark_changed(channel)

    def refuse_downstream(self, downstream: Downstream, refusal: Refusal, is_overload: bool = False) -> None:
        self.close_downstream(downstream)
        self._send_refusal(downstream.link, downstream.channel.index, downstream.subscription_id, refusal, is_overload)

    def notify_children(self, channel: Channel, state: PathState, is_forced: bool) -> None:
        """Send a notice to each granted child whose path state or predicted delay has changed."""
        children = channel.children
        path_delay_ms, excess_delay_ms = channel.delay_ms, channel.excess_delay_ms
        is_forced |= state is not children.path_state or children.is_notice_due
        is_forced |= excess_delay_ms != children.notified_excess_delay_ms
        if not is_forced and (path_delay_ms == children.notified_delay_ms or state is PathState.AWAITING_PLAN):
            return
        children.record_notice(state, path_delay_ms, excess_delay_ms)
        for downstream in channel.get_granted_downstreams():
            delay_ms = path_delay_ms + downstream.link.row.fixed_delay_ms
            change_ms = delay_ms - downstream.notified_delay_ms
            if is_forced or not -DELAY_DECREASE_THRESHOLD_MS < change_ms < DELAY_INCREASE_THRESHOLD_MS:
                downstream.notified_delay_ms = delay_ms
                fields = channel.watermark, channel.buffer.last_sequence, delay_ms, channel.buffer.keyframe_sequence
                if downstream.paced_queue is not None and (sequence := downstream.paced_queue.find_first_sequence()):
                    fields = 0, sequence - 1, delay_ms, None  # The frames that the notice overtakes are not missing.
                if (overdraft := downstream.link.overdrafts.get(channel.index)) is not None and overdraft.messages:
                    fields = channel.watermark, 0, delay_ms, None
                now_s, age_ms = self._node.clock(), None
                if channel.slowdown.deadline_s < math.inf:
                    age_ms = int(1000 * min(now_s - channel.slowdown.start_s, RECOVERY_BOUND_S))
                is_slow = channel.is_path_slow(now_s) or now_s < downstream.slow_path_end_s
                notice = PathNotice(channel.index, state, *fields, is_slow, excess_delay_ms, age_ms)
                if now_s < channel.route.failure_time_s + RECOVERY_BOUND_S:
                    notice.failure_age_ms = math.ceil(1000 * (now_s - channel.route.failure_time_s))
                self._node.send_to_child(downstream.link, notice)

    def answer_requests(self, channel: Channel) -> None:
        route = channel.route
        for downstream in list(channel.children.waiting_downstreams.values()):
            if not channel.is_healthy:
                if route.candidate is None and not self._is_ancestor_repairing(downstream):
                    refusal = route.overload or route.refusal or self._describe_loss()
                    self.refuse_downstream(downstream, refusal, is_overload=route.overload is not None)
            elif downstream.kind is RequestKind.MOVE and _is_position_unavailable(self._node, downstream):
                self._defer_move(downstream)
            elif self._is_awaiting_catch_up(downstream):
                self._node.channel_deadlines_s[channel] = self._node.clock()
            elif downstream.phase is Phase.PREPARING:
                self._answer_prepare(downstream)
            elif downstream.phase is Phase.PENDING:
                if channel.is_origin and not self.is_feasible(downstream):
                    self._origin.send_keepalive(channel)
                if self.is_feasible(downstream):
                    self._grant_subscription(downstream)

    def is_feasible(self, downstream: Downstream) -> bool:
        """The watermark rule: a descendant of the child cannot have a higher watermark, so no grant closes a loop."""
        return downstream.channel.watermark > downstream.watermark

    def _handle_lag_report(self, link: OutgoingLink, report: LagReport) -> None:
        node, now_s = self._node, self._node.clock()
        node.overload.record_queue_sign(now_s)
        node.checks.request_check(now_s)
        if report.short_trunk_site is None:
            link.lag_report, link.lag_report_time_s = report, now_s
            if report.is_short:
                node.overload.record_shortage(node.get_path(link.target), now_s)
        elif (gateway_link := node.incoming_links.get(link.target)) is not None:
            gateway_link.short_trunk_times_s[report.short_trunk_site] = now_s

    def _handle_request(self, link: OutgoingLink, downstream: Downstream | None, request: Prepare | Subscribe) -> None:
        if not link.downstreams:
            link.heartbeats.reset_traffic_history()
        if downstream is None:
            if isinstance(request, Prepare) and self._node.await_epoch(request.epoch):
                link.deferred_prepares[request.channel] = request
                return
            if isinstance(request, Subscribe) and request.kind is RequestKind.MOVE:
                return  # It crossed the refusal of its `Prepare`.
            downstream = self._admit_request(link, request)
        elif downstream.phase is not Phase.READY or downstream.subscription_id != request.subscription_id:
            raise LinkProtocolError(f"second request for channel {request.channel}")
        if downstream is not None and isinstance(request, Subscribe):
            plan = self._node.plan
            if request.channel_name not in (None, plan.directory.channels[request.channel].name):
                message = f"{plan.name} has no channel {request.channel} named {request.channel_name!r}"
                self.refuse_downstream(downstream, Refusal("unreachable", f"{message} in epoch {plan.epoch}"))
                return
            downstream.phase, downstream.watermark = Phase.PENDING, request.watermark
            downstream.has_alternative, downstream.is_backup = request.has_alternative, request.is_backup
            downstream.next_sequence, downstream.next_offset = request.next_sequence, request.next_offset
            downstream.subscribe_time_s, downstream.has_takeover = self._node.clock(), request.has_takeover
            downstream.channel.children.set_viewer_count(downstream, request.viewer_count)
            self._node.request_update(downstream.channel)

    def _admit_request(self, link: OutgoingLink, request: Prepare | Subscribe) -> Downstream | None:
        node = self._node
        kind = request.kind if isinstance(request, Subscribe) else RequestKind.MOVE
        refusal = self._check_request(request, kind)
        if refusal is not None:
            self._send_refusal(link, request.channel, request.subscription_id, refusal)
            return None
        load = compute_channel_load(node.plan.get_descriptor(request.channel))
        if (refusal := self._check_overload(request, load[0], kind)) is not None:
            self._send_refusal(link, request.channel, request.subscription_id, refusal, is_overload=True)
            return None
        follows_shed_repair = isinstance(request, Subscribe) and request.follows_shed_repair
        may_use_spare = follows_shed_repair or node.plan.is_event_branch(request.channel, link.target)
        limit_kind = RequestKind.REPAIR if may_use_spare else kind
        if kind is RequestKind.MOVE and request.channel in node.plan.transferred_channels and link.row.limit_kbps:
            link.overdrafts[request.channel], node.holding_links[link] = Overdraft(), None
        elif (refusal := self._make_room(link, request, load, limit_kind)) is not None:
            self._send_refusal(link, request.channel, request.subscription_id, refusal)
            return None
        total_load = admission.add_load(link.load, load)
        channel = node.get_or_create_channel(request.channel)
        if channel.is_origin:
            self._origin.start_channel(channel)
        downstream = Downstream(channel, link, request.subscription_id, kind, Phase.PREPARING, request.hop_count, load)
        downstream.is_behind_origin = isinstance(request, Prepare) and request.is_behind_origin
        downstream.next_sequence, downstream.has_takeover = request.next_sequence, request.has_takeover
        if kind is RequestKind.REPAIR:
            downstream.repair_time_s, link.displacement_limit = node.clock(), (-math.inf, (0, 0))
        elif isinstance(request, Subscribe) and kind is RequestKind.JOIN:
            admission_probes.add_downstream(node, downstream, request.is_admission_probe, node.clock())
        if follows_shed_repair:
            downstream.follows_shed_repair, downstream.repair_time_s = True, node.clock()
        if kind is RequestKind.REPAIR or follows_shed_repair:
            link.recent_repairs[downstream] = None
        link.load, link.downstreams[channel.index] = total_load, downstream
        link.shaper.set_load(total_load)
        channel.children.add_request(downstream)
        node.request_update(channel)
        return downstream

    def _check_overload(self, request: Prepare | Subscribe, rate_kbps: float, kind: RequestKind) -> Refusal | None:
        node, overload, now_s = self._node, self._node.overload, self._node.clock()
        if kind is not RequestKind.REPAIR and (refusal := overload.cpu.get_refusal(now_s)) is not None:
            is_limited = isinstance(request, Subscribe) and request.is_host_contended
            is_exempt = (is_limited and not overload.cpu.is_core_full(now_s)) or node.has_high_priority(request.channel)
            if kind is RequestKind.MOVE or not is_exempt:
                return refusal
        refusal = None if kind is RequestKind.REPAIR else overload.get_backlog_refusal(now_s)
        if refusal is not None and not node.has_high_priority(request.channel):
            return refusal
        if kind is RequestKind.MOVE and now_s < overload.ingress_limit_time_s + AVOIDANCE_DURATION_S:
            return overload.describe_ingress_shortage()
        if kind is RequestKind.JOIN and not overload.egress.can_add_load(rate_kbps, now_s):
            return overload.describe_egress_shortage(rate_kbps)
        return None

    def _make_room(
        self, link: OutgoingLink, request: Prepare | Subscribe, load: Load, kind: RequestKind
    ) -> Refusal | None:
        """Return why `request` does not fit, after ending the least that suffices of what ranks below it."""
        node, total_load = self._node, admission.add_load(link.load, load)
        if (refusal := self._check_capacity(link, total_load, kind)) is None or isinstance(request, Prepare):
            return refusal
        candidates = sorted(self._list_displaceable(link, request), key=node.get_child_rank)
        for count, candidate in enumerate(candidates, 1):
            total_load = admission.add_load(total_load, candidate.load, -1)
            if self._check_capacity(link, total_load, kind, excluded=candidates[:count]) is None:
                for downstream in candidates[:count]:
                    if downstream.phase is Phase.GRANTED:
                        self._displacement_times_s[downstream.channel.index] = node.clock()
                    self.refuse_downstream(downstream, refusal)
                return self._check_capacity(link, admission.add_load(link.load, load), kind)
        return refusal

    def _list_displaceable(self, link: OutgoingLink, request: Subscribe) -> list[Downstream]:
        """A repair displaces the repairs of its failure. With a leader, only an epoch displaces other streams."""
        node, now_s = self._node, self._node.clock()
        priority = node.plan.directory.channels[request.channel].priority
        if request.kind is not RequestKind.REPAIR and (node.has_leader or not node.has_lower_priority(request.channel)):
            return []
        if now_s < link.displacement_limit[0] and (priority, request.viewer_count) <= link.displacement_limit[1]:
            return []
        definitions, lower_children = node.plan.directory.channels, []
        if node.has_lower_priority(request.channel):
            lower_children = [
                each for index, each in link.downstreams.items() if definitions[index].priority < priority
            ]
        if request.kind is not RequestKind.REPAIR:
            return lower_children
        min_time_s = now_s - RECOVERY_BOUND_S
        repairs = [
            child
            for child in link.recent_repairs
            if child.repair_time_s > min_time_s and definitions[child.channel.index].priority <= priority
        ]
        if any(child.repair_time_s < now_s - DISPLACEMENT_DURATION_S for child in repairs):
            repairs = [child for child in repairs if child.phase is not Phase.GRANTED]
        candidates = [child for child in lower_children if child.repair_time_s > min_time_s or not node.has_leader] + [
            child
            for child in repairs
            if DISPLACEMENT_FACTOR * child.viewer_count < request.viewer_count
            and definitions[child.channel.index].priority == priority
        ]
        if not candidates:  # The repairs of one failure arrive together, in descending rank.
            link.displacement_limit = now_s + CHECK_INTERVAL_S, (priority, request.viewer_count)
        return candidates

    def _is_displaceable_after_grant(self, downstream: Downstream) -> bool:
        """Only the first repair of a recent loss is. New streams start on others, or restart their stall timeout."""
        now_s = self._node.clock()
        if now_s < self._displacement_times_s.get(downstream.channel.index, -math.inf) + RECOVERY_BOUND_S:
            return False
        deadlines_s = [each.deadline_s for each in downstream.requested_ranges if each.purpose is Purpose.LIVE]
        return min(deadlines_s, default=-math.inf) > now_s + REPAIR_DURATION_S - SUSPICION_TIMEOUT_S

    def _check_capacity(
        self, link: OutgoingLink, total_load: Load, kind: RequestKind, excluded: Iterable[Downstream] = ()
    ) -> Refusal | None:
        """`total_load` omits the link's subscriptions in `excluded`."""
        node, row, rate_kbps = self._node, link.row, total_load[0]
        if not admission.can_admit_load(row, total_load):
            required_kbps: float = admission.compute_link_requirement_kbps(row, total_load)
            available_kbps = row.limit_kbps
        elif kind is RequestKind.REPAIR or admission.is_within_join_limit(row, rate_kbps):
            return None
        else:
            # A repair uses the failure spare, not the join limit, until a later epoch has planned its load.
            planned_time_s = node.epoch_time_s - RECOVERY_BOUND_S
            link.recent_repairs = {each: None for each in link.recent_repairs if each.repair_time_s > planned_time_s}
            repair_kbps = sum([child.load[0] for child in link.recent_repairs])
            excluded_kbps = sum([child.load[0] for child in excluded if child in link.recent_repairs])
            required_kbps, available_kbps = rate_kbps - repair_kbps + excluded_kbps, row.join_limit_kbps
            if admission.is_within_join_limit(row, required_kbps):
                return None
        name = f"link {node.plan.name}/{node.get_node_name(link.target)}"
        values = f"{required_kbps / 1000:.2f} Mbit/s required, {available_kbps / 1000:.2f} Mbit/s available"
        return Refusal("capacity", f"{name}: {values}")

    def _check_request(self, request: Prepare | Subscribe, kind: RequestKind) -> Refusal | None:
        plan = self._node.plan
        channels = plan.directory.channels
        if request.channel >= len(channels) or channels[request.channel].is_removed:
            return Refusal("unreachable", f"{plan.name} has no channel {request.channel} in epoch {plan.epoch}")
        if request.hop_count > MAX_HOP_COUNT:
            return Refusal("unreachable", f"no node within {MAX_HOP_COUNT} hops receives the channel")
        if plan.directory.nodes[plan.index].role == "origin":
            if not is_origin_for_request(self._node, request):
                return Refusal("unreachable", f"{plan.name} is not the origin of {channels[request.channel].name}")
            if not self._origin.is_started():
                return Refusal("unreachable", f"{plan.name} waits for the epoch that confirms its start")
        elif self._node.is_draining and kind is not RequestKind.REPAIR:
            return Refusal("unreachable", f"{plan.name} is draining")
        return None

    def _is_ancestor_repairing(self, downstream: Downstream) -> bool:
        """Return whether an ancestor is repairing the path, and the child has no better option."""
        active = downstream.channel.route.active
        if downstream.channel.children.path_state is PathState.AWAITING_PLAN:
            return not downstream.is_backup and downstream.link.target != downstream.channel.route.last_parent
        if active is None or active.path_state is not PathState.LOST:
            return False
        plan, child = self._node.plan, downstream.link.target
        is_remote = plan.directory.nodes[child].site != plan.directory.nodes[plan.index].site
        if is_remote and child in find_fallback_parents(self._node, downstream.channel):
            return False  # A bypass may lead through the child.
        return not downstream.has_alternative and child != active.link.source

    def _defer_move(self, downstream: Downstream) -> None:
        """Wait for the child's position. Refuse after `OVERLAP_DURATION_S`, since the move adds the wait to its lag."""
        node = self._node
        if node.clock() < downstream.subscribe_time_s + OVERLAP_DURATION_S:
            node.channel_deadlines_s[downstream.channel] = node.clock()
        else:
            message = f"{node.plan.name} cannot continue a catch-up at frame {downstream.next_sequence}"
            self.refuse_downstream(downstream, Refusal("unreachable", message))

    def _is_awaiting_catch_up(self, downstream: Downstream) -> bool:
        has_position = downstream.phase is Phase.PENDING and downstream.next_sequence
        if downstream.kind is RequestKind.REPAIR or downstream.is_behind_origin or has_position:
            return False
        would_be_late = downstream.kind is RequestKind.MOVE and downstream.channel.is_behind_origin
        return would_be_late or self._would_block_link(downstream)

    def _would_block_link(self, downstream: Downstream) -> bool:
        """Return whether the child would begin with so much of an outsized frame that the other channels are late."""
        channel, link = downstream.channel, downstream.link
        if not (size := frames.get_forwarded_size(channel)):
            return False
        queue_bytes = link.shaper.bucket.capacity + link.shaper.bucket.rate * TARGET_DURATIONS_S[Purpose.LIVE]
        return size > max(queue_bytes, self._node.plan.get_descriptor(channel.index).burst_kbit * 125)

    def _answer_prepare(self, downstream: Downstream) -> None:
        channel, node = downstream.channel, self._node
        route = channel.route
        is_urgent = downstream.is_behind_origin and not channel.is_behind_origin  # The node's move may be held.
        if (route.candidate is not None and not is_urgent) or route.previous is not None:
            return
        if channel.admission_state:  # No stream may depend on an admission probe.
            return
        if route.active is not None and route.active.link.source == downstream.link.target:
            message = f"{node.plan.name} still receives the channel from {node.get_node_name(downstream.link.target)}"
            self.refuse_downstream(downstream, Refusal("unreachable", message))
        else:
            downstream.phase = Phase.READY
            node.send_to_child(downstream.link, Ready(channel.index, downstream.subscription_id))

    def _grant_subscription(self, downstream: Downstream) -> None:
        node, channel, link = self._node, downstream.channel, downstream.link
        delay_ms = downstream.notified_delay_ms = channel.delay_ms + link.row.fixed_delay_ms
        bound_ms = node.plan.directory.channels[channel.index].delay_bound_ms
        is_join = downstream.kind is RequestKind.JOIN
        is_late = is_join and not admission.is_within_delay_bound(link.row, link.load, delay_ms, bound_ms)
        slack_ms = self._compute_slack_ms(downstream)
        if is_late or slack_ms < 0:
            delay_ms = bound_ms - slack_ms + link.row.queue_delay_ms * is_join
            message = f"the path through {node.plan.name} takes {delay_ms:.1f} ms; delay_bound_ms is {bound_ms:g}"
            self.refuse_downstream(downstream, Refusal("delay", message))
            return
        if is_join:
            link.join_slack_ms = min(link.join_slack_ms, slack_ms)
        if downstream.repair_time_s > -math.inf and not self._is_displaceable_after_grant(downstream):
            downstream.repair_time_s -= DISPLACEMENT_DURATION_S
        self._record_event("subscription_granted", downstream)
        node.counters.granted_subscription_count += 1
        downstream.phase = Phase.GRANTED
        channel.children.record_grant(downstream)
        state, buffer = frames.create_keepalive(channel), channel.buffer
        keyframe_sequence = buffer.keyframe_sequence
        if downstream.next_sequence and _can_continue(downstream):
            state.last_sequence, keyframe_sequence = downstream.next_sequence - 1, None
        backlog = [*map(buffer.__getitem__, range(state.last_sequence + 1, buffer.last_sequence + 1))]
        paced_subscriptions.start_pacing(node, downstream, backlog, downstream.has_takeover)
        fields = downstream.subscription_id, state, keyframe_sequence, buffer.replay_limit, delay_ms
        now_s, admission_state = node.clock(), admission_probes.record_downstream_grant(node, downstream)
        slowness = channel.is_path_slow(now_s), channel.excess_delay_ms
        grant = Grant(channel.index, *fields, admission_state, *slowness, buffer.find_retained_range())
        if not downstream.requested_ranges:  # Otherwise a repair's replay requires the link's tokens.
            grant.expiry_ages = encode_history(buffer.select_expiry_history(), now_s)
        grant.clock_offsets_ms = channel.clocks.offsets_ms
        node.send_to_child(link, grant)
        downstream.grant_sequence = state.last_sequence
        frames.forward_earlier_fragments(downstream)
        if downstream.requested_ranges:
            replays.serve_requests(node, downstream)
            replays.announce_origin_times(node, downstream, replays.collect_resume_starts(downstream))

    def _compute_slack_ms(self, downstream: Downstream) -> float:
        bound_ms = self._node.plan.directory.channels[downstream.channel.index].delay_bound_ms
        return bound_ms + admission.DELAY_TOLERANCE_MS - downstream.notified_delay_ms

    def _handle_frame_request(self, downstream: Downstream, request: RequestFrames) -> None:
        channel, now_s = downstream.channel, self._node.clock()
        # The timeouts are the child's, so they include the round trip. Their margin covers that of a short link.
        start_s = now_s - max(0.0, 2 * downstream.link.row.fixed_delay_ms / 1000 - CHECK_INTERVAL_S)
        rates_kbps = downstream.load[0], downstream.link.row.limit_kbps - downstream.link.load[0]
        is_new = downstream.phase is Phase.PENDING and not downstream.requested_ranges
        old_starts = replays.collect_resume_starts(downstream)
        downstream.requested_ranges = [
            decode_range(each, start_s)
            for each in request.ranges
            if not (is_new and each.purpose is Purpose.LIVE)
            or missing_frames.can_finish_replay(*rates_kbps, each.timeout_ms / 1000)
        ]
        if not channel.is_origin:
            for each in request.ranges:
                missing_frames.require_frames(channel, decode_range(each, start_s), now_s)
        if downstream.phase is Phase.GRANTED:
            replays.serve_requests(self._node, downstream)
            new_starts = replays.collect_resume_starts(downstream) - old_starts
            replays.announce_origin_times(self._node, downstream, new_starts)
        if channel.missing_ranges:
            self._node.request_update(channel)

    def _update_rate(self, link: OutgoingLink) -> None:
        """Above the limit the rate only falls, because the planner may release the reservation down to a report."""
        row, shaper = link.row, link.shaper
        shaper.set_load(link.load)
        if link.join_slack_ms < row.queue_delay_ms:  # The planner sized the link without knowing of that join.
            row = row._replace(queue_delay_ms=link.join_slack_ms)
        had_excess = shaper.rate_kbps > row.limit_kbps
        required_kbps = (
            admission.compute_link_requirement_kbps(row, link.load) if had_excess and link.downstreams else 0
        )
        shaper.set_rate(min(row.reserved_kbps, max(row.limit_kbps, min(required_kbps, shaper.rate_kbps))))
        if had_excess and shaper.rate_kbps <= row.limit_kbps:
            self._node.report_confirmation()

    def _describe_loss(self) -> Refusal:
        return Refusal("unreachable", f"{self._node.plan.name} has lost its parent for the channel")

    def _send_refusal(
        self, link: OutgoingLink, channel: int, subscription_id: int, refusal: Refusal, is_overload: bool = False
    ) -> None:
        self._node.counters.refused_subscription_count += 1
        self._node.send_to_child(link, Refuse(channel, subscription_id, refusal, is_overload))

    def _record_event(self, event: str, downstream: Downstream) -> None:
        parent, child = self._node.plan.index, downstream.link.target
        self._node.record_subscription_event(event, downstream.channel.index, parent, child, downstream.subscription_id)


def _can_continue(downstream: Downstream) -> bool:
    """Return whether the node has every frame from the child's `next_sequence` on, and is not behind the child."""
    buffer = downstream.channel.buffer
    sequences = range(buffer.find_contiguous_start(buffer.last_sequence), buffer.last_sequence + 2)
    return (downstream.next_sequence or 0) in sequences


def _is_position_unavailable(node: NodeState, downstream: Downstream) -> bool:
    """Return whether `Subscribe` names a position in a catch-up that the node has not reached or no longer has."""
    if downstream.phase is not Phase.PENDING or not downstream.next_sequence:
        return False
    own_position = downstream.channel.buffer.last_sequence + 1, frames.get_forwarded_size(downstream.channel)
    if own_position < (downstream.next_sequence, downstream.next_offset):
        # In a transfer, the node gets the rate to reach that position only after the child has left its old parent.
        return downstream.channel.index not in node.plan.transferred_channels
    return not _can_continue(downstream)
