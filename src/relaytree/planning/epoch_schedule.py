"""When the planner saves an epoch, and when it runs a step of background work instead. Sans-I/O.

Every node processes every epoch, so each cause has a rate limit. An epoch serves all pending causes, and counts only
against those that were due. See journal/epoch-schedule.md.
"""

import math
from collections.abc import Iterable, Iterator
from enum import StrEnum
from typing import NamedTuple


class Cause(StrEnum):
    AVAILABILITY = "availability"  # A node or trunk is lost, slow, drained or back, or a channel changes its origin.
    REQUEST = "request"  # An operator's change or a starting node waits for an epoch.
    BLOCKED = "blocked"  # A viewer waits for a route or for capacity.
    REPLAY = "replay"  # A viewer or a repair waits for the rate that replays its frames.
    RATE = "rate"  # The running streams of a link require more rate now.
    RELEASE = "release"  # A reservation can fall.
    DEMAND = "demand"  # Viewers, descriptors or events have changed, and nothing waits for the plan to follow.
    HEADROOM = "headroom"  # The background sizing of failure spare and join headroom is complete.
    INTERVAL = "interval"  # The periodic full plan is complete.


class Pacing(NamedTuple):
    delay_s: float  # The shortest time after the previous planning run.
    mean_interval_s: float  # Between the cause's epochs, after `burst_count` of them.
    burst_count: int


# With steady demand, the causes RATE, RELEASE, DEMAND and HEADROOM together save at most one epoch in this time.
STEADY_INTERVAL_S = 0.6
PACINGS = {
    Cause.AVAILABILITY: Pacing(0.0, 0.05, 8),
    Cause.REQUEST: Pacing(0.0, 0.15, 4),
    Cause.BLOCKED: Pacing(0.02, 0.1, 4),
    Cause.REPLAY: Pacing(0.02, 0.15, 4),
    Cause.RATE: Pacing(0.05, STEADY_INTERVAL_S, 12),
    Cause.RELEASE: Pacing(0.5, STEADY_INTERVAL_S, 12),
    Cause.DEMAND: Pacing(1.0, STEADY_INTERVAL_S, 12),
    Cause.HEADROOM: Pacing(0.0, STEADY_INTERVAL_S, 12),
}
_DEFERRABLE_CAUSES = frozenset({Cause.RELEASE, Cause.DEMAND, Cause.HEADROOM})  # Every epoch counts against these.
_MAX_DEBT_COUNT = 3  # A cause waits for at most this many of its mean intervals.
# A step cannot be interrupted and takes up to 0.3 s, so none starts shortly before a likely repair. The wait outlasts
# a data probe that times out across a trunk with a round trip of 60 ms.
MAX_VERDICT_WAIT_S = 0.5
MIN_VERDICT_WAIT_INTERVAL_S = 1.5  # Between the starts of two waits.

Timers = Iterable[tuple[float | None, Cause]]  # Each cause is pending from its time on. None: the timer is not set.


class _Job(NamedTuple):
    steps: Iterator[None]
    cause: Cause  # Of the epoch that follows the last step.


class Schedule:
    def __init__(self) -> None:
        self._pending_causes: set[Cause] = set()
        self._allowed_times_s = dict.fromkeys(PACINGS, -math.inf)  # From when each rate limit allows an epoch.
        self._last_run_s = self._verdict_wait_start_s = self._verdict_wait_end_s = -math.inf
        self._job: _Job | None = None
        self._is_step_next = True  # Steps and epochs alternate, so that neither starves the other.
        self._due_causes: set[Cause] = set()

    @property
    def has_job(self) -> bool:
        return self._job is not None

    def add_cause(self, cause: Cause) -> None:
        self._pending_causes.add(cause)

    def start_job(self, steps: Iterator[None], cause: Cause) -> None:
        self._job = _Job(steps, cause)

    def cancel_job(self) -> None:
        self._job = None

    def set_verdict_likely(self, is_likely: bool, now_s: float) -> None:
        """While the failure detector will probably declare a loss, postpone everything but `Cause.AVAILABILITY`."""
        if not is_likely:
            self._verdict_wait_end_s = min(self._verdict_wait_end_s, now_s)
        elif now_s >= self._verdict_wait_start_s + MIN_VERDICT_WAIT_INTERVAL_S:
            self._verdict_wait_start_s, self._verdict_wait_end_s = now_s, now_s + MAX_VERDICT_WAIT_S

    def get_deadline_s(self, timers: Timers, job_time_s: float | None = None) -> float:
        """Return when `run_next_step` has work. `job_time_s` is when the caller will start the next job."""
        times_s = list(self._compute_due_times_s(timers).values())
        if self._job is not None:
            times_s.append(self._verdict_wait_end_s)
        elif job_time_s is not None:
            times_s.append(max(job_time_s, self._verdict_wait_end_s))
        return float(min(times_s, default=math.inf))

    def run_next_step(self, timers: Timers, now_s: float) -> set[Cause]:
        """Run one step of the job, or return the causes of an epoch that the caller must plan now."""
        self._due_causes = {cause for cause, time_s in self._compute_due_times_s(timers).items() if time_s <= now_s}
        is_preempted = self._due_causes & {Cause.AVAILABILITY, Cause.REQUEST} or now_s < self._verdict_wait_end_s
        if self._job is not None and not is_preempted and (self._is_step_next or not self._due_causes):
            self._is_step_next = False
            for _ in self._job.steps:
                return set()
            is_allowed = self._allowed_times_s.get(self._job.cause, now_s) <= now_s
            (self._due_causes if is_allowed else self._pending_causes).add(self._job.cause)
            self._job = None
        if not self._due_causes:
            return set()
        causes, self._pending_causes = self._pending_causes | self._due_causes, set()
        self._last_run_s, self._is_step_next = now_s, True
        return causes

    def record_epoch(self) -> None:
        """Record that the last run of `run_next_step` has resulted in an epoch."""
        for cause in (self._due_causes | _DEFERRABLE_CAUSES) & PACINGS.keys():
            _, interval_s, burst_count = PACINGS[cause]
            # A full bucket has half a token more, so that a rounding error cannot shorten the burst.
            time_s = max(self._allowed_times_s[cause] + interval_s, self._last_run_s - (burst_count - 1.5) * interval_s)
            self._allowed_times_s[cause] = min(time_s, self._last_run_s + _MAX_DEBT_COUNT * interval_s)
        if Cause.AVAILABILITY in self._due_causes:  # The repaired routes get their failure spare without waiting.
            self._allowed_times_s[Cause.HEADROOM] = -math.inf

    def _compute_due_times_s(self, timers: Timers) -> dict[Cause, float]:
        times_s = dict.fromkeys(self._pending_causes, self._last_run_s)
        for time_s, cause in timers:
            if time_s is not None:
                times_s[cause] = min(time_s, times_s.get(cause, time_s))
        return {
            cause: max(
                time_s,
                self._last_run_s + PACINGS[cause].delay_s,
                self._allowed_times_s[cause],
                time_s if cause is Cause.AVAILABILITY else self._verdict_wait_end_s,
            )
            for cause, time_s in times_s.items()
        }
