"""The health of an origin's inputs. It samples counters that the receiving code keeps, and adds nothing to its path."""

import math
import time
from collections import Counter, deque
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import contextmanager

import msgspec
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from relaytree.model.input_health import ERROR_NAMES, EVENT_NAMES, RECENT_DURATION_S, InputHealth, InputState
from relaytree.model.node_plan import NodePlan
from relaytree.node.ingest.channel_input import Role
from relaytree.runtime.metrics import METRIC_PREFIX

GetCounts = Callable[[], Mapping[str, int]]  # Totals by the names of `input_health`, and "bytes".
TakeErrorTimes = Callable[[], tuple[float, float]]  # See `StreamHealth.take_error_times_s`.
GetState = Callable[[int, Role], InputState | None]  # None: this node is no origin of the channel.

_MIN_SAMPLE_INTERVAL_S = 0.9  # Each periodic report takes a sample, and the urgent ones between them do not.
# An origin sends no report while nothing changes. So bitrates and counts alone change its report only this often.
_REPORT_INTERVAL_S = 5.0
_MAX_INCIDENT_DURATION_S = 1.0  # Errors that are certainly further apart are repeated.
_BITRATE_SAMPLE_COUNT = 5
_MESSAGE_RETENTION_S = 60.0
_LABELS = "channel", "role"


class MonitoredInput:
    """One role of one channel. Its counts outlast each publisher."""

    def __init__(self) -> None:
        self.protocol: str | None = None
        self.sender: str | None = None
        self.listener_error = ""
        self.counts = Counter[str]()
        self._sources: dict[GetCounts, Mapping[str, int]] = {}  # With the counts that were added last.
        self._error_times_s: dict[str, float] = {}
        self._error_timers: dict[GetCounts, TakeErrorTimes | None] = {}
        self._first_error_times_s: list[float] = []  # For each recent sample, when its first error had occurred.
        self._last_error_time_s = -math.inf  # The latest error is not older.
        self._byte_samples = deque([(time.monotonic(), 0)], maxlen=_BITRATE_SAMPLE_COUNT)
        self._rejection, self._rejection_time_s = "", -math.inf

    @contextmanager
    def track_counts(self, get_counts: GetCounts, take_error_times_s: TakeErrorTimes | None = None) -> Iterator[None]:
        """Without `take_error_times_s`, an error may have occurred at any time between two samples."""
        self._sources[get_counts], self._error_timers[get_counts] = get_counts(), take_error_times_s
        try:
            yield
        finally:
            self._add_counts(get_counts, time.monotonic())
            del self._sources[get_counts], self._error_timers[get_counts]

    def record_rejection(self, message: str) -> None:
        self._rejection, self._rejection_time_s = message, time.monotonic()

    def take_sample(self, channel: int, role: Role, state: InputState, now_s: float) -> InputHealth:
        for get_counts in self._sources:
            self._add_counts(get_counts, now_s)
        recent_time_s = now_s - RECENT_DURATION_S
        self._first_error_times_s = [time_s for time_s in self._first_error_times_s if time_s > recent_time_s]
        error_span_s = self._last_error_time_s - min(self._first_error_times_s, default=math.inf)
        start_time_s, start_bytes = self._byte_samples[0]
        self._byte_samples.append((now_s, self.counts["bytes"]))
        bitrate_kbps = (self.counts["bytes"] - start_bytes) / 125 / max(now_s - start_time_s, _MIN_SAMPLE_INTERVAL_S)
        return InputHealth(
            channel,
            role,
            self.protocol,
            "failed" if state == "absent" and self.listener_error else state,
            None if state == "absent" else self.sender,
            tuple(name for name, time_s in self._error_times_s.items() if time_s > recent_time_s),
            error_span_s > _MAX_INCIDENT_DURATION_S or self._error_times_s.get("pid_errors", -math.inf) > recent_time_s,
            self.listener_error or (self._rejection if now_s < self._rejection_time_s + _MESSAGE_RETENTION_S else ""),
            0 if state == "absent" else round(bitrate_kbps),
            {name: count for name, count in self.counts.items() if name != "bytes"},
            bool(self.listener_error),
        )

    def _add_counts(self, get_counts: GetCounts, now_s: float) -> None:
        previous_counts, counts = self._sources[get_counts], get_counts()
        self._sources[get_counts], has_errors = counts, False
        for name, count in counts.items() - previous_counts.items():
            self.counts[name] += count - previous_counts[name]
            if name in ERROR_NAMES:
                self._error_times_s[name], has_errors = now_s, True
        if has_errors:
            take_error_times_s = self._error_timers[get_counts]
            first_time_s, last_time_s = take_error_times_s() if take_error_times_s else (math.inf, -math.inf)
            if first_time_s == math.inf:
                first_time_s, last_time_s = now_s, self._byte_samples[-1][0]
            self._first_error_times_s.append(first_time_s)
            self._last_error_time_s = max(self._last_error_time_s, last_time_s)


class InputMonitor:
    def __init__(self, plan: NodePlan, get_state: GetState) -> None:
        self._plan, self._get_state = plan, get_state
        self._inputs: dict[tuple[int, Role], MonitoredInput] = {}
        self._samples: list[InputHealth] = []
        self._reported_samples: list[InputHealth] = []
        self._report = b""
        self._sample_time_s = self._report_time_s = -math.inf

    def get_input(self, channel: int, role: Role) -> MonitoredInput:
        if (channel, role) not in self._inputs:
            self._inputs[channel, role] = MonitoredInput()
        return self._inputs[channel, role]

    def discard_channels(self, channels: Container[int]) -> None:
        self._inputs = {key: monitored for key, monitored in self._inputs.items() if key[0] not in channels}
        self._sample_time_s = self._report_time_s = -math.inf

    def encode_report(self) -> bytes:
        """Return `NodeReport.input_health`."""
        if (samples := self._get_samples()) is not self._reported_samples and (
            self._sample_time_s >= self._report_time_s + _REPORT_INTERVAL_S
            or list(map(_get_condition, samples)) != list(map(_get_condition, self._reported_samples))
        ):
            self._report = msgspec.msgpack.encode(samples) if samples else b""
            self._reported_samples, self._report_time_s = samples, self._sample_time_s
        return self._report

    def collect_metrics(self) -> Iterator[Metric]:
        """Only a channel's origins have its series, so their number does not grow with the edges."""
        prefix = f"{METRIC_PREFIX}input_"
        is_sending = GaugeMetricFamily(f"{prefix}sending", "1 while a publisher's frames are on time.", labels=_LABELS)
        bitrates = GaugeMetricFamily(f"{prefix}bitrate_kbps", "The mean of the last seconds.", labels=_LABELS)
        errors = CounterMetricFamily(f"{prefix}errors", "Damage in the source.", labels=(*_LABELS, "kind"))
        events = CounterMetricFamily(f"{prefix}events", "Irregular arrivals.", labels=(*_LABELS, "kind"))
        for sample in self._get_samples():
            labels = self._plan.directory.channels[sample.channel].name, sample.role
            is_sending.add_metric(labels, sample.state in ("active", "standby"))
            bitrates.add_metric(labels, sample.bitrate_kbps)
            for family, names in ((errors, ERROR_NAMES), (events, EVENT_NAMES)):
                for name in names:
                    family.add_metric((*labels, name), sample.counts.get(name, 0))
        yield from (is_sending, bitrates, errors, events)

    def _get_samples(self) -> list[InputHealth]:
        if (now_s := time.monotonic()) >= self._sample_time_s + _MIN_SAMPLE_INTERVAL_S:
            self._samples, self._sample_time_s = [], now_s
            for key, monitored in list(self._inputs.items()):
                if (state := self._get_state(*key)) is None:
                    del self._inputs[key]
                else:
                    self._samples.append(monitored.take_sample(*key, state, now_s))
        return self._samples


def _get_condition(sample: InputHealth) -> tuple[object, ...]:
    return sample.channel, sample.role, sample.state, sample.recent_errors, sample.has_repeated_errors, sample.message
