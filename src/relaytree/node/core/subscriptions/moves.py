"""When a child changes from a working parent to another. See journal/moves-by-acknowledgement.md.

From its grant on, the new subscription is a *standby*: the node holds its messages, and forwards those of the old
parent. So neither a viewer nor a child depends on the new path, or sees a hole, before the move is complete.

phase      ends when
PREPARING  the new parent has admitted the channel, and receives it
READY      the link's window has room, so a link's load at most doubles in each round, as TCP's rate does
PENDING    the new parent grants the frames above a sequence number
STANDBY    the old parent has delivered that number and the new path has kept up, or the move is abandoned
"""

import math
from enum import Enum, auto

from relaytree.node import timing
from relaytree.node.core.buffers.ranges import OPEN_END
from relaytree.node.core.links.measured_capacity import INITIAL_PROBE_SHARE
from relaytree.node.core.state import MIN_UNPLANNED_DELAY_MS, IncomingLink, NodeState, Phase, Upstream
from relaytree.node.core.subscriptions.missing_frames import is_frame_missing
from relaytree.node.core.subscriptions.revocation import check_path_delay
from relaytree.node.core.wire import (
    FRAME_ROUTING_HEADER,
    Keepalive,
    PathNotice,
    RequestKind,
    StreamMessage,
    is_end_of_frame,
)

_INITIAL_WINDOW_KBIT = 10 * 1448 * 8 / 1000  # RFC 6928.
_MAX_DOUBLING_COUNT = 20
_STANDBY_ROUND_TRIP_COUNT = 4
_MAX_PATH_ROUND_TRIP_S = 0.3  # The moves of one tree's levels follow each other, so a longer one would add up.


class Decision(Enum):
    WAIT = auto()
    COMPLETE = auto()
    ABANDON = auto()


def reserve_window(node: NodeState, upstream: Upstream, now_s: float) -> bool:
    """Return whether a move may add its load to its link now, and count that load if so."""
    link = upstream.link
    if link.move_window_time_s != now_s:
        link.move_window_time_s, link.move_window_kbps = now_s, _compute_window_kbps(link, now_s)
    if (link.move_window_kbps <= 0 or _exceeds_probe_share(upstream, now_s)) and not _is_urgent(node, upstream, now_s):
        return False
    link.move_window_kbps -= upstream.rate_kbps
    return True


def hold_message(upstream: Upstream, message: bytes | StreamMessage) -> None:
    """Keep a frame, a fragment or a control message of a standby, and record how far its path has delivered."""
    assert upstream.standby is not None
    upstream.standby.messages.append(message)
    if isinstance(message, Keepalive | PathNotice):
        watermark, sequence = message.watermark, message.last_sequence
    elif isinstance(message, bytes) and is_end_of_frame(message):
        _, _, watermark, _, _, sequence = FRAME_ROUTING_HEADER.unpack_from(message)
    else:
        return
    if isinstance(message, PathNotice):
        upstream.notified_state = message.state
        upstream.update_path_state()
    upstream.watermark = max(upstream.watermark, watermark)
    upstream.last_sequence = max(upstream.last_sequence, sequence)


def decide_move(node: NodeState, upstream: Upstream, now_s: float) -> Decision:
    """Return what becomes of the standby `upstream`."""
    channel, capacity, old = upstream.channel, upstream.link.capacity, upstream.channel.route.active
    if not upstream.is_healthy:
        return Decision.ABANDON
    if old is None or not old.is_healthy:
        return Decision.COMPLETE
    has_kept_up = _check_progress(upstream, old, now_s)
    if now_s < upstream.admission_time_s:
        return Decision.ABANDON if capacity.is_short or capacity.is_lagging else Decision.WAIT
    lead_count = upstream.last_sequence - channel.buffer.last_sequence
    lead_s = (lead_count - 1) / node.plan.directory.channels[channel.index].fps
    is_old_path_late = lead_s > max(0.0, old.delay_ms - upstream.delay_ms) / 1000 + timing.MAX_LAG_S
    if channel.buffer.last_sequence >= upstream.grant_sequence:
        if has_kept_up or is_old_path_late or _is_urgent(node, upstream, now_s):
            return Decision.COMPLETE
    elif is_frame_missing(channel, OPEN_END) or (is_old_path_late and channel.is_path_slow(now_s)):
        return Decision.COMPLETE  # The old path has a fault, so the new parent replays the frames in between.
    timeout_s = _compute_standby_duration_s(upstream) + abs(old.delay_ms - upstream.delay_ms) / 1000
    is_overdue = now_s >= upstream.grant_time_s + timeout_s + timing.RECOVERY_BOUND_S
    return Decision.ABANDON if is_overdue or capacity.is_overloaded else Decision.WAIT


def _check_progress(upstream: Upstream, old: Upstream, now_s: float) -> bool:
    """Return whether the new path has delivered the old one's frames in time for the whole standby duration."""
    standby = upstream.standby
    assert standby is not None
    queue_delay_ms = max(upstream.link.row.queue_delay_ms, MIN_UNPLANNED_DELAY_MS)
    if upstream.last_sequence >= standby.checkpoint_sequence:
        if standby.checkpoint_time_s >= standby.timely_start_s + _compute_standby_duration_s(upstream):
            return True
        standby.checkpoint_sequence, standby.checkpoint_time_s = upstream.channel.buffer.last_sequence, now_s
    elif now_s > standby.checkpoint_time_s + (max(0.0, upstream.delay_ms - old.delay_ms) + queue_delay_ms) / 1000:
        standby.timely_start_s = now_s
    if upstream.link.capacity.is_lagging:
        standby.timely_start_s = now_s
    return False


def _is_urgent(node: NodeState, upstream: Upstream, now_s: float) -> bool:
    """Return whether the old path is impaired, or the new one gets its rate only when the old one has ended."""
    channel = upstream.channel
    if channel.index in node.plan.transferred_channels:
        return True
    is_late = check_path_delay(node, channel, channel.excess_delay_ms) is not None
    return is_late or channel.is_path_slow(now_s) or is_frame_missing(channel, OPEN_END)


def _exceeds_probe_share(upstream: Upstream, now_s: float) -> bool:
    """Return whether the move must wait for another, because together they far exceed a measured capacity."""
    if (capacity_kbps := upstream.link.capacity.measured.get_kbps(now_s)) == math.inf:
        return False
    others = [other for other in upstream.link.upstreams.values() if other.is_subscribed]
    load_kbps = upstream.rate_kbps + sum(other.rate_kbps for other in others)
    is_probing = any(other.phase is not Phase.GRANTED for other in others)
    return is_probing and load_kbps > (1 + INITIAL_PROBE_SHARE) * capacity_kbps


def _get_round_trip_s(link: IncomingLink) -> float:
    return min(link.min_round_trip_ms, 2 * link.row.fixed_delay_ms) / 1000


def _compute_standby_duration_s(upstream: Upstream) -> float:
    """The round trip of the whole path counts, because a link further up may be in slow start too."""
    path_round_trip_s = min(2 * upstream.delay_ms / 1000, _MAX_PATH_ROUND_TRIP_S)
    return max(path_round_trip_s, _STANDBY_ROUND_TRIP_COUNT * _get_round_trip_s(upstream.link))


def _compute_window_kbps(link: IncomingLink, now_s: float) -> float:
    """Return the rate that `link` has carried for a standby duration, less that of its newer moves."""
    carried_kbps = added_kbps = 0.0
    is_lagging, granted_phase = link.capacity.is_lagging, Phase.GRANTED
    max_duration_s = max(_MAX_PATH_ROUND_TRIP_S, _STANDBY_ROUND_TRIP_COUNT * _get_round_trip_s(link))
    for upstream in link.upstreams.values():
        is_carried = upstream.phase is granted_phase and not is_lagging
        if is_carried and now_s < upstream.grant_time_s + max_duration_s:
            is_carried = now_s >= upstream.grant_time_s + _compute_standby_duration_s(upstream)
        if is_carried:
            carried_kbps += upstream.rate_kbps
        elif upstream.is_subscribed and upstream.kind is RequestKind.MOVE:
            added_kbps += upstream.rate_kbps
    # What slow start reaches before its queue counts as a lag.
    round_trip_s = max(_get_round_trip_s(link), timing.MAX_ADMISSION_LAG_S / _MAX_DOUBLING_COUNT)
    initial_kbps = _INITIAL_WINDOW_KBIT / round_trip_s * math.pow(2, timing.MAX_ADMISSION_LAG_S / round_trip_s)
    return max(carried_kbps, initial_kbps) - added_kbps
