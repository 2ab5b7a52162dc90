"""The slow meter: a stream's `Descriptor`, and when to publish a new one (sans-I/O).

A periodic stream that conforms to its declaration keeps the declared descriptor. Any other stream gets exponential
averages, which start from a prior: the channel's earlier measurement, or else a guess for variable-bitrate video.
A *minimum meter* has no such guess. journal/link-sizing.md has the calibration.

A meter's state is `METER_FIELD_COUNT` floats. `record_frame` uses only scalar arithmetic and calls no other function
of this module, so the origin runs it on a list and the simulator compiles it with numba for a row of an array.
"""

import math
from collections.abc import MutableSequence, Sequence

from msgspec.structs import astuple

from relaytree.model.sizing import (
    PEAK_DEVIATION_COUNT,
    RATE_MARGIN,
    Descriptor,
    compute_declared_descriptor,
)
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
_SETTLED_BIN_INDEX = 65 * 120  # An age at which `_SETTLING_FRACTION` next applies after half an hour.
# A burst is this multiple of the 4-norm of the largest picture in each bin.
_BURST_FACTOR = 2.1
# A rise by `_RAISE_FRACTION` is published at once, and one by `_REFRESH_FRACTION` at the next refresh.
_RAISE_FRACTION = 0.4
_REFRESH_FRACTION = 0.25
_REFRESH_BIN_COUNT = 120
# Most descriptors are published in a busy scene, so with equal thresholds they would stay above their averages.
_FALL_FRACTION, _FALL_BIN_COUNT = 0.1, 40
_MEAN_SENSITIVITY = 3.0
# Each time that a stream's age doubles, a change by this fraction is published, which removes the prior's bias.
_SETTLING_FRACTION = 0.05
# A picture above this multiple of the burst and of a second's data is ignored, unless another one came recently.
_OUTLIER_FACTOR, _OUTLIER_INTERVAL_S = 2.0, 30.0
# The averages restart when the recent rate stays this many deviations above or below the mean for this many bins.
_STEP_DEVIATION_COUNT, _STEP_BIN_COUNT = 2.0, 100
_RECENT_WEIGHT = _BIN_DURATION_S / 6.0
# When a stream is ahead of its peak rate by its burst and this long at one deviation, its deviation rises at once,
# so that this many cover its rate.
_SURGE_DEVIATION_S, _SURGE_DEVIATION_COUNT = 2.4, 3.0
# The backlog above the declared burst, in seconds at the declared rate, up to which a stream conforms.
_CONFORMANCE_TOLERANCE_S = 0.06
# A stream is variable once this many pictures other than keyframes differed from the previous one by this factor.
_VARIABLE_PICTURE_COUNT = 2
_VARIABLE_SIZE_RATIO = 1.05
# After the first `RATE_WINDOW_S`, each picture of the previous size lowers that count, so isolated ones have no effect.
_VARIABLE_COUNT_DECAY, _MIN_VARIABLE_COUNT = 0.25, -3.0

# The fields of a meter. The first three are the published descriptor.
(
    MEAN_KBPS,
    BURST_KBIT,
    DEVIATION_KBPS,
    HAS_EXCEEDED_DECLARATION,
    _DECLARED_KBPS,
    _DECLARED_BURST_KBIT,
    _DECLARED_PICTURE_KBIT,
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
    _PRIOR_KBPS,
    _PRIOR_BURST_KBIT,
    _PRIOR_DEVIATION_KBPS,
    _IS_MINIMUM,
    _PEAK_BACKLOG_KBIT,
    _OUTLIER_TIMEOUT_S,
    _SURPLUS_TIMEOUT_S,
    _STEP_BINS,
    _RECENT_KBPS,
    _FIRST_BIN,
) = range(31)
METER_FIELD_COUNT = _FIRST_BIN + _BIN_COUNT


class EstimatedDescriptor(Descriptor, frozen=True):
    """The descriptor of a variable stream. Where a link cannot grow to it, that of the minimum meter applies."""

    minimum: Descriptor

    def is_mostly_guessed(self) -> bool:
        return is_mostly_guessed(self, self.minimum)


def is_mostly_guessed(descriptor: Descriptor, minimum: Descriptor) -> bool:
    """Return whether `minimum` is lower than the two meters' thresholds for a rise can explain."""
    factor = 1 + _RAISE_FRACTION
    return (
        descriptor.burst_kbit > factor * minimum.burst_kbit
        or descriptor.deviation_kbps > factor * minimum.deviation_kbps
    )


def compute_minimum_descriptor(
    descriptor: Descriptor, minimum_meter: Sequence[float], declared: Descriptor
) -> Descriptor:
    """Return `EstimatedDescriptor.minimum` for a variable stream with `descriptor`."""
    if not minimum_meter[HAS_EXCEEDED_DECLARATION]:
        return declared
    return Descriptor(*map(min, astuple(descriptor), astuple(get_descriptor(minimum_meter))))


def create_meter(
    channel: Channel, descriptor: Descriptor | None = None, declared: Descriptor | None = None
) -> list[float]:
    """Return the meter of a new stream. `descriptor` is the plan's, and `declared` replaces that of `channel`."""
    declared, meter = declared or compute_declared_descriptor(channel), [0.0] * METER_FIELD_COUNT
    descriptor = descriptor or declared
    meter[:3] = descriptor.mean_kbps, descriptor.burst_kbit, descriptor.deviation_kbps
    meter[_DECLARED_KBPS], meter[_DECLARED_BURST_KBIT] = declared.mean_kbps, declared.burst_kbit
    meter[_DECLARED_PICTURE_KBIT] = declared.mean_kbps / channel.fps
    if descriptor.deviation_kbps:
        _set_prior(meter, descriptor)
    else:
        mean_kbps, burst_kbit = declared.mean_kbps, max(_PRIOR_BURST_S * declared.mean_kbps, declared.burst_kbit)
        _set_prior(meter, Descriptor(mean_kbps, burst_kbit, _PRIOR_VARIATION * mean_kbps))
    # The offset keeps the pictures of common frame rates off the boundaries of the bins.
    meter[_PRIOR_S], meter[_BIN_ELAPSED_S] = _PRIOR_WEIGHT_S, 0.001
    return meter


def create_minimum_meter(channel: Channel, descriptor: Descriptor, declared: Descriptor | None = None) -> list[float]:
    """Return a meter that rises above `descriptor` only by measurement. A measured one counts as a long history."""
    meter = create_meter(channel, descriptor, declared)
    _set_prior(meter, descriptor)
    meter[_IS_MINIMUM] = 1.0
    if descriptor != (declared or compute_declared_descriptor(channel)):
        meter[_VARIABLE_COUNT], meter[HAS_EXCEEDED_DECLARATION] = _VARIABLE_PICTURE_COUNT, 1.0
        meter[_PRIOR_S], meter[_WEIGHT_S], meter[_BIN_INDEX] = 0.0, _TIME_CONSTANT_S, _SETTLED_BIN_INDEX
        meter[_RATE_SUM] = _TIME_CONSTANT_S * descriptor.mean_kbps
        meter[_VARIANCE_SUM] = _TIME_CONSTANT_S * descriptor.deviation_kbps**2
        meter[_BURST_POWER_SUM] = _TIME_CONSTANT_S * (descriptor.burst_kbit / _BURST_FACTOR) ** 4
        meter[_FIRST_BIN + 1 :] = [descriptor.mean_kbps * _BIN_DURATION_S] * (_BIN_COUNT - 1)
        meter[_WINDOW_KBIT] = sum(meter[_FIRST_BIN:])
    return meter


def _set_prior(meter: list[float], prior: Descriptor) -> None:
    meter[_PRIOR_KBPS] = meter[_RECENT_KBPS] = prior.mean_kbps
    meter[_PRIOR_BURST_KBIT], meter[_PRIOR_DEVIATION_KBPS] = prior.burst_kbit, prior.deviation_kbps


def get_descriptor(meter: Sequence[float]) -> Descriptor:
    """Return the descriptor that `meter` published last."""
    return Descriptor(float(meter[MEAN_KBPS]), float(meter[BURST_KBIT]), float(meter[DEVIATION_KBPS]))


def record_frame(meter: MutableSequence[float], size_kbit: float, interval_s: float, is_keyframe: bool) -> bool:
    """Measure a frame, and return whether the meter published a new descriptor.

    `size_kbit` includes the link headers. `interval_s` is the stream time since the previous frame, without the
    publisher's jitter: 1 / fps for the next picture, and 0 for a further part of the same picture.
    """
    if interval_s <= 0:
        meter[_PICTURE_KBIT] += size_kbit
        meter[_IS_KEYFRAME] += is_keyframe
        return False

    # The previous picture is complete.
    picture_kbit, was_keyframe = meter[_PICTURE_KBIT], meter[_IS_KEYFRAME] > 0
    meter[_PICTURE_KBIT], meter[_IS_KEYFRAME] = size_kbit, 1.0 * is_keyframe
    declared_kbps, declared_burst_kbit = meter[_DECLARED_KBPS], meter[_DECLARED_BURST_KBIT]
    meter[_OUTLIER_TIMEOUT_S] -= interval_s
    if picture_kbit > _OUTLIER_FACTOR * max(meter[BURST_KBIT], meter[MEAN_KBPS]):
        picture_kbit, was_keyframe = picture_kbit * (meter[_OUTLIER_TIMEOUT_S] > 0), True
        meter[_OUTLIER_TIMEOUT_S] = _OUTLIER_INTERVAL_S
    is_variable = was_variable = meter[_VARIABLE_COUNT] >= _VARIABLE_PICTURE_COUNT
    # In a periodic stream, a smaller outlier counts with its declared size. The next picture shows any growth.
    declared_kbit = declared_burst_kbit if was_keyframe else meter[_DECLARED_PICTURE_KBIT]
    meter[_SURPLUS_TIMEOUT_S] -= interval_s
    if not was_variable and picture_kbit > declared_kbit + declared_kbps * _CONFORMANCE_TOLERANCE_S / 2:
        if meter[_SURPLUS_TIMEOUT_S] <= 0:
            picture_kbit, was_keyframe = declared_kbit, True
        meter[_SURPLUS_TIMEOUT_S] = _OUTLIER_INTERVAL_S
    backlog_kbit = meter[_DECLARED_BACKLOG_KBIT] + picture_kbit
    if backlog_kbit > declared_burst_kbit + declared_kbps * _CONFORMANCE_TOLERANCE_S:
        meter[HAS_EXCEEDED_DECLARATION] = 1.0
    meter[_DECLARED_BACKLOG_KBIT] = max(backlog_kbit - declared_kbps * RATE_MARGIN * interval_s, 0.0)
    if not was_variable:
        if not was_keyframe:
            min_picture_kbit = meter[_DECLARED_PICTURE_KBIT] / 10
            previous_kbit, meter[_PREVIOUS_PICTURE_KBIT] = meter[_PREVIOUS_PICTURE_KBIT], picture_kbit
            threshold_kbit = max(_VARIABLE_SIZE_RATIO * min(picture_kbit, previous_kbit), min_picture_kbit)
            if previous_kbit > 0 and max(picture_kbit, previous_kbit) > threshold_kbit:
                meter[_VARIABLE_COUNT] += 1
            elif meter[_BIN_INDEX] >= _BIN_COUNT and picture_kbit > min_picture_kbit:
                meter[_VARIABLE_COUNT] = max(meter[_VARIABLE_COUNT] - _VARIABLE_COUNT_DECAY, _MIN_VARIABLE_COUNT)
        if meter[HAS_EXCEEDED_DECLARATION]:
            meter[_VARIABLE_COUNT] = _VARIABLE_PICTURE_COUNT
        is_variable = meter[_VARIABLE_COUNT] >= _VARIABLE_PICTURE_COUNT
    peak_kbps = meter[MEAN_KBPS] * RATE_MARGIN + PEAK_DEVIATION_COUNT * meter[DEVIATION_KBPS]
    meter[_PEAK_BACKLOG_KBIT] = max(meter[_PEAK_BACKLOG_KBIT] + picture_kbit - peak_kbps * interval_s, 0.0)
    meter[_BIN_PEAK_KBIT] = max(meter[_BIN_PEAK_KBIT], picture_kbit)
    meter[_FIRST_BIN + int(meter[_BIN_INDEX]) % _BIN_COUNT] += picture_kbit
    meter[_WINDOW_KBIT] += picture_kbit
    # A pause of the publisher says nothing about the rate after it.
    meter[_BIN_ELAPSED_S] += interval_s if interval_s <= RATE_WINDOW_S else _BIN_DURATION_S
    if meter[_BIN_ELAPSED_S] < _BIN_DURATION_S and is_variable == was_variable:
        return False

    # Each complete bin adds one sample to the averages.
    rate_kbps, min_change, min_fall = meter[_WINDOW_KBIT] / RATE_WINDOW_S, math.inf, math.inf
    while meter[_BIN_ELAPSED_S] >= _BIN_DURATION_S:
        meter[_BIN_ELAPSED_S] -= _BIN_DURATION_S
        meter[_BIN_INDEX] += 1
        bin_index, rate_kbps = int(meter[_BIN_INDEX]), meter[_WINDOW_KBIT] / RATE_WINDOW_S
        if bin_index >= _BIN_COUNT:
            error_kbps, weight_s = rate_kbps - meter[MEAN_KBPS], meter[_WEIGHT_S] * _DECAY + _BIN_DURATION_S
            meter[_PRIOR_S], meter[_WEIGHT_S] = meter[_PRIOR_S] * _PRIOR_DECAY, weight_s
            meter[_RATE_SUM] = meter[_RATE_SUM] * _DECAY + _BIN_DURATION_S * rate_kbps
            meter[_VARIANCE_SUM] = meter[_VARIANCE_SUM] * _DECAY + _BIN_DURATION_S * error_kbps**2
            meter[_BURST_POWER_SUM] = meter[_BURST_POWER_SUM] * _DECAY + _BIN_DURATION_S * meter[_BIN_PEAK_KBIT] ** 4
            meter[_RECENT_KBPS] += (rate_kbps - meter[_RECENT_KBPS]) * _RECENT_WEIGHT
            variance = min(meter[_VARIANCE_SUM] / weight_s, (_PRIOR_VARIATION * meter[MEAN_KBPS]) ** 2)
            is_far = (meter[_RECENT_KBPS] - meter[MEAN_KBPS]) ** 2 > _STEP_DEVIATION_COUNT**2 * variance
            meter[_STEP_BINS] = (meter[_STEP_BINS] + 1) * is_far
            if meter[_STEP_BINS] == _STEP_BIN_COUNT:
                meter[_PRIOR_KBPS], meter[_PRIOR_S], meter[_STEP_BINS] = meter[_RECENT_KBPS], _PRIOR_WEIGHT_S, 0.0
                meter[_WEIGHT_S] = meter[_RATE_SUM] = meter[_VARIANCE_SUM] = meter[_BURST_POWER_SUM] = 0.0
                meter[_PRIOR_BURST_KBIT] = max(_PRIOR_BURST_S * meter[_RECENT_KBPS], declared_burst_kbit)
                meter[_PRIOR_DEVIATION_KBPS], min_change = _PRIOR_VARIATION * meter[_RECENT_KBPS], _SETTLING_FRACTION
                if meter[_IS_MINIMUM]:
                    meter[_PRIOR_BURST_KBIT] = min(meter[_PRIOR_BURST_KBIT], meter[BURST_KBIT])
                    meter[_PRIOR_DEVIATION_KBPS] = min(meter[_PRIOR_DEVIATION_KBPS], meter[DEVIATION_KBPS])
        meter[_WINDOW_KBIT] -= meter[_FIRST_BIN + bin_index % _BIN_COUNT]
        meter[_FIRST_BIN + bin_index % _BIN_COUNT] = meter[_BIN_PEAK_KBIT] = 0.0
        if bin_index % _FALL_BIN_COUNT == 0 and bin_index >= _REFRESH_BIN_COUNT:
            min_fall = _FALL_FRACTION
        if bin_index % _REFRESH_BIN_COUNT == 0:
            refresh_count = bin_index // _REFRESH_BIN_COUNT
            min_change = _REFRESH_FRACTION if refresh_count & (refresh_count - 1) else _SETTLING_FRACTION

    if not is_variable and meter[DEVIATION_KBPS] and meter[_BIN_INDEX] < _BIN_COUNT:
        return False  # The channel's previous stream was variable, and this one is too short to be called periodic.
    mean_kbps, burst_kbit, deviation_kbps = declared_kbps, declared_burst_kbit, 0.0
    if is_variable:
        prior_kbps, prior_s, weight_s = meter[_PRIOR_KBPS], meter[_PRIOR_S], meter[_PRIOR_S] + meter[_WEIGHT_S]
        prior_burst_power, prior_variance = meter[_PRIOR_BURST_KBIT] ** 4, meter[_PRIOR_DEVIATION_KBPS] ** 2
        mean_kbps = max((meter[_RATE_SUM] + prior_s * prior_kbps) / weight_s, 1.0)
        burst_kbit = ((_BURST_FACTOR**4 * meter[_BURST_POWER_SUM] + prior_s * prior_burst_power) / weight_s + 1) ** 0.25
        deviation_kbps = math.sqrt((meter[_VARIANCE_SUM] + prior_s * prior_variance) / weight_s)
        # A stream may return to its declared rate at any time without being policed.
        deviation_kbps = max(deviation_kbps, (declared_kbps - mean_kbps) / PEAK_DEVIATION_COUNT)
        surge_kbit = meter[_PEAK_BACKLOG_KBIT] - max(burst_kbit, meter[BURST_KBIT])
        if surge_kbit > _SURGE_DEVIATION_S * deviation_kbps:
            rate_kbps = max(rate_kbps, mean_kbps) + surge_kbit / RATE_WINDOW_S
            deviation_kbps = max(deviation_kbps, (rate_kbps - mean_kbps) / _SURGE_DEVIATION_COUNT)
        # The published deviation does not fall while the rate still requires it.
        deviation_kbps = max(
            deviation_kbps, min(meter[DEVIATION_KBPS], (rate_kbps - mean_kbps) / _SURGE_DEVIATION_COUNT)
        )
    mean_change = _MEAN_SENSITIVITY * (mean_kbps / meter[MEAN_KBPS] - 1)
    burst_change = burst_kbit / meter[BURST_KBIT] - 1
    deviation_change = (deviation_kbps - meter[DEVIATION_KBPS]) / max(meter[DEVIATION_KBPS], mean_kbps / 100)
    rise, fall = max(mean_change, burst_change, deviation_change), -min(mean_change, burst_change, deviation_change)
    if rise > min_change or fall > min(min_change, min_fall):
        meter[MEAN_KBPS] = meter[BURST_KBIT] = meter[DEVIATION_KBPS] = 0.0
    elif rise <= _RAISE_FRACTION:
        return False
    meter[MEAN_KBPS], meter[BURST_KBIT] = mean_kbps, max(burst_kbit, meter[BURST_KBIT])
    meter[DEVIATION_KBPS] = max(deviation_kbps, meter[DEVIATION_KBPS])
    return True
