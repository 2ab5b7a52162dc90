"""Measuring a published stream and choosing the envelope to request for it (sans-I/O).

A periodic stream that conforms to its declaration keeps the declared envelope. Any other gets one that is fitted to its
recent history, with headroom in proportion to its variability. See journal/envelopes.md.
"""

from collections import deque
from dataclasses import dataclass

from relaytree.model.refusal import Refusal
from relaytree.model.sizing import FRAME_OVERHEAD_BYTES, RATE_MARGIN, Envelope, compute_declared_envelope
from relaytree.model.topology import Channel

_BYTES_PER_KBIT = 125
_MAX_JITTER_S = 5.0
_MAX_INITIAL_JITTER_S = 0.5
# For this long after the first frame, or after a stall above `_MAX_JITTER_S`, any number of queued frames may come.
_CATCH_UP_DURATION_S = 0.5
_SAMPLE_INTERVAL_S = 0.01
_MIN_REQUEST_INTERVAL_S = 0.1
# A stream is variable once this many pictures other than keyframes differed from the previous one by this factor.
_VARIABLE_PICTURE_COUNT = 3
_VARIABLE_SIZE_RATIO = 1.5
# A request that is not granted in this time is repeated with `_MIN_HEADROOM`, for which the planner may have capacity.
_REDUCTION_TIMEOUT_S = 1.0
_MIN_HEADROOM = 0.02


@dataclass(frozen=True)
class MeterSettings:
    history_duration_s: float = 60.0
    review_interval_s: float = 10.0
    # The backlog above the declared burst, in seconds at the declared rate, up to which a stream counts as declared.
    tolerance_s: float = 0.06
    max_rate_headroom: float = 0.25
    max_burst_headroom: float = 0.5
    # Multiples of the declared envelope that a variable stream gets until it has a full history.
    initial_rate_factor: float = 1.5
    initial_burst_factor: float = 2.0
    # An envelope is lowered when its rate or burst can fall below this fraction.
    lowering_threshold: float = 0.8
    # A publisher is rejected when its excess would take `max_excess_s` to drain and the planner had `grant_timeout_s`.
    max_excess_s: float = 1.0
    grant_timeout_s: float = 2.5


class EnvelopeMeter:
    """`requested_envelope` is the envelope that the stream requires; it starts as `granted_envelope`."""

    def __init__(self, channel: Channel, granted_envelope: Envelope, settings: MeterSettings = MeterSettings()) -> None:
        self.requested_envelope = granted_envelope
        self._channel, self._settings = channel, settings
        self._declared_envelope = compute_declared_envelope(channel)
        self._samples: deque[tuple[float, int]] = deque()  # Stream time and size.
        self._stream_time_s, self._lag_s = 0.0, _MAX_INITIAL_JITTER_S
        self._arrival_time_s: float | None = None
        self._keyframe_time_s = self._catch_up_end_s = float("-inf")
        self._backlog_bytes = 0.0  # In a queue that drains at the requested rate.
        self._granted_backlog_bytes = 0.0  # In a queue that drains at the granted rate.
        self._trigger_bytes = self._get_tolerated_backlog(granted_envelope)
        self._fit_time_s = self._review_time_s = float("-inf")
        self._excess_since_s: float | None = None
        self._ungranted_since_s: float | None = None
        self._has_headroom = True
        self._min_burst_bytes = granted_envelope.burst_bytes
        self._picture_size_bytes = self._variable_picture_count = 0

    def record_frame(
        self,
        payload_size_bytes: int,
        is_keyframe: bool,
        is_picture_start: bool,
        granted_envelope: Envelope,
        now_s: float,
    ) -> Refusal | None:
        """Measure a frame. Return a refusal if the stream stays above an envelope that the planner did not raise."""
        size_bytes = payload_size_bytes + FRAME_OVERHEAD_BYTES
        interval_s = self._advance_stream_time(is_keyframe, is_picture_start, now_s)
        self._add_sample(self._stream_time_s, size_bytes)
        self._backlog_bytes = _drain_backlog(self._backlog_bytes, self.requested_envelope, interval_s) + size_bytes
        if is_picture_start and not is_keyframe and self._variable_picture_count < _VARIABLE_PICTURE_COUNT:
            self._detect_variability(size_bytes, now_s)
        if self._has_headroom and now_s - (self._ungranted_since_s or now_s) > _REDUCTION_TIMEOUT_S:
            self._min_burst_bytes = granted_envelope.burst_bytes
            self._has_headroom, self._review_time_s = False, now_s + self._settings.history_duration_s
            self._set_requested_envelope(self._fit_envelope(granted_envelope), now_s)
        elif self._backlog_bytes > self._trigger_bytes and now_s >= self._fit_time_s + _MIN_REQUEST_INTERVAL_S:
            # The burst may fall, because a higher rate leaves a smaller backlog.
            minimum = Envelope(self.requested_envelope.rate_kbps, self._min_burst_bytes)
            self._set_requested_envelope(self._fit_envelope(minimum), now_s)
        elif now_s >= self._review_time_s:
            self._lower_envelope(now_s)
        backlog_bytes = _drain_backlog(self._granted_backlog_bytes, granted_envelope, interval_s) + size_bytes
        self._granted_backlog_bytes = backlog_bytes
        return self._check_excess(granted_envelope, now_s)

    def _advance_stream_time(self, is_keyframe: bool, is_picture_start: bool, now_s: float) -> float:
        """Advance the stream's time without jitter to this frame, and return the interval since the previous frame.

        Stream time advances by one declared frame interval per picture, as long as its lag behind the arrivals stays
        between 0 and `_MAX_JITTER_S`. So frames that arrive together after a stall count as evenly spaced.
        """
        if self._arrival_time_s is None:
            self._review_time_s = now_s + self._settings.history_duration_s
            self._arrival_time_s, self._catch_up_end_s = now_s, now_s + _CATCH_UP_DURATION_S
            self._keyframe_time_s = 0.0 if is_keyframe else self._keyframe_time_s
            return 0.0
        elapsed_s, self._arrival_time_s = now_s - self._arrival_time_s, now_s
        lag_s, interval_s = self._lag_s + elapsed_s, is_picture_start / self._channel.fps
        if lag_s > _MAX_JITTER_S:
            self._catch_up_end_s = now_s + _CATCH_UP_DURATION_S
        if is_keyframe and is_picture_start and self._variable_picture_count < _VARIABLE_PICTURE_COUNT:
            # A blocked encoder drops pictures, which does not bring its keyframes closer together.
            period_s = self._channel.frames_per_keyframe / self._channel.fps
            interval_s = max(interval_s, min(self._keyframe_time_s + period_s - self._stream_time_s, lag_s))
        if now_s >= self._catch_up_end_s:
            interval_s = min(interval_s, lag_s)
        interval_s = max(interval_s, lag_s - _MAX_JITTER_S)
        self._stream_time_s += interval_s
        self._lag_s = max(lag_s - interval_s, _MAX_INITIAL_JITTER_S * (now_s < self._catch_up_end_s))
        if is_keyframe and is_picture_start:
            self._keyframe_time_s = self._stream_time_s
        return interval_s

    def _add_sample(self, time_s: float, size_bytes: int) -> None:
        samples = self._samples
        if samples and time_s - samples[-1][0] < _SAMPLE_INTERVAL_S:
            samples[-1] = samples[-1][0], samples[-1][1] + size_bytes
            return
        samples.append((time_s, size_bytes))
        while samples[0][0] < time_s - self._settings.history_duration_s:
            samples.popleft()

    def _detect_variability(self, size_bytes: int, now_s: float) -> None:
        """Ask for headroom within the first frames of real video, before its next keyframe can exceed the envelope."""
        smaller_bytes, larger_bytes = sorted((self._picture_size_bytes or size_bytes, size_bytes))
        self._picture_size_bytes = size_bytes
        if larger_bytes > max(smaller_bytes * _VARIABLE_SIZE_RATIO, self._channel.frame_size_bytes / 10):
            self._variable_picture_count += 1
        if self._variable_picture_count == _VARIABLE_PICTURE_COUNT:
            current, declared, settings = self.requested_envelope, self._declared_envelope, self._settings
            rate_kbps = max(current.rate_kbps, declared.rate_kbps * settings.initial_rate_factor)
            self._min_burst_bytes = max(self._min_burst_bytes, declared.burst_bytes * settings.initial_burst_factor)
            self._set_requested_envelope(self._fit_envelope(Envelope(rate_kbps, self._min_burst_bytes)), now_s)

    def _lower_envelope(self, now_s: float) -> None:
        self._review_time_s = now_s + self._settings.review_interval_s
        current, declared = self.requested_envelope, self._declared_envelope
        is_periodic, self._has_headroom = self._variable_picture_count < _VARIABLE_PICTURE_COUNT, True
        self._min_burst_bytes = declared.burst_bytes
        if current == declared:
            return
        if is_periodic and self._measure_backlog(declared)[0] <= self._get_tolerated_backlog(declared):
            self._set_requested_envelope(declared, now_s)
            return
        fitted, threshold = self._fit_envelope(declared), self._settings.lowering_threshold
        if fitted.rate_kbps < current.rate_kbps * threshold or fitted.burst_bytes < current.burst_bytes * threshold:
            self._set_requested_envelope(fitted, now_s)

    def _set_requested_envelope(self, envelope: Envelope, now_s: float) -> None:
        self.requested_envelope, self._fit_time_s = envelope, now_s
        peak_bytes, self._backlog_bytes = self._measure_backlog(envelope)
        if envelope == self._declared_envelope and self._variable_picture_count < _VARIABLE_PICTURE_COUNT:
            self._trigger_bytes = self._get_tolerated_backlog(envelope)
        else:
            self._trigger_bytes = max((peak_bytes + envelope.burst_bytes) / 2, peak_bytes * 1.05)

    def _fit_envelope(self, minimum: Envelope) -> Envelope:
        """Return an envelope of at least `minimum` that contains the history with headroom."""
        window_s = max(self._channel.frames_per_keyframe / self._channel.fps, 1.0)
        peak_kbps = self._measure_peak_rate(window_s)
        duration_s = self._samples[-1][0] - self._samples[0][0] + 1 / self._channel.fps
        if not self._has_headroom:
            variability = _MIN_HEADROOM
        elif duration_s >= 2 * window_s:
            mean_kbps = sum(size for _, size in self._samples) / duration_s / _BYTES_PER_KBIT
            variability = max(peak_kbps / mean_kbps - 1, _MIN_HEADROOM)
        else:
            variability = 1.0
        rate_kbps = max(minimum.rate_kbps, peak_kbps * (1 + min(variability, self._settings.max_rate_headroom)))
        peak_bytes, _ = self._measure_backlog(Envelope(rate_kbps, 0.0))
        burst_bytes = peak_bytes * (1 + min(2 * variability, self._settings.max_burst_headroom))
        return Envelope(rate_kbps, max(minimum.burst_bytes, burst_bytes))

    def _measure_peak_rate(self, window_s: float) -> float:
        samples = list(self._samples)
        span_s = window_s - 0.5 / self._channel.fps  # Excludes the next keyframe of a periodic stream.
        peak_bytes = window_bytes = first_index = 0
        for time_s, size_bytes in samples:
            window_bytes += size_bytes
            while samples[first_index][0] < time_s - span_s:
                window_bytes -= samples[first_index][1]
                first_index += 1
            peak_bytes = max(peak_bytes, window_bytes)
        return peak_bytes / window_s / _BYTES_PER_KBIT

    def _measure_backlog(self, envelope: Envelope) -> tuple[float, float]:
        """Return the peak and the final backlog of the history in a queue that drains at the envelope's rate."""
        peak_bytes = backlog_bytes = 0.0
        previous_time_s = self._samples[0][0]
        for time_s, size_bytes in self._samples:
            backlog_bytes = _drain_backlog(backlog_bytes, envelope, time_s - previous_time_s) + size_bytes
            peak_bytes, previous_time_s = max(peak_bytes, backlog_bytes), time_s
        return peak_bytes, backlog_bytes

    def _get_tolerated_backlog(self, envelope: Envelope) -> float:
        return envelope.burst_bytes + envelope.rate_kbps * _BYTES_PER_KBIT * self._settings.tolerance_s

    def _check_excess(self, granted: Envelope, now_s: float) -> Refusal | None:
        requested = self.requested_envelope
        excess_s = (self._granted_backlog_bytes - granted.burst_bytes) / (granted.rate_kbps * _BYTES_PER_KBIT)
        if granted.rate_kbps >= requested.rate_kbps and granted.burst_bytes >= requested.burst_bytes:
            self._excess_since_s = self._ungranted_since_s = None
            self._granted_backlog_bytes = self._backlog_bytes
            return None
        self._ungranted_since_s = self._ungranted_since_s or now_s
        if excess_s <= 0:
            self._excess_since_s = None
        elif self._excess_since_s is None:
            self._excess_since_s = now_s
        elif excess_s > self._settings.max_excess_s and now_s - self._excess_since_s > self._settings.grant_timeout_s:
            return Refusal(
                "capacity",
                f"{self._channel.name} requires {_describe_envelope(requested)}, "
                f"and the planner has reserved only {_describe_envelope(granted)}",
            )
        return None


def _drain_backlog(backlog_bytes: float, envelope: Envelope, interval_s: float) -> float:
    return max(0.0, backlog_bytes - envelope.rate_kbps * (_BYTES_PER_KBIT * RATE_MARGIN) * interval_s)


def _describe_envelope(envelope: Envelope) -> str:
    return f"{envelope.rate_kbps:.0f} kbit/s with bursts of {envelope.burst_bytes:.0f} bytes"
