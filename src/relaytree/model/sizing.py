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
# A frame stays in a node's replay buffer for at least this long, unless its channel far exceeds its envelope.
REPLAY_DURATION_S = 3.0

KBIT_PER_BYTE = 0.008
_BURST_SIZE_KBIT = BURST_SIZE_BYTES * KBIT_PER_BYTE
# A link must absorb the largest excess over its mean rate in two windows. In the short one, that is a multiple of the
# burst, which grows with the deviation from 1 to its maximum, and some seconds at one deviation.
_SHORT_WINDOW_S, _SHORT_DEVIATION_S = 0.57, 2.0
_MAX_BURST_FACTOR, _VARIABLE_BURST_S = 3.0, 12.0
# Keyframes of periodic streams that coincide once do so every time, so such a burst counts with this factor.
_PERIODIC_BURST_FACTOR = 1.5
# A path with a shorter queue than this has no slack for a picture above the burst. At 0 ms, it gets this margin.
_STRICT_QUEUE_DELAY_MS, _PEAK_MARGIN = 130.0, 0.6
# In the long window, the rate is this many deviations above the mean.
_LONG_WINDOW_S, _LONG_DEVIATION_COUNT = 16.0, 3.3
# The waits on the first and the last link of a path do add up, so both windows get the smaller of these shares of the
# deviation and of the mean. That halves the longest waits, for about 1.5% of the bill.
_TAIL_DEVIATION_SHARE, _TAIL_MEAN_SHARE = 0.4, 0.02
# Every link of a path may queue for this share of the path's slack. Relays forward fragments at once, so a burst waits
# only on the slowest link, and the links of a path rarely have long queues at the same time.
_QUEUE_SLACK_FRACTION, _MAX_QUEUE_DELAY_MS, _QUEUE_DELAY_STEP_MS = 0.46, 150.0, 10.0
# Bursts count in this unit, and up to this size, so that their fourth powers sum to an exact integer below 2^53.
BURST_UNIT_KBIT, _MAX_BURST_KBIT = 32.0, 65536.0
# A stream's rate rarely stays more than this many deviations above its mean.
PEAK_DEVIATION_COUNT = 4.0
# Policing allows this many deviations above the mean rate. Above the burst, it allows the smaller of these times at one
# deviation and at the mean rate, which covers the scene changes of recorded streams.
_POLICED_DEVIATION_COUNT = 8.0
_POLICED_DEVIATION_S, _POLICED_MEAN_S = 24.0, 8.0

# The mean rate in kbit/s, the fourth power of the burst, and the variance of the rate. The last two are integers:
# otherwise the rounding error that a large channel leaves when it is subtracted could exceed a small channel's value.
Load = tuple[float, float, float]
LOAD_FIELDS = ("rate_kbps", "burst_power", "variance")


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
    scene_kbit = min(_POLICED_DEVIATION_S * descriptor.deviation_kbps, _POLICED_MEAN_S * descriptor.mean_kbps)
    return Envelope(
        rate_kbps=descriptor.mean_kbps + _POLICED_DEVIATION_COUNT * descriptor.deviation_kbps,
        burst_bytes=(descriptor.burst_kbit + scene_kbit) / KBIT_PER_BYTE,
    )


def compute_channel_load(descriptor: Descriptor) -> Load:
    periodic_kbit = _PERIODIC_BURST_FACTOR * descriptor.burst_kbit - _VARIABLE_BURST_S * descriptor.deviation_kbps
    burst_kbit = max(descriptor.burst_kbit, periodic_kbit)
    burst_power = math.ceil((min(burst_kbit, _MAX_BURST_KBIT) / BURST_UNIT_KBIT) ** 4)
    return descriptor.mean_kbps, float(burst_power), float(math.ceil(descriptor.deviation_kbps**2))


def compute_burst_kbit(load: Load) -> float:
    """Return the most that independent channels with this summed `load` are expected to send at once."""
    burst_kbit = BURST_UNIT_KBIT * math.sqrt(math.sqrt(load[1]))
    return min(burst_kbit, (burst_kbit + _VARIABLE_BURST_S * math.sqrt(load[2])) / _PERIODIC_BURST_FACTOR)


def compute_required_kbps(rate_kbps: float, burst_power: float, variance: float, queue_delay_ms: float) -> float:
    """Return the reservation at which a link with this summed `Load` queues for about `queue_delay_ms` at most.

    The limit holds for one periodic channel, and statistically for independent ones. The result never falls when a
    channel is added or `queue_delay_ms` is lowered. journal/link-sizing.md has the calibration.
    """
    burst_kbit = BURST_UNIT_KBIT * math.sqrt(math.sqrt(max(burst_power, 0.0)))
    deviation_kbps, rate_kbps = math.sqrt(max(variance, 0.0)), max(rate_kbps, 0.0)
    buffer_s = BURST_DURATION_S + queue_delay_ms / 1000
    buffer_kbit = _BURST_SIZE_KBIT + rate_kbps * buffer_s
    short_kbit = _SHORT_DEVIATION_S * deviation_kbps + min(
        burst_kbit + _VARIABLE_BURST_S * deviation_kbps, _MAX_BURST_FACTOR * burst_kbit
    )
    strictness = max(1 - queue_delay_ms / _STRICT_QUEUE_DELAY_MS, 0.0)
    peak_margin_kbit = strictness * min(_PEAK_MARGIN * burst_kbit, _SHORT_DEVIATION_S * deviation_kbps)
    tail_kbps = min(_TAIL_DEVIATION_SHARE * deviation_kbps, _TAIL_MEAN_SHARE * rate_kbps)
    excess_kbps = max(
        (burst_kbit + peak_margin_kbit - buffer_kbit) / buffer_s,
        (short_kbit - buffer_kbit) / (_SHORT_WINDOW_S + buffer_s) + tail_kbps,
        (_LONG_DEVIATION_COUNT * deviation_kbps * _LONG_WINDOW_S - buffer_kbit) / (_LONG_WINDOW_S + buffer_s)
        + tail_kbps,
        rate_kbps * (RATE_MARGIN - 1) + _THIN_LINK_MARGIN * math.sqrt(1000 * rate_kbps),
    )
    return rate_kbps + excess_kbps + HEARTBEAT_KBPS


def compute_queue_allowance_ms(slack_ms: float) -> float:
    """Return the queue delay for each link of a path whose delay without queueing is `slack_ms` below its bound."""
    allowance_ms = min(_QUEUE_SLACK_FRACTION * slack_ms, _MAX_QUEUE_DELAY_MS)
    # A change of a link's queue delay needs the sender's acknowledgement, so long delays change in steps.
    step_ms = _QUEUE_DELAY_STEP_MS if allowance_ms > 5 * _QUEUE_DELAY_STEP_MS else 1.0
    return step_ms * math.floor(allowance_ms / step_ms)
