"""The links to children: following the plan, accepting, flushing, heartbeats and failure detection."""

import math
from array import array
from collections.abc import Iterable

from relaytree.node.core.buffers.send_queue import BUFFER_COUNT, QUEUE, SENT_SIZE, SHAPER_ADDRESS, WRITE_FIELD_COUNT
from relaytree.node.core.forwarding import overdrafts, paced_subscriptions, rate_requests, replays
from relaytree.node.core.links.flush_kernels import finish_writes, start_writes
from relaytree.node.core.links.heartbeats import MAX_SPARSE_PAUSE_S, SPARSE_DUE_PAUSE_S
from relaytree.node.core.links.shaper import TOKEN_WAIT_DURATION_S, Connection, Shaper
from relaytree.node.core.links.warm_up import PADDING_INTERVAL_S, WarmUp, create_warm_up
from relaytree.node.core.state import NodeState, OutgoingLink
from relaytree.node.core.subscriptions.downstream import DownstreamManager
from relaytree.node.core.wire import (
    MAX_FRAME_MESSAGE_SIZE,
    LinkProtocolError,
    MessageKind,
    Ping,
    decode_child_message,
)
from relaytree.node.interface import Buffer
from relaytree.node.timing import (
    CHECK_INTERVAL_S,
    CHILD_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    SPARSE_PING_DELAY_S,
    SUSPICION_TIMEOUT_S,
    UNPLANNED_CHILD_TIMEOUT_S,
)

# Less than a suspicion, a verdict and a release take together.
_MAX_READ_AGE_S = 2 * SUSPICION_TIMEOUT_S


class OutgoingLinkManager:
    def __init__(self, node: NodeState, downstreams: DownstreamManager) -> None:
        self._node, self._downstreams = node, downstreams
        self.token_wait_end_s = 0.0  # Until this time, a frame probably waits for the tokens of a link.
        self.busy_links: dict[OutgoingLink, None] = {}  # Those that the latest check has not found settled.
        self._epoch: int | None = None  # Until `handle_epoch` returns, the previous one.
        # The bucket of a deleted link is kept, so that deleting and adding a link gives no second burst.
        self._shapers: dict[int, Shaper] = {}
        self._warm_ups: dict[OutgoingLink, WarmUp | None] = {}  # None: the next flush decides whether it needs one.
        self._index_active_links()

    def handle_epoch(self, have_rows_changed: bool, have_envelopes_changed: bool) -> None:
        node = self._node
        if node.plan.epoch != (self._epoch or 0) + 1:  # A skipped epoch may have lowered any limit.
            for link in node.outgoing_links.values():
                link.is_balance_uncertain = link.has_been_connected
        if have_rows_changed or have_envelopes_changed:
            self._update_links(have_envelopes_changed)
        for link in node.active_outgoing_links:
            if link.deferred_prepares:
                self._downstreams.resume_deferred_prepares(link)
        self._epoch = node.plan.epoch

    def can_accept_target(self, target: int, epoch: int) -> bool:
        """Return whether the node may send to `target`, whose handshake names `epoch`."""
        link = self._node.outgoing_links.get(target)
        return not self._node.await_epoch(epoch) and link is not None and link.row.limit_kbps > 0

    def reserve_handshake_bytes(self, target: int, epoch: int, size: int) -> float:
        """Charge `size` bytes to the link and return 0, or return how long that takes without another epoch."""
        if not self.can_accept_target(target, epoch):
            return math.inf
        shaper = self._node.outgoing_links[target].shaper
        if shaper.bucket.refill_tokens(self._node.clock()) < size:
            return shaper.bucket.compute_wait_s(size)
        shaper.charge_bytes(size)
        return 0.0

    def attach_target(self, target: int, epoch: int, connection: Connection) -> OutgoingLink | None:
        """Take an authenticated connection. Return the link, or None if the connection is closed."""
        if not self.can_accept_target(target, epoch):
            connection.close()
            return None
        link = self._node.outgoing_links[target]
        self.close_link(link)
        link.shaper.set_connection(connection)
        if link.is_balance_uncertain:
            link.shaper.bucket.tokens = min(0.0, link.shaper.bucket.refill_tokens(self._node.clock()))
        link.has_been_connected, link.is_balance_uncertain = True, False
        link.receive_time_s, self._warm_ups[link] = self._node.clock(), None
        return link

    def close_link(self, link: OutgoingLink) -> None:
        for downstream in list(link.downstreams.values()):
            self._downstreams.close_downstream(downstream)
        if link.shaper.connection is not None:
            link.shaper.connection.close()
        link.reset_connection()
        if link in self._node.active_outgoing_links:
            self._deactivate_link(link)

    def delete_links(self, targets: Iterable[int]) -> None:
        for target in targets:
            link = self._node.outgoing_links.pop(target)
            self.close_link(link)
            link.shaper.set_rate(0)
            self._node.deleted_link_sent_bytes += link.shaper.sent_bytes

    def receive_from_target(self, link: OutgoingLink, data: Buffer, offset: int, end: int, now_s: float) -> None:
        """Handle the bytes `data[offset:end]`, which must never change. Raises `LinkProtocolError`."""
        link.receive_time_s = now_s + SPARSE_PING_DELAY_S if link.heartbeats.is_sparse else now_s
        if link not in self._node.active_outgoing_links:
            self._activate_link(link, now_s)
        start_cpu_time_s, downstream_count = self._node.read_cpu_time_s(), len(link.downstreams)
        while offset < end:
            if not link.parser.missing_size and data[offset] != MessageKind.CONTROL:
                raise LinkProtocolError(f"a child sent a message of kind {data[offset]}; expected a control message")
            encoded_message, offset = link.parser.read_message(data, offset, end)
            if encoded_message is not None:
                message = decode_child_message(encoded_message)
                if not isinstance(message, Ping):
                    self._node.checks.request_check(now_s)
                elif link.shaper.connection is not None:
                    link.shaper.connection.confirm_consumption(message.received_size)
                self._downstreams.handle_message(link, message)
        if len(link.downstreams) > downstream_count:
            self._warm_ups[link] = None
        self._node.subscription_cpu_time_s += self._node.read_cpu_time_s() - start_cpu_time_s

    def _activate_link(self, link: OutgoingLink, now_s: float) -> None:
        self._node.active_outgoing_links[link] = None
        self._index_active_links()
        self._node.checks.request_check(now_s)

    def _deactivate_link(self, link: OutgoingLink) -> None:
        del self._node.active_outgoing_links[link]
        self._index_active_links()

    def _index_active_links(self) -> None:
        """Create the arguments of the compiled flush."""
        self._links_by_address = {link.shaper.address: link for link in self._node.active_outgoing_links}
        self._shaper_addresses = array("q", self._links_by_address)
        self._rows = self._shaper_addresses[:]

    def _update_links(self, have_envelopes_changed: bool) -> None:
        node = self._node
        rows, links = node.plan.outgoing_links, node.outgoing_links
        self.delete_links([target for target in links if target not in rows])
        for target, row in rows.items():
            if target not in links:
                if target not in self._shapers:
                    queue = node.channel_table.ranges.create_queue()
                    self._shapers[target] = Shaper(node.clock, queue, is_new_link=self._epoch is not None)
                links[target] = OutgoingLink(target, row, self._shapers[target])
                links[target].shaper.set_rate(row.limit_kbps)
                links[target].shaper.heartbeat_time_s = 0.0
            link = links[target]
            if link.has_been_connected and row.limit_kbps < link.row.limit_kbps:
                link.is_balance_uncertain = True
            if row.limit_kbps > link.row.limit_kbps:
                self._warm_ups.setdefault(link)
            if row is not link.row or have_envelopes_changed:
                self._downstreams.apply_row(link, row)

    def flush_links(self, now_s: float, read_time_s: float) -> float:
        """Write what is queued. Return the delay until the next flush, which is infinite if nothing is left.

        `read_time_s` is when the connections were read. After a pause since then, they must be read again first,
        because a link that its target has closed may have lost its reservation.
        """
        node, table = self._node, self._node.channel_table.ranges
        delay_s = self._release_held_frames(now_s) if node.holding_links else math.inf
        if self._warm_ups:
            delay_s = min(delay_s, self._queue_padding(now_s))
        links, rows, writes = self._links_by_address, self._rows, self._rows * WRITE_FIELD_COUNT
        end, row_count = start_writes(self._shaper_addresses, table.queues, now_s, writes, rows)
        buffers: list[Buffer] = []
        idle_rows = []
        for row in rows[:row_count]:
            link = links[writes[row + SHAPER_ADDRESS]]
            shaper = link.shaper
            # The child measures its lag by them, so requested frames without one would look like a queue.
            if shaper.heartbeat_time_s <= now_s and (shaper.queue or not shaper.backlog_bytes):
                shaper.queue.prepend(node.create_heartbeat(link))
            if (write := shaper.start_flush(now_s)) is not None:
                writes[row + BUFFER_COUNT], writes[row + QUEUE] = len(write[0]), write[1]
                buffers += write[0]
            else:
                idle_rows.append(row)
                delay_s = min(delay_s, shaper.compute_flush_delay_s(now_s))
                if shaper.backlog_bytes:
                    self.token_wait_end_s = now_s + TOKEN_WAIT_DURATION_S
        del writes[end:]
        while idle_rows:
            del writes[(row := idle_rows.pop()) : row + WRITE_FIELD_COUNT]
        if writes:
            node.environment.send_writes(writes, buffers, read_time_s + _MAX_READ_AGE_S)
            for row in rows[: finish_writes(table.queues, node.clock(), writes, rows)]:
                shaper = links[writes[row + SHAPER_ADDRESS]].shaper
                delay_s = min(delay_s, shaper.finish_flush(writes[row + SENT_SIZE], now_s))
                if shaper.backlog_bytes:
                    self.token_wait_end_s = now_s + TOKEN_WAIT_DURATION_S
        if table.buffers:
            table.release_buffers()
        return delay_s

    def _queue_padding(self, now_s: float) -> float:
        """Return the delay until the next call."""
        warm_ups, self._warm_ups = self._warm_ups, {}
        for link, previous in warm_ups.items():
            warm_up = previous or create_warm_up(link.shaper, bool(link.downstreams), now_s)
            if warm_up is not None and link.row.limit_kbps and warm_up.queue_padding(now_s):
                self._warm_ups[link] = warm_up
                if link.shaper.queue and link not in self._node.active_outgoing_links:
                    link.receive_time_s = now_s  # The target of an idle link sends no pings.
                    self._activate_link(link, now_s)
        return PADDING_INTERVAL_S if self._warm_ups else math.inf

    def _release_held_frames(self, now_s: float) -> float:
        """Return the delay until the next call."""
        node, delay_s = self._node, math.inf
        for link in list(node.holding_links):
            has_deferrals = link.deferred_frames.deferrals or link.deferred_frames.size_bytes
            if not (link.paced_queues or link.overdrafts or has_deferrals):
                del node.holding_links[link]
            elif link in node.active_outgoing_links:
                if link.paced_queues:
                    delay_s = min(delay_s, paced_subscriptions.release_messages(node, link, now_s))
                if link.overdrafts:
                    delay_s = min(delay_s, overdrafts.release_messages(node, link, now_s))
                if link.deferred_frames.deferrals or link.deferred_frames.size_bytes:
                    delay_s = min(delay_s, replays.release_live_frames(node, link, now_s))
        return delay_s

    def handle_own_stall(self, stall_s: float) -> None:
        now_s = self._node.clock()
        for link in self._node.active_outgoing_links:
            link.receive_time_s = max(link.receive_time_s, min(now_s, link.receive_time_s + stall_s))

    def check_links(self, now_s: float) -> float:
        """Send heartbeats, detect silence and request rate for backlogs. Return the deadline of the next call."""
        node, deadline_s = self._node, math.inf
        previous_links, self.busy_links = self.busy_links, {}
        is_busy, min_write_time_s, write_time_s = node.is_busy(now_s), now_s - SPARSE_DUE_PAUSE_S, math.inf
        min_receive_time_s = (
            now_s + MAX_SPARSE_PAUSE_S - UNPLANNED_CHILD_TIMEOUT_S
        )  # No timeout precedes the next call.
        for link in list(node.active_outgoing_links):
            heartbeats, time_s = link.heartbeats, link.shaper.write_time_s
            is_timely = (
                time_s > min_write_time_s
                and now_s < heartbeats.window_end_s
                and link.receive_time_s > min_receive_time_s
            )
            is_unchanged = (
                is_timely and heartbeats.is_sparse and link.downstreams and not (is_busy or link.paced_queues)
            )
            if is_unchanged and rate_requests.is_link_settled(link, now_s):
                write_time_s = time_s if time_s < write_time_s else write_time_s
            else:
                deadline_s = min(deadline_s, self._check_link(link, link in previous_links, is_busy, now_s))
        return now_s if self.busy_links else min(deadline_s, write_time_s + MAX_SPARSE_PAUSE_S)

    def _check_link(self, link: OutgoingLink, was_busy: bool, is_node_busy: bool, now_s: float) -> float:
        node, shaper = self._node, link.shaper
        timeout_s = CHILD_TIMEOUT_S if link.row.limit_kbps else UNPLANNED_CHILD_TIMEOUT_S
        if not (
            link.downstreams or shaper.queue or shaper.backlog_bytes or link.deferred_prepares or link.frame_searches
        ):
            self._deactivate_link(link)
            link.withdraw_rate_request()
            return math.inf
        max_backlog_bytes = shaper.bucket.rate * CHILD_TIMEOUT_S + MAX_FRAME_MESSAGE_SIZE
        if link.receive_time_s + timeout_s < now_s or shaper.backlog_bytes > max_backlog_bytes:
            node.counters.link_failure_count += 1
            self.close_link(link)
            return math.inf
        if link.paced_queues or not rate_requests.is_link_settled(link, now_s):
            if not was_busy:
                shaper.empty_time_s, shaper.replay_start = now_s - CHECK_INTERVAL_S, None
            self.busy_links[link] = None
            if link.paced_queues:
                paced_subscriptions.check_queues(node, link, now_s)
            rate_requests.check_backlog(node, link, now_s)
        if now_s >= link.heartbeats.window_end_s:
            channels = node.plan.directory.channels
            link.heartbeats.start_window(shaper, (channels[index].fps for index in link.downstreams), now_s)
        is_notice_due = is_node_busy and shaper.heartbeat_time_s > now_s + HEARTBEAT_INTERVAL_S
        if (link.heartbeats.is_heartbeat_due(shaper, now_s) or is_notice_due) and shaper.connection is not None:
            shaper.queue.append(node.create_heartbeat(link))
        return min(link.receive_time_s + timeout_s, link.heartbeats.deadline_s)
