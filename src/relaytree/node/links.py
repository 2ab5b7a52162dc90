"""The life of links: following the plan, connecting, receiving, heartbeats and failure detection."""

import math
import statistics

from relaytree.model.refusal import Refusal
from relaytree.node import backlog, frames, replay_demand, stale_frames
from relaytree.node.downstream import DownstreamManager
from relaytree.node.heartbeats import SPARSE_EXTRA_SILENCE_S
from relaytree.node.interface import Buffer
from relaytree.node.shaper import MAX_TOKEN_WAIT_S, Connection, Shaper
from relaytree.node.state import IncomingLink, NodeState, OutgoingLink, Phase
from relaytree.node.upstream import UpstreamManager
from relaytree.node.wire import (
    FRAME_ROUTING_HEADER,
    MAX_FRAME_MESSAGE_SIZE,
    CatchUp,
    Heartbeat,
    LinkProtocolError,
    MessageKind,
    Ping,
    decode_child_message,
    decode_parent_message,
)

CHECK_INTERVAL_S = 0.05
# The silence after which a node suspects a parent and starts repairs. See journal/silent-failures.md.
SUSPICION_TIMEOUT_S = 0.2
# The timeout grows by the longest recent stall of the node itself, or of a parent that it suspected falsely. Such
# stalls mean an overloaded machine, to which repairs would only add load.
MAX_SUSPICION_EXTENSION_S = 0.5
STALL_HALF_LIFE_S = 5.0
# The silence after which a connection is closed. A longer backlog could not reach viewers in time, and would only
# delay the live frames behind it.
PARENT_TIMEOUT_S = 1.0
CHILD_TIMEOUT_S = 3.0
PING_INTERVAL_S = 1.0
DELAY_SAMPLE_COUNT = 5
MIN_RECONNECT_DELAY_S = 0.05
MAX_RECONNECT_DELAY_S = 0.4
# A child whose backlog takes longer than this to send is disconnected.
MAX_BACKLOG_DURATION_S = 3.0
TOKEN_WAIT_DURATION_S = 1.25 * MAX_TOKEN_WAIT_S  # Outlasts the pause between two fragments.
MAX_OUTBOX_BYTES = 4 << 20


class LinkManager:
    def __init__(self, node: NodeState, upstreams: UpstreamManager, downstreams: DownstreamManager) -> None:
        self._node, self._upstreams, self._downstreams = node, upstreams, downstreams
        self.reconnect_times_s: dict[IncomingLink, float] = {}
        self.token_wait_end_s = 0.0  # Until this time, a frame probably waits for tokens here or at a parent.
        self.partial_links: set[IncomingLink] = set()  # Their last read ended inside a message, such as a keyframe.
        self._stall_s = 0.0
        self._epoch: int | None = None  # Until `handle_epoch` returns, the previous one.
        # The bucket of a deleted link is kept, so that deleting and adding a link gives no second burst.
        self._shapers: dict[int, Shaper] = {}

    def handle_epoch(self, have_rows_changed: bool, have_envelopes_changed: bool) -> None:
        node = self._node
        if node.plan.epoch != (self._epoch or 0) + 1:  # A skipped epoch may have lowered any limit.
            for link in node.outgoing_links.values():
                link.is_balance_uncertain = link.has_been_connected
        if have_rows_changed or have_envelopes_changed:
            self._update_incoming_links()
            self._update_outgoing_links(have_envelopes_changed)
        for link in node.active_outgoing_links:
            if link.deferred_prepares:
                self._downstreams.resume_deferred_prepares(link)
        self._epoch = node.plan.epoch

    # The target's side.

    def attach_source(self, source: int, epoch: int, connection: Connection | None) -> IncomingLink | None:
        """Take the result of `Environment.connect_to_source`. Return the link, or None if the connection is closed."""
        node = self._node
        link = node.incoming_links.get(source)
        if link is not None and link.connecting_epoch == epoch:
            link.connecting_epoch = None
            if connection is None:
                self.close_incoming_link(link)
            else:
                self._start_incoming_link(link, connection)
                return link
        if connection is not None:
            connection.close()
        return None

    def close_incoming_link(self, link: IncomingLink) -> None:
        """Handle the failure of the link's connection, or of an attempt to connect."""
        node = self._node
        if link.upstreams:
            node.counters.link_failure_count += 1
            link.is_required = True
            node.report_callback()
        self._disconnect_source(link)
        delay_s = min(MAX_RECONNECT_DELAY_S, MIN_RECONNECT_DELAY_S * 2 ** min(link.failure_count, 8))
        link.failure_count += 1
        self.reconnect_times_s[link] = node.clock() + delay_s * node.generator.uniform(0.75, 1.25)

    def receive_from_source(self, link: IncomingLink, data: Buffer, offset: int, end: int, now_s: float) -> None:
        """Handle the bytes `data[offset:end]`, which must never change. Raises `LinkProtocolError`."""
        silence_s = now_s - link.receive_time_s
        if silence_s > stale_frames.MIN_SILENCE_S + link.extra_silence_s:
            stale_frames.expect_stale_frames(self._node, link, silence_s)
        if link.is_silent and silence_s < SUSPICION_TIMEOUT_S + MAX_SUSPICION_EXTENSION_S:
            self._stall_s = max(self._stall_s, min(silence_s, MAX_SUSPICION_EXTENSION_S))
        link.receive_time_s = now_s
        link.received_size += end - offset
        self._node.counters.received_bytes += end - offset
        if link.is_silent:
            link.is_silent = False
            self._handle_reachable_source(link)
        parser, table = link.parser, self._node.channel_table
        while offset < end:
            if not parser.missing_size:
                offset = frames.forward_steady_frames(table, link.source, data, offset, end)
                if offset == end:
                    break
            message, offset = parser.read_message(data, offset, end)
            if message is not None and (
                message[0] or not frames.forward_steady_frames(table, link.source, message, 0, len(message))
            ):
                self._handle_parent_message(link, message, now_s)
        if parser.missing_size:
            self.partial_links.add(link)
        elif self.partial_links:
            self.partial_links.discard(link)

    def _handle_parent_message(self, link: IncomingLink, data: bytes, now_s: float) -> None:
        if data[0] == MessageKind.CONTROL:
            message = decode_parent_message(data)
            if isinstance(message, CatchUp):
                if message.channel in link.upstreams:
                    replay_demand.handle_catch_up(self._node, link.upstreams[message.channel].channel, message)
            elif not isinstance(message, Heartbeat):
                self._upstreams.handle_message(link, message)
            else:
                link.is_probed = False
                link.extra_silence_s = SPARSE_EXTRA_SILENCE_S if message.is_sparse else 0.0
                if message.ping_time_ms is not None:
                    self._record_round_trip(link, now_s * 1000 - message.ping_time_ms)
            return
        frame = data if data[0] == MessageKind.FRAME else link.assembler.add_fragment(data)
        if frame is None:
            self.token_wait_end_s = now_s + TOKEN_WAIT_DURATION_S
            return
        upstream = link.upstreams.get(FRAME_ROUTING_HEADER.unpack_from(frame)[1])
        if upstream is None or upstream.phase is not Phase.GRANTED:
            return
        if frame is data:
            frames.receive_live_frame(self._node, upstream, frame)
        else:
            frames.receive_background_frame(self._node, upstream.channel, frame)

    def _record_round_trip(self, link: IncomingLink, round_trip_ms: float) -> None:
        """The answer to a ping waits in the queue of live frames; the lowest round trip is that of an empty queue."""
        link.min_round_trip_ms = min(link.min_round_trip_ms, round_trip_ms)
        link.delay_samples_ms.append(round_trip_ms - link.min_round_trip_ms / 2)
        del link.delay_samples_ms[:-DELAY_SAMPLE_COUNT]
        delay_ms = statistics.median(link.delay_samples_ms)
        if len(link.delay_samples_ms) == DELAY_SAMPLE_COUNT and delay_ms > link.row.hop_delay_ms:
            self._node.slow_links[link] = delay_ms
        else:
            self._node.slow_links.pop(link, None)

    def _update_incoming_links(self) -> None:
        node = self._node
        rows, links = node.plan.incoming_links, node.incoming_links
        for source in [source for source in links if source not in rows]:
            link = links.pop(source)
            self._disconnect_source(link)
            self.reconnect_times_s.pop(link, None)
        for source, row in rows.items():
            if source not in links:
                links[source] = IncomingLink(source, row)
            elif links[source].row is row:
                continue
            link = links[source]
            link.row = row
            self.close_if_unused(link)
            if link not in self.reconnect_times_s:
                self._connect_link(link)

    def close_if_unused(self, link: IncomingLink) -> None:
        if not link.row.limit_kbps and not link.upstreams and link.connection is not None:
            self._disconnect_source(link)
            self._node.report_callback()

    def _connect_link(self, link: IncomingLink) -> None:
        if link.connection is None and link.connecting_epoch is None and (link.row.limit_kbps or link.upstreams):
            link.connecting_epoch = self._node.plan.epoch or 0
            self._node.environment.connect_to_source(link.source, link.connecting_epoch)

    def _start_incoming_link(self, link: IncomingLink, connection: Connection) -> None:
        was_reachable = link.is_reachable
        link.connection, link.failure_count, link.is_silent = connection, 0, False
        link.receive_time_s = self._node.clock() + link.answer_delay_s
        self._node.pending_outboxes[link] = None
        if not was_reachable:
            self._handle_reachable_source(link)

    def _handle_reachable_source(self, link: IncomingLink) -> None:
        node = self._node
        for upstream in link.upstreams.values():
            node.mark_changed(upstream.channel)
        for channel in node.channels.values():
            if link.source in channel.parents:
                if channel.is_healthy:
                    node.mark_changed(channel)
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
        node.slow_links.pop(link, None)
        self.partial_links.discard(link)

    # The source's side.

    def can_accept_target(self, target: int, epoch: int) -> bool:
        """Return whether the node may send to `target`, whose handshake names `epoch`."""
        link = self._node.outgoing_links.get(target)
        return link is not None and (self._node.plan.epoch or 0) >= epoch and link.row.limit_kbps > 0

    def reserve_handshake_bytes(self, target: int, epoch: int, size: int) -> bool:
        """Charge `size` bytes to the link, and return True, if `can_accept_target` holds and it has the tokens."""
        if not self.can_accept_target(target, epoch):
            return False
        shaper = self._node.outgoing_links[target].shaper
        if shaper.bucket.refill_tokens(self._node.clock()) < size:
            return False
        shaper.charge_bytes(size)
        return True

    def attach_target(self, target: int, epoch: int, connection: Connection) -> OutgoingLink | None:
        """Take an authenticated connection. Return the link, or None if the connection is closed."""
        if not self.can_accept_target(target, epoch):
            connection.close()
            return None
        link = self._node.outgoing_links[target]
        self.close_outgoing_link(link)
        link.shaper.set_connection(connection)
        if link.is_balance_uncertain:
            link.shaper.bucket.tokens = min(0.0, link.shaper.bucket.refill_tokens(self._node.clock()))
            link.full_bucket_time_s = -math.inf
        link.has_been_connected, link.is_balance_uncertain = True, False
        link.receive_time_s = self._node.clock()
        return link

    def close_outgoing_link(self, link: OutgoingLink) -> None:
        for downstream in list(link.downstreams.values()):
            self._downstreams.close_downstream(downstream)
        if link.shaper.connection is not None:
            link.shaper.connection.close()
        link.reset_connection()
        self._node.active_outgoing_links.pop(link, None)

    def receive_from_target(self, link: OutgoingLink, data: Buffer, offset: int, end: int, now_s: float) -> None:
        """Handle the bytes `data[offset:end]`, which must never change. Raises `LinkProtocolError`."""
        link.receive_time_s = now_s
        if link not in self._node.active_outgoing_links:
            self._node.active_outgoing_links[link] = None
            backlog.check_backlog(self._node, link, now_s)
        while offset < end:
            if not link.parser.missing_size and data[offset] != MessageKind.CONTROL:
                raise LinkProtocolError(f"a child sent a message of kind {data[offset]}; expected a control message")
            encoded_message, offset = link.parser.read_message(data, offset, end)
            if encoded_message is not None:
                message = decode_child_message(encoded_message)
                if isinstance(message, Ping) and link.shaper.connection is not None:
                    link.shaper.connection.confirm_consumption(message.received_size)
                self._downstreams.handle_message(link, message)

    def _update_outgoing_links(self, have_envelopes_changed: bool) -> None:
        node = self._node
        rows, links = node.plan.outgoing_links, node.outgoing_links
        for target in [target for target in links if target not in rows]:
            link = links.pop(target)
            self.close_outgoing_link(link)
            link.shaper.set_rate(0)
        for target, row in rows.items():
            if target not in links:
                if target not in self._shapers:
                    self._shapers[target] = Shaper(node.clock, is_new_link=self._epoch is not None)
                links[target] = OutgoingLink(target, row, self._shapers[target])
                links[target].shaper.set_rate(row.limit_kbps)
            link = links[target]
            if link.has_been_connected and row.limit_kbps < link.row.limit_kbps:
                link.is_balance_uncertain = True
            if row is not link.row or have_envelopes_changed:
                self._downstreams.apply_row(link, row, have_envelopes_changed)

    # Both sides.

    def flush_links(self, now_s: float) -> float:
        """Write what is queued. Return the delay until the next flush, which is infinite if nothing is left."""
        delay_s = math.inf
        for link in self._node.active_outgoing_links:
            shaper = link.shaper
            if shaper.queue or shaper.has_backlog:
                link_delay_s = shaper.flush(now_s)
                if shaper.backlog_bytes:
                    self.token_wait_end_s = now_s + TOKEN_WAIT_DURATION_S
                if link_delay_s < delay_s:
                    delay_s = link_delay_s
        if self._node.pending_outboxes and not self._flush_outboxes():
            return 0.0
        return delay_s

    def _flush_outboxes(self) -> bool:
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

    def handle_own_stall(self, stall_s: float) -> None:
        """The node did not run for `stall_s`, so that time says nothing about its peers."""
        node, now_s = self._node, self._node.clock()
        self._stall_s = max(self._stall_s, min(stall_s, MAX_SUSPICION_EXTENSION_S))
        for link in node.incoming_links.values():
            if stale_frames.MIN_SILENCE_S < stall_s <= PARENT_TIMEOUT_S:
                stale_frames.expect_stale_frames(node, link, now_s - link.receive_time_s)
            link.receive_time_s = max(link.receive_time_s, min(now_s, link.receive_time_s + stall_s))
            if stall_s > PARENT_TIMEOUT_S and link.upstreams:  # What waits in the socket is stale.
                for upstream in link.upstreams.values():
                    upstream.channel.loss_time_s = now_s - stall_s
                self._disconnect_source(link)
                self._connect_link(link)
        for outgoing_link in node.active_outgoing_links:
            outgoing_link.receive_time_s = min(now_s, outgoing_link.receive_time_s + stall_s)

    def check_links(self, now_s: float) -> bool:
        """Send heartbeats and detect silence. Return whether any link requires another check."""
        node = self._node
        self._stall_s *= 0.5 ** (CHECK_INTERVAL_S / STALL_HALF_LIFE_S)
        suspicion_time_s = now_s - SUSPICION_TIMEOUT_S - self._stall_s
        is_check_required = False
        for link in node.incoming_links.values():
            if link.upstreams or link.is_silent or link.is_probed:
                is_check_required = True
                is_silent = link.receive_time_s + link.extra_silence_s < suspicion_time_s
                if is_silent or link.ping_time_s <= now_s:
                    self._check_incoming_link(link, now_s, is_silent)
        for outgoing_link in list(node.active_outgoing_links):
            self._check_outgoing_link(outgoing_link, now_s)
        return is_check_required or bool(node.active_outgoing_links)

    def _check_incoming_link(self, link: IncomingLink, now_s: float, is_silent: bool) -> None:
        node = self._node
        if is_silent and not link.is_silent:
            link.is_silent = link.is_required = True
            link.ping_time_s = now_s
            node.counters.suspicion_count += 1
            node.report_callback()
            for upstream in link.upstreams.values():
                node.mark_changed(upstream.channel)
        if link.connection is None:
            return
        silence_s = now_s - link.receive_time_s - link.extra_silence_s
        if silence_s > PARENT_TIMEOUT_S or len(link.outbox) > MAX_OUTBOX_BYTES:
            self.close_incoming_link(link)
        elif link.ping_time_s <= now_s:
            link.ping_time_s = now_s + PING_INTERVAL_S * node.generator.uniform(0.8, 1.0)
            node.send_to_parent(link, Ping(int(now_s * 1000), link.received_size))

    def _check_outgoing_link(self, link: OutgoingLink, now_s: float) -> None:
        shaper = link.shaper
        is_drained = not (shaper.queue or shaper.backlog_bytes)
        if is_drained and not link.downstreams and not link.deferred_prepares:
            del self._node.active_outgoing_links[link]
        elif link.receive_time_s < now_s - CHILD_TIMEOUT_S or (
            shaper.backlog_bytes > shaper.bucket.rate * MAX_BACKLOG_DURATION_S + MAX_FRAME_MESSAGE_SIZE
        ):
            self._node.counters.link_failure_count += 1
            self.close_outgoing_link(link)
        else:
            backlog.check_backlog(self._node, link, now_s)
            if link.heartbeats.is_heartbeat_due(now_s, shaper.sent_bytes) and shaper.connection is not None:
                self._node.send_to_child(link, Heartbeat(link.heartbeats.is_sparse))
                link.heartbeats.ignore_bytes(shaper.connection.compute_wire_size(len(shaper.queue[-1])))
