"""The frames that wait at their origin, before they are numbered, and the rate at which they leave (sans-I/O).

A frame within the channel's envelope leaves at once. Any other starts a *catch-up*: it and the later frames wait, and
leave at the channel's mean rate plus the spare rate of its widest path (`spare_rates`). The catch-up ends when
the bucket has refilled, because the next keyframe would wait otherwise.
"""

import math
from collections import deque

import msgspec
import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import SharedRecord, define_fields, view_memory
from relaytree.model.rate_requests import TARGET_DURATIONS_S, Purpose
from relaytree.model.sizing import KBIT_PER_BYTE, RATE_MARGIN, Descriptor, compute_envelope
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.buffers.fragments import PartialFrame
from relaytree.node.core.links.flush_kernels import SharedBucket
from relaytree.node.core.links.shaper import MIN_LIVE_FRAGMENT_BYTES, TOKEN_WAIT_DURATION_S
from relaytree.node.core.wire import FRAME_HEADER_SIZE
from relaytree.node.interface import Buffer, FrameSource
from relaytree.node.timing import PARENT_TIMEOUT_S

# The largest variation of a publisher's delay after which its frames still conform to the envelope.
MAX_PUBLISHER_JITTER_S = 0.2
# After a stall of the origin: how long the frames in the publisher's socket may take to be read.
CREDIT_DURATION_S = 0.5
# Frames above this multiple of the envelope, or the origin's egress, are refused.
PEAK_RATE_FACTOR = 8
# Pictures that arrive this much faster than declared are a publisher's backlog, and no change of scene.
_BACKLOG_SPEED = 3.0
# A frame above this multiple of the burst would block a link, even if the envelope's allowance for a scene covers it.
_MAX_FRAME_FACTOR = 1.5
# The least request, as a share of the mean rate.
_MIN_REQUEST_SHARE = 0.1
# In seconds at the mean rate: a new catch-up sends this much without waiting for the round trip of its first poll.
_INITIAL_WINDOW_S = 0.9
# A request changes only by this factor or more, because each change can cause an epoch.
_REQUEST_STEP = 1.5
# Once the planner has had time to answer, a request is at most this multiple of what the path provides.
_MAX_REQUEST_FACTOR = 4


def compute_burst_bytes(descriptor: Descriptor) -> float:
    """Return how much of a channel the links can take at once."""
    return descriptor.burst_kbit / KBIT_PER_BYTE + descriptor.mean_kbps * 125 * MAX_PUBLISHER_JITTER_S


def update_request_kbps(requested_kbps: int, backlog_bytes: int, descriptor: Descriptor, spare_kbps: float) -> int:
    """Return the next request for a backlog. `spare_kbps` is infinite until the planner has had time to answer."""
    min_kbps = _MIN_REQUEST_SHARE * descriptor.mean_kbps
    max_kbps = max(_MAX_REQUEST_FACTOR * spare_kbps, min_kbps)
    rate_kbps = min(max(backlog_bytes * KBIT_PER_BYTE / TARGET_DURATIONS_S[Purpose.LIVE], min_kbps), max_kbps)
    is_adequate = rate_kbps / _REQUEST_STEP < requested_kbps < _REQUEST_STEP * max_kbps
    return requested_kbps if is_adequate else math.ceil(rate_kbps)


class WaitingFrame(msgspec.Struct, eq=False):
    payload: Buffer
    flags: int
    source: FrameSource
    arrival_time_s: float  # Its ingest time.
    origin_time_us: int  # The same on the wall clock, which only viewers read.
    partial: PartialFrame | None = None  # Set from its first fragment on. Then it has its sequence number.
    message: Buffer = b""  # From which its fragments are cut.

    @property
    def unsent_size(self) -> int:
        return FRAME_HEADER_SIZE + len(self.payload) - (self.partial.forwarded_size if self.partial else 0)


@define_fields
class _Envelope(SharedRecord):
    bucket: SharedBucket
    picture_bucket: SharedBucket  # In seconds of video.
    mean_kbps: float
    burst_kbit: float
    burst_bytes: float  # What the links can take at once. The bucket's capacity also covers a whole scene.
    frame_interval_s: float
    credit_bytes: float
    credit_end_s: float


_ENVELOPE = np.dtype(_Envelope)
_refill_tokens = compile_function(TokenBucket.refill_tokens)


@compile_function
def _charge_frame(address: int, size: int, now_s: float, waiting_count: int) -> bool:
    envelope = view_memory(address, 1, _ENVELOPE)[0]
    bucket, pictures = envelope.bucket, envelope.picture_bucket
    credit_bytes = min(size, envelope.credit_bytes) if now_s < envelope.credit_end_s else 0.0
    duration_s = min((size - credit_bytes) * KBIT_PER_BYTE / envelope.mean_kbps, envelope.frame_interval_s)
    pictures.tokens = _refill_tokens(pictures, now_s) - duration_s
    _refill_tokens(bucket, now_s)
    if pictures.tokens < 0:
        pictures.tokens, bucket.tokens = 0.0, min(bucket.tokens, envelope.burst_kbit / KBIT_PER_BYTE)
    if waiting_count or min(bucket.tokens, _MAX_FRAME_FACTOR * envelope.burst_bytes) + credit_bytes < size:
        return False
    bucket.tokens -= size - credit_bytes
    envelope.credit_bytes -= credit_bytes
    return True


_admit_frame = compile_kernel("boolean(int64, int64, float64, int64)")(_charge_frame)


@compile_function
def try_admit_frame(address: int, size: int, now_s: float) -> bool:
    """Like `FramePacer.admit_frame` without waiting frames, but a frame that does not conform changes nothing."""
    envelope = view_memory(address, 1, _ENVELOPE)[0]
    tokens = _refill_tokens(envelope.bucket, now_s), _refill_tokens(envelope.picture_bucket, now_s)
    is_admitted = _charge_frame(address, size, now_s, 0)
    if not is_admitted:
        envelope.bucket.tokens, envelope.picture_bucket.tokens = tokens
    return is_admitted


class FramePacer:
    def __init__(self, now_s: float) -> None:
        self.frames: deque[WaitingFrame] = deque()
        self.requested_kbps = 0  # Above the mean rate. Positive during a catch-up.
        self._unsent_size = 0
        self._descriptor = Descriptor(0.0, 0.0, 0.0)
        self._envelope = _Envelope()
        self.envelope_address, self._bucket = self._envelope.address, self._envelope.bucket
        TokenBucket.__init__(self._bucket, now_s)
        TokenBucket.__init__(self._envelope.picture_bucket, now_s, math.inf)
        self._envelope_rate = self._envelope_bytes = 0.0
        self._catch_up_start_s = 0.0
        self._window_bytes = 0.0  # The unused part of the initial window.

    def set_descriptor(self, descriptor: Descriptor, fps: float, now_s: float) -> None:
        envelope, previous_bytes = compute_envelope(descriptor), self._envelope_bytes
        self._descriptor, self._envelope.frame_interval_s = descriptor, 1 / fps
        self._envelope.mean_kbps, self._envelope.burst_kbit = descriptor.mean_kbps, descriptor.burst_kbit
        self._envelope_rate = envelope.rate_kbps * 125 * RATE_MARGIN
        self._envelope_bytes = envelope.burst_bytes + envelope.rate_kbps * 125 * MAX_PUBLISHER_JITTER_S
        self._envelope.burst_bytes = compute_burst_bytes(descriptor)
        self._envelope.picture_bucket.set_rate(now_s, _BACKLOG_SPEED, MAX_PUBLISHER_JITTER_S + 2 / fps)
        if not self.requested_kbps:
            self._bucket.set_rate(now_s, self._envelope_rate, self._envelope_bytes)
        self._bucket.tokens += max(0.0, self._envelope_bytes - previous_bytes)

    def add_credit(self, stall_s: float, resume_time_s: float) -> None:
        """Let the frames conform that the publisher has sent during a stall of the origin."""
        unused_bytes = self._envelope.credit_bytes if resume_time_s < self._envelope.credit_end_s else 0.0
        self._envelope.credit_bytes = unused_bytes + self._envelope_rate * stall_s
        self._envelope.credit_end_s = resume_time_s + CREDIT_DURATION_S

    def consume_credit(self, size: int) -> None:
        self._envelope.credit_bytes = max(0.0, self._envelope.credit_bytes - size)

    def admit_frame(self, size: int, now_s: float) -> bool:
        """Return whether a new frame of `size` bytes may leave at once, and charge it if so."""
        return _admit_frame(self.envelope_address, size, now_s, len(self.frames))

    def add_frame(self, frame: WaitingFrame) -> None:
        self.frames.append(frame)
        self._unsent_size += frame.unsent_size
        frame.source.waiting_count += 1

    def pop_frame(self, is_newest: bool = False) -> WaitingFrame:
        frame = self.frames.pop() if is_newest else self.frames.popleft()
        self._unsent_size -= frame.unsent_size
        frame.source.waiting_count -= 1
        return frame

    def clear_frames(self) -> None:
        while self.frames:
            self.pop_frame()

    def consume_tokens(self) -> int:
        """Charge and return the number of bytes of the oldest frame that may leave. Follows `update_rate`."""
        size, tokens = self.frames[0].unsent_size, self._bucket.tokens + self._window_bytes
        if tokens < self._compute_min_size():
            return 0
        if tokens < size:  # The last fragment must not be empty.
            size = max(0, min(int(tokens), size - FRAME_HEADER_SIZE - 1))
            self._unsent_size -= size
        window_bytes = min(max(size - self._bucket.tokens, 0.0), self._window_bytes)
        self._window_bytes -= window_bytes
        self._bucket.tokens -= size - window_bytes
        return size

    def compute_wait_s(self) -> float:
        return self._bucket.compute_wait_s(self._compute_min_size() + FRAME_HEADER_SIZE) if self.frames else math.inf

    def update_rate(self, spare_kbps: float, now_s: float) -> None:
        """Start, continue or end a catch-up. `spare_kbps` is negative if a link has a backlog."""
        mean_kbps, bucket = self._descriptor.mean_kbps, self._bucket
        if not self.frames and bucket.refill_tokens(now_s) >= self._envelope.burst_bytes:
            self.requested_kbps = 0
            bucket.set_rate(now_s, self._envelope_rate, self._envelope_bytes)
            return
        initial_bytes = mean_kbps * 125 * _INITIAL_WINDOW_S
        if not self.requested_kbps:
            self._catch_up_start_s, self._window_bytes = now_s, initial_bytes
        is_new = now_s < self._catch_up_start_s + PARENT_TIMEOUT_S
        self._window_bytes *= is_new
        backlog_bytes = self._unsent_size + int(initial_bytes - self._window_bytes) * is_new
        self.requested_kbps = update_request_kbps(
            self.requested_kbps, backlog_bytes, self._descriptor, math.inf if is_new else abs(spare_kbps)
        )
        extra_kbps = min(max(spare_kbps, 0.0), self.requested_kbps)
        if self.frames:
            rate = (mean_kbps * RATE_MARGIN + extra_kbps) * 125
            bucket.set_rate(now_s, rate, self._envelope.burst_bytes + rate * TOKEN_WAIT_DURATION_S)
        else:
            bucket.set_rate(now_s, self._envelope_rate + extra_kbps * 125, self._envelope_bytes)

    def _compute_min_size(self) -> float:
        return min(self.frames[0].unsent_size, MIN_LIVE_FRAGMENT_BYTES, self._envelope.burst_bytes)
