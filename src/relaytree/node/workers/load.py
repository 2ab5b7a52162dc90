"""How much load a worker can serve, from what its present load costs (sans-I/O).

The unit of load is one viewer of 4 Mbit/s and 30 frames/s.
"""

import math

from relaytree.model.delay_histogram import compute_percentile_ms
from relaytree.model.topology import DEFAULT_DELAY_BOUND_MS
from relaytree.node.timing import MAX_ADMISSION_LAG_S, MAX_LAG_S
from relaytree.node.workers.bursts import Bursts
from relaytree.node.workers.messages import Report
from relaytree.node.workers.output import LOAD_SMOOTHING_WEIGHT, MAX_BATCHING_S

# A worker always accepts this much. Below it, lag has other causes than the viewers, and their cost is mostly noise.
MIN_CAPACITY = 100.0
MAX_BUSY_SHARE = 0.75  # The rest is for keyframes, handshakes and cached frames.
_TARGET_BUSY_SHARE = 0.4  # Above it, another core is used if there is one, because batching would add delay.
# The estimate of the cost starts at this share of a core per unit, which has the weight of this much measured load.
_INITIAL_COST = 1 / 1500
_INITIAL_COST_WEIGHT = 200.0
_BATCHED_COST_RATIO = 0.65  # With `MAX_BATCHING_S`, to the cost without batching.
# Per report, near the capacity. Otherwise waiting clients would be admitted at each low point of the cost's noise.
_MAX_COST_DECREASE = 0.003
_OVERLOAD_REPORT_COUNT = 3
_START_COST_RATIO = 4  # Of the first second of a connection, with its handshake and cached frames, to a later one.
_NEARLY_FULL_SHARE = 0.7
# All streams of a worker wait while it writes a burst. Above the target, another core is used if there is one.
MAX_BURST_DURATION_S, TARGET_BURST_DURATION_S = DEFAULT_DELAY_BOUND_MS / 2000, MAX_LAG_S / 2
_BYTES_PER_UNIT = 800_000  # A burst of this size costs as much CPU time as one unit of load in a second.
_MEAN_COST_WEIGHT = 0.03  # Of each report. The mean spans a keyframe interval.


def compute_load(rate_kbps: float, fps: float) -> float:
    return (rate_kbps / 4000 + fps / 30) / 2


class WorkerLoad:
    def __init__(self) -> None:
        self.admitted_load = 0.0
        self.admitted_count = 0
        self.streaming_load = 0.0
        self.bursts = Bursts()  # Of `admitted_load`.
        self.waiting_session_count = 0  # They are in `streaming_load`, but fetch nothing before their first playlist.
        self.max_busy_share = MAX_BUSY_SHARE
        self.busy_share = self.batching_s = self.lag_s = 0.0
        self._smoothed_load = 0.0
        self._cost = self._mean_cost = _INITIAL_COST
        self._late_report_count = 0
        self._is_lagging = self._has_waiting_starts = self._has_backlog = False

    def record_report(self, report: Report) -> None:
        is_catching_up = report.min_lag_s < self.lag_s - MAX_ADMISSION_LAG_S
        self.busy_share, self.batching_s, self.lag_s = report.busy_share, report.batching_s, report.min_lag_s
        live_share = report.live_share * max(1 - self.waiting_session_count / max(self.admitted_count, 1), 0)
        self._smoothed_load += LOAD_SMOOTHING_WEIGHT * (live_share * self.streaming_load - self._smoothed_load)
        self._is_lagging = report.min_lag_s > MAX_ADMISSION_LAG_S
        self._has_waiting_starts = report.start_lag_s > MAX_LAG_S
        self._has_backlog = bool(report.congestion.congested_ids or report.late_channels) or report.live_share < 1
        weight = self._smoothed_load + _INITIAL_COST_WEIGHT
        min_cost = (1 - _MAX_COST_DECREASE) * self._cost if report.busy_share > 0.8 * MAX_BUSY_SHARE else 0.0
        self._cost = max((report.busy_share + _INITIAL_COST * _INITIAL_COST_WEIGHT) / weight, min_cost)
        self._mean_cost += _MEAN_COST_WEIGHT * (self._cost - self._mean_cost)
        # Lag is tolerated while the frames are on time, but only up to a limit, because the wall clocks may be wrong.
        is_near_bound = (compute_percentile_ms(report.delay_frame_counts, 99) or 0) > 0.75 * DEFAULT_DELAY_BOUND_MS
        is_late = report.min_lag_s > (MAX_LAG_S if is_near_bound else 2 * MAX_LAG_S)
        # After a stall, or in a worker that is mostly idle, fewer viewers would not shorten the lag.
        is_overloaded = is_late and not is_catching_up and report.busy_share > _TARGET_BUSY_SHARE
        self._late_report_count = self._late_report_count + is_overloaded if is_late else 0

    def estimate_capacity(self) -> float:
        batching_gain = (1 - _BATCHED_COST_RATIO) * (1 - self.batching_s / MAX_BATCHING_S)
        capacity = self.max_busy_share / (self._cost * (1 - batching_gain))
        return max(min(capacity, self.admitted_load if self._is_lagging else math.inf), MIN_CAPACITY)

    def estimate_burst_duration_s(self, size_bytes: float) -> float:
        return self._mean_cost * size_bytes / _BYTES_PER_UNIT

    def is_awaiting_measurement(self) -> bool:
        """Return whether the load that no report covers yet would fill the worker at twice its estimated cost.

        A viewer costs more on a busy machine, whose cores share caches and execution units.
        """
        max_load = (self._smoothed_load + self.estimate_capacity()) / 2
        return self.admitted_load > MIN_CAPACITY and (self.admitted_load > max_load or self._has_waiting_starts)

    def project_load(self, connection_count: int) -> float:
        """Return the load if each connection without a stream requested one."""
        return self.admitted_load + connection_count - self.admitted_count

    def rank_for_connection(self, connection_count: int, pending_count: int) -> tuple[float, float]:
        """Return a sort key. Until a worker is nearly full, its new connections count most in it.

        `pending_count` of the connections are expected to request the channels of the present viewers.
        """
        share = self.project_load(connection_count) / self.estimate_capacity()
        burst_bytes = self.bursts.total_bytes * (1 + pending_count / max(self.admitted_count, 1))
        burst_share = self.estimate_burst_duration_s(burst_bytes) / MAX_BURST_DURATION_S
        start_load = _START_COST_RATIO * (connection_count - self.admitted_count)
        return max(share, burst_share, _NEARLY_FULL_SHARE), self.admitted_load + start_load

    def is_below_target(self, connection_count: int) -> bool:
        return self.project_load(connection_count) < min(_TARGET_BUSY_SHARE / self._cost, self.estimate_capacity())

    def is_negligible(self, connection_count: int) -> bool:
        """Return whether the load is so far below `MIN_CAPACITY` that no decision depends on its cost."""
        return max(connection_count, self.admitted_load) < MIN_CAPACITY / 3

    def is_settled(self, connection_count: int) -> bool:
        """Return whether the cost decides nothing, and the latest report has shown no output that waits."""
        has_waits = self._is_lagging or self._has_waiting_starts or self._has_backlog
        return self.project_load(connection_count) < MIN_CAPACITY and not has_waits

    def take_overload(self) -> bool:
        """Return whether output has been late for so long, since the previous overload, that load must be removed."""
        if self._late_report_count < _OVERLOAD_REPORT_COUNT or self.admitted_load <= MIN_CAPACITY:
            return False
        self._late_report_count = 0
        return True
