"""How long other processes of the host can delay a message. See journal/idle-nodes.md.

A process that waits for a CPU probably shares it with its peers, or with what forwards their packets. Its timeouts grow
by that delay, because suspicions, tunnels and probes would only keep the host saturated.
"""

import math

from relaytree.node.timing import MAX_SUSPICION_EXTENSION_S

# The time in the run queue, divided by the time on a CPU, is the number of competitors. The scheduler makes a process
# wait until each has run for as long as it did, and a handshake or an epoch takes up to this long.
_DELAY_PER_COMPETITOR_S = 0.025
_TOLERATED_COMPETITOR_COUNT = 2.0
_HALF_LIFE_S = 1.5
_MIN_RUN_DURATION_NS = 3_000_000  # One wait of a process that has hardly run is no evidence.


class HostDelayMeter:
    def __init__(self) -> None:
        self.delay_s = 0.0
        self.sample_time_s = -math.inf
        self._run_time_ns = self._wait_time_ns = 0
        self._run_duration_ns = self._wait_duration_ns = 0.0  # Decaying sums.

    def record_times(self, now_s: float, run_time_ns: int, wait_time_ns: int) -> None:
        """Take the totals of `read_scheduler_times`."""
        if self._run_time_ns and run_time_ns:
            decay = math.pow(0.5, (now_s - self.sample_time_s) / _HALF_LIFE_S)
            self._run_duration_ns = decay * self._run_duration_ns + run_time_ns - self._run_time_ns
            self._wait_duration_ns = decay * self._wait_duration_ns + wait_time_ns - self._wait_time_ns
            competitor_count = self._wait_duration_ns / (self._run_duration_ns + _MIN_RUN_DURATION_NS)
            delay_s = _DELAY_PER_COMPETITOR_S * (competitor_count - _TOLERATED_COMPETITOR_COUNT)
            self.delay_s = min(max(0.0, delay_s), MAX_SUSPICION_EXTENSION_S)
        self.sample_time_s, self._run_time_ns, self._wait_time_ns = now_s, run_time_ns, wait_time_ns
