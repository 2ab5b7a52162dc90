"""The links from parents: following the plan, connecting, receiving, pings and failure detection."""

import math
from array import array
from collections.abc import Iterable

from relaytree.model.refusal import Refusal
from relaytree.node.core.buffers.steady_kernel import LINK_ADDRESS, READ_FIELD_COUNT, record_reads
from relaytree.node.core.forwarding import clock_notices, former_frames, frames, stale_frames
from relaytree.node.core.links.shaper import TOKEN_WAIT_DURATION_S, Connection
from relaytree.node.core.state import ROUND_TRIP_SAMPLE_COUNT, IncomingLink, NodeState, Phase
from relaytree.node.core.subscriptions import moves, site_losses
from relaytree.node.core.subscriptions.upstream import UpstreamManager
from relaytree.node.core.wire import (
    CONTROL_KIND,
    FRAGMENT_KIND,
    FRAME_KIND,
    FRAME_ROUTING_HEADER,
    LIVE_FRAGMENT_KIND,
    FrameOffer,
    Heartbeat,
    Keepalive,
    LinkProtocolError,
    Padding,
    Ping,
    decode_parent_message,
    is_end_of_frame,
)
from relaytree.node.interface import Buffer
from relaytree.node.timing import (
    AVOIDANCE_DURATION_S,
    CHECK_INTERVAL_S,
    KEEPALIVE_INTERVAL_S,
    MAX_RETRY_DELAY_S,
    MAX_SUSPICION_EXTENSION_S,
    PARENT_TIMEOUT_S,
    PING_INTERVAL_S,
    RECOVERY_BOUND_S,
    SPARSE_PING_DELAY_S,
    SUSPICION_TIMEOUT_S,
)

MAX_OUTBOX_BYTES = 4 << 20
# While a queue or a pause has made the clock offset uncertain, up to this many pings follow each other at once.
_MAX_INITIAL_PING_COUNT = 4
# A sparse link may send a ping this early, so that the links of a node share one wake-up for their pings.
_PING_ADVANCE_S = PING_INTERVAL_S / 4
# Each channel has a frame or a keepalive every `KEEPALIVE_INTERVAL_S`, so this many rarely leave a long pause.
_MIN_QUIET_CHANNEL_COUNT = 5
# A dense link whose suspicion timeout is extended beyond this is reported as quiet meanwhile.
_MAX_QUIET_TIMEOUT_S = 1.5 * SUSPICION_TIMEOUT_S


class IncomingLinkManager:
    def __init__(self, node: NodeState, upstreams: UpstreamManager) -> None:
        self._node, self._upstreams = node, upstreams
        self.reconnect_times_s: dict[IncomingLink, float] = {}
        self.token_wait_end_s = 0.0  # Until this time, a frame probably waits for tokens at a parent.
        self.partial_links: set[IncomingLink] = set()  # Their last read ended inside a message, such as a keyframe.
        # The longest recent stall of the node. It means an overloaded machine, to which repairs would only add load.
        self._stall_s = self._stall_time_s = 0.0
        self._links_by_address: dict[int, IncomingLink] = {}
        # Of each link that a check has found settled since its latest heartbeat: the time of its next ping, the silence
        # that it may have beyond the timeout, and the number of subscriptions for which that holds.
        self._settled_links: dict[IncomingLink, tuple[float, float, int]] = {}
        # Of the present call of `receive_from_sources`.
        self._read_time_s = 0.0
        self._parsed_links: dict[IncomingLink, None] = {}
        self._errors: list[str] = []

    def attach_source(self, source: int, epoch: int, connection: Connection | None) -> IncomingLink | None:
        """Take the result of `Environment.connect_to_source`. Return the link, or None if the connection is closed."""
        node = self._node
        link = node.incoming_links.get(source)
        if link is not None and link.connecting_epoch == epoch:
            link.connecting_epoch = None
            if connection is None:
                self.close_link(link)
            else:
                self._start_link(link, connection)
                return link
        if connection is not None:
            connection.close()
        return None

    def close_link(self, link: IncomingLink) -> None:
        """Handle the failure of the link's connection, or of an attempt to connect."""
        node = self._node
        if link.upstreams:
            # The source refuses the connection of a move that its later epoch has cancelled.
            node.counters.link_failure_count += any(
                each.phase is not Phase.PREPARING for each in link.upstreams.values()
            )
            link.is_required = True
            node.report_callback()
        self._disconnect_source(link)
        delay_s = min(MAX_RETRY_DELAY_S, CHECK_INTERVAL_S * 2 ** min(link.failure_count, 8))
        delay_s += node.overload.cpu.round_trip_delay_s * bool(link.failure_count)
        link.failure_count += 1
        self.reconnect_times_s[link] = node.clock() + delay_s * node.generator.uniform(0.75, 1.25)

    def receive_from_sources(self, data: Buffer, reads: "array[int]", now_s: float) -> None:
        """Handle ranges of `data`, which must never change. `reads` has the rows of `steady_kernel`, one per link.

        A link with invalid bytes is closed. Its `LinkProtocolError` is raised after the other reads are handled.
        """
        index = 0
        while True:
            index, size = record_reads(reads, index, now_s - stale_frames.MIN_SILENCE_S, now_s)
            self._node.counters.received_bytes += size
            if index * READ_FIELD_COUNT == len(reads):
                break
            link = self._links_by_address[reads[index * READ_FIELD_COUNT + LINK_ADDRESS]]
            self._end_silence(link, now_s - link.receive_time_s)
            link.receive_time_s = now_s
        self._read_time_s = now_s
        frames.forward_steady_frames(self._node, data, reads, self._handle_rest)
        while self._parsed_links:
            link, _ = self._parsed_links.popitem()
            link.bottleneck.record_read(link.parser.missing_size > 0, now_s)
            if link.parser.missing_size:
                self.partial_links.add(link)
                if not self._node.overload.cpu.crowding_delay_s:  # Only a late heartbeat is a sign then.
                    self._node.overload.record_queue_sign(now_s)
            else:
                self.partial_links.discard(link)
        if self._errors:
            errors, self._errors = self._errors, []
            raise LinkProtocolError("; ".join(errors))

    def _end_silence(self, link: IncomingLink, silence_s: float) -> None:
        link.lag.discard_heartbeat()
        if silence_s > stale_frames.MIN_SILENCE_S + link.extra_silence_s:
            stale_frames.expect_stale_frames(self._node, link, silence_s)
        if link.is_silent:
            self._node.avoid_link(link, RECOVERY_BOUND_S, is_slow=False)  # A slow source stops again by then.
            link.lag.record_interruption(self._node.clock())
            link.set_silent(False)
            self._handle_reachable_source(link)

    def _handle_rest(self, link_address: int, data: Buffer, offset: int, end: int) -> int:
        """Take a message that is incomplete or no steady frame, and those up to the next one. Return their end."""
        link = self._links_by_address[link_address]
        if link.connection is None:  # An earlier read was invalid.
            return end
        node, parser, now_s = self._node, link.parser, self._read_time_s
        try:
            while True:
                is_continued = parser.missing_size > 0
                message, offset = parser.read_message(data, offset, end)
                if is_continued or message is None:
                    link.is_inside_message = parser.missing_size > 0
                if message is not None and is_continued and message[0] == FRAME_KIND:
                    reads = array("q", [link_address, 0, len(message)])
                    frames.forward_steady_frames(self._node, message, reads, self._handle_frame)
                elif message is not None and (message[0] == LIVE_FRAGMENT_KIND or node.checks.is_settled):
                    self._handle_parent_message(link, message, now_s)  # The heartbeats of a settled node are many.
                elif message is not None:
                    start_cpu_time_s = node.read_cpu_time_s()
                    self._handle_parent_message(link, message, now_s)
                    node.subscription_cpu_time_s += node.read_cpu_time_s() - start_cpu_time_s
                if offset == end or (
                    not parser.missing_size and node.channel_table.has_steady_frame(data, offset, end)
                ):
                    break
        except LinkProtocolError as error:
            self.close_link(link)
            self._errors.append(f"{self._node.get_node_name(link.source)}: {error}")
            return end
        self._parsed_links[link] = None
        return offset

    def _handle_frame(self, link_address: int, frame: Buffer, _offset: int, end: int) -> int:
        self._handle_parent_message(self._links_by_address[link_address], bytes(frame), self._read_time_s)
        return end

    def _handle_parent_message(self, link: IncomingLink, data: bytes, now_s: float) -> None:
        if data[0] == CONTROL_KIND:
            message = decode_parent_message(data)
            if isinstance(message, Heartbeat):
                self._handle_heartbeat(link, message, now_s)
            elif isinstance(message, FrameOffer):
                former_frames.handle_offer(self._node, link, message)
            elif not isinstance(message, Padding):
                self._upstreams.handle_message(link, message)
                if not isinstance(message, Keepalive):
                    self._node.checks.request_check(now_s)
            return
        if data[0] == FRAGMENT_KIND and self._node.frame_searches:
            former_frames.receive_fragment(self._node, link, data)
        upstream = link.upstreams.get(FRAME_ROUTING_HEADER.unpack_from(data)[1])
        if upstream is None or upstream.phase is not Phase.GRANTED:
            if upstream is not None and upstream.phase is Phase.STANDBY:
                moves.hold_message(upstream, data)
                self._node.note_progress(upstream.channel)
            return
        if data[0] == FRAME_KIND:
            frames.receive_live_frame(self._node, upstream, data)
            return
        if data[0] == FRAGMENT_KIND:
            link.capacity.replayed_size += len(data)
        if not is_end_of_frame(data):
            self.token_wait_end_s = now_s + TOKEN_WAIT_DURATION_S
        frames.receive_fragment(self._node, upstream, data)

    def _handle_heartbeat(self, link: IncomingLink, heartbeat: Heartbeat, now_s: float) -> None:
        node = self._node
        if link.is_source_slow and not heartbeat.is_slow and not link.capacity.is_valid(now_s):
            link.avoidance_end_s = min(link.avoidance_end_s, now_s)  # The link itself has not lagged.
        if not heartbeat.is_sparse:
            node.checks.request_check(now_s)
        self._settled_links.pop(link, None)
        link.is_probed, link.is_source_slow = False, heartbeat.is_slow
        link.busy_time_s = now_s if heartbeat.is_busy else -math.inf
        link.extra_silence_s = KEEPALIVE_INTERVAL_S if heartbeat.is_sparse else 0.0
        if heartbeat.token_wait_ms:
            link.bottleneck.record_token_wait(now_s)
        if heartbeat.is_sparse:  # A wait for this node's tick is no more the link's delay than one for tokens.
            heartbeat.token_wait_ms += int(1000 * node.leaf_tick_s)
        heartbeat.token_wait_ms += int(1000 * max(0.0, now_s - node.backlog_poll_time_s))  # Nor is one for its updates.
        link.lag.record_heartbeat(heartbeat, link.received_size, now_s <= node.overload.stall_end_s, now_s)
        link.delay.record_heartbeat(heartbeat, now_s)
        if heartbeat.is_slow or link.lag.is_heartbeat_late(node.overload.cpu.host_delay_s):
            node.overload.record_queue_sign(now_s)
            node.checks.request_check(now_s)
        # `now_s` precedes the read. After a preemption between the two, it can precede the heartbeat's send time too.
        if link.clock.record_heartbeat(heartbeat, node.clock()):
            for upstream in link.upstreams.values():
                clock_notices.adopt_parent_offsets(node, upstream)
        if heartbeat.is_slow and not node.overload.is_shortage_widespread(now_s):
            node.avoid_link(link, RECOVERY_BOUND_S)
        if heartbeat.ping_time_ms is not None:
            link.round_trips_ms.append(now_s * 1000 - heartbeat.ping_time_ms - heartbeat.token_wait_ms)
            link.min_round_trip_ms = min(link.min_round_trip_ms, now_s * 1000 - heartbeat.ping_time_ms)
            is_uncertain = link.clock.max_error_ms > link.row.fixed_delay_ms
            if is_uncertain and link.clock.ping_count < _MAX_INITIAL_PING_COUNT:
                node.send_to_parent(link, Ping(int(1000 * now_s)))

    def update_links(self) -> None:
        node = self._node
        rows, links = node.plan.incoming_links, node.incoming_links
        self.delete_links([source for source in links if source not in rows])
        for source, row in rows.items():
            if source not in links:
                links[source] = IncomingLink(source, row)
                self._links_by_address[links[source].address] = links[source]
            elif links[source].row is row:
                continue
            link = links[source]
            link.row = row
            if link.is_silent and not row.limit_kbps:  # The repairs of its channels may wait for its reservation.
                self._disconnect_source(link)
            self.close_if_unused(link)
            if link not in self.reconnect_times_s:
                self._connect_link(link)

    def delete_links(self, sources: Iterable[int]) -> None:
        for source in sources:
            link = self._node.incoming_links.pop(source)
            self._disconnect_source(link)
            self.reconnect_times_s.pop(link, None)
            self._settled_links.pop(link, None)
            del self._links_by_address[link.address]

    def close_if_unused(self, link: IncomingLink) -> None:
        """Also abandon a handshake. With a paused source, its timeout would delay the release of the reservation."""
        is_open = link.connection is not None or link.connecting_epoch is not None
        if not link.row.limit_kbps and not link.upstreams and is_open:
            link.connecting_epoch = None
            self._disconnect_source(link)
            self._node.report_callback()

    def _connect_link(self, link: IncomingLink) -> None:
        if link.connection is None and link.connecting_epoch is None and (link.row.limit_kbps or link.upstreams):
            link.connecting_epoch = self._node.plan.epoch or 0
            self._node.environment.connect_to_source(link.source, link.connecting_epoch)

    def _start_link(self, link: IncomingLink, connection: Connection) -> None:
        was_reachable = link.is_reachable
        link.connection, link.failure_count = connection, 0
        link.set_silent(False)
        link.receive_time_s = self._node.clock() + link.answer_delay_s
        link.ping_time_s = -math.inf
        self._settled_links.pop(link, None)
        if link.upstreams:
            link.outbox[:0] = self._node.create_ping(link)
        self._node.pending_outboxes[link] = None
        if not was_reachable:
            self._handle_reachable_source(link)

    def _handle_reachable_source(self, link: IncomingLink) -> None:
        node = self._node
        for upstream in link.upstreams.values():
            node.mark_changed(upstream.channel)
        for channel in node.channels.values():
            if link.source in channel.route.parents:
                if channel.is_healthy:
                    node.request_poll(channel)
                else:
                    self._upstreams.allow_retry(channel)
        if link.is_required:
            link.is_required = False
            node.report_callback()

    def _disconnect_source(self, link: IncomingLink) -> None:
        node = self._node
        refusal = Refusal("unreachable", f"{node.plan.name} has no connection to {node.get_node_name(link.source)}")
        for upstream in list(link.upstreams.values()):
            self._upstreams.fail_upstream(upstream, refusal, is_known_to_parent=True)
        if link.connection is not None:
            link.connection.close()
        link.reset_connection()
        node.pending_outboxes.pop(link, None)
        self.partial_links.discard(link)

    def flush_outboxes(self) -> bool:
        """Return whether every connection accepted its requests."""
        links, self._node.pending_outboxes = self._node.pending_outboxes, {}
        for link in links:
            if link.connection is not None and link.outbox:
                del link.outbox[: link.connection.send_buffers([bytes(link.outbox)])]
                if link.outbox:
                    self._node.pending_outboxes[link] = None
                self.close_if_unused(link)
        return not self._node.pending_outboxes

    def reconnect_due_links(self, now_s: float) -> None:
        for link in [link for link, time_s in self.reconnect_times_s.items() if time_s <= now_s]:
            del self.reconnect_times_s[link]
            self._connect_link(link)

    def handle_own_stall(self, stall_s: float, stop_s: float) -> None:
        node, now_s = self._node, self._node.clock()
        self._stall_s = max(self._compute_recent_stall_s(now_s), min(stall_s, MAX_SUSPICION_EXTENSION_S))
        self._stall_time_s = now_s
        for link in node.incoming_links.values():
            if stop_s > stale_frames.MIN_SILENCE_S and stall_s <= PARENT_TIMEOUT_S:
                stale_frames.expect_stale_frames(node, link, now_s - link.receive_time_s)
            link.receive_time_s = max(link.receive_time_s, min(now_s, link.receive_time_s + stall_s))
            link.lag.record_own_stall(stall_s, now_s)
            if stall_s > PARENT_TIMEOUT_S and link.upstreams:  # What waits in the socket is stale.
                for upstream in link.upstreams.values():
                    self._upstreams.record_loss(upstream.channel, now_s - stall_s)
                self._disconnect_source(link)
                self._connect_link(link)

    def check_links(self, now_s: float) -> float:
        """Send pings and detect silence. Return the deadline of the next call."""
        node, deadline_s = self._node, math.inf
        host_delay_s, settled_links = node.overload.cpu.host_delay_s, self._settled_links
        extension_s = max(self._compute_recent_stall_s(now_s), min(host_delay_s, MAX_SUSPICION_EXTENSION_S))
        timeout_s, min_ping_time_s = SUSPICION_TIMEOUT_S + extension_s, now_s + _PING_ADVANCE_S
        if node.site_notice_end_times_s and now_s < max(node.site_notice_end_times_s.values()):
            settled_links.clear()
        for link in node.incoming_links.values():
            if link.upstreams and link.extra_silence_s and link in settled_links:
                ping_time_s, silence_s, upstream_count = settled_links[link]
                time_s = link.receive_time_s + silence_s + timeout_s
                if now_s < time_s and min_ping_time_s < ping_time_s and len(link.upstreams) == upstream_count:
                    time_s += CHECK_INTERVAL_S / 2 if silence_s else 0.0
                    time_s = time_s if time_s < ping_time_s else ping_time_s
                    deadline_s = time_s if time_s < deadline_s else deadline_s
                    continue
            # The answer to a ping tells whether an avoided source is still slow.
            if link.upstreams or link.is_silent or link.is_probed or now_s < link.avoidance_end_s:
                deadline_s = min(deadline_s, self._check_deadlines(link, timeout_s, now_s))
        return deadline_s

    def _check_deadlines(self, link: IncomingLink, timeout_s: float, now_s: float) -> float:
        """Return the next one, and update the entry of `link` in `_settled_links`."""
        node, expects_data = self._node, link.upstreams or link.is_silent or link.is_probed
        is_host_contended = node.overload.cpu.is_host_contended
        silence_start_s = max(link.receive_time_s + link.extra_silence_s, link.answer_time_s)
        suspicion_time_s = silence_start_s + timeout_s if expects_data else math.inf
        if has_notice := link.extra_silence_s and now_s < site_losses.get_notice_end_s(node, link.source):
            suspicion_time_s -= timeout_s  # The verdict waits for it, and a wrong one starts no repair.
        is_settled = link.extra_silence_s and suspicion_time_s >= now_s and not link.is_source_slow
        is_ping_optional = is_settled and (is_host_contended or _is_ping_optional(link))
        ping_time_s = link.ping_time_s + (SPARSE_PING_DELAY_S if is_ping_optional else 0.0)
        if suspicion_time_s < now_s or ping_time_s <= now_s + (_PING_ADVANCE_S if is_settled else 0.0):
            if is_settled:
                link.ping_time_s = now_s
            self._check_link(link, now_s, is_silent=suspicion_time_s < now_s)
            ping_time_s = link.ping_time_s + (SPARSE_PING_DELAY_S if is_ping_optional else 0.0)
        if not is_host_contended and link.delay.update_excess(link.row.fixed_delay_ms, link.min_round_trip_ms):
            node.report_callback()
            for upstream in link.upstreams.values():
                if upstream.channel.children.downstreams:  # They get a notice.
                    node.request_poll(upstream.channel)
        self._settled_links.pop(link, None)
        if not is_settled:
            is_extended = timeout_s > _MAX_QUIET_TIMEOUT_S and not node.overload.cpu.is_host_saturated(now_s)
            if is_extended and link.upstreams and not (link.extra_silence_s or link.is_silent):
                self._check_quiet_link(link, _MAX_QUIET_TIMEOUT_S, now_s)
            return now_s
        upstream_count, quiet_time_s = len(link.upstreams), math.inf
        if upstream_count >= _MIN_QUIET_CHANNEL_COUNT:
            quiet_time_s = self._check_quiet_link(link, timeout_s, now_s)
        if not has_notice:
            silence_s = link.extra_silence_s if quiet_time_s == math.inf else 0.0
            self._settled_links[link] = ping_time_s, silence_s, upstream_count
        return min(suspicion_time_s + CHECK_INTERVAL_S / 2, ping_time_s, quiet_time_s)

    def _check_quiet_link(self, link: IncomingLink, timeout_s: float, now_s: float) -> float:
        """Report a link on a trunk after `timeout_s` of silence, if its suspicion is later. Return the deadline.

        The repair of a cut trunk waits for probes and an epoch, and only the probes can start before the suspicion.
        """
        node, nodes = self._node, self._node.plan.directory.nodes
        if now_s < link.quiet_time_s + AVOIDANCE_DURATION_S or nodes[link.source].site == nodes[node.plan.index].site:
            return math.inf
        if now_s < (time_s := max(link.receive_time_s, link.answer_time_s) + timeout_s):
            return time_s
        link.quiet_time_s = link.receive_time_s
        node.report_callback()
        return math.inf

    def _compute_recent_stall_s(self, now_s: float) -> float:
        return self._stall_s and self._stall_s * math.pow(0.25, (now_s - self._stall_time_s) / AVOIDANCE_DURATION_S)

    def _check_link(self, link: IncomingLink, now_s: float, is_silent: bool) -> None:
        node = self._node
        if is_silent and not link.is_silent:
            link.set_silent(True)
            link.is_required, link.ping_time_s = True, now_s
            node.counters.suspicion_count += 1
            node.report_callback()
            for upstream in link.upstreams.values():
                node.mark_changed(upstream.channel)
        if link.connection is None:
            return
        silence_s = now_s - link.receive_time_s - link.extra_silence_s
        if (is_silent and silence_s > PARENT_TIMEOUT_S) or len(link.outbox) > MAX_OUTBOX_BYTES:
            self.close_link(link)
        elif link.ping_time_s <= now_s:
            link.outbox += node.create_ping(link)
            node.pending_outboxes[link] = None


def _is_ping_optional(link: IncomingLink) -> bool:
    """Return whether the link's delay is measured, and as planned."""
    round_trips_ms = link.round_trips_ms
    return len(round_trips_ms) == ROUND_TRIP_SAMPLE_COUNT and round_trips_ms[-1] < 2 * link.row.fixed_delay_ms
