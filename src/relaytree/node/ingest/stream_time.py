"""The compiled part of `StreamMeter`: it turns a picture's arrivals into the intervals that `model.meter` measures.

MPEG-TS is measured by its own timestamps, which tell a backlog from a higher rate. They never count as faster than the
arrivals in the long run. Records have no timestamps, and are measured at the declared frame rate within the same limit.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import view_memory
from relaytree.model import meter
from relaytree.model.meter import DEVIATION_KBPS, HAS_EXCEEDED_DECLARATION, MEAN_KBPS, RATE_WINDOW_S
from relaytree.model.sizing import FRAME_OVERHEAD_BYTES, KBIT_PER_BYTE, RATE_MARGIN, compute_declared_descriptor
from relaytree.model.topology import Channel

_MAX_JITTER_S = 5.0
_MAX_INITIAL_JITTER_S = 0.5
# For this long after the first frame, or after a stall above `_MAX_JITTER_S`, any number of queued frames may come.
CATCH_UP_DURATION_S = 0.5
# A busy origin or a narrow path takes longer for a backlog. So the lag above `_MAX_JITTER_S` is kept for this long.
# A stream with timestamps keeps it until it is used, because it cannot hide a higher frame rate there.
_EXCESS_LAG_TIMEOUT_S = 10.0
_MIN_TIMESTAMP_INTERVAL_S = 0.001  # A smaller step is a discontinuity.
# A stream is *paced*, like a constant-rate multiplex, if this share of its bytes arrives after the first frame of a
# picture. Each frame is forwarded when it arrives, so its pictures are no bursts.
_MIN_PACED_SHARE = 1 / 3
_PACED_SHARE_DECAY = 0.99
_MAX_PACED_JITTER_S = 0.2
_MAX_PICTURE_FRAME_COUNT = 50
# A multiplex has a backlog once a PCR is this much later than the previous one, or than the earliest one. Smaller
# differences are the bursts of its multiplexer, which require a reservation.
_MIN_CLOCK_STALL_S, _MIN_CLOCK_LAG_S = 0.3, 1.0

# The flags that `record_frame` returns.
HAS_PUBLISHED, HAS_PADDED_RATE = 1, 2

# NaN stands for an unknown time or interval.
_STATE_DTYPE = np.dtype(
    [
        ("meter", "f8", meter.METER_FIELD_COUNT),
        ("minimum_meter", "f8", meter.METER_FIELD_COUNT),
        ("frame_interval_s", "f8"),
        ("keyframe_interval_s", "f8"),
        ("mean_picture_kbit", "f8"),
        ("lag_s", "f8"),
        ("excess_lag_s", "f8"),
        ("excess_lag_end_s", "f8"),
        ("arrival_time_s", "f8"),
        ("keyframe_age_s", "f8"),  # In stream time.
        ("catch_up_end_s", "f8"),
        ("paced_surplus_kbit", "f8"),  # A moving sum, which is positive for a paced stream.
        ("padded_start_s", "f8"),  # Infinite unless the stream is padded.
        ("padded_kbit", "f8"),  # Since then.
        ("paced_time_s", "f8"),  # Of the last frame in `padded_kbit`.
        ("backlog_s", "f8"),  # How far a stall has put the arrivals of a multiplex behind its PCR.
        ("clock_lag_s", "f8"),
        ("clock_reference_s", "f8"),  # The latest PCR, and its arrival.
        ("reference_time_s", "f8"),
        # The current picture.
        ("decoding_time_s", "f8"),
        ("timestamp_interval_s", "f8"),  # Since the previous picture.
        ("first_arrival_time_s", "f8"),
        ("frame_count", "i4"),
        ("is_keyframe", "?"),
        ("is_audio", "?"),
        ("frames", "f8", (_MAX_PICTURE_FRAME_COUNT, 2)),  # The size in kbit, and the arrival time without a backlog.
    ],
    align=True,
)

_record_meter_frame = compile_function(meter.record_frame)


def create_states(channel: Channel) -> NDArray[np.void]:
    """Return an array of one state, whose meters the caller sets."""
    states = np.zeros(1, _STATE_DTYPE)
    states["frame_interval_s"] = 1 / channel.fps
    states["keyframe_interval_s"] = channel.frames_per_keyframe / channel.fps
    states["mean_picture_kbit"] = RATE_MARGIN * compute_declared_descriptor(channel).mean_kbps / channel.fps
    states["lag_s"] = _MAX_INITIAL_JITTER_S
    states["excess_lag_end_s"] = states["catch_up_end_s"] = -math.inf
    states["keyframe_age_s"] = states["padded_start_s"] = states["clock_reference_s"] = math.inf
    states["arrival_time_s"] = states["decoding_time_s"] = states["timestamp_interval_s"] = math.nan
    return states


@compile_function
def _advance_paced_time(state: Any, size_kbit: float, now_s: float) -> float:
    """Return the duration of a frame at the mean rate, as far as the stream time then stays near the arrivals."""
    elapsed_s: float = math.inf if math.isnan(state.arrival_time_s) else now_s - state.arrival_time_s
    interval_s: float = size_kbit / state.meter[MEAN_KBPS]
    state.arrival_time_s = now_s
    if abs(elapsed_s) > _MAX_PACED_JITTER_S / 2:
        state.catch_up_end_s = now_s + _MAX_PACED_JITTER_S / 2
    if now_s < state.catch_up_end_s:
        state.lag_s = _MAX_PACED_JITTER_S / 2
        return interval_s
    lag_s: float = state.lag_s + elapsed_s * RATE_MARGIN
    state.lag_s = remaining_lag_s = min(max(lag_s - interval_s, 0.0), _MAX_PACED_JITTER_S)
    return lag_s - remaining_lag_s


@compile_function
def _advance_stream_time(state: Any, is_keyframe: bool, now_s: float) -> float:
    """Return the stream time from the previous picture to this one.

    Stream time advances by the timestamps, or else by one declared frame interval, as long as its lag behind the
    arrivals stays between 0 and `_MAX_JITTER_S`. So frames that arrive together after a stall count as spaced.
    """
    if math.isnan(state.arrival_time_s):
        state.arrival_time_s, state.catch_up_end_s = now_s, now_s + CATCH_UP_DURATION_S
        state.keyframe_age_s = 0.0 if is_keyframe else math.inf
        return 0.0
    lag_s = state.lag_s + now_s - state.arrival_time_s
    state.arrival_time_s = now_s
    interval_s: float = state.timestamp_interval_s
    if math.isnan(interval_s):
        interval_s = state.frame_interval_s
        if is_keyframe and not state.meter[DEVIATION_KBPS]:
            # A blocked encoder drops pictures, which does not bring its keyframes closer together.
            interval_s = max(interval_s, min(state.keyframe_interval_s - state.keyframe_age_s, lag_s))
        if now_s >= state.excess_lag_end_s:
            state.excess_lag_s = 0.0
    excess_s = lag_s - interval_s - _MAX_JITTER_S
    if excess_s > 0:
        interval_s, state.catch_up_end_s = lag_s - _MAX_JITTER_S, now_s + CATCH_UP_DURATION_S
        state.excess_lag_s, state.excess_lag_end_s = state.excess_lag_s + excess_s, now_s + _EXCESS_LAG_TIMEOUT_S
    elif lag_s < interval_s:
        used_lag_s = min(interval_s - lag_s, state.excess_lag_s)
        lag_s, state.excess_lag_s = lag_s + used_lag_s, state.excess_lag_s - used_lag_s
    if now_s < state.catch_up_end_s:
        state.lag_s = max(lag_s - interval_s, _MAX_INITIAL_JITTER_S)
    elif lag_s < interval_s:
        interval_s, state.lag_s = lag_s, 0.0
    else:
        state.lag_s = lag_s - interval_s
    state.keyframe_age_s = 0.0 if is_keyframe else state.keyframe_age_s + interval_s
    return interval_s


@compile_function
def _record_picture(state: Any, size_kbit: float, interval_s: float, is_keyframe: bool) -> bool:
    """Return whether a meter has published a descriptor, or the stream has begun to exceed its declaration."""
    had_exceeded = state.minimum_meter[HAS_EXCEEDED_DECLARATION]
    is_published = _record_meter_frame(state.meter, size_kbit, interval_s, is_keyframe)
    is_published |= _record_meter_frame(state.minimum_meter, size_kbit, interval_s, is_keyframe)
    return bool(is_published or state.minimum_meter[HAS_EXCEEDED_DECLARATION] != had_exceeded)


@compile_function
def _measure_picture(state: Any) -> int:
    size_kbit, is_published, flags = 0.0, False, 0
    for index in range(state.frame_count):
        size_kbit += state.frames[index, 0]
    surplus_kbit = size_kbit * (1 - _MIN_PACED_SHARE) - state.frames[0, 0]
    state.paced_surplus_kbit = state.paced_surplus_kbit * _PACED_SHARE_DECAY + surplus_kbit
    if state.paced_surplus_kbit <= 0 and state.padded_start_s == math.inf:
        is_large_keyframe = state.is_keyframe and size_kbit > state.mean_picture_kbit
        interval_s = _advance_stream_time(state, is_large_keyframe, state.first_arrival_time_s)
        is_published = _record_picture(state, size_kbit, interval_s, state.is_keyframe or state.is_audio)
    else:
        for index in range(state.frame_count):
            size_kbit, state.paced_time_s = state.frames[index, 0], state.frames[index, 1]
            interval_s = _advance_paced_time(state, size_kbit, state.paced_time_s)
            # As keyframes, because the meter does not compare the sizes of those.
            is_published |= _record_picture(state, size_kbit, interval_s, bool(state.frame_count))
            state.padded_kbit += size_kbit * (state.paced_time_s > state.padded_start_s)
        if state.meter[DEVIATION_KBPS] and state.paced_time_s - state.padded_start_s > RATE_WINDOW_S:
            flags = HAS_PADDED_RATE
    return flags | HAS_PUBLISHED * is_published


@compile_function
def _record_clock_reference(state: Any, reference_s: float, now_s: float) -> None:
    if reference_s > state.clock_reference_s:
        delay_s = now_s - state.reference_time_s - (reference_s - state.clock_reference_s)
        state.clock_lag_s = max(state.clock_lag_s + delay_s, 0.0)
        if state.clock_lag_s > _MIN_CLOCK_LAG_S:
            state.backlog_s = state.clock_lag_s
        elif state.backlog_s or delay_s > _MIN_CLOCK_STALL_S:
            state.backlog_s = max(state.backlog_s + delay_s, 0.0)
    state.clock_reference_s, state.reference_time_s = reference_s, now_s


@compile_kernel("int64(int64, int64, boolean, boolean, boolean, float64, float64, float64)")
def record_frame(
    address: int,
    payload_size_bytes: int,
    is_keyframe: bool,
    is_picture_start: bool,
    is_audio: bool,
    decoding_time_s: float,
    clock_reference_s: float,
    now_s: float,
) -> int:
    """Add a frame. If it begins a picture, measure the previous one."""
    state = view_memory(address, 1, _STATE_DTYPE)[0]
    if not math.isnan(clock_reference_s):
        _record_clock_reference(state, clock_reference_s, now_s)
    flags = 0
    if is_picture_start or state.frame_count == _MAX_PICTURE_FRAME_COUNT:
        if state.frame_count:
            flags = _measure_picture(state)
        interval_s = decoding_time_s - state.decoding_time_s
        state.timestamp_interval_s = interval_s if interval_s >= _MIN_TIMESTAMP_INTERVAL_S else math.nan
        state.frame_count, state.decoding_time_s = 0, decoding_time_s
        state.is_keyframe, state.is_audio = is_keyframe, is_audio
    if not state.frame_count:
        state.first_arrival_time_s = now_s
    state.frames[state.frame_count, 0] = (payload_size_bytes + FRAME_OVERHEAD_BYTES) * KBIT_PER_BYTE
    state.frames[state.frame_count, 1] = now_s - state.backlog_s
    state.frame_count += 1
    return flags
