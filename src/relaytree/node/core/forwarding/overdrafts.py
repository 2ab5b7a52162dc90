"""The frames of a subscription that a transfer has admitted above its link's limit; see `planning.moves.transfers`.

Until an epoch raises that limit, they enter the link's queue only as far as it stays within the planned queue delay.
So they make no other channel late, and do not block the answers and watermarks that the rest of the transfer requires.
"""

import math

from relaytree.model.admission import can_admit_load
from relaytree.model.sizing import KBIT_PER_BYTE, REPLAY_DURATION_S
from relaytree.node.core.forwarding import replays
from relaytree.node.core.links.shaper import MAX_TOKEN_WAIT_S
from relaytree.node.core.state import NodeState, OutgoingLink
from relaytree.node.timing import RECOVERY_BOUND_S


def release_messages(node: NodeState, link: OutgoingLink, now_s: float) -> float:
    """Pass on what the link can carry. Return the delay until the next call, which is infinite if nothing waits."""
    shaper, is_raised = link.shaper, can_admit_load(link.row, link.load)
    room_bytes = shaper.compute_spare_bytes(0.0, now_s) + shaper.bucket.rate * link.row.queue_delay_ms / 1000
    for index, overdraft in list(link.overdrafts.items()):
        downstream, messages = link.downstreams[index], overdraft.messages
        channel = downstream.channel
        while messages and (is_raised or len(messages[0]) <= room_bytes):
            room_bytes -= len(messages[0])
            shaper.queue.append(messages.pop(0))
        if is_raised:
            del link.overdrafts[index]
            replays.update_queues(node, channel)
        elif sum(map(len, messages[1:])) * KBIT_PER_BYTE > REPLAY_DURATION_S * downstream.load[0]:
            messages.clear()  # No planner has raised the limit, and the streams below have ended.
            node.note_slow_path(channel)
        elif messages and channel.watermark > overdraft.notified_watermark:
            overdraft.notified_watermark = channel.watermark
            channel.children.require_notice()
            node.mark_changed(channel)
    shaper.burst_end_s = max(shaper.burst_end_s, now_s + RECOVERY_BOUND_S)  # No fault has caused this backlog.
    return MAX_TOKEN_WAIT_S if any(overdraft.messages for overdraft in link.overdrafts.values()) else math.inf
