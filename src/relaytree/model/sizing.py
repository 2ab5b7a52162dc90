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
RATE_MARGIN = 1.003
# A further share at 1 Mbit/s. It falls with the root of the rate, because a fuller link has smoother input.
_THIN_LINK_MARGIN = 0.03
# The longest queue on one link if the keyframes of all its channels arrive at once.
ALIGNED_QUEUE_DELAY_MS = 190.0
# A frame stays in a node's replay buffer for at least this long, unless its channel far exceeds its envelope.
REPLAY_DURATION_S = 3.0

KBIT_PER_BYTE = 0.008
_BURST_SIZE_KBIT = BURST_SIZE_BYTES * KBIT_PER_BYTE
# A queue delay below this one belongs to a channel with little slack, so it gets up to this many more deviations.
_STRICT_QUEUE_DELAY_MS = 8.0
_STRICT_DEVIATION_COUNT = 0.3
# Policing allows this many deviations above the mean rate, and this long at one deviation above the burst.
_POLICED_DEVIATION_COUNT = 4.0
_POLICED_BURST_S = 8.0

Load = tuple[float, float, float]  # Rate in kbit/s, burst in kbit, and the square of the burst.


class Envelope(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """A channel sends at most `rate_kbps * 125 * T + burst_bytes` bytes in any T seconds, link headers included."""

    rate_kbps: float
    burst_bytes: float


class Descriptor(msgspec.Struct, frozen=True, gc=False, array_like=True):
    """The traffic of one channel, link headers included. `meter` measures it."""

    mean_kbps: float
    burst_kbit: float  # The most that the channel is expected to send at once.
    deviation_kbps: float  # The standard deviation of its rate over `meter.RATE_WINDOW_S`.


def compute_declared_descriptor(channel: Channel) -> Descriptor:
    """Return the descriptor of a periodic stream with the parameters of `channel`."""
    return Descriptor(
        mean_kbps=channel.bitrate_kbps + channel.fps * FRAME_OVERHEAD_BYTES * KBIT_PER_BYTE,
        burst_kbit=(max(channel.keyframe_size_bytes, channel.frame_size_bytes) + FRAME_OVERHEAD_BYTES) * KBIT_PER_BYTE,
        deviation_kbps=0.0,
    )


def compute_envelope(descriptor: Descriptor) -> Envelope:
    """Return the token bucket to which the origin polices a channel with `descriptor`."""
    return Envelope(
        rate_kbps=descriptor.mean_kbps + _POLICED_DEVIATION_COUNT * descriptor.deviation_kbps,
        burst_bytes=(descriptor.burst_kbit + _POLICED_BURST_S * descriptor.deviation_kbps) / KBIT_PER_BYTE,
    )


def compute_declared_envelope(channel: Channel) -> Envelope:
    """Return the envelope of a periodic stream with the parameters of `channel`."""
    return Envelope(
        rate_kbps=channel.bitrate_kbps + channel.fps * FRAME_OVERHEAD_BYTES * KBIT_PER_BYTE,
        burst_bytes=max(channel.keyframe_size_bytes, channel.frame_size_bytes) + FRAME_OVERHEAD_BYTES,
    )


def compute_channel_load(envelope: Envelope) -> Load:
    burst_kbit = envelope.burst_bytes * KBIT_PER_BYTE
    return envelope.rate_kbps, burst_kbit, burst_kbit * burst_kbit


def compute_required_kbps(rate_kbps: float, burst_kbit: float, squared_burst: float, queue_delay_ms: float) -> float:
    """Return the reservation at which a link with this summed `Load` queues for about `queue_delay_ms` at most.

    The limit is exact for one channel, and statistical for several whose keyframe phases are independent. The result
    never falls when a channel is added or `queue_delay_ms` is lowered. journal/link-sizing.md has the calibration.
    """
    # With independent phases, the largest backlog is about the root of the summed squares of the keyframe sizes.
    deviation_count = 1 + _STRICT_DEVIATION_COUNT * max(1 - queue_delay_ms / _STRICT_QUEUE_DELAY_MS, 0.0)
    backlog_kbit = min(burst_kbit, deviation_count * math.sqrt(max(squared_burst, 0.0)))
    independent_kbps = (backlog_kbit - _BURST_SIZE_KBIT) / (BURST_DURATION_S + queue_delay_ms / 1000)
    aligned_kbps = (burst_kbit - _BURST_SIZE_KBIT) / (BURST_DURATION_S + ALIGNED_QUEUE_DELAY_MS / 1000)
    steady_kbps = rate_kbps * RATE_MARGIN + _THIN_LINK_MARGIN * math.sqrt(1000 * max(rate_kbps, 0.0))
    return max(steady_kbps, independent_kbps, aligned_kbps) + HEARTBEAT_KBPS
