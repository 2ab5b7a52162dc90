"""The slow meter: a stream's `Descriptor`, and when to publish a new one (sans-I/O).

A periodic stream that conforms to its declaration keeps the declared descriptor. Any other stream gets exponential
averages, which start from a prior for variable-bitrate video. journal/link-sizing.md has the calibration.

A meter's state is `METER_FIELD_COUNT` floats. `record_frame` uses only scalar arithmetic and calls no other function
of this module, so the origin runs it on a list and the simulator compiles it with numba for a row of an array.
"""

import math
from collections.abc import MutableSequence, Sequence

from relaytree.model.sizing import RATE_MARGIN, Descriptor, compute_declared_descriptor
from relaytree.model.topology import Channel

RATE_WINDOW_S = 2.0
_BIN_COUNT = 8
_BIN_DURATION_S = RATE_WINDOW_S / _BIN_COUNT
_TIME_CONSTANT_S = 300.0
_DECAY = 1 - _BIN_DURATION_S / _TIME_CONSTANT_S
# The prior has the weight of this much history at first. Its burst is in seconds at the mean rate.
_PRIOR_WEIGHT_S = 10.0
_PRIOR_DECAY = 1 - _BIN_DURATION_S / (2 * _PRIOR_WEIGHT_S)
_PRIOR_BURST_S = 0.8
_PRIOR_VARIATION = 0.3
# A burst is this multiple of the 4-norm of the largest picture in each bin.
_BURST_FACTOR = 3.0
# A rise by `_RAISE_FRACTION` is published at once, and any change by `_REFRESH_FRACTION` at the next refresh.
_RAISE_FRACTION = 0.4
_REFRESH_FRACTION = 0.25
_REFRESH_BIN_COUNT = 120
_MEAN_SENSITIVITY = 3.0
# The backlog above the declared burst, in seconds at the declared rate, up to which a stream conforms.
_CONFORMANCE_TOLERANCE_S = 0.06
# A stream is variable once this many pictures other than keyframes differed from the previous one by this factor.
_VARIABLE_PICTURE_COUNT = 2
_VARIABLE_SIZE_RATIO = 1.2

# The fields of a meter. The first three are the published descriptor.
(
    MEAN_KBPS,
    BURST_KBIT,
    DEVIATION_KBPS,
    _DECLARED_KBPS,
    _DECLARED_BURST_KBIT,
    _MIN_PICTURE_KBIT,
    _DECLARED_BACKLOG_KBIT,
    _VARIABLE_COUNT,
    _PICTURE_KBIT,
    _IS_KEYFRAME,
    _PREVIOUS_PICTURE_KBIT,
    _BIN_ELAPSED_S,
    _BIN_INDEX,
    _BIN_PEAK_KBIT,
    _WINDOW_KBIT,
    _PRIOR_S,
    _WEIGHT_S,
    _RATE_SUM,
    _VARIANCE_SUM,
    _BURST_POWER_SUM,
    _FIRST_BIN,
) = range(21)
METER_FIELD_COUNT = _FIRST_BIN + _BIN_COUNT


def create_meter(channel: Channel, descriptor: Descriptor | None = None) -> list[float]:
    """Return the meter of a new stream. `descriptor` is the plan's, and defaults to the declared one."""
    declared, meter = compute_declared_descriptor(channel), [0.0] * METER_FIELD_COUNT
    descriptor = descriptor or declared
    meter[:3] = descriptor.mean_kbps, descriptor.burst_kbit, descriptor.deviation_kbps
    meter[_DECLARED_KBPS], meter[_DECLARED_BURST_KBIT] = declared.mean_kbps, declared.burst_kbit
    meter[_MIN_PICTURE_KBIT] = declared.mean_kbps / channel.fps / 10
    # The offset keeps the pictures of common frame rates off the boundaries of the bins.
    meter[_PRIOR_S], meter[_BIN_ELAPSED_S] = _PRIOR_WEIGHT_S, 0.001
    return meter


def get_descriptor(meter: Sequence[float]) -> Descriptor:
    """Return the descriptor that `meter` published last."""
    return Descriptor(float(meter[MEAN_KBPS]), float(meter[BURST_KBIT]), float(meter[DEVIATION_KBPS]))


def record_frame(meter: MutableSequence[float], size_kbit: float, interval_s: float, is_keyframe: bool) -> bool:
    """Measure a frame, and return whether the meter published a new descriptor.

    `size_kbit` includes the link headers. `interval_s` is the stream time since the previous frame, without the
    publisher's jitter: 1 / fps for the next picture, and 0 for a further part of the same picture.
    """
    declared_kbps, declared_burst_kbit = meter[_DECLARED_KBPS], meter[_DECLARED_BURST_KBIT]
    was_variable = meter[_VARIABLE_COUNT] >= _VARIABLE_PICTURE_COUNT
    if interval_s > 0:
        picture_kbit, previous_kbit = meter[_PICTURE_KBIT], meter[_PREVIOUS_PICTURE_KBIT]
        if meter[_IS_KEYFRAME] == 0:
            threshold_kbit = max(_VARIABLE_SIZE_RATIO * min(picture_kbit, previous_kbit), meter[_MIN_PICTURE_KBIT])
            meter[_VARIABLE_COUNT] += previous_kbit > 0 and max(picture_kbit, previous_kbit) > threshold_kbit
            meter[_PREVIOUS_PICTURE_KBIT] = picture_kbit
        meter[_PICTURE_KBIT] = meter[_IS_KEYFRAME] = 0.0
    backlog_kbit = max(meter[_DECLARED_BACKLOG_KBIT] - declared_kbps * RATE_MARGIN * interval_s, 0.0) + size_kbit
    meter[_DECLARED_BACKLOG_KBIT] = backlog_kbit
    if backlog_kbit > declared_burst_kbit + declared_kbps * _CONFORMANCE_TOLERANCE_S:
        meter[_VARIABLE_COUNT] += _VARIABLE_PICTURE_COUNT
    is_variable = meter[_VARIABLE_COUNT] >= _VARIABLE_PICTURE_COUNT

    is_due, is_refresh_due = is_variable and not was_variable, False
    meter[_BIN_ELAPSED_S] += min(interval_s, RATE_WINDOW_S)  # A pause says nothing about the rate after it.
    while meter[_BIN_ELAPSED_S] >= _BIN_DURATION_S:
        meter[_BIN_ELAPSED_S] -= _BIN_DURATION_S
        meter[_BIN_INDEX] += 1
        bin_index = int(meter[_BIN_INDEX])
        if bin_index >= _BIN_COUNT:
            rate_kbps = meter[_WINDOW_KBIT] / RATE_WINDOW_S
            meter[_PRIOR_S] *= _PRIOR_DECAY
            meter[_WEIGHT_S] = meter[_WEIGHT_S] * _DECAY + _BIN_DURATION_S
            meter[_RATE_SUM] = meter[_RATE_SUM] * _DECAY + _BIN_DURATION_S * rate_kbps
            meter[_VARIANCE_SUM] = meter[_VARIANCE_SUM] * _DECAY + _BIN_DURATION_S * (rate_kbps - meter[MEAN_KBPS]) ** 2
            meter[_BURST_POWER_SUM] = meter[_BURST_POWER_SUM] * _DECAY + _BIN_DURATION_S * meter[_BIN_PEAK_KBIT] ** 4
        meter[_WINDOW_KBIT] -= meter[_FIRST_BIN + bin_index % _BIN_COUNT]
        meter[_FIRST_BIN + bin_index % _BIN_COUNT] = meter[_BIN_PEAK_KBIT] = 0.0
        is_due, is_refresh_due = True, is_refresh_due or bin_index % _REFRESH_BIN_COUNT == 0
    meter[_PICTURE_KBIT] += size_kbit
    meter[_IS_KEYFRAME] += is_keyframe
    meter[_BIN_PEAK_KBIT] = max(meter[_BIN_PEAK_KBIT], meter[_PICTURE_KBIT])
    meter[_FIRST_BIN + int(meter[_BIN_INDEX]) % _BIN_COUNT] += size_kbit
    meter[_WINDOW_KBIT] += size_kbit
    if not is_due:
        return False

    mean_kbps, burst_kbit, deviation_kbps = declared_kbps, declared_burst_kbit, 0.0
    if is_variable:
        prior_s, weight_s = meter[_PRIOR_S], meter[_PRIOR_S] + meter[_WEIGHT_S]
        prior_burst_power = max(_PRIOR_BURST_S * declared_kbps, declared_burst_kbit) ** 4
        prior_variance = (_PRIOR_VARIATION * declared_kbps) ** 2
        mean_kbps = (meter[_RATE_SUM] + prior_s * declared_kbps) / weight_s
        burst_kbit = ((_BURST_FACTOR**4 * meter[_BURST_POWER_SUM] + prior_s * prior_burst_power) / weight_s) ** 0.25
        deviation_kbps = math.sqrt((meter[_VARIANCE_SUM] + prior_s * prior_variance) / weight_s)
    mean_change = _MEAN_SENSITIVITY * (mean_kbps / meter[MEAN_KBPS] - 1)
    burst_change = burst_kbit / meter[BURST_KBIT] - 1
    deviation_change = (deviation_kbps - meter[DEVIATION_KBPS]) / max(meter[DEVIATION_KBPS], mean_kbps / 100)
    rise, fall = max(mean_change, burst_change, deviation_change), -min(mean_change, burst_change, deviation_change)
    if rise <= _RAISE_FRACTION and not (is_refresh_due and max(rise, fall) > _REFRESH_FRACTION):
        return False
    meter[MEAN_KBPS], meter[BURST_KBIT], meter[DEVIATION_KBPS] = mean_kbps, burst_kbit, deviation_kbps
    return True
