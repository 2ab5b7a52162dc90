"""Whether the process has CPU time for more streams. See journal/shortage-rule.md.

Its own core is full above `MAX_UTILIZATION`. Its host is *contended* if it has to wait for a CPU at each wake-up. A
contended host is *saturated* if the waits are long, or if frames have used most of their delay bound. All processes of
a host see that at once, and none knows how many others admit joins. So after a refusal, the rate of joins starts low.

state       joins         ends when
free        unlimited     two consecutive samples are saturated, or one has very long waits
saturated   refused       one sample is not; the node is then free unless it has refused a join
recovering  rate-limited  the rate, which multiplies in each uncontended sample, is high; or one sample is saturated
"""

import math
import random
from collections.abc import Callable
from typing import NamedTuple

from relaytree.model.refusal import Refusal
from relaytree.node.timing import PARENT_TIMEOUT_S, RECOVERY_BOUND_S

MAX_UTILIZATION = 0.9
SAMPLE_INTERVAL_S = RECOVERY_BOUND_S / 4
# Of the mean wait in one sample. A host with one busy process for each core causes less than the first.
_CONTENDED_WAIT_S, _MAX_WAIT_S = 0.003, 0.025
# Of its moving average while the node has channels: when free; when recovering; and above `_MAX_DELAY_SHARE`.
_MAX_LASTING_WAIT_S, _MAX_RECOVERING_WAIT_S, _MAX_DELAYING_WAIT_S = 0.008, 0.005, 0.004
_SMOOTHING_FACTOR = 0.2
_LONGEST_WAIT_FACTOR = 40  # The scheduler delays a process in proportion to its work, as for an epoch.
_MAX_DELAY_SHARE = 0.6
_DELAY_DECAY_FACTOR = 0.9  # For each sample, which has only one frame of each channel.
_MIN_SLICE_COUNT = 8  # Fewer wake-ups give no mean.
_INITIAL_JOIN_SHARE = 0.02  # Per second, of the node's channels.
_MAX_JOIN_RATE = 100.0


class CpuTimes(NamedTuple):
    """Totals since the start of the process."""

    required_s: float  # The time on a CPU, without the work that can wait.
    wait_s: float  # The time in the run queue.
    slice_count: int  # How often it has got a CPU.


class CpuPressure:
    def __init__(self, name: str, generator: random.Random) -> None:
        self._name, self._generator = name, generator
        self._sample_time_s = self._busy_end_s = -math.inf
        self._times = self._wait_times = CpuTimes(0.0, 0.0, 0)  # At the latest sample, and at that of `wait_s`.
        self.wait_s = 0.0  # The mean of the latest sample.
        self._lasting_wait_s = 0.0
        self.delay_share = 0.0  # The recent maximum over the node's streams. It is measured only during contention.
        self._sign_end_s = self._saturation_end_s = -math.inf
        self._channel_count = 0
        self._join_rate, self._join_tokens = math.inf, 0.0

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

    def record_sample(
        self, times: CpuTimes, measure_delay_share: Callable[[], float], channel_count: int, now_s: float
    ) -> None:
        """Call this at intervals of `SAMPLE_INTERVAL_S`, or of more while the process is idle."""
        interval_s, self._sample_time_s, self._channel_count = now_s - self._sample_time_s, now_s, channel_count
        utilization, self._times = (times.required_s - self._times.required_s) / interval_s, times
        self._busy_end_s = now_s + PARENT_TIMEOUT_S if utilization > MAX_UTILIZATION else -math.inf
        slice_count = times.slice_count - self._wait_times.slice_count
        if slice_count >= _MIN_SLICE_COUNT or interval_s > RECOVERY_BOUND_S:
            self.wait_s, self._wait_times = (times.wait_s - self._wait_times.wait_s) / max(slice_count, 1), times
        delay_share = measure_delay_share() if self.is_host_contended else 0.0
        self.delay_share = max(delay_share, _DELAY_DECAY_FACTOR * min(self.delay_share, 1.0))
        self._lasting_wait_s += _SMOOTHING_FACTOR * (min(self.wait_s, _MAX_WAIT_S) - self._lasting_wait_s)
        self._lasting_wait_s *= channel_count > 0
        if self._is_sample_saturated():
            # One sample is rarely evidence, because the repairs of a failure or the start of a process can fill it.
            is_severe = self.wait_s > _MAX_WAIT_S and channel_count > 0 and interval_s < PARENT_TIMEOUT_S
            if is_severe or now_s < self._sign_end_s or self._join_rate < math.inf:
                self._saturation_end_s = now_s + RECOVERY_BOUND_S
            self._sign_end_s = now_s + RECOVERY_BOUND_S
        else:
            self._sign_end_s = self._saturation_end_s = -math.inf
            self._raise_join_rate(min(interval_s, 5 * RECOVERY_BOUND_S))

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

    def admit_join(self, now_s: float) -> Refusal | None:
        """Like `get_refusal`, for the first viewer of a channel. A result of None counts against the rate of joins."""
        if self.is_host_saturated(now_s):
            self._join_rate = _INITIAL_JOIN_SHARE * (self._channel_count + 1)
            self._join_tokens = self._generator.random()  # The nodes of a host must not admit in step.
        if (refusal := self.get_refusal(now_s)) is not None or self._join_rate == math.inf:
            return refusal
        if self._join_tokens < 1:
            values = f"after a saturation, {self._join_rate:.2f} new channels a second are available"
            return Refusal("capacity", f"CPU of the host of {self._name}: {values}")
        self._join_tokens -= 1
        return None

    def describe_saturation(self) -> Refusal:
        values = f"a wake-up waits {1000 * self.wait_s:.1f} ms, and frames use {self.delay_share:.0%} of their bound"
        return Refusal("capacity", f"CPU of the host of {self._name}: {values}")

    def _is_sample_saturated(self) -> bool:
        max_lasting_wait_s = _MAX_LASTING_WAIT_S if self._join_rate == math.inf else _MAX_RECOVERING_WAIT_S
        if self.delay_share > _MAX_DELAY_SHARE:
            max_lasting_wait_s = _MAX_DELAYING_WAIT_S
        return self.is_host_contended and (self.wait_s > _MAX_WAIT_S or self._lasting_wait_s > max_lasting_wait_s)

    def _raise_join_rate(self, interval_s: float) -> None:
        if self._join_rate == math.inf:
            return
        if not self.is_host_contended and self._lasting_wait_s < _MAX_RECOVERING_WAIT_S:
            factor = 4 if self._lasting_wait_s < _CONTENDED_WAIT_S else 2
            self._join_rate *= math.pow(factor, interval_s / SAMPLE_INTERVAL_S)
        self._join_tokens = min(self._join_tokens, 1.0) + self._join_rate * min(interval_s, RECOVERY_BOUND_S)
        if self._join_rate > _MAX_JOIN_RATE:
            self._join_rate = math.inf
