"""Whether the process and its host have CPU time for more streams. See journal/cpu-admission.md.

The process's own core is *full* above `MAX_UTILIZATION`. Its host is *contended* if each wake-up has to wait for a CPU,
which bursts also cause on a host that is half idle. A contended host is *saturated* once it has no idle time left.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from relaytree.model.refusal import Refusal
from relaytree.node.timing import PARENT_TIMEOUT_S, RECOVERY_BOUND_S

MAX_UTILIZATION = 0.9
SAMPLE_INTERVAL_S = RECOVERY_BOUND_S / 4
# Of the mean wait in one sample. A host with one busy process for each core causes less than the first.
_CONTENDED_WAIT_S, _MAX_WAIT_S = 0.003, 0.025
# Of its moving average, on a host without idle time. The second applies above `_MAX_DELAY_SHARE`.
_MAX_LASTING_WAIT_S, _MAX_DELAYING_WAIT_S = 0.008, 0.004
_MIN_IDLE_SHARE = 0.04
_SMOOTHING_FACTOR = 0.2
_LONGEST_WAIT_FACTOR = 40  # The scheduler delays a process in proportion to its work, as for an epoch.
_MAX_DELAY_SHARE = 0.8
_DELAY_DECAY_FACTOR = 0.9  # For each sample, which has only one frame of each channel.
_MIN_SLICE_COUNT = 8  # Fewer wake-ups give no mean.


class CpuTimes(NamedTuple):
    """Totals since the start of the process."""

    required_s: float  # The time on a CPU, without the work that can wait.
    wait_s: float  # The time in the run queue.
    slice_count: int  # How often it has got a CPU.
    idle_s: float = 0.0  # The mean over the CPUs that it may use.


class CpuPressure:
    def __init__(self, name: str) -> None:
        self._name = name
        self._sample_time_s = self._busy_end_s = -math.inf
        self._times = self._wait_times = CpuTimes(0.0, 0.0, 0)  # At the latest sample, and at that of `wait_s`.
        self.wait_s = self._lasting_wait_s = 0.0  # The mean of the latest sample, and its moving average.
        self._idle_share = self._lasting_idle_share = 1.0
        self.delay_share = 0.0  # The recent maximum over the node's streams. It is measured only during contention.
        self._sign_end_s = self._saturation_end_s = -math.inf

    @property
    def is_host_contended(self) -> bool:
        return self.wait_s > _CONTENDED_WAIT_S

    @property
    def host_delay_s(self) -> float:
        """Up to this delay, a late message or a stall says nothing about a link or a parent."""
        return _LONGEST_WAIT_FACTOR * self.wait_s if self.is_host_contended else 0.0

    @property
    def round_trip_delay_s(self) -> float:
        """What contention can add to a request and its answer. An earlier retry would only repeat the work."""
        return min(2 * self.host_delay_s, RECOVERY_BOUND_S)

    @property
    def idle_share(self) -> float:
        """The share of the host's time that is free. It falls at once, and rises slowly."""
        return min(self._idle_share, self._lasting_idle_share)

    @property
    def has_short_waits(self) -> bool:
        """Whether the node gets a CPU at once, even if processes of a lower priority leave no idle time."""
        return max(self.wait_s, self._lasting_wait_s) < _CONTENDED_WAIT_S / 3

    def record_sample(
        self, times: CpuTimes, measure_delay_share: Callable[[], float], has_channels: bool, now_s: float
    ) -> None:
        """Call this at intervals of `SAMPLE_INTERVAL_S`, or of more while the process is idle."""
        interval_s, self._sample_time_s = now_s - self._sample_time_s, now_s
        previous_times, self._times = self._times, times
        utilization = (times.required_s - previous_times.required_s) / interval_s
        self._busy_end_s = now_s + PARENT_TIMEOUT_S if utilization > MAX_UTILIZATION else -math.inf
        slice_count = times.slice_count - self._wait_times.slice_count
        if slice_count >= _MIN_SLICE_COUNT or interval_s > RECOVERY_BOUND_S:
            self.wait_s, self._wait_times = (times.wait_s - self._wait_times.wait_s) / max(slice_count, 1), times
        if interval_s < math.inf:
            self._idle_share = min((times.idle_s - previous_times.idle_s) / interval_s, 1.0)
        delay_share = measure_delay_share() if self.is_host_contended else 0.0
        self.delay_share = max(delay_share, _DELAY_DECAY_FACTOR * min(self.delay_share, 1.0))
        self._lasting_wait_s += _SMOOTHING_FACTOR * (min(self.wait_s, _MAX_WAIT_S) - self._lasting_wait_s)
        self._lasting_wait_s *= has_channels  # Otherwise its waits are those of its start, or too few for a mean.
        weight = 1 - math.pow(1 - _SMOOTHING_FACTOR, interval_s / SAMPLE_INTERVAL_S)
        self._lasting_idle_share += weight * (self._idle_share - self._lasting_idle_share)
        if self._is_sample_saturated():
            self._lasting_idle_share = self.idle_share
            # One sample is rarely evidence, because the repairs of a failure or the start of a process can fill it.
            if now_s < self._sign_end_s or self.wait_s > _MAX_WAIT_S * (1 if has_channels else 2):
                self._saturation_end_s = now_s + RECOVERY_BOUND_S
            self._sign_end_s = now_s + RECOVERY_BOUND_S
        else:
            self._sign_end_s = self._saturation_end_s = -math.inf

    def is_core_full(self, now_s: float) -> bool:
        return now_s < self._busy_end_s

    def is_host_saturated(self, now_s: float) -> bool:
        return now_s < self._saturation_end_s

    def get_refusal(self, now_s: float) -> Refusal | None:
        """Return why the node takes no join or move now, or None."""
        if self.is_core_full(now_s):
            message = f"CPU of {self._name}: over {MAX_UTILIZATION:.0%} of its available time is in use"
            return Refusal("capacity", message)
        return self.describe_saturation() if self.is_host_saturated(now_s) else None

    def describe_saturation(self) -> Refusal:
        values = f"{self.idle_share:.0%} of its time is idle, and a wake-up waits {1000 * self.wait_s:.1f} ms"
        return Refusal("capacity", f"CPU of the host of {self._name}: {values}")

    def _is_sample_saturated(self) -> bool:
        if self._idle_share > _MIN_IDLE_SHARE:  # A quota that processes share leaves the host idle.
            return self.wait_s > _MAX_WAIT_S and self._lasting_wait_s > _MAX_LASTING_WAIT_S and self.delay_share > 1
        max_lasting_wait_s = _MAX_DELAYING_WAIT_S if self.delay_share > _MAX_DELAY_SHARE else _MAX_LASTING_WAIT_S
        return self.is_host_contended and (self.wait_s > _MAX_WAIT_S or self._lasting_wait_s > max_lasting_wait_s)
