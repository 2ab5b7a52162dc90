"""The child's side of subscriptions: joins, repairs and make-before-break moves.

Messages only record facts. `update_upstreams` then derives every request from the channel's state, so the order in
which failures, epochs and answers arrive does not matter.
"""

import contextlib
import heapq
import math
from collections import Counter, defaultdict

from relaytree.model.node_plan import NO_NODE
from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.rate_requests import Purpose
from relaytree.model.refusal import Refusal
from relaytree.model.topology import DEFAULT_DELAY_BOUND_MS
from relaytree.node import timing
from relaytree.node.core.buffers.expiry_history import decode_history
from relaytree.node.core.buffers.ranges import OPEN_END, FrameRange
from relaytree.node.core.forwarding import clock_notices, frames, histories, paced_subscriptions, replays
from relaytree.node.core.links.retry_budget import RetryBudget
from relaytree.node.core.state import (
    Channel,
    IncomingLink,
    NodeState,
    Phase,
    RouteState,
    Standby,
    Upstream,
    has_count_changed,
)
from relaytree.node.core.subscriptions import admission_probes, missing_frames, moves, site_losses
from relaytree.node.core.subscriptions.missed_failovers import select_first_sequence
from relaytree.node.core.subscriptions.parent_selection import (
    Demand,
    compute_demand,
    find_fallback_parents,
    find_substitute_relays,
    get_usable_link,
    has_alternative,
    has_new_idle_primary,
    is_backup_required,
    is_epoch_overdue,
    is_new_load,
    is_parent_cut_off,
    is_replacing_failed_relay,
    iterate_parent_links,
    requires_fallback,
    select_parent,
    select_parent_for_late_path,
)
from relaytree.node.core.subscriptions.revocation import check_path_delay
from relaytree.node.core.wire import (
    FRAME_KIND,
    FRAME_ROUTING_HEADER,
    AdmissionNotice,
    AdmissionState,
    ChannelMessage,
    ClockNotice,
    CycleProbe,
    Grant,
    IngestTimeNotice,
    Keepalive,
    LinkProtocolError,
    PacingNotice,
    PathNotice,
    PathState,
    Ping,
    Prepare,
    Ready,
    Refuse,
    RequestKind,
    StreamMessage,
    Subscribe,
    Unsubscribe,
    UpdateDemand,
)

# Ends a request or a probe that circulates among nodes whose epochs disagree.
MAX_HOP_COUNT = 64
# As a share of a channel's rate. Successive epochs change limits by less without any new route.
_MIN_RAISE_SHARE = 0.05
_ANSWER_TYPES = Ready, Grant, Refuse


def _is_outdated(candidate: Upstream) -> bool:
    """Return whether a catch-up has put the channel behind its origin since the request."""
    return candidate.channel.is_behind_origin and not (candidate.is_behind_origin or candidate.phase is Phase.READY)


def _is_awaiting_parent(route: RouteState) -> bool:
    """Return whether a repair waits for the answer of the first parent that it asked. Its next poll is scheduled."""
    candidate = route.candidate
    is_pending = candidate is not None and candidate.is_repair and candidate.link.source in route.parents
    return is_pending and not (route.tried_parents or route.retry_time_s)


def _is_repaired_above(channel: Channel, demand: Demand) -> bool:
    """Return whether the node waits for its backup parent, which is repairing the path."""
    route = channel.route
    active = route.active
    is_lost = active is not None and active.path_state is PathState.LOST and active.link.source == route.parents[1]
    return is_lost and demand.requires_backup


def _find_next_sequence(upstream: Upstream) -> int | None:
    """Return where a catch-up continues. A relay that has no frame yet starts where its children are."""
    channel, is_move = upstream.channel, upstream.kind is RequestKind.MOVE
    if channel.buffer.last_sequence:
        is_catching_up = channel.pacing_state.is_delayed if is_move else channel.is_behind_origin
        return (
            channel.buffer.last_sequence + 1
            if is_catching_up or (channel.catch_up.has_takeover and not is_move)
            else None
        )
    if not channel.children.waiting_downstreams:
        return None
    children = (
        each for each in channel.children.waiting_downstreams.values() if is_move or each.kind is not RequestKind.MOVE
    )
    return min(filter(None, (each.next_sequence for each in children)), default=None)


def _update_takeover(node: NodeState, channel: Channel) -> None:
    """A relay that has no frame yet continues the catch-up of its children. A loss continues only a running one."""
    if not channel.buffer.last_sequence:
        channel.catch_up.set_takeover(
            any(child.has_takeover for child in channel.children.waiting_downstreams.values())
        )
    elif not channel.is_healthy and channel.route.loss_time_s is None:  # No keepalive follows a completed catch-up.
        paced_subscriptions.record_takeover(node, channel, is_takeover=False)


def _estimate_send_time_s(link: IncomingLink, now_s: float) -> float:
    """Return when the source sent the latest bytes of `link`."""
    return min(link.receive_time_s, now_s) - (link.row.fixed_delay_ms + link.delay.excess_ms) / 1000


def _record_failure_time(channel: Channel, link: IncomingLink | None, now_s: float) -> None:
    """`link` is from the lost parent. A second failure within `RECOVERY_BOUND_S` belongs to the same outage."""
    route = channel.route
    if link is None or now_s < route.failure_time_s + timing.RECOVERY_BOUND_S:
        return
    if route.active is not None and route.active.notified_state is not PathState.HEALTHY:
        route.failure_time_s = route.active.failure_time_s
    else:
        route.failure_time_s = _estimate_send_time_s(link, now_s)


class UpstreamManager:
    def __init__(self, node: NodeState) -> None:
        self._node = node
        self._subscription_id = node.incarnation
        self._retry_budgets: defaultdict[int, RetryBudget] = defaultdict(RetryBudget)  # By primary parent.
        self._granted_retry_counts: Counter[int] = Counter()  # The same, since the last `release_retries`.

    def handle_message(self, link: IncomingLink, message: ChannelMessage) -> None:
        upstream = link.upstreams.get(message.channel)
        if upstream is None:
            return
        channel = upstream.channel
        # Messages of a subscription that this node has closed may still arrive. They precede the next grant.
        if isinstance(message, _ANSWER_TYPES):
            if message.subscription_id == upstream.subscription_id:
                self._handle_answer(upstream, message)
                (self._node.mark_changed if upstream.standby is None else self._node.note_progress)(channel)
        elif isinstance(message, AdmissionNotice):
            upstream.parent_admission_state = min(upstream.parent_admission_state, message.state)
            admission_probes.update_probes(self._node, [channel], self._node.clock())
            self._node.mark_changed(channel)
        elif upstream.phase is Phase.STANDBY:
            moves.hold_message(upstream, message)
            self._node.mark_changed(channel)
        elif upstream.phase is not Phase.GRANTED:
            return
        elif isinstance(message, Keepalive):
            frames.receive_keepalive(self._node, upstream, message)
        elif isinstance(message, PacingNotice):
            frames.receive_pacing_notice(self._node, upstream, message)
        elif isinstance(message, PathNotice):
            # A change of one link's measured delay causes a notice for each of its channels, at every descendant.
            is_same_path = channel.is_steady and message.delay_ms == upstream.delay_ms and not message.is_slow
            is_only_delay_measured = is_same_path and message.watermark <= channel.watermark
            upstream.notified_state, upstream.delay_ms = message.state, message.delay_ms
            upstream.update_path_state()
            upstream.excess_delay_ms = message.excess_delay_ms
            age_ms = math.inf if message.failure_age_ms is None else message.failure_age_ms
            upstream.failure_time_s = _estimate_send_time_s(link, self._node.clock()) - age_ms / 1000
            upstream.watermark = max(upstream.watermark, message.watermark)
            if message.last_sequence > channel.buffer.last_sequence:
                channel.children.require_notice()
            if upstream is channel.route.active:
                self._adopt_slowness(upstream, message.is_slow, message.slowdown_age_ms)
            channel.buffer.note_sequence(message.last_sequence)
            channel.buffer.note_keyframe(message.keyframe_sequence)
            if not upstream.is_healthy:
                self._node.mark_changed(channel)
            elif not is_only_delay_measured or channel.children.downstreams or channel.buffer.new_holes:
                self._node.request_update(channel)
        elif isinstance(message, ClockNotice):
            upstream.clock_offsets_ms = message.offsets_ms
            clock_notices.adopt_parent_offsets(self._node, upstream)
        elif upstream is not channel.route.active:
            return
        elif isinstance(message, IngestTimeNotice):
            replays.receive_ingest_times(self._node, upstream, message)
        else:
            replays.receive_replay_limit(self._node, channel, message)

    def handle_cycle_probe(self, channel: Channel, probe: CycleProbe) -> None:
        """Requests that alternate between the two planes can wait for each other in a cycle, until they time out."""
        route = channel.route
        node, upstream = self._node, route.candidate or route.active
        if channel.is_healthy or upstream is None or probe.hop_count > MAX_HOP_COUNT:
            return
        # The probe can arrive with the request that makes this node leave `active`, before its next update.
        if upstream is route.active and self._will_request_other_parent(channel):
            return
        if probe.initiator != node.plan.index:
            self._send_cycle_probe(upstream, probe)
        elif upstream is route.candidate and probe.subscription_id == upstream.subscription_id:
            name = node.get_node_name(upstream.link.source)
            self.fail_upstream(upstream, Refusal("unreachable", f"{name} waits for {node.plan.name}"))

    def _will_request_other_parent(self, channel: Channel) -> bool:
        if channel.children.path_state is PathState.AWAITING_PLAN:
            return False
        demand = compute_demand(channel)
        return not _is_repaired_above(channel, demand) and select_parent(self._node, channel, demand) is not None

    def _send_cycle_probe(self, upstream: Upstream, received_probe: CycleProbe | None = None) -> None:
        """The first node that can ask another site becomes `initiator`. Any other may end all requests of the cycle."""
        node, channel = self._node, upstream.channel
        can_leave = (
            upstream is channel.route.candidate
            and not (received_probe is not None and received_probe.has_alternative)
            and select_parent(node, channel, compute_demand(channel), node.plan.site_edges) is not None
        )
        probe = CycleProbe(channel.index, node.plan.index, 0, can_leave, upstream.subscription_id)
        if received_probe is not None:
            if not can_leave:
                probe = received_probe
            probe.hop_count = received_probe.hop_count + 1
        node.send_to_parent(upstream.link, probe)

    def close_upstream(self, upstream: Upstream, is_known_to_parent: bool = False) -> None:
        """End a subscription at once: its frames are discarded from now on, so no acknowledgement is required."""
        node, channel, link = self._node, upstream.channel, upstream.link
        route = channel.route
        if upstream.is_subscribed:
            fields = channel.index, link.source, node.plan.index, upstream.subscription_id
            node.record_subscription_event("subscription_closed", *fields)
        link.remove_upstream(upstream)
        channel.leave_hot_path()
        if upstream is route.candidate:
            route.candidate = None
        elif upstream is route.previous:
            route.previous = None
        else:
            route.active, route.previous = route.previous, None
            channel.catch_up.set_pacing_state(upstream.pacing_state)
        if not is_known_to_parent:
            node.send_to_parent(link, Unsubscribe(channel.index))

    def fail_upstream(self, upstream: Upstream, refusal: Refusal, is_known_to_parent: bool = False) -> None:
        channel = upstream.channel
        route = channel.route
        # A refusal by admission says more than the failure of the other parent.
        if route.refusal is None or refusal.reason != "unreachable" or not route.tried_parents:
            route.refusal = refusal
        if upstream is route.candidate:
            # A repair that arrived while a join was pending may use the failure spare that the join was refused.
            is_superseded = upstream.kind is RequestKind.JOIN and route.request_kind is RequestKind.REPAIR
            if not (is_superseded and refusal.reason == "capacity" and route.overload is None):
                route.tried_parents.add(upstream.link.source)
            is_cut_off = is_known_to_parent and refusal.reason == "unreachable"
            route.cut_off_parent = upstream.link.source if is_cut_off else NO_NODE
        # A suspected parent is later disconnected, while the repairs of its channels are pending.
        is_replaced = upstream is route.active and upstream.link.is_silent and route.candidate is not None
        self.close_upstream(upstream, is_known_to_parent)
        (self._node.request_poll if is_replaced else self._node.mark_changed)(channel)

    def fail_overloaded_upstream(self, upstream: Upstream, refusal: Refusal) -> None:
        upstream.channel.route.overload = refusal
        self.fail_upstream(upstream, refusal)

    def displace_channel(self, channel: Channel, refusal: Refusal) -> None:
        """Close the subscriptions of a channel that the plan has revoked."""
        if channel.is_healthy:
            channel.route.displacement = refusal
            channel.route.displacement_end_s = self._node.clock() + timing.STALL_TIMEOUT_S
        for upstream in channel.get_upstreams():
            self.fail_upstream(upstream, refusal)

    def abandon_channel(self, channel: Channel) -> None:
        """Close the channel's subscriptions without a repair. Its next request is a join."""
        for upstream in reversed(channel.get_upstreams()):
            self.close_upstream(upstream)
            self._node.mark_changed(channel)
        channel.route.loss_time_s, channel.route.is_shed, channel.route.last_parent = None, False, NO_NODE
        missing_frames.clear_ranges(channel)

    def start_leaving(self, upstream: Upstream, now_s: float) -> None:
        upstream.is_leaving, upstream.channel.route.leave_time_s = True, now_s
        upstream.update_path_state()
        upstream.link.transient_upstreams[upstream] = None

    def record_loss(self, channel: Channel, loss_time_s: float) -> None:
        channel.route.loss_time_s = loss_time_s

    def record_refusal(self, channel: Channel, refusal: Refusal) -> None:
        channel.route.refusal = refusal

    def clear_shortage(self, channel: Channel) -> None:
        channel.route.overload, channel.route.is_shed = None, False
        channel.slowdown.clear_slow_path()

    def update_detour(self, active: Upstream) -> None:
        route = active.channel.route
        is_detoured = active.link.source != route.parents[0]
        if is_detoured != route.is_detoured and route.candidate is None:
            self._node.report_confirmation()  # The end of a detour acknowledges a move.
        route.is_detoured = is_detoured

    def shed_channel(self, active: Upstream, refusal: Refusal) -> None:
        self._record_shedding(active, refusal)
        for upstream in reversed(active.channel.get_upstreams()):
            if not (upstream.is_repair and upstream.phase is Phase.PENDING):
                self.close_upstream(upstream)
        self._node.mark_changed(active.channel)

    def _record_shedding(self, upstream: Upstream, refusal: Refusal) -> None:
        channel = upstream.channel
        route = channel.route
        route.overload = refusal
        if upstream.phase is Phase.GRANTED:  # A request is also refused for a passing queue, which is no evidence.
            route.is_shed, route.probe_failure_time_s = True, self._node.clock()
        if upstream.is_repair:
            self._node.shed_repair_epochs[channel.index] = self._node.plan.epoch
        if route.is_shed:
            self._node.note_slow_path(channel)
        if upstream.admission_state:  # No stream depends on it, so nothing is repaired.
            route.last_parent = NO_NODE

    def set_parents(self, channel: Channel, parents: tuple[int, int]) -> None:
        """Adopt the route of an epoch."""
        route = channel.route
        candidate, loss_time_s = route.candidate, route.loss_time_s
        if parents == route.parents and _is_awaiting_parent(route):
            return
        # A repair that is still pending yields to a new primary parent, whose path is shorter.
        is_overdue = loss_time_s is not None and self._node.clock() >= loss_time_s + timing.MAX_RETRY_DELAY_S
        if candidate is not None and (
            (is_overdue and parents[0] not in (route.parents[0], candidate.link.source))
            or self._is_backup_join_superseded(candidate, parents[0])
        ):
            self.close_upstream(candidate)
        if parents[0] != route.parents[0] and channel.slowdown.deadline_s < math.inf:
            self._shorten_replay(channel)
        elif candidate is not None and parents == route.parents and self._is_fallback_still_required(candidate):
            route.retry_time_s = self._node.clock()  # The parents are asked again after its answer.
            return
        # A repair causes an epoch every 0.15 s. Each permits one retry, and only a new route restarts the backoff.
        retry_count = route.retry_count if parents == route.parents and not channel.is_healthy else 0
        if parents != route.parents:
            self._node.request_update(channel)
        route.parents = parents
        self.allow_retry(channel)
        route.retry_count = retry_count

    def _is_fallback_still_required(self, candidate: Upstream) -> bool:
        """Return whether `candidate` is a repair at a third source, and the new epoch raises no parent's limit."""
        node, parents, rows = self._node, candidate.channel.route.parents, self._node.plan.incoming_links
        if not candidate.is_repair or candidate.link.source in parents:
            return False
        for parent in rows.keys() & parents:
            link, min_raise_kbps = node.incoming_links.get(parent), _MIN_RAISE_SHARE * candidate.rate_kbps
            if link is not None and candidate.channel.index in link.upstreams:
                continue  # That link has admitted the channel, so its limit is not what the repair lacks.
            if link is None or rows[parent].limit_kbps > link.row.limit_kbps + min_raise_kbps:  # The former row.
                return False
        return True

    def _is_backup_join_superseded(self, candidate: Upstream, primary: int) -> bool:
        """Return whether the new epoch has raised the join limit of a long link from `primary` for a reported join.

        That epoch also takes the join headroom from the backup path, whose refusal would cost a further round trip.
        """
        node, channel = self._node, candidate.channel
        link, row = node.incoming_links.get(primary), node.plan.incoming_links.get(primary)
        if link is None or row is None or link is candidate.link or not link.is_reachable:
            return False
        round_trip_s = 2 * row.fixed_delay_ms / 1000
        remaining_s = channel.viewers.watch_time_s + timing.ADMISSION_TIMEOUT_S - node.clock()
        return (
            candidate.kind is RequestKind.JOIN
            and channel.viewers.is_join_slow
            and row.join_limit_kbps >= link.row.join_limit_kbps + candidate.rate_kbps  # `link.row` is the former one.
            and timing.JOIN_REPORT_DELAY_S <= round_trip_s < remaining_s - timing.MIN_RETRY_DELAY_S
        )

    def _shorten_replay(self, channel: Channel) -> None:
        """Live frames wait for a replay until its deadline, which counts from the loss and not from the slowdown."""
        min_deadline_s = self._node.clock() + timing.OVERLAP_DURATION_S + timing.SUSPICION_TIMEOUT_S
        deadline_s = max(channel.slowdown.deadline_s - timing.SUSPICION_TIMEOUT_S, min_deadline_s)
        for frame_range in channel.missing_ranges if deadline_s < channel.slowdown.deadline_s else ():
            if frame_range.purpose is Purpose.LIVE:
                frame_range.deadline_s = min(frame_range.deadline_s, deadline_s)

    def leave_former_origin(self, channel: Channel, former_origin: int) -> None:
        """Adopt a new active origin. Only a node that receives from it can exceed the new watermark, and so grant."""
        route = channel.route
        assignment = self._node.plan.get_assignment(channel.index)
        watermark = assignment.epoch << EPOCH_SHIFT
        if channel.watermark > watermark:
            return
        is_late = not self._node.has_leader and self._node.plan.epoch != assignment.epoch
        # The former origin or a parent may have adopted the epoch first, and closed the subscription.
        loss_age_s = 0.0 if route.loss_time_s is None else self._node.clock() - route.loss_time_s
        was_served = route.last_parent != NO_NODE and loss_age_s < timing.OVERLAP_DURATION_S
        route.has_missed_failover = is_late and was_served and assignment.is_failover
        max_silence_s = 2 * timing.SUSPICION_TIMEOUT_S + 1 / self._node.plan.directory.channels[channel.index].fps
        min_frame_time_s = self._node.clock() - max_silence_s
        was_live = was_served and channel.buffer.table.has_advanced_since(channel.buffer.slot, min_frame_time_s)
        route.was_live_at_failover = was_live and assignment.is_failover
        for upstream in reversed(channel.get_upstreams()):
            self.close_upstream(upstream)
        channel.raise_watermark(watermark)
        route.loss_time_s = None
        if assignment.is_failover:
            channel.buffer.abandon_frames_before(watermark)
        if route.last_parent != NO_NODE:  # The primary parent has not failed, so the repair asks it first.
            route.last_parent = former_origin
        self.set_parents(channel, self._node.plan.get_parents(channel.index))

    def allow_retry(self, channel: Channel) -> None:
        """Let the channel ask every parent again, because an epoch or a connection has changed what is possible."""
        route = channel.route
        route.tried_parents.clear()
        route.retry_time_s, route.retry_count = 0.0, 0
        if channel.is_healthy and route.move_parent == route.parents[0]:  # Epochs may be a few ms apart.
            route.retry_time_s = (
                route.move_time_s + timing.MIN_RETRY_DELAY_S + self._node.overload.cpu.round_trip_delay_s
            )
        self._node.request_poll(channel)

    def is_awaiting_epoch(self, channel: Channel) -> bool:
        """Return whether an epoch that keeps the parents of `channel`, which is off its primary one, concerns it.

        One failure causes many epochs, and none of them should cost an update of each channel that it has affected.
        """
        node, route, now_s = self._node, channel.route, self._node.clock()
        if _is_awaiting_parent(route):
            return False
        if route.tried_parents or route.retry_count or route.previous is not None:
            return True
        if (
            not channel.is_healthy
        ):  # Below a silent site, only a new primary parent or the loss of its link ends the wait.
            is_unrouted = route.parents[0] == route.last_parent and route.parents[0] in node.plan.incoming_links
            is_waiting = channel.children.path_state is PathState.AWAITING_PLAN and route.candidate is None
            return not (is_waiting and is_unrouted)
        if route.candidate is not None:
            return route.candidate.kind is not RequestKind.MOVE
        if (link := node.incoming_links.get(route.parents[0])) is None:
            return route.parents[0] in node.plan.incoming_links
        is_retry_near = now_s < route.retry_time_s <= now_s + timing.OVERLAP_DURATION_S
        return not (is_retry_near and (node.is_busy(now_s) or link.is_source_busy(now_s)))

    def check_advanced_channels(self, now_s: float) -> None:
        """Request the updates that are necessary after `NodeState.note_progress`."""
        node = self._node
        channels, node.advanced_channels = node.advanced_channels, {}
        for channel in channels:
            if self._continue_move(channel, now_s):
                node.channel_deadlines_s[channel] = self.get_deadline_s(channel, now_s)
            else:
                node.mark_changed(channel)

    def _continue_move(self, channel: Channel, now_s: float) -> bool:
        """Return whether the channel only waits for the grant of a move, or for the new path to keep up."""
        node, candidate = self._node, channel.route.candidate
        if candidate is None or candidate.kind is not RequestKind.MOVE or not candidate.is_subscribed:
            return False
        has_other_work = channel.children.waiting_downstreams or channel.missing_ranges or channel.route.previous
        has_other_deadline = channel.revocation_time_s < math.inf or channel.slowdown.deadline_s < math.inf
        if has_other_work or has_other_deadline or channel in node.updates or channel.index in node.plan.former_trees:
            return False
        if not channel.is_healthy or now_s >= candidate.deadline_s:
            return False
        return candidate.standby is None or self._check_standby(candidate, now_s) is moves.Decision.WAIT

    def apply_arrivals(self, channel: Channel, now_s: float) -> None:
        """The first step of an update, which may deliver frames. The later steps serve the requests that those make."""
        if channel.missing_ranges or channel.buffer.new_holes:
            missing_frames.update_ranges(channel, now_s)
        if channel.route.candidate is not None and channel.route.candidate.standby is not None:
            self._advance_standby(channel.route.candidate, now_s)
            self._node.updates.discard(channel)

    def update_upstreams(self, channel: Channel, now_s: float) -> PathState:
        """Open and close subscriptions for a channel that has viewers or children; return the state of its path."""
        route = channel.route
        if channel.catch_up.has_takeover or channel.children.waiting_downstreams:
            _update_takeover(self._node, channel)
        if route.candidate is not None or route.previous is not None:
            self._close_obsolete_upstreams(channel, now_s)
        if channel.is_healthy:
            self._record_recovery(channel, now_s)
            self._advance_move(channel, now_s)
            self._update_demand(channel, is_backup_required(channel))
            state = PathState.HEALTHY
        else:
            state = self._advance_acquisition(channel, now_s)
        missing_frames.request_frames(self._node, channel, now_s)
        if channel.history_transfers:
            histories.update_transfers(self._node, channel, now_s)
        return state

    def get_deadline_s(self, channel: Channel, now_s: float) -> float:
        route = channel.route
        deadlines_s = [] if route.previous is None else [route.previous.deadline_s]
        if (candidate := route.candidate) is not None:
            deadlines_s += candidate.deadline_s, math.inf if channel.is_healthy else candidate.probe_time_s
            if candidate.standby is not None or candidate.phase is Phase.READY:
                deadlines_s.append(now_s + timing.HEARTBEAT_INTERVAL_S)
        if route.is_shed or route.is_held:  # Neither sends a request.
            deadlines_s.append(
                now_s + timing.CHECK_INTERVAL_S + self._node.overload.cpu.round_trip_delay_s * route.is_held
            )
        elif channel.children.path_state is PathState.AWAITING_PLAN:
            deadlines_s.append(site_losses.compute_wait_end_s(self._node, channel))
        elif channel.missing_ranges:
            deadlines_s += [each.deadline_s for each in channel.missing_ranges]
            if not missing_frames.is_replay_under_way(channel):
                deadlines_s.append(now_s + timing.SUSPICION_TIMEOUT_S)
        if route.retry_time_s > now_s:
            deadlines_s.append(route.retry_time_s)
        return min(deadlines_s) if deadlines_s else math.inf

    def _handle_answer(self, upstream: Upstream, answer: Ready | Grant | Refuse) -> None:
        if isinstance(answer, Refuse):
            if answer.is_overload:
                self._record_shedding(upstream, answer.refusal)
            self.fail_upstream(upstream, answer.refusal, is_known_to_parent=True)
        elif upstream.phase is not (Phase.PREPARING if isinstance(answer, Ready) else Phase.PENDING):
            raise LinkProtocolError(f"{type(answer).__name__} for channel {answer.channel} in {upstream.phase}")
        elif isinstance(answer, Ready):
            upstream.phase, upstream.link.transient_upstreams[upstream] = Phase.READY, None
        elif (
            answer.admission_state is AdmissionState.ABOVE_CAPACITY
            and upstream.is_repair
            and upstream.channel.route.loss_time_s is not None
        ):
            refusal = upstream.channel.route.overload or admission_probes.describe_probe(self._node)
            self.fail_overloaded_upstream(upstream, refusal)
        elif upstream.kind is RequestKind.MOVE and upstream.channel.is_healthy and _is_outdated(upstream):
            self.close_upstream(upstream)
        else:
            self._handle_grant(upstream, answer)

    def _handle_grant(self, upstream: Upstream, grant: Grant) -> None:
        channel, now_s = upstream.channel, self._node.clock()
        upstream.last_sequence = upstream.grant_sequence = grant.state.last_sequence
        upstream.delay_ms, upstream.excess_delay_ms = grant.delay_ms, grant.excess_delay_ms
        upstream.grant_time_s, upstream.deadline_s = now_s, math.inf
        admission_probes.record_upstream_grant(self._node, upstream, grant.admission_state, now_s)
        if upstream.kind is RequestKind.MOVE and channel.is_healthy:
            upstream.phase, upstream.standby = Phase.STANDBY, Standby(grant, now_s, now_s)
        else:
            self._activate_upstream(upstream, grant)

    def _check_standby(self, upstream: Upstream, now_s: float) -> moves.Decision:
        decision, channel = moves.decide_move(self._node, upstream, now_s), upstream.channel
        if decision is moves.Decision.WAIT and channel.route.active is not None:
            # No parent has a lower watermark, so no descendant has a higher one.
            channel.raise_watermark(min(channel.route.active.watermark, upstream.watermark))
        return decision

    def _advance_standby(self, upstream: Upstream, now_s: float) -> None:
        node, channel, standby = self._node, upstream.channel, upstream.standby
        assert standby is not None
        decision = self._check_standby(upstream, now_s)
        if decision is moves.Decision.COMPLETE:
            self._activate_upstream(upstream, standby.grant)
            for message in standby.messages:
                if isinstance(message, StreamMessage):
                    self.handle_message(upstream.link, message)
                elif message[0] != FRAME_KIND:
                    with contextlib.suppress(LinkProtocolError):  # It contradicts a fragment of the old parent.
                        frames.receive_fragment(node, upstream, message)
                elif FRAME_ROUTING_HEADER.unpack_from(message)[5] in channel.buffer:
                    node.counters.duplicate_frame_count += 1  # `hold_message` has recorded its watermark.
                else:
                    frames.receive_live_frame(node, upstream, message)
            missing_frames.update_ranges(channel, now_s)
        elif decision is moves.Decision.ABANDON:
            if upstream.is_healthy and now_s < upstream.admission_time_s:
                node.avoid_link(upstream.link, timing.AVOIDANCE_DURATION_S)
            name = node.get_node_name(upstream.link.source)
            self.fail_upstream(upstream, Refusal("unreachable", f"the path through {name} does not carry the channel"))

    def _activate_upstream(self, upstream: Upstream, grant: Grant) -> None:
        node, channel, now_s = self._node, upstream.channel, self._node.clock()
        route, viewers = channel.route, channel.viewers
        upstream.phase, upstream.standby = Phase.GRANTED, None
        self._adopt_slowness(upstream, grant.is_slow)
        route.active, route.previous, route.candidate = upstream, route.active, None
        upstream.link.transient_upstreams.pop(upstream, None)
        if (previous := route.previous) is not None:
            previous.link.transient_upstreams[previous] = None
            overlap_s = timing.GAP_TIMEOUT_S if upstream.is_repair else timing.OVERLAP_DURATION_S
            previous.deadline_s = now_s + overlap_s
            upstream.overlap_sequence = max(channel.buffer, default=previous.grant_sequence) + 1
        if route.previous is not None and route.previous.is_healthy:
            frames.receive_keepalive(node, upstream, grant.state)  # It may have overtaken its copy on the old path.
        else:
            frames.receive_channel_state(upstream, grant.state)
        channel.buffer.note_keyframe(grant.keyframe_sequence)
        channel.buffer.parent_retained_range = grant.retained_range
        channel.buffer.parent_expiry_history = decode_history(grant.expiry_ages, now_s)
        if viewers.listener is None and not channel.children.queues:  # No stream lacks the frames before the grant.
            channel.buffer.take_new_holes()
        if previous is None or not previous.is_healthy:
            is_repetition = route.has_missed_failover or self._is_late_failover(channel, grant)
            definition = node.plan.directory.channels[channel.index]
            replay_limit = select_first_sequence(channel, definition, grant) if is_repetition else grant.replay_limit
            route.has_missed_failover = route.was_live_at_failover = False
            channel.buffer.abandon_frames_before(replay_limit)
            replays.forward_replay_limit(node, channel)
        route.tried_parents.clear()
        route.retry_time_s, route.retry_count = now_s + timing.OVERLAP_DURATION_S, 0
        if upstream.link.source == route.parents[0]:
            route.retry_time_s = 0.0
        node.counters.repair_count += upstream.kind is RequestKind.REPAIR
        node.counters.switchover_count += upstream.kind is RequestKind.MOVE and route.previous is not None
        if viewers.watcher is not None and (viewers.listener is None or route.loss_time_s is not None):
            viewers.notify_grant(upstream.grant_sequence)
        upstream.clock_offsets_ms = grant.clock_offsets_ms
        if grant.clock_offsets_ms:
            clock_notices.adopt_parent_offsets(node, upstream)

    def _is_late_failover(self, channel: Channel, grant: Grant) -> bool:
        """Return whether the new origin's first frames would be late for streams that the former one kept live."""
        if not channel.route.was_live_at_failover:
            return False
        plan, definition = self._node.plan, self._node.plan.directory.channels[channel.index]
        first_sequence = plan.get_assignment(channel.index).epoch << EPOCH_SHIFT
        age_s = (grant.state.last_sequence - first_sequence) / definition.fps
        is_retained_gop = grant.keyframe_sequence == first_sequence  # It is numbered at once, and players require it.
        return not is_retained_gop and 1000 * age_s + grant.delay_ms > definition.delay_bound_ms

    def _adopt_slowness(self, upstream: Upstream, is_parent_path_slow: bool, age_ms: int | None = None) -> None:
        node, link, now_s = self._node, upstream.link, self._node.clock()
        if is_parent_path_slow:
            node.note_slow_path(upstream.channel, None if age_ms is None else now_s - age_ms / 1000)
        elif _is_gap_overdue(upstream.channel, now_s):
            upstream.channel.slowdown.record_late_repair(now_s)
            node.note_slow_path(upstream.channel)
        elif now_s < upstream.channel.slowdown.late_repair_time_s + timing.PARENT_TIMEOUT_S:
            return
        elif not (link.is_slow(now_s) or link.capacity.is_lagging or node.overload.is_shortage_widespread(now_s)):
            upstream.channel.slowdown.clear_slow_path()

    def _close_obsolete_upstreams(self, channel: Channel, now_s: float) -> None:
        active, previous, candidate = channel.route.active, channel.route.previous, channel.route.candidate
        if candidate is not None and now_s >= candidate.deadline_s and candidate.link.capacity.is_lagging:
            refusal = admission_probes.describe_shortage(self._node, candidate.link, candidate.link.capacity)
            self.fail_overloaded_upstream(candidate, refusal)
        elif candidate is not None and (candidate.link.is_silent or now_s >= candidate.deadline_s):
            name = self._node.get_node_name(candidate.link.source)
            self.fail_upstream(candidate, Refusal("unreachable", f"{name} did not answer {self._node.plan.name}"))
        elif candidate is not None and self._has_crossed_request(candidate):
            name = self._node.get_node_name(candidate.link.source)
            self.fail_upstream(candidate, Refusal("unreachable", f"{name} does not receive the channel either"))
        if active is None or previous is None:
            return
        if previous.is_healthy and not active.is_healthy:
            self.close_upstream(active)
        elif (
            not missing_frames.is_frame_missing(channel, active.grant_sequence)
            or (previous.is_healthy and channel.buffer.has_frames(active.overlap_sequence, active.grant_sequence))
            or now_s >= previous.deadline_s
            or not active.is_healthy
            # A suspected parent may still deliver the missing frames, but a relay must not stay frozen for them.
            or (not previous.is_healthy and channel.children.downstreams)
            or previous.notified_state is PathState.FAILED  # It may need this node as its parent.
        ):
            self.close_upstream(previous)

    def _has_crossed_request(self, candidate: Upstream) -> bool:
        """Return whether the requested parent has meanwhile asked this node, which does not receive the channel.

        A move also yields to that parent's repair, which the node's frozen watermark would delay.
        """
        downstream = candidate.channel.children.waiting_downstreams.get(candidate.link.source)
        if downstream is None or downstream.kind is RequestKind.MOVE:
            return False
        is_yielding = candidate.kind is RequestKind.MOVE and downstream.kind is RequestKind.REPAIR
        return is_yielding or not candidate.channel.is_healthy

    def _record_recovery(self, channel: Channel, now_s: float) -> None:
        route = channel.route
        assert route.active is not None
        if route.loss_time_s is not None:
            route.retry_count = 0  # The failed repairs must not lengthen the backoff of a move.
            if route.candidate is not None:
                route.candidate.probe_time_s = now_s + timing.CYCLE_PROBE_INTERVAL_S
        route.last_parent = route.active.link.source
        channel.viewers.clear_refusal()
        route.loss_time_s = route.refusal = route.overload = None
        route.is_blocked = route.is_shed = route.is_held = False
        if route.has_retry_slot:
            route.has_retry_slot = False
            self._granted_retry_counts[route.parents[0]] += 1

    def release_retries(self, now_s: float) -> None:
        """A granted retry lets twice as many go at once, so that all return within a few round trips of a heal."""
        while self._granted_retry_counts:
            primary, count = self._granted_retry_counts.popitem()
            self._release_retries(primary, 2 * count, now_s)

    def _release_retries(self, primary: int, count: int, now_s: float) -> None:
        node = self._node
        channels = [
            channel
            for channel in node.off_primary_channels
            if channel.route.has_retry_slot
            and channel.route.parents[0] == primary
            and channel.route.retry_time_s > now_s
        ]
        for channel in heapq.nlargest(count, channels, key=node.get_rank):
            channel.route.retry_time_s = now_s
            node.mark_changed(channel)
        if len(channels) <= count:
            self._retry_budgets.pop(primary, None)

    def _advance_move(self, channel: Channel, now_s: float) -> None:
        route = channel.route
        node, candidate = self._node, route.candidate
        assert route.active is not None
        primary, is_late = route.parents[0], check_path_delay(node, channel) is not None
        if candidate is not None:
            if candidate.kind is RequestKind.MOVE and candidate.link.source == primary and not _is_outdated(candidate):
                if candidate.phase is Phase.READY:
                    self._subscribe_if_timely(candidate, 0, now_s)
                return
            if (is_late and candidate.is_repair) or self._is_repair_required(candidate, now_s):
                return
            self.close_upstream(candidate)
        if is_late:
            self._repair_late_path(channel, now_s)
            return
        if route.tried_parents:
            route.tried_parents.clear()
            # The frames that a catch-up lacks are about to expire at the new parent.
            max_delay_s = timing.MAX_RETRY_DELAY_S if channel.is_behind_origin else timing.AVOIDANCE_DURATION_S
            self._schedule_retry(channel, now_s, max_delay_s)
        if route.active.link.source == primary or route.previous is not None or now_s < route.retry_time_s:
            return
        link = get_usable_link(node, channel, primary)
        if (delay_s := self._compute_move_delay_s(route.active, now_s)) > 0:
            route.retry_time_s = now_s + delay_s
        elif link is not None:
            route.move_parent, route.move_time_s = primary, now_s
            self._open_upstream(channel, link, Demand(RequestKind.MOVE, 0, False), now_s)

    def _repair_late_path(self, channel: Channel, now_s: float) -> None:
        """Ask the other parents before a path that exceeds the delay bound is revoked. Each grant checks that bound."""
        route = channel.route
        route.retry_time_s = min(route.retry_time_s, now_s + timing.OVERLAP_DURATION_S)
        if route.previous is not None or now_s < route.retry_time_s:
            return
        if (link := select_parent_for_late_path(self._node, channel)) is not None:
            self._open_upstream(channel, link, Demand(RequestKind.REPAIR, 0, True), now_s)
        else:
            route.tried_parents.clear()
            self._schedule_retry(channel, now_s, timing.MAX_RETRY_DELAY_S)

    def _is_repair_required(self, candidate: Upstream, now_s: float) -> bool:
        """Return whether a repair outlasts the recovery of the primary path, which may lack rate for a replay.

        After a recent epoch it does not: the planner grants that rate, and has sized only the primary path for the
        failure. A relay waits only until its next cycle probe is due, because its frozen watermark delays all grants.
        """
        channel = candidate.channel
        return (
            candidate.kind is RequestKind.REPAIR
            and candidate.link.source == channel.route.parents[1]
            and now_s > self._node.epoch_time_s + timing.OVERLAP_DURATION_S
            and (not channel.children.downstreams or now_s < candidate.probe_time_s)
            and missing_frames.is_frame_missing(channel, OPEN_END)
        )

    def _compute_move_delay_s(self, active: Upstream, now_s: float) -> float:
        """Return how long the channel waits before it moves to its primary parent, which doubles its load at first."""
        channel, link = active.channel, self._node.incoming_links.get(active.channel.route.parents[0])
        if link is None:
            return 0.0
        if self._node.is_busy(now_s) or link.is_source_busy(now_s):  # Repairs and joins come first.
            return timing.MAX_RETRY_DELAY_S
        if link.is_avoided(now_s) and not active.link.is_avoided(now_s):
            return min(link.avoidance_end_s - now_s, timing.RECOVERY_BOUND_S)
        refusal = admission_probes.check_admission(self._node, channel, link, RequestKind.MOVE, now_s)
        if refusal or self._node.overload.is_ingress_limited(now_s):
            return timing.MAX_RETRY_DELAY_S
        is_replaying = missing_frames.is_frame_missing(channel, active.grant_sequence, Purpose.KEYFRAME)
        is_replaying &= not channel.is_path_slow(now_s)
        # The backup link has the rate for the replay.
        return timing.MIN_RETRY_DELAY_S if is_replaying and active.link.source == channel.route.parents[1] else 0.0

    def _advance_acquisition(self, channel: Channel, now_s: float) -> PathState:
        route = channel.route
        node, active = self._node, route.active
        demand = compute_demand(channel)
        if route.loss_time_s is None and route.last_parent != NO_NODE:
            route.loss_time_s, deadline_s = now_s, now_s + timing.REPAIR_DURATION_S
            _record_failure_time(channel, node.incoming_links.get(route.last_parent), now_s)
            if not (channel.is_path_slow(now_s) or missing_frames.is_frame_missing(channel, OPEN_END)):
                channel.slowdown.clear_deadline()  # The streams have recovered from that slowdown.
            lost_range = FrameRange(channel.buffer.last_sequence + 1, OPEN_END, Purpose.LIVE, deadline_s)
            missing_frames.require_frames(channel, lost_range, now_s)
            route.tried_parents.clear()
            route.retry_time_s, route.retry_count = 0.0, 0
            if not demand.requires_backup:
                self._probe_link(node.incoming_links.get(route.parents[1]), now_s)
        # A new round would abandon a pending request to a deputy or a bypass, for parents that have just failed.
        is_retry_due = route.is_blocked and route.candidate is None and 0 < route.retry_time_s <= now_s
        if demand.kind > route.request_kind or is_retry_due:
            route.tried_parents.clear()
            route.retry_time_s = 0.0
        route.request_kind = demand.kind
        candidate = route.candidate
        if candidate is not None and self._is_candidate_obsolete(candidate, demand):
            self.close_upstream(candidate)
        elif candidate is not None and candidate.phase is Phase.READY:
            self._subscribe_if_timely(candidate, demand.hop_count, now_s)
        elif candidate is not None and now_s >= candidate.probe_time_s:
            candidate.probe_time_s = now_s + timing.CYCLE_PROBE_INTERVAL_S
            if channel.children.downstreams:
                self._send_cycle_probe(candidate)
        if now_s < site_losses.compute_wait_end_s(node, channel):
            link = None if route.candidate else select_parent(node, channel, demand._replace(requires_backup=False))
            if link is not None:
                self._open_upstream(channel, link, demand, now_s)
                # The source may have a hundred such new links, and no other parent has a reservation.
                link.answer_time_s = max(link.answer_time_s, now_s + timing.OVERLAP_DURATION_S)
            return PathState.AWAITING_PLAN
        is_repaired_above = _is_repaired_above(channel, demand)
        if route.candidate is None and not is_repaired_above:
            self._request_channel(channel, demand, now_s)
        self._update_demand(channel, demand.requires_backup)
        if route.candidate is not None or is_repaired_above:
            return PathState.LOST
        if active is not None and active.is_leaving:
            # Without a request of its own, the node waits for its children to leave or to depend on it.
            active.is_leaving = not demand.requires_backup
            active.update_path_state()
            if not active.is_leaving:
                node.mark_changed(channel)
            return PathState.LOST
        self._block_channel(channel, now_s)
        is_failed = demand.requires_backup and (active is None or active.path_state is PathState.FAILED)
        return PathState.FAILED if is_failed else PathState.LOST

    def _request_channel(self, channel: Channel, demand: Demand, now_s: float) -> None:
        route = channel.route
        node, overload = self._node, None
        link = select_parent(node, channel, demand)
        if link is not None and (is_new_load(channel) or channel.is_path_slow(now_s)):
            overload = admission_probes.check_admission(node, channel, link, demand.kind, now_s)
            if overload and (other_link := self._find_other_repair_link(channel, demand, link, now_s)):
                link, overload = other_link, None
        if link is not None and not (route.is_shed or route.tried_parents):  # A new round of requests starts.
            route.refusal, route.overload = route.overload or route.refusal, None
        route.overload, route.is_held = route.overload or overload, overload is not None
        if link is not None and overload is None:
            if demand.kind is RequestKind.JOIN and is_replacing_failed_relay(node, channel, link.source):
                demand = demand._replace(kind=RequestKind.REPAIR)
            self._open_upstream(channel, link, demand, now_s)

    def _find_other_repair_link(
        self, channel: Channel, demand: Demand, vetoed_link: IncomingLink, now_s: float
    ) -> IncomingLink | None:
        node, is_repair = self._node, demand.kind is RequestKind.REPAIR
        for link in iterate_parent_links(node, channel, demand, [vetoed_link.source]) if is_repair else ():
            if admission_probes.check_admission(node, channel, link, demand.kind, now_s) is None:
                return link
        return None

    def _probe_link(self, link: IncomingLink | None, now_s: float) -> None:
        """Test the backup link while the children try theirs, so that silent backups are found at the same time."""
        if (
            link is not None
            and link.connection is not None
            and not (link.upstreams or link.is_probed or link.is_silent)
        ):
            link.is_probed, link.receive_time_s, link.extra_silence_s = True, now_s + link.answer_delay_s, 0.0
            link.lag.discard_heartbeat()
            self._node.send_to_parent(link, Ping(int(now_s * 1000)))

    def _is_candidate_obsolete(self, candidate: Upstream, demand: Demand) -> bool:
        if candidate.kind is RequestKind.MOVE and demand.kind is not RequestKind.MOVE:
            return not _is_repaired_above(candidate.channel, demand)  # Then no repair would take its place.
        source, channel = candidate.link.source, candidate.channel
        is_queued = candidate.is_repair and candidate.link.is_source_busy(self._node.clock())
        if is_queued and has_new_idle_primary(self._node, channel):
            return True
        if source in channel.route.parents or (candidate.is_repair and is_epoch_overdue(self._node, channel)):
            return False
        if candidate.kind is RequestKind.JOIN and source in find_substitute_relays(self._node, channel):
            return False
        has_usable_parent = any(get_usable_link(self._node, channel, parent) for parent in channel.route.parents)
        if candidate.is_repair and not has_usable_parent:
            return False
        return source not in find_fallback_parents(self._node, channel)

    def _block_channel(self, channel: Channel, now_s: float) -> None:
        route = channel.route
        node = self._node
        if route.retry_time_s <= now_s:
            # After a heal, each estimator on the path admits probes in steps, and a request must pass all in time.
            is_urgent = route.overload is not None and route.loss_time_s is None and route.retry_count < 5
            # Each epoch permits a retry. Without epochs, the backoff would outlast the streams that wait.
            is_urgent |= is_epoch_overdue(node, channel) and not (route.overload or channel.is_path_slow(now_s))
            self._schedule_retry(channel, now_s, timing.MAX_RETRY_DELAY_S / (2 if is_urgent else 1))
            route.has_retry_slot = self.is_retry_budgeted(channel)
            if route.has_retry_slot:
                route.retry_time_s = self._retry_budgets[route.parents[0]].reserve_retry(route.retry_time_s)
            elif route.loss_time_s and route.refusal and route.refusal.reason == "capacity" and not route.overload:
                # Rate may become free at any time, so the last moments of the streams have a retry at each check.
                start_s = route.loss_time_s + timing.REPAIR_DURATION_S
                if now_s < route.loss_time_s + timing.GAP_TIMEOUT_S:
                    route.retry_time_s = min(route.retry_time_s, max(start_s, now_s + timing.CHECK_INTERVAL_S / 2))
        if not route.is_blocked and channel.viewers.watcher is not None and route.overload is None:
            node.report_callback()
        route.is_blocked = True
        if route.refusal is None:
            message = f"{node.plan.name} has no reachable parent with a reservation in epoch {node.plan.epoch}"
            route.refusal = Refusal("unreachable", message)

    def _schedule_retry(self, channel: Channel, now_s: float, max_delay_s: float) -> None:
        delay_s = min(max_delay_s, timing.MIN_RETRY_DELAY_S * 2 ** min(channel.route.retry_count, 16))
        if not missing_frames.is_frame_missing(channel, OPEN_END):
            delay_s = max(delay_s, self._node.overload.cpu.round_trip_delay_s)
        channel.route.retry_time_s = now_s + delay_s * self._node.generator.uniform(0.75, 1.25)
        channel.route.retry_count += 1

    def is_retry_budgeted(self, channel: Channel) -> bool:
        """Return whether no stream waits for `channel`, and its path is short or cut, which few epochs change."""
        route, refusal = channel.route, self._node.plan.refusals.get(channel.index)
        is_futile = route.overload is not None or (refusal is not None and refusal.reason == "unreachable")
        has_ended = route.loss_time_s is not None and self._node.clock() > route.loss_time_s + timing.RECOVERY_BOUND_S
        if refusal is None and has_ended:  # The plan refuses only the pairs of viewers.
            link = self._node.incoming_links.get(route.parents[0])
            is_futile |= link is None or is_parent_cut_off(channel, link)
        return route.is_blocked and is_futile and not missing_frames.is_frame_missing(channel, OPEN_END)

    def _open_upstream(self, channel: Channel, link: IncomingLink, demand: Demand, now_s: float) -> None:
        node = self._node
        # An idle link carries no heartbeats, so its silence counts from the expected answer.
        if not link.upstreams and not link.is_probed:
            link.receive_time_s = link.answer_time_s = now_s + link.answer_delay_s
            link.extra_silence_s = 0.0
            link.lag.discard_heartbeat()
        self._subscription_id += 1
        deadline_s = now_s + timing.PREPARE_TIMEOUT_S + self._compute_extra_timeout_s(channel, link)
        upstream = Upstream(channel, link, self._subscription_id, demand.kind, Phase.PREPARING, deadline_s)
        channel.route.candidate = link.upstreams[channel.index] = upstream
        link.set_upstream_rate(upstream, node.plan.get_descriptor(channel.index).mean_kbps)
        admission_probes.add_upstream(node, upstream, now_s)
        if demand.kind is RequestKind.MOVE:
            if len(link.upstreams) == 1:  # The answer precedes `Ready`.
                node.send_to_parent(link, Ping(int(now_s * 1000)))
            prepare = Prepare(channel.index, upstream.subscription_id, demand.hop_count, node.plan.epoch or 0)
            prepare.is_behind_origin = upstream.is_behind_origin = channel.is_behind_origin
            prepare.next_sequence, prepare.has_takeover = _find_next_sequence(upstream), channel.catch_up.has_takeover
            if not channel.buffer.last_sequence:  # It has no stream that a parent's lag would delay.
                prepare.is_behind_origin = prepare.next_sequence is not None
            node.send_to_parent(link, prepare)
        else:
            upstream.has_alternative = has_alternative(node, channel, link.source, demand.requires_backup)
            self._send_subscribe(upstream, demand.hop_count, now_s)
            if demand.kind is RequestKind.REPAIR and channel.children.downstreams and requires_fallback(node, channel):
                self._send_cycle_probe(upstream)

    def _subscribe_if_timely(self, upstream: Upstream, hop_count: int, now_s: float) -> None:
        """A move waits while its link is much slower than planned. It is reported, so an epoch corrects the plan."""
        link = upstream.link
        if link.unplanned_delay_ms:
            link.move_hold_time_s, link.ping_time_s = now_s, min(link.ping_time_s, now_s + timing.HEARTBEAT_INTERVAL_S)
        elif moves.reserve_window(self._node, upstream, now_s):
            self._send_subscribe(upstream, hop_count, now_s)
        else:
            upstream.deadline_s = now_s + timing.PREPARE_TIMEOUT_S

    def _send_subscribe(self, upstream: Upstream, hop_count: int, now_s: float) -> None:
        channel = upstream.channel
        timeout_s = timing.PARENT_TIMEOUT_S + self._compute_extra_timeout_s(channel, upstream.link)
        upstream.phase, upstream.deadline_s = Phase.PENDING, now_s + timeout_s
        upstream.probe_time_s = now_s + timing.CYCLE_PROBE_INTERVAL_S
        is_backup = upstream.link.source == channel.route.parents[1]
        fields = upstream.subscription_id, hop_count, upstream.kind, is_backup, upstream.has_alternative
        upstream.viewer_count = channel.total_viewer_count
        name = self._node.plan.directory.channels[channel.index].name
        subscribe = Subscribe(channel.index, *fields, channel.watermark, upstream.viewer_count, name)
        upstream.is_behind_origin = channel.is_behind_origin
        subscribe.next_sequence, subscribe.has_takeover = _find_next_sequence(upstream), channel.catch_up.has_takeover
        subscribe.next_offset = frames.get_forwarded_size(channel) if subscribe.next_sequence else 0
        subscribe.is_host_contended = self._node.overload.cpu.is_host_contended
        subscribe.is_admission_probe = bool(upstream.admission_state)
        subscribe.follows_shed_repair = upstream.kind is RequestKind.JOIN and self._has_shed_repair(channel)
        self._node.send_to_parent(upstream.link, subscribe)

    def _has_shed_repair(self, channel: Channel) -> bool:
        """Return whether an overload has ended a repair here or below, and no epoch can give its retry a route."""
        node = self._node
        was_shed = not node.has_leader and node.shed_repair_epochs.get(channel.index) == node.plan.epoch
        return was_shed or any(each.follows_shed_repair for each in channel.children.waiting_downstreams.values())

    def _compute_extra_timeout_s(self, channel: Channel, link: IncomingLink) -> float:
        """Return how much longer than with the default bound a request may take: to the origin, or for a handshake."""
        bound_ms = self._node.plan.directory.channels[channel.index].delay_bound_ms
        round_trip_s = max(min(2 * bound_ms / 1000, timing.CHILD_TIMEOUT_S), link.answer_delay_s)
        return max(0.0, round_trip_s - 2 * DEFAULT_DELAY_BOUND_MS / 1000)

    def _update_demand(self, channel: Channel, requires_backup: bool) -> None:
        count = channel.total_viewer_count
        for upstream in channel.get_upstreams():
            is_available = has_alternative(self._node, channel, upstream.link.source, requires_backup)
            has_changed = is_available != upstream.has_alternative or has_count_changed(upstream.viewer_count, count)
            if has_changed and upstream.is_subscribed:
                upstream.has_alternative, upstream.viewer_count = is_available, count
                update = UpdateDemand(channel.index, is_available, count, *upstream.spare_rates_kbps or (None, 0))
                self._node.send_to_parent(upstream.link, update)


def _is_gap_overdue(channel: Channel, now_s: float) -> bool:
    """Return whether a shortage that began over 2 s ago has interrupted `channel` for too long for a replay."""
    route = channel.route
    if route.loss_time_s is None or channel.slowdown.deadline_s < math.inf:
        return False
    has_shortage = any(each and each.reason == "capacity" for each in (route.overload, route.refusal))
    replay_end_s = route.loss_time_s + timing.REPAIR_DURATION_S - timing.OVERLAP_DURATION_S
    return has_shortage and channel.is_path_slow(now_s) and now_s > replay_end_s
