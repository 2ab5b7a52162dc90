"""By how much a link is slower than planned, from monotonic clocks alone. Unlike a lag, a lasting delay counts too."""

import math
from collections import deque

from relaytree.node.core.wire import Heartbeat

_SAMPLE_COUNT = 3
_MIN_EXCESS_MS = 20.0  # A busy host also lengthens round trips, which must not make the planner avoid a link.
# A path near its delay bound consists of long links, whose small excesses add up.
_MIN_LONG_LINK_DELAY_MS, _MIN_LONG_LINK_EXCESS_MS = 40.0, 3.0
_MAX_DRIFT_PER_PING_MS = 0.5
# Each change causes a notice for every channel to every descendant, so the value changes in steps of this factor.
_STEP_FACTOR = 1.25


class ExcessDelayMeter:
    def __init__(self) -> None:
        self.excess_ms = 0.0  # Rounded up by at most two steps.
        self._round_trips_ms: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self.reset_connection()

    def reset_connection(self) -> None:
        self._min_ping_transit_ms = math.inf  # It includes the offset between the two clocks.
        self._round_trips_ms.clear()

    def record_heartbeat(self, heartbeat: Heartbeat, now_s: float) -> None:
        """The transit times of a heartbeat and of the fastest ping add up to a round trip, without the offset."""
        if heartbeat.ping_time_ms is not None:
            transit_ms: float = heartbeat.send_time_ms - heartbeat.ping_time_ms
            self._min_ping_transit_ms = min(self._min_ping_transit_ms + _MAX_DRIFT_PER_PING_MS, transit_ms)
        if self._min_ping_transit_ms < math.inf:
            transit_ms = 1000 * now_s - heartbeat.send_time_ms - heartbeat.token_wait_ms
            self._round_trips_ms.append(transit_ms + self._min_ping_transit_ms)

    def measure_delay_ms(self, min_round_trip_ms: float) -> float:
        """Return the one-way delay, to which a slower reverse direction does not add, or 0 without enough samples."""
        return min(self._round_trips_ms) - min_round_trip_ms / 2 if len(self._round_trips_ms) == _SAMPLE_COUNT else 0.0

    def update_excess(self, planned_delay_ms: float, min_round_trip_ms: float) -> bool:
        """Return whether `excess_ms` has changed."""
        if len(self._round_trips_ms) < _SAMPLE_COUNT:
            return False
        excess_ms = min(self._round_trips_ms) - min(min_round_trip_ms / 2, planned_delay_ms) - planned_delay_ms
        if self.excess_ms / _STEP_FACTOR**2 <= excess_ms <= self.excess_ms:
            return False
        min_excess_ms = _MIN_LONG_LINK_EXCESS_MS if planned_delay_ms >= _MIN_LONG_LINK_DELAY_MS else _MIN_EXCESS_MS
        previous_ms, self.excess_ms = self.excess_ms, _STEP_FACTOR * excess_ms if excess_ms > min_excess_ms else 0.0
        return self.excess_ms != previous_ms
