"""What a node knows about its own shortage of CPU time or bandwidth."""

import math
import random
from collections import deque
from collections.abc import Callable, Hashable

from relaytree.model.refusal import Refusal
from relaytree.node.core.links.capacity import CapacityEstimator
from relaytree.node.core.links.cpu_pressure import CpuPressure
from relaytree.node.core.links.join_limiter import JoinLimiter
from relaytree.node.timing import (
    AVOIDANCE_DURATION_S,
    MAX_LAG_S,
    OVERLAP_DURATION_S,
    PARENT_TIMEOUT_S,
    RECOVERY_BOUND_S,
    SUSPICION_TIMEOUT_S,
)

_STARVED_SHARE = 0.55


class OverloadState:
    def __init__(self, name: str, generator: random.Random, get_backlog_start_s: Callable[[], float]) -> None:
        self._name, self._get_backlog_start_s = name, get_backlog_start_s
        self.cpu = CpuPressure(name)
        self.joins = JoinLimiter(self.cpu, generator)
        self.ingress = CapacityEstimator()  # Of all incoming links together.
        self.ingress_limit_time_s = -math.inf  # When `ingress`, and not one link, was last found to be the bottleneck.
        self.capacity_loss_time_s = -math.inf  # When that last removed a channel that had not just joined.
        self.egress = CapacityEstimator()  # Of all outgoing links together.
        self.queue_sign_time_s = -math.inf  # The estimators get samples only after such a sign.
        self.stall_end_s = -math.inf
        self._stalls: deque[tuple[float, float]] = deque(maxlen=4)  # The end and the duration.
        self._short_path: Hashable = None  # Of the latest shortage.
        self._shortage_time_s = self._several_shortages_time_s = -math.inf
        self._ingress_shortage_time_s = self._starvation_time_s = -math.inf
        self._required_kbps = 0.0  # The highest load during the recent shortages of `ingress`.
        self._ingress_refusal: Refusal | None = None  # Describes the latest of them.

    def record_queue_sign(self, now_s: float) -> None:
        """Record a split message, a late heartbeat, a stall, or a peer's notice of a shortage."""
        self.queue_sign_time_s = now_s

    def record_stall(self, stall_s: float, now_s: float) -> None:
        """`stall_s` omits the time in which the process was running."""
        self.stall_end_s = now_s
        if stall_s > MAX_LAG_S + self.cpu.host_delay_s:
            self.record_queue_sign(now_s)
            self._stalls.append((now_s, min(stall_s, 2 * MAX_LAG_S)))  # One pause is no slowdown, however long.

    def record_shortage(self, path: Hashable, now_s: float) -> None:
        if path != self._short_path and now_s < self._shortage_time_s + RECOVERY_BOUND_S:
            self._several_shortages_time_s = self._shortage_time_s
        self._short_path, self._shortage_time_s = path, now_s

    def record_ingress_load(self, is_short: bool, now_s: float) -> None:
        """Call this at each check. `is_short` means that the ingress itself, and not one path, limits the load."""
        if self.ingress.has_recovered or now_s > self._ingress_shortage_time_s + AVOIDANCE_DURATION_S:
            self._required_kbps = 0.0
        if is_short:
            self._ingress_shortage_time_s, self._ingress_refusal = now_s, self.describe_ingress_shortage()
            self._required_kbps = max(self._required_kbps, self.ingress.load_kbps)
        if self._required_kbps and self.ingress.load_kbps <= _STARVED_SHARE * self._required_kbps:
            self._starvation_time_s = now_s

    def is_starved(self, now_s: float) -> bool:
        """Return whether a shortage of the ingress has removed half of the load or more. Its queue is then gone."""
        return now_s < self._starvation_time_s + PARENT_TIMEOUT_S  # A probe restores the load for less than this.

    def has_several_shortages(self, now_s: float) -> bool:
        """Return whether independent paths have been short together. A move would then only displace other streams."""
        return now_s < self._several_shortages_time_s + AVOIDANCE_DURATION_S / 2

    def is_stalling(self, now_s: float) -> bool:
        """Return whether the process keeps being stopped, for long enough to make its children's frames late."""
        if not self._stalls or self._stalls[-1][0] < now_s - RECOVERY_BOUND_S:
            return False
        durations_s = [duration_s for end_s, duration_s in self._stalls if end_s > now_s - 2 * RECOVERY_BOUND_S]
        return sum(durations_s) > 2 * SUSPICION_TIMEOUT_S

    def is_ingress_limited(self, now_s: float) -> bool:
        return now_s < self.ingress_limit_time_s + RECOVERY_BOUND_S

    def is_impaired(self, now_s: float) -> bool:
        """Return whether the node has a shortage of its own, to which a change of parents would only add load."""
        return self.is_ingress_limited(now_s) or self.is_stalling(now_s) or self.cpu.is_host_saturated(now_s)

    def is_shortage_widespread(self, now_s: float) -> bool:
        return self.is_impaired(now_s) or self.has_several_shortages(now_s)

    def is_slow(self, now_s: float) -> bool:
        """Return whether the node forwards frames so late that its children should leave."""
        is_short = self.ingress.has_lasting_shortage or now_s < self.capacity_loss_time_s + RECOVERY_BOUND_S
        has_lost_capacity = self.ingress.has_collapsed or (is_short and self.ingress.has_lost_capacity)
        return self.is_stalling(now_s) or (self.is_ingress_limited(now_s) and has_lost_capacity)

    def describe_ingress_shortage(self, extra_kbps: float = 0.0) -> Refusal:
        return self.ingress.describe_shortage(f"ingress of {self._name}", extra_kbps)

    def describe_egress_shortage(self, extra_kbps: float = 0.0) -> Refusal:
        return self.egress.describe_shortage(f"egress of {self._name}", extra_kbps)

    def get_backlog_refusal(self, now_s: float) -> Refusal | None:
        """Return a refusal if repairs and joins already take all the CPU time that forwarding leaves."""
        if (duration_s := now_s - self._get_backlog_start_s()) < OVERLAP_DURATION_S:
            return None
        values = f"{duration_s:.1f} s; the limit is {OVERLAP_DURATION_S:g} s"
        return Refusal("capacity", f"CPU of {self._name}: repairs and joins have been queued for {values}")

    def get_refusal(self, now_s: float) -> Refusal | None:
        """Return why the node is overloaded, or None."""
        if self.cpu.is_core_full(now_s):
            return self.cpu.get_refusal(now_s)
        if self.is_ingress_limited(now_s) and self.ingress.is_lagging:
            return self.describe_ingress_shortage()
        return None

    def get_recent_refusal(self, now_s: float) -> Refusal | None:
        """Like `get_refusal`, but also on a saturated host, and while the node is starved or has just been."""
        refusal = self.cpu.get_refusal(now_s) or self.get_refusal(now_s)
        return refusal or (self._ingress_refusal if self.is_starved(now_s) else None)
