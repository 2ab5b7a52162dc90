"""Whether the process and its host have CPU time for more streams. See journal/cpu-admission.md.

The process's own core is *full* above `MAX_UTILIZATION`. Its host is *contended* if each wake-up has to wait for a CPU,
which bursts also cause on a host that is half idle. A contended host is *saturated* once it has no idle time left.
A *crowded* host is close to that, and has a long run queue. A short delay could then start enough checks, polls and
repairs to keep it saturated, so all of its nodes expect delays, and do less optional work as the queue grows.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from relaytree.model.refusal import Refusal
from relaytree.node.timing import PARENT_TIMEOUT_S, RECOVERY_BOUND_S

MAX_UTILIZATION = 0.9
SAMPLE_INTERVAL_S = RECOVERY_BOUND_S / 4
# Of the mean wait. A host with one busy process for each core causes less than the first.
_CONTENDED_WAIT_S, _MAX_WAIT_S = 0.003, 0.025
# Of its moving average, on a host without idle time. The second applies above `_MAX_DELAY_SHARE`.
_MAX_LASTING_WAIT_S, _MAX_DELAYING_WAIT_S = 0.008, 0.004
# The waits of single processes differ tenfold, so some would never notice. This count is the same for all of them.
_MAX_RUNNABLE_COUNT, _MIN_CROWDED_RUNNABLE_COUNT = 6.0, 2.0
# It includes the tasks of other CPUs and those that yield to the process, so it applies only above this multiple of the
# process's time on a CPU as its time in the run queue.
_MIN_WAIT_RATIO = 1.5
_MIN_IDLE_SHARE, _MAX_CROWDED_IDLE_SHARE = 0.025, 0.15
_DELAY_PER_RUNNABLE_TASK_S = 0.04
_HALF_LIFE_S = 2 * SAMPLE_INTERVAL_S  # Of the moving averages.
_LONGEST_WAIT_FACTOR = 40  # The scheduler delays a process in proportion to its work, as for an epoch.
_MAX_DELAY_SHARE, _MAX_CROWDED_DELAY_SHARE = 0.8, 0.5
_DELAY_DECAY_FACTOR = 0.9  # For each sample, which has only one frame of each channel.
_MIN_SLICE_COUNT = 8  # Fewer wake-ups give no mean.


class CpuTimes(NamedTuple):
    """Totals since the start of the process."""

    required_s: float  # The time on a CPU, without the work that can wait.
    wait_s: float  # The time in the run queue.
    slice_count: int  # How often it has got a CPU.
    idle_s: float = 0.0  # The mean over the CPUs that it may use.
    runnable_count: float = 0.0  # No total: the host's present tasks for each CPU.


class CpuPressure:
    def __init__(self, name: str) -> None:
        self._name = name
        self.sample_time_s = self._busy_end_s = -math.inf
        self._times = CpuTimes(0.0, 0.0, 0)
        self._wait_sum_s = self._run_sum_s = self._slice_sum = 0.0  # Decaying sums.
        self.wait_s = self._lasting_wait_s = 0.0  # The mean of the latest sample, and the moving average.
        self._idle_share = self._lasting_idle_share = 1.0
        self._runnable_count = 0.0  # A moving average.
        self.crowding_delay_s = 0.0  # The `host_delay_s` that the run queue of a crowded host implies, or 0.
        self.delay_share = 0.0  # The recent maximum over the node's streams. It is measured only during a shortage.
        self._sign_end_s = self._saturation_end_s = -math.inf
        self._saturation: Refusal | None = None  # Of the latest sample.
        self._lag_start_s = math.inf  # Since then, every check has found the process behind its input.

    @property
    def is_host_contended(self) -> bool:
        return self.wait_s > _CONTENDED_WAIT_S

    @property
    def host_delay_s(self) -> float:
        """Up to this delay, a late message or a stall says nothing about a link, a parent or a frontend.

        The process probably shares its CPUs with its peers, and suspicions and probes would keep the host saturated.
        """
        wait_s = max(self.wait_s, self._lasting_wait_s)
        return max(_LONGEST_WAIT_FACTOR * wait_s if wait_s > _CONTENDED_WAIT_S else 0.0, self.crowding_delay_s)

    @property
    def round_trip_delay_s(self) -> float:
        """What contention can add to a request and its answer. An earlier retry would only repeat the work."""
        return min(2 * self.host_delay_s, RECOVERY_BOUND_S)

    @property
    def available_share(self) -> float:
        """The idle share of the host's time, which falls at once and rises slowly.

        A host without idle time that is not contended is busy with work that yields to this process.
        """
        has_long_queue = self._runnable_count > _MAX_RUNNABLE_COUNT / 2 or self._lasting_wait_s > _CONTENDED_WAIT_S
        if self._lasting_idle_share < _MIN_IDLE_SHARE and not (has_long_queue or self.is_host_contended):
            return 1.0
        return min(self._idle_share, self._lasting_idle_share)

    def record_poll_lag(self, poll_lag_s: float, now_s: float) -> bool:
        """Return whether the process itself delays every frame. Call this at each check."""
        is_behind = poll_lag_s > self.host_delay_s
        self._lag_start_s = min(self._lag_start_s, now_s - poll_lag_s) if is_behind else math.inf
        return is_behind

    def record_sample(self, times: CpuTimes, measure_delay_share: Callable[[], float], now_s: float) -> None:
        """Call this at intervals of `SAMPLE_INTERVAL_S`, or of more while the process is idle."""
        interval_s, self.sample_time_s, self._saturation = now_s - self.sample_time_s, now_s, None
        previous, self._times = self._times, times
        if interval_s == math.inf:  # The waits of the process's start say nothing about the present.
            return
        utilization = (times.required_s - previous.required_s) / interval_s
        is_core_full = utilization > MAX_UTILIZATION or now_s > self._lag_start_s + interval_s
        self._busy_end_s = now_s + PARENT_TIMEOUT_S if is_core_full else -math.inf
        decay = math.pow(0.5, interval_s / _HALF_LIFE_S)
        wait_duration_s, slice_count = times.wait_s - previous.wait_s, times.slice_count - previous.slice_count
        self._wait_sum_s = decay * self._wait_sum_s + wait_duration_s
        self._run_sum_s = decay * self._run_sum_s + utilization * interval_s
        self._slice_sum = decay * self._slice_sum + slice_count
        self._lasting_wait_s = self._wait_sum_s / max(self._slice_sum, _MIN_SLICE_COUNT)
        self.wait_s = wait_duration_s / slice_count if slice_count >= _MIN_SLICE_COUNT else self._lasting_wait_s
        self._idle_share = min((times.idle_s - previous.idle_s) / interval_s, 1.0)
        self._lasting_idle_share = decay * self._lasting_idle_share + (1 - decay) * self._idle_share
        runnable_count = times.runnable_count if self._wait_sum_s > _MIN_WAIT_RATIO * self._run_sum_s else 0.0
        self._runnable_count = decay * self._runnable_count + (1 - decay) * runnable_count
        self.crowding_delay_s = 0.0
        if self._lasting_idle_share < _MAX_CROWDED_IDLE_SHARE and self._runnable_count > _MIN_CROWDED_RUNNABLE_COUNT:
            self.crowding_delay_s = _DELAY_PER_RUNNABLE_TASK_S * max(self._runnable_count, runnable_count)
        delay_share = measure_delay_share() if is_core_full or self.is_host_contended or self.crowding_delay_s else 0.0
        self.delay_share = max(delay_share, _DELAY_DECAY_FACTOR * min(self.delay_share, 1.0))
        if self._is_sample_saturated():
            self._lasting_idle_share = min(self._idle_share, self._lasting_idle_share)
            # One sample is rarely evidence, because the repairs of a failure or the start of a process can fill it.
            if now_s < self._sign_end_s or self._lasting_wait_s > _MAX_WAIT_S:
                self._saturation_end_s = now_s + RECOVERY_BOUND_S
            self._sign_end_s = now_s + RECOVERY_BOUND_S
        else:
            self._sign_end_s = self._saturation_end_s = -math.inf

    def is_core_full(self, now_s: float) -> bool:
        return now_s < self._busy_end_s

    def is_host_saturated(self, now_s: float) -> bool:
        return now_s < self._saturation_end_s

    def is_forwarding_late(self, now_s: float) -> bool:
        """Return whether frames exceed their bound, and forwarding alone takes all of the available CPU time."""
        return (self.is_core_full(now_s) or self.is_host_saturated(now_s)) and self.delay_share > 1

    def is_host_full(self, now_s: float) -> bool:
        """Return whether a join would delay running streams. Long ticks can leave a crowded host some idle time."""
        has_long_queue = self.crowding_delay_s > 0 and self._runnable_count > _MAX_RUNNABLE_COUNT
        return self.is_host_saturated(now_s) or (has_long_queue and self.delay_share > _MAX_CROWDED_DELAY_SHARE)

    def get_refusal(self, now_s: float) -> Refusal | None:
        """Return why the node takes no join or move now, or None."""
        if self.is_core_full(now_s):
            message = f"CPU of {self._name}: over {MAX_UTILIZATION:.0%} of its available time is in use"
            return Refusal("capacity", message)
        return self.describe_saturation() if self.is_host_saturated(now_s) else None

    def describe_saturation(self) -> Refusal:
        if self._saturation is None:
            values = f"{self._idle_share:.0%} of its time is idle, and a wake-up waits {1000 * self.wait_s:.1f} ms"
            self._saturation = Refusal("capacity", f"CPU of the host of {self._name}: {values}")
        return self._saturation

    def _is_sample_saturated(self) -> bool:
        if self._idle_share > _MIN_IDLE_SHARE:  # A quota that processes share leaves the host idle.
            return self._lasting_wait_s > _MAX_WAIT_S and self.delay_share > 1
        max_wait_s = _MAX_DELAYING_WAIT_S if self.delay_share > _MAX_DELAY_SHARE else _MAX_LASTING_WAIT_S
        has_long_waits = self.is_host_contended and self._lasting_wait_s > max_wait_s
        return has_long_waits or self._runnable_count > _MAX_RUNNABLE_COUNT
