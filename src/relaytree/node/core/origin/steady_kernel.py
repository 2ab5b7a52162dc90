"""The compiled checks of an origin's frame: when it arrived, and whether it needs a decision.

See journal/ingest-cpu.md and journal/bugs/LM1-unread-publishers.md.
"""

import math

import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import SharedRecord, define_fields, view_memory
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.forwarding.pacing import try_admit_frame
from relaytree.node.core.links.flush_kernels import SharedBucket
from relaytree.node.timing import KEEPALIVE_INTERVAL_S, MAX_UNREAD_DURATION_S, PARENT_TIMEOUT_S

INTERVAL_SMOOTHING_FACTOR = 0.05
# After a stall of the origin, or a full receive window: how long the publisher's further frames count as its backlog.
BACKDATING_DURATION_S = 0.25


@define_fields
class StreamState(SharedRecord):
    """What each frame of a channel reads and writes at its origin."""

    peak_bucket: SharedBucket
    peak_burst_bytes: float  # Its capacity, unless the origin has left frames unread.
    envelope_address: int  # Of its `FramePacer`.
    next_sequence: int  # After the latest frame that this node has encoded.
    keepalive_time_s: float
    frame_time_s: float  # When the latest frame reached the machine, or would have without a full receive window.
    frame_interval_s: float  # A moving average.
    decoding_time_s: float  # `FrameSource.decoding_time_s` at the latest frame.
    source_start_time_s: float
    wait_s: float  # How long the origin has left the latest frame unread.
    backdating_end_s: float  # After a stall of the origin.
    # Until `backlog_end_s`, the publisher may hold frames that it has been unable to send since `backlog_start_s`.
    backlog_start_s: float
    backlog_end_s: float
    backlog_wait_s: float  # `wait_s` when that was last extended, or the most that the origin has caused since.
    unread_end_s: float  # Until then, the origin has probably left further frames unread.
    first_child_deadline_s: float
    has_unannounced_limit: bool  # The children do not know yet that the latest frames have expired.
    has_children: bool  # Valid while the channel has a steady source.


_STREAM_STATE = np.dtype(StreamState)
_refill_tokens = compile_function(TokenBucket.refill_tokens)


@compile_function
def _record_arrival(
    stream: StreamState, now_s: float, drained_time_s: float, is_throttled: bool, decoding_time_s: float
) -> None:
    """Set `wait_s`. A frame that may have waited is assumed to follow its predecessor at the stream's own interval."""
    step_s, stream.decoding_time_s = decoding_time_s - stream.decoding_time_s, decoding_time_s
    may_have_waited = now_s > drained_time_s + MAX_UNREAD_DURATION_S
    if now_s >= stream.backlog_end_s:
        stream.backlog_start_s = drained_time_s if may_have_waited else now_s
        stream.backlog_wait_s = 0.0
    if is_throttled:
        stream.backlog_end_s = now_s + BACKDATING_DURATION_S
    stream.peak_bucket.capacity = stream.peak_burst_bytes + stream.peak_bucket.rate * (now_s - stream.backlog_start_s)
    if now_s >= stream.backdating_end_s and stream.backlog_start_s == now_s:
        elapsed_s = now_s - stream.frame_time_s
        if elapsed_s < REPLAY_DURATION_S:
            stream.frame_interval_s += INTERVAL_SMOOTHING_FACTOR * (elapsed_s - stream.frame_interval_s)
        stream.frame_time_s, stream.wait_s, stream.unread_end_s = now_s, 0.0, -math.inf
        return
    min_time_s = -math.inf if now_s < stream.backdating_end_s else stream.backlog_start_s
    interval_s = step_s if 0 <= step_s < REPLAY_DURATION_S else stream.frame_interval_s
    stream.frame_time_s = min(now_s, max(stream.frame_time_s + interval_s, min_time_s, stream.source_start_time_s))
    stream.wait_s = max(0.0, now_s - stream.frame_time_s - MAX_UNREAD_DURATION_S)
    # If a stall explains the wait, any further frames of the publisher arrive before `backdating_end_s`.
    has_waited = stream.wait_s > 0 and stream.backlog_start_s < now_s and now_s >= stream.backdating_end_s
    duration_s = min(BACKDATING_DURATION_S + stream.wait_s, PARENT_TIMEOUT_S)
    stream.unread_end_s = now_s + duration_s if has_waited else -math.inf
    if is_throttled or may_have_waited:  # Otherwise a rise is the publisher's own, as between two of its batches.
        stream.backlog_wait_s = max(stream.backlog_wait_s, stream.wait_s)
    # While frames come faster than the stream's rate, the publisher is still sending its backlog.
    if now_s < stream.backlog_end_s and stream.wait_s < stream.backlog_wait_s - MAX_UNREAD_DURATION_S:
        stream.backlog_end_s, stream.backlog_wait_s = now_s + BACKDATING_DURATION_S, stream.wait_s


@compile_kernel("boolean(int64, int64, int64, float64, float64, boolean, float64)")
def admit_steady_frame(
    address: int,
    sequence: int,
    size: int,
    now_s: float,
    drained_time_s: float,
    is_throttled: bool,
    decoding_time_s: float,
) -> bool:
    """Record the frame's arrival. Return whether it is live and conforms, and charge it if so.

    `sequence` is -1 for a frame that is known to need a decision. The last three arguments are of its `FrameSource`.
    """
    stream = view_memory(address, 1, _STREAM_STATE)[0]
    _record_arrival(stream, now_s, drained_time_s, is_throttled, decoding_time_s)
    if (
        sequence != stream.next_sequence
        or now_s < max(stream.backdating_end_s, stream.first_child_deadline_s)
        or stream.has_unannounced_limit
        or _refill_tokens(stream.peak_bucket, now_s) < size
    ):
        return False
    if stream.has_children and not try_admit_frame(stream.envelope_address, size, now_s):
        return False
    stream.peak_bucket.tokens -= size
    stream.next_sequence, stream.keepalive_time_s = sequence + 1, now_s + KEEPALIVE_INTERVAL_S
    return True
