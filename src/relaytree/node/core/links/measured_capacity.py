"""A capacity below the declared one, which lasting evidence has shown. Joins are admitted against it."""

import math

from relaytree.node.timing import (
    ADMISSION_PROBE_DURATION_S,
    EVIDENCE_DURATION_S,
    MIN_QUEUE_DURATION_S,
    RECOVERY_BOUND_S,
)

_FREE_SHARE = 0.05  # Joins leave it, because rates vary.
REFUTATION_FACTOR = 1.25  # A path that carries this multiple of its measurement no longer has that limit.
# Admission probes may exceed the capacity by this share at first. It doubles in each `MIN_QUEUE_DURATION_S`.
INITIAL_PROBE_SHARE = 0.1


class MeasuredCapacity:
    def __init__(self, retention_s: float) -> None:
        self._retention_s = retention_s
        self.evidence_start_s = self.evidence_time_s = -math.inf  # The first and last evidence of the latest queue.
        self.limit_kbps = math.inf
        self._carried_kbps = 0.0  # The highest rate since `evidence_time_s`.
        self._probe_start_s = -math.inf  # Of the first of the present admission probes.

    def get_kbps(self, now_s: float) -> float:
        """Return infinity if only the declared capacity applies."""
        return (
            max(self.limit_kbps, self._carried_kbps) if now_s < self.evidence_time_s + self._retention_s else math.inf
        )

    def record_limit(self, rate_kbps: float, now_s: float) -> None:
        if now_s > self.evidence_time_s + EVIDENCE_DURATION_S:
            self.evidence_start_s = now_s
        self.limit_kbps, self._carried_kbps, self.evidence_time_s = rate_kbps, 0.0, now_s
        self._probe_start_s = -math.inf

    def record_carried_rate(self, rate_kbps: float) -> None:
        self._carried_kbps = max(self._carried_kbps, rate_kbps)
        if rate_kbps > REFUTATION_FACTOR * self.limit_kbps:
            self.limit_kbps = math.inf

    def can_carry(self, load_kbps: float, now_s: float) -> bool:
        return load_kbps <= (1 - _FREE_SHARE) * self.get_kbps(now_s)

    def can_probe(self, load_kbps: float, extra_kbps: float, now_s: float) -> bool:
        """The load above the capacity grows exponentially, so a real limit shows before the first probe has passed."""
        if (age_s := now_s - self._probe_start_s) >= RECOVERY_BOUND_S:
            return True
        share = INITIAL_PROBE_SHARE * math.pow(2, age_s / MIN_QUEUE_DURATION_S)
        return load_kbps + extra_kbps <= (1 + share) * max(self.get_kbps(now_s), extra_kbps)

    def start_probe(self, now_s: float) -> float:
        """Return the earliest time at which a probe above the capacity can pass."""
        if now_s - self._probe_start_s >= RECOVERY_BOUND_S:
            self._probe_start_s = now_s
        return self._probe_start_s + ADMISSION_PROBE_DURATION_S
