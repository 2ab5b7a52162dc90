"""Until when a channel's path is known to have worked, from the age of its newest data (sans-I/O).

The 2 s deadlines count from the fault. The last data before a fault left the origin before it, so deadlines that count
from that *send time* hold for any path delay. The send time is the ingest time plus the announced wait in a catch-up,
because that wait is no sign of a fault.
"""

import math

from relaytree.node.timing import (
    KEEPALIVE_INTERVAL_S,
    OUTAGE_TIMEOUT_S,
    PARENT_TIMEOUT_S,
    RECOVERY_BOUND_S,
    REPAIR_DURATION_S,
)

MAX_PATH_DELAY_S = 0.4  # A permitted delay above this does not shorten the time for a repair.
# Data that exceeds the bound by this much shows a fault by itself. Bursts of other channels cause less.
_MIN_FAULT_LATENESS_S = 0.2
# Data that arrives this much later than the next frame or keepalive was due marks an outage.
_OUTAGE_SILENCE_S = 0.15
# A longer silence is certainly a fault and not jitter, and its backlog causes losses for longer.
_LONG_SILENCE_S = 0.6


class PathProgress:
    """`timely_time_s` is the send time of the newest data within the bound.

    `live_time_s` also counts data slightly over the bound, except around a fault.
    Call `record_fault` once `silence_deadline_s` passes.
    """

    __slots__ = (
        "_delay_bound_s",
        "_fault_end_s",
        "_outage_end_s",
        "_outage_start_s",
        "arrival_time_s",
        "delay_s",
        "live_time_s",
        "max_silence_s",
        "silence_deadline_s",
        "timely_time_s",
    )

    def __init__(self) -> None:
        self.live_time_s = self.timely_time_s = -math.inf
        self._fault_end_s = self._outage_start_s = self._outage_end_s = -math.inf
        self.arrival_time_s = self.max_silence_s = self.silence_deadline_s = math.inf
        self._delay_bound_s = 0.0
        self.delay_s = 0.0  # From the send time of the newest data to its arrival.

    def set_limits(self, delay_bound_s: float, arrival_interval_s: float) -> None:
        self._delay_bound_s, self.max_silence_s = delay_bound_s, arrival_interval_s + _OUTAGE_SILENCE_S

    def is_fresh(self, now_s: float) -> bool:
        return now_s - self.live_time_s < PARENT_TIMEOUT_S

    def record_arrival(self, send_time_s: float, now_s: float, is_contiguous: bool) -> None:
        """Account for the newest frame or keepalive. Unless `is_contiguous`, frames before it are missing."""
        delay_s, silence_s, bound_s = now_s - send_time_s, now_s - self.arrival_time_s, self._delay_bound_s
        # A pause of the publisher is no outage: it adds no delay, and a long one has keepalives.
        if silence_s > self.max_silence_s and (
            not is_contiguous or max(delay_s - self.delay_s, silence_s - KEEPALIVE_INTERVAL_S) > _OUTAGE_SILENCE_S
        ):
            self._record_outage(silence_s, now_s)
        self.arrival_time_s, self.delay_s = now_s, delay_s
        if delay_s > MAX_PATH_DELAY_S and bound_s > MAX_PATH_DELAY_S:
            send_time_s += min(delay_s, bound_s) - MAX_PATH_DELAY_S
        if delay_s <= bound_s:
            self.live_time_s = self.timely_time_s = send_time_s
            self.silence_deadline_s = math.inf
        elif now_s >= self._fault_end_s and delay_s < max(bound_s, MAX_PATH_DELAY_S) + _MIN_FAULT_LATENESS_S:
            self.live_time_s, self.silence_deadline_s = send_time_s, now_s + self.max_silence_s

    def record_steady_arrivals(self, send_time_s: float, now_s: float) -> None:
        """Account for contiguous, timely frames at intervals up to `max_silence_s`. Only the last one has an effect."""
        self.arrival_time_s = now_s
        self.record_arrival(send_time_s, now_s, is_contiguous=True)

    def record_replay(self, now_s: float) -> None:
        """Account for a missed frame that precedes the first live one after a repair."""
        if (silence_s := now_s - self.arrival_time_s) > self.max_silence_s:
            self._record_outage(silence_s, now_s)

    def record_fault(self, now_s: float) -> None:
        """Account for a silence, a repair or a slow path: data over the bound, before and after it, is no progress."""
        self.live_time_s, self.silence_deadline_s = self.timely_time_s, math.inf
        self._fault_end_s = now_s + RECOVERY_BOUND_S

    def find_outage_start(self, send_time_s: float) -> float:
        """Return the start of the outage to which a loss after `send_time_s` belongs, or infinity."""
        return self._outage_start_s if send_time_s < self._outage_end_s else math.inf

    def _record_outage(self, silence_s: float, now_s: float) -> None:
        self._fault_end_s = now_s + RECOVERY_BOUND_S
        if self.live_time_s >= self._outage_end_s:
            self._outage_start_s = self.live_time_s
        # A repair can be interrupted again by the same fault, so losses this soon after its start belong to the outage.
        duration_s = OUTAGE_TIMEOUT_S if silence_s > _LONG_SILENCE_S else REPAIR_DURATION_S
        self._outage_end_s = max(self._outage_end_s, self._outage_start_s + duration_s)
