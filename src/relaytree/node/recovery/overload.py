"""What a node knows about its own shortage of CPU time or bandwidth, and whether it takes new load."""

import math
from collections import deque

from relaytree.model.refusal import Refusal
from relaytree.node.links.lag import LagMonitor
from relaytree.node.timing import (
    AVOIDANCE_DURATION_S,
    MAX_LAG_S,
    MAX_RETRY_DELAY_S,
    PARENT_TIMEOUT_S,
    RECOVERY_BOUND_S,
    SUSPICION_TIMEOUT_S,
    TRIAL_DURATION_S,
)

MAX_CPU_UTILIZATION = 0.9


class OverloadState:
    def __init__(self, name: str) -> None:
        self._name = name
        self.cpu_lag = LagMonitor()  # Its samples are the intervals of consecutive late polls.
        self.is_interface_full = False  # The links that carry much of the node's load have a queue.
        self.stall_end_s = self._replay_time_s = -math.inf
        self.inbound_lag_s = 0.0  # The highest of the links that deliver a channel for a child.
        self.has_several_slow_paths = False  # The links or the sources of independent paths have recently lagged.
        self.is_interface_lagging = False  # The links themselves have, and one still does.
        self._stalls: deque[tuple[float, float]] = deque(maxlen=4)  # The end and the duration.
        self._busy_end_s = self._shed_time_s = self._own_shed_time_s = self._cpu_sample_time_s = -math.inf
        self._cpu_time_s = 0.0
        self._shed_refusal = Refusal("capacity", "")

    def record_stall(self, stall_s: float, now_s: float) -> None:
        self.stall_end_s = now_s
        if stall_s > MAX_LAG_S:
            self._stalls.append((now_s, stall_s))

    def record_cpu_time(self, cpu_time_s: float, now_s: float) -> None:
        utilization = (cpu_time_s - self._cpu_time_s) / (now_s - self._cpu_sample_time_s)
        self._cpu_time_s, self._cpu_sample_time_s = cpu_time_s, now_s
        self._busy_end_s = now_s + PARENT_TIMEOUT_S if utilization > MAX_CPU_UTILIZATION else -math.inf

    def record_shedding(self, refusal: Refusal, is_own_bottleneck: bool, now_s: float) -> None:
        self._shed_time_s, self._shed_refusal = now_s, refusal
        if is_own_bottleneck:
            self._own_shed_time_s = now_s

    def has_shed_recently(self, now_s: float) -> bool:
        """Return whether an overload, here or upstream, has recently removed a channel."""
        return now_s < self._shed_time_s + AVOIDANCE_DURATION_S

    def is_slow(self, now_s: float) -> bool:
        """Return whether the node forwards frames so late that its children should leave."""
        return self.inbound_lag_s > 2 * MAX_LAG_S or self.is_stalling(now_s)

    def is_impaired(self, now_s: float) -> bool:
        """Return whether the node has a shortage too. Then it is probably widespread, and moves would only add load."""
        return self.has_several_slow_paths or self.is_admitting_on_trial(now_s) or self.is_stalling(now_s)

    def is_stalling(self, now_s: float) -> bool:
        """Return whether the process keeps being stopped, for long enough to make its children's frames late."""
        if not self._stalls or self._stalls[-1][0] < now_s - RECOVERY_BOUND_S:
            return False
        durations_s = [duration_s for end_s, duration_s in self._stalls if end_s > now_s - 2 * RECOVERY_BOUND_S]
        return len(durations_s) > 1 and sum(durations_s) > 2 * SUSPICION_TIMEOUT_S

    def is_cpu_limited(self, now_s: float) -> bool:
        return now_s < self._busy_end_s or self.cpu_lag.is_lagging(now_s)

    def is_shedding(self, now_s: float) -> bool:
        """Return whether the node sheds load for its own interface or CPU."""
        return now_s < self._own_shed_time_s + PARENT_TIMEOUT_S

    def is_admitting_on_trial(self, now_s: float) -> bool:
        return now_s < self._own_shed_time_s + AVOIDANCE_DURATION_S

    def get_refusal(self, now_s: float) -> Refusal | None:
        """Return why the node is overloaded, or None."""
        if self.is_cpu_limited(now_s):
            return self.describe_cpu_shortage()
        return self._shed_refusal if self.is_shedding(now_s) else None

    def describe_trial(self) -> Refusal:
        return Refusal(
            "capacity", f"the path to {self._name} was overloaded, and is on trial for {TRIAL_DURATION_S:g} s"
        )

    def describe_cpu_shortage(self) -> Refusal:
        return Refusal(
            "capacity", f"CPU of {self._name}: over {MAX_CPU_UTILIZATION:.0%} of its available time is in use"
        )

    def admit_replay(self, now_s: float) -> bool:
        """Return whether a viewer's replay may start while the node admits on trial. They start one at a time."""
        if self.is_interface_full or now_s < self._replay_time_s + MAX_LAG_S:
            return False
        self._replay_time_s = now_s
        return True

    def check_admission(self, now_s: float) -> Refusal | None:
        """Return why the node may not start to receive another channel now, or None."""
        if self.is_cpu_limited(now_s):
            return self.describe_cpu_shortage()
        is_full = self.is_interface_full or now_s < self._own_shed_time_s + MAX_RETRY_DELAY_S
        return self._shed_refusal if is_full and self.is_admitting_on_trial(now_s) else None
