"""Link sizing. The planner reserves, and a node admits, by these functions.

The load of a link is the element-wise sum of its channels' loads, so adding or removing a channel takes constant time.
`compute_required_kbps` uses only scalar arithmetic, because the planner compiles it with numba.
"""

import math

import msgspec

from relaytree.model.topology import Channel

# A reservation of R bit/s permits R / 8 * (T + BURST_DURATION_S) + BURST_SIZE_BYTES bytes in any T seconds.
BURST_DURATION_S = 0.05
BURST_SIZE_BYTES = 65536
# Reserved for each frame's link header, and on each link for its handshake, heartbeats and grants.
FRAME_OVERHEAD_BYTES = 48
HEARTBEAT_KBPS = 8
# Spare rate that drains a backlog after jitter, and covers an encoder's clock error.
RATE_MARGIN = 1.005

_KBIT_PER_BYTE = 0.008
_BURST_SIZE_KBIT = BURST_SIZE_BYTES * _KBIT_PER_BYTE
_BURST_PERIOD_S = 2.0
_LOG_OVERFLOW_PROBABILITY = math.log(20)
_COINCIDENT_KEYFRAMES = 1.5
_ALIGNED_DELAY_FACTOR = 20.0
_MAX_ALIGNED_DELAY_MS = 160.0

Load = tuple[float, float, float]  # Rate in kbit/s, burst in kbit, and the square of the burst.


class Envelope(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """A channel sends at most `rate_kbps * 125 * T + burst_bytes` bytes in any T seconds, link headers included."""

    rate_kbps: float
    burst_bytes: float


def compute_declared_envelope(channel: Channel) -> Envelope:
    """Return the envelope of a periodic stream with the parameters of `channel`."""
    return Envelope(
        rate_kbps=channel.bitrate_kbps + channel.fps * FRAME_OVERHEAD_BYTES * _KBIT_PER_BYTE,
        burst_bytes=max(channel.keyframe_size_bytes, channel.frame_size_bytes) + FRAME_OVERHEAD_BYTES,
    )


def compute_channel_load(envelope: Envelope) -> Load:
    burst_kbit = envelope.burst_bytes * _KBIT_PER_BYTE
    return envelope.rate_kbps, burst_kbit, burst_kbit * burst_kbit


def compute_required_kbps(rate_kbps: float, burst_kbit: float, squared_burst: float, queue_delay_ms: float) -> float:
    """Return the reservation at which a link with this summed `Load` queues for about `queue_delay_ms` at most.

    The limit is statistical for independent keyframe phases. If every keyframe arrives at once, the delay is at most
    `_ALIGNED_DELAY_FACTOR` times the limit, and never above the larger of the limit and `_MAX_ALIGNED_DELAY_MS`.
    journal/link-sizing.md has the calibration.
    """
    excess_kbit = burst_kbit - _BURST_SIZE_KBIT
    if excess_kbit <= 0:
        return rate_kbps * RATE_MARGIN + HEARTBEAT_KBPS
    window_s = BURST_DURATION_S + queue_delay_ms / 1000
    aligned_delay_ms = max(queue_delay_ms, min(_ALIGNED_DELAY_FACTOR * queue_delay_ms, _MAX_ALIGNED_DELAY_MS))
    aligned_kbps = excess_kbit / (BURST_DURATION_S + aligned_delay_ms / 1000)
    # The backlog is that of the largest keyframes, plus a Brownian bridge for the other channels. The bridge exceeds
    # x with probability exp(-2 x (x + (R - rate_kbps) * period) / variance), and x is linear in R.
    keyframe_kbit = squared_burst / burst_kbit
    variance = max(squared_burst - _COINCIDENT_KEYFRAMES * keyframe_kbit * keyframe_kbit, 0.0)
    spare_kbit = _BURST_SIZE_KBIT - _COINCIDENT_KEYFRAMES * keyframe_kbit
    slope = _BURST_PERIOD_S / window_s
    offset_kbit = slope * spare_kbit + rate_kbps * _BURST_PERIOD_S
    discriminant = offset_kbit * offset_kbit + 2 * (1 + slope) * _LOG_OVERFLOW_PROBABILITY * variance
    bridge_kbit = (offset_kbit + math.sqrt(discriminant)) / (2 * (1 + slope))
    independent_kbps = min(excess_kbit, bridge_kbit - spare_kbit) / window_s
    return max(rate_kbps * RATE_MARGIN, aligned_kbps, independent_kbps) + HEARTBEAT_KBPS
