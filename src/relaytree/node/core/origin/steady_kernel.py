"""The compiled check of an origin's frame that needs no decision. See journal/ingest-cpu.md."""

import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import SharedRecord, define_fields, view_memory
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.forwarding.pacing import try_admit_frame
from relaytree.node.core.links.flush_kernels import SharedBucket
from relaytree.node.timing import KEEPALIVE_INTERVAL_S

INTERVAL_SMOOTHING_FACTOR = 0.05


@define_fields
class StreamState(SharedRecord):
    """What each frame of a channel reads and writes at its origin."""

    peak_bucket: SharedBucket
    envelope_address: int  # Of its `FramePacer`.
    next_sequence: int  # After the latest frame that this node has encoded.
    keepalive_time_s: float
    frame_time_s: float  # When the latest frame reached the machine.
    frame_interval_s: float  # A moving average.
    backdating_end_s: float
    first_child_deadline_s: float
    has_unannounced_limit: bool  # The children do not know yet that the latest frames have expired.
    has_children: bool  # Valid while the channel has a steady source.


_STREAM_STATE = np.dtype(StreamState)
_refill_tokens = compile_function(TokenBucket.refill_tokens)


@compile_function
def record_arrival(stream: StreamState, now_s: float) -> None:
    interval_s = now_s - stream.frame_time_s
    if interval_s < REPLAY_DURATION_S:
        stream.frame_interval_s += INTERVAL_SMOOTHING_FACTOR * (interval_s - stream.frame_interval_s)
    stream.frame_time_s = now_s


@compile_kernel("boolean(int64, int64, int64, float64)")
def admit_steady_frame(address: int, sequence: int, size: int, now_s: float) -> bool:
    """Return whether the frame is live and conforms, and account for it if so. Otherwise change nothing."""
    stream = view_memory(address, 1, _STREAM_STATE)[0]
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
    record_arrival(stream, now_s)
    return True
