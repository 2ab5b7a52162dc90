"""A catch-up at the rate of each link. See journal/bugs/Q1-full-link-delays-all-viewers.md.

The origin sends a backlog as fast as the widest path to a viewer allows. Meanwhile every subscription has a
`PacedQueue`, which gets the channel's mean rate and the tokens that the link's other channels do not need. So frames
wait only before a slower link, and delay nothing else. A *pacing notice* tells the child of that wait, because an edge
would take it for a fault.
"""

import math
from collections.abc import Sequence

from relaytree.model.admission import add_load
from relaytree.model.sizing import KBIT_PER_BYTE, RATE_MARGIN, compute_burst_kbit
from relaytree.node.core.buffers.paced_queue import PacedQueue, PacingState
from relaytree.node.core.forwarding import replays
from relaytree.node.core.forwarding.pacing import (
    compute_burst_bytes,
    update_request_kbps,
)
from relaytree.node.core.links.shaper import LIVE_FRAGMENT_DURATION_S, SPARE_BYTES
from relaytree.node.core.state import Channel, Downstream, NodeState, OutgoingLink
from relaytree.node.core.wire import (
    MessageKind,
    PacingNotice,
    ReplayLimit,
    encode_message,
    is_end_of_frame,
)
from relaytree.node.interface import Buffer
from relaytree.node.timing import (
    CHECK_INTERVAL_S,
    HEARTBEAT_INTERVAL_S,
    KEEPALIVE_INTERVAL_S,
    MAX_LATE_DURATION_S,
    PARENT_TIMEOUT_S,
    RECOVERY_BOUND_S,
)

# A shorter wait is not announced, and neither is a smaller change of an announced one.
_MIN_ANNOUNCED_WAIT_MS, _WAIT_TOLERANCE_MS = 1000 * CHECK_INTERVAL_S, 20


def start_pacing(
    node: NodeState, downstream: Downstream, backlog: Sequence[Buffer] = (), has_takeover: bool = False
) -> None:
    """Give a granted subscription its queue if the channel is in a catch-up, or the child lacks `backlog`."""
    channel, now_s = downstream.channel, node.clock()
    if downstream.paced_queue is None and (backlog or _is_catching_up(node, channel)):
        queue = PacedQueue(now_s, (downstream.next_sequence or 0, downstream.next_offset))
        queue.has_takeover = has_takeover
        downstream.paced_queue = downstream.link.paced_queues[downstream] = queue
        node.holding_links[downstream.link] = None
        replays.update_queues(node, channel)
        for frame in backlog:
            age_ms = 1000 * now_s - channel.clocks.read_ingest_time_us(frame) / 1000
            queue.new_messages.append(frame)
            queue.collect_messages(max(0, int(age_ms - channel.delay_ms)), now_s)


def collect_messages(channel: Channel, now_s: float) -> None:
    """Must precede a change of `channel.pacing_state`, which does not apply to the earlier messages."""
    for downstream in channel.children.downstreams.values():
        if downstream.paced_queue is not None:
            downstream.paced_queue.collect_messages(channel.pacing_state.wait_ms, now_s)


def record_takeover(node: NodeState, channel: Channel, is_takeover: bool) -> None:
    """Call this after each poll. `has_takeover` lasts until the node has caught up."""
    channel.catch_up.set_takeover(is_takeover or (channel.catch_up.has_takeover and _is_catching_up(node, channel)))
    for downstream in channel.children.downstreams.values() if is_takeover else ():
        if downstream.paced_queue is not None:
            downstream.paced_queue.has_takeover = True


def update_link_poll(node: NodeState, downstream: Downstream) -> None:
    poll, queue = node.spare_polls.get(downstream.channel), downstream.paced_queue
    if queue is not None or poll is not None:
        is_speculative = poll is not None and poll.is_speculative and not (queue is not None and queue.requested_kbps)
        downstream.link.set_poll(downstream.channel.index, _get_requested_kbps(node, downstream), is_speculative)
    else:
        downstream.link.remove_poll(downstream.channel.index)


def release_messages(node: NodeState, link: OutgoingLink, now_s: float) -> float:
    """Pass on what the link can carry. Return the delay until the next call, which is infinite if nothing waits."""
    other_load = link.load
    for downstream, queue in link.paced_queues.items():
        descriptor = node.plan.get_descriptor(downstream.channel.index)
        queue.bucket.set_rate(now_s, descriptor.mean_kbps * RATE_MARGIN * 125, compute_burst_bytes(descriptor))
        queue.collect_messages(downstream.channel.pacing_state.wait_ms, now_s)
        other_load = add_load(other_load, downstream.load, -1)
    spare_bytes = 0.0
    if not link.is_lagging(now_s):
        spare_bytes = link.shaper.compute_spare_bytes(compute_burst_kbit(other_load) / KBIT_PER_BYTE, now_s)
        spare_bytes -= link.deferred_frames.size_bytes
    # The shortest queue is first, so that a long backlog does not prolong the small excess of another channel.
    for downstream, queue in sorted(link.paced_queues.items(), key=lambda item: item[1].size_bytes):
        spare_bytes = _release_queue(node, downstream, queue, spare_bytes, now_s)
    return LIVE_FRAGMENT_DURATION_S if any(queue.messages for queue in link.paced_queues.values()) else math.inf


def check_queues(node: NodeState, link: OutgoingLink, now_s: float) -> None:
    """Update the requests for rate, abandon the backlogs that the link cannot carry, and remove unused queues."""
    waiting_count = sum(queue.get_wait_s(now_s) > CHECK_INTERVAL_S for queue in link.paced_queues.values())
    spare_kbps = (link.shaper.rate_kbps - RATE_MARGIN * link.load[0]) / max(waiting_count, 1)
    for downstream, queue in list(link.paced_queues.items()):
        if queue.get_wait_s(now_s) > CHECK_INTERVAL_S:
            descriptor = node.plan.get_descriptor(downstream.channel.index)
            provided_kbps = math.inf if now_s < queue.empty_time_s + PARENT_TIMEOUT_S else spare_kbps
            queue.requested_kbps = update_request_kbps(
                queue.requested_kbps, queue.size_bytes, descriptor, provided_kbps
            )
            if _check_timeout(node, downstream, queue, now_s):
                _abandon_backlog(node, downstream, queue, now_s)
        else:
            queue.requested_kbps = 0
            queue.empty_time_s = queue.timely_time_s = now_s
        is_used = queue.messages or queue.new_messages or queue.announced_state.is_delayed
        if not (is_used or _is_catching_up(node, downstream.channel)):
            del link.paced_queues[downstream]
            downstream.paced_queue = None
            replays.update_queues(node, downstream.channel)
        update_link_poll(node, downstream)


def _is_catching_up(node: NodeState, channel: Channel) -> bool:
    poll = node.spare_polls.get(channel)
    return channel.pacing_state.is_delayed or (poll is not None and poll.requested_kbps > 0)


def _get_requested_kbps(node: NodeState, downstream: Downstream) -> int:
    poll, queue = node.spare_polls.get(downstream.channel), downstream.paced_queue
    return max(0 if poll is None else poll.requested_kbps, 0 if queue is None else queue.requested_kbps)


def _release_queue(
    node: NodeState, downstream: Downstream, queue: PacedQueue, spare_bytes: float, now_s: float
) -> float:
    """Return the rest of `spare_bytes`. They are used first, so that the queue's bucket fills for the next keyframe."""
    bucket = queue.bucket
    min_fragment_size = min(SPARE_BYTES, math.ceil(bucket.rate * HEARTBEAT_INTERVAL_S))
    while queue.messages:
        max_size = int(max(spare_bytes, 0.0) + max(bucket.tokens, 0.0))
        if max_size < min(queue.get_next_size(), min_fragment_size):
            return spare_bytes
        _send_notice(node, downstream, queue, now_s)
        message = queue.pop_message(max_size)
        downstream.output_queue.append(message)
        if message[0] != MessageKind.CONTROL:
            bucket.tokens -= max(0.0, len(message) - max(spare_bytes, 0.0))
            queue.progress_time_s = now_s if is_end_of_frame(message) else queue.progress_time_s
        spare_bytes -= len(message)
    _send_notice(node, downstream, queue, now_s)
    return spare_bytes


def _compute_state(node: NodeState, downstream: Downstream, queue: PacedQueue, now_s: float) -> PacingState:
    """Return the state for the next message. The lag includes a burst that has only begun to wait."""
    earlier_state, own_wait_ms = downstream.channel.pacing_state, 1000 * queue.get_wait_s(now_s)
    wait_ms = own_wait_ms + (queue.messages[0].earlier_wait_ms if queue.messages else earlier_state.wait_ms)
    backlog_ms = 1000 * (queue.size_bytes - queue.bucket.capacity) / queue.bucket.rate
    lag_ms = earlier_state.lag_ms + max(own_wait_ms, backlog_ms)
    if max(wait_ms, lag_ms) < _MIN_ANNOUNCED_WAIT_MS:
        wait_ms = lag_ms = 0
    return PacingState(int(wait_ms), int(lag_ms), _get_requested_kbps(node, downstream))


def _send_notice(node: NodeState, downstream: Downstream, queue: PacedQueue, now_s: float) -> None:
    """Send a pacing notice if one is due. During a long frame, it replaces the keepalives that wait behind that."""
    state, old_state = _compute_state(node, downstream, queue, now_s), queue.announced_state
    if not (state.is_delayed or old_state.is_delayed):
        return
    change_ms = max(abs(state.wait_ms - old_state.wait_ms), state.lag_ms - old_state.lag_ms)
    has_changed = change_ms > _WAIT_TOLERANCE_MS or state.requested_kbps != old_state.requested_kbps
    is_repeat_due = bool(queue.messages) and now_s >= queue.announcement_time_s + HEARTBEAT_INTERVAL_S
    if has_changed or is_repeat_due or not state.is_delayed:
        queue.announced_state, queue.announcement_time_s = state, now_s
        if is_idle := bool(queue.messages) and now_s >= queue.progress_time_s + KEEPALIVE_INTERVAL_S:
            queue.progress_time_s = now_s
        downstream.output_queue.append(encode_message(PacingNotice(downstream.channel.index, *state, is_idle)))


def _check_timeout(node: NodeState, downstream: Downstream, queue: PacedQueue, now_s: float) -> bool:
    """Return whether the streams behind the backlog have ended, so that it only keeps new viewers out."""
    channel, wait_s = downstream.channel, queue.get_wait_s(now_s)
    bound_s = node.plan.directory.channels[channel.index].delay_bound_ms / 1000
    if wait_s + (queue.messages[0].earlier_wait_ms + downstream.notified_delay_ms) / 1000 < bound_s:
        queue.timely_time_s = now_s
    # A path is also slow after an ancestor has abandoned the rest of the backlog.
    return now_s > queue.timely_time_s + MAX_LATE_DURATION_S or (wait_s >= bound_s and channel.is_path_slow(now_s))


def _abandon_backlog(node: NodeState, downstream: Downstream, queue: PacedQueue, now_s: float) -> None:
    """The path is announced as slow, so the streams below get `end` instead of a gap."""
    channel = downstream.channel
    queue.clear_messages()
    downstream.slow_path_end_s = now_s + RECOVERY_BOUND_S
    channel.children.require_notice()
    node.mark_changed(channel)
    node.send_to_child(downstream.link, ReplayLimit(channel.index, channel.buffer.last_sequence + 1))
