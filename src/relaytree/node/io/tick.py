"""The length of the tick, which grows while the process waits for a CPU.

A lightly loaded node spends most of its CPU time on waking up with cold caches. Where many nodes share a machine, a
longer tick therefore costs less delay than the run queue that it avoids. See journal/tick-batching.md.
"""

from typing import NamedTuple

from relaytree.model.sizing import compute_queue_allowance_ms
from relaytree.node.core.state import NodeState

MIN_TICK_S = 0.005
MAX_TICK_S = 0.025
# A node with only settled, sparse links has longer limits. A leaf delays a frame only once, so it gets its own whenever
# the tick grows. A relay gets its own only while it waits for this multiple of its time on a CPU.
MAX_LEAF_TICK_S, MAX_RELAY_TICK_S = 0.065, 0.045
RELAY_WAIT_RATIO = 1.5
# Above this multiple, a node with only sparse channels has a relay's tick even during a join or a repair.
UNSETTLED_WAIT_RATIO = 12.0
# On a crowded host, each kind of tick is at least a share of `CpuPressure.crowding_delay_s`, up to a duration. Fewer
# polls are what ends a saturation, and a run queue of that length delays frames by more. See journal/cpu-admission.md.
_CROWDED_TICKS = (0.12, MAX_TICK_S), (0.15, 0.035), (0.3, 0.06), (0.6, 0.12)  # In the order of `MinTicks`.
# A node with only sparse channels has at least this tick on any host, if they have so many frames together that it
# would otherwise wake up in nearly every short one, and each path through it leaves this much of its bound.
SPARSE_TICK_S, _MIN_SPARSE_FPS, _MIN_SPARSE_SLACK_MS = 0.02, 2 / MIN_TICK_S, 160.0
EXTENDED_TICK_S = 0.006  # Unless a request or a frame waits.
# Work above a share of a tick extends the next, up to a duration, so that each system call moves more frames. The
# planner's scheduling delay grows with a node's load too. See journal/tick-batching.md.
LOADED_WORK_SHARE, MAX_LOADED_TICK_S = 0.22, 0.008
BUSY_WORK_SHARE, MAX_BUSY_TICK_S = 0.72, 0.015
ADJUSTMENT_INTERVAL_S = 0.5
# Thresholds of the time in the run queue, divided by the time on a CPU.
HIGH_WAIT_RATIO = 0.5
LOW_WAIT_RATIO = 0.15
GROWTH_FACTOR = 1.5
DECAY_FACTOR = 0.9


class SchedulerTimes(NamedTuple):
    """Totals of the main thread."""

    run_time_ns: int
    wait_time_ns: int
    slice_count: int


class MinTicks(NamedTuple):
    waiting_s: float  # While a request or a frame waits.
    dense_s: float
    relay_s: float
    leaf_s: float


def compute_min_ticks(crowding_delay_s: float, has_sparse_tick: bool = False) -> MinTicks:
    ticks = MinTicks(*(min(max(share * crowding_delay_s, MIN_TICK_S), max_s) for share, max_s in _CROWDED_TICKS))
    min_tick_s = SPARSE_TICK_S if has_sparse_tick else MIN_TICK_S
    return ticks._replace(relay_s=max(ticks.relay_s, min_tick_s), leaf_s=max(ticks.leaf_s, min_tick_s))


def can_use_sparse_tick(node: NodeState) -> bool:
    """An origin cannot, because it knows none of its channels' paths."""
    if not node.has_only_sparse_channels():
        return False
    # The planner derives a link's queue delay from the least slack of the paths below it.
    min_queue_delay_ms = compute_queue_allowance_ms(_MIN_SPARSE_SLACK_MS)
    if any(link.row.queue_delay_ms < min_queue_delay_ms for link in node.active_outgoing_links):
        return False
    definitions, total_fps = node.plan.directory.channels, 0.0
    for index, channel in node.channels.items():
        if channel.is_origin or channel.delay_ms > definitions[index].delay_bound_ms - _MIN_SPARSE_SLACK_MS:
            return False
        total_fps += definitions[index].fps
    return total_fps >= _MIN_SPARSE_FPS


def read_scheduler_times(pid: int | str = "self") -> SchedulerTimes:
    try:
        with open(f"/proc/{pid}/schedstat", "rb", buffering=0) as file:
            return SchedulerTimes(*map(int, file.read(100).split()))
    except OSError:  # The kernel has no scheduler statistics, or no descriptor is free. The tick stays as it is.
        return SchedulerTimes(0, 0, 0)


class TickController:
    def __init__(self) -> None:
        self.tick_s = self.leaf_tick_s = self.relay_tick_s = self.unsettled_tick_s = MIN_TICK_S
        self.adjustment_time_s = self._previous_cpu_duration_s = 0.0
        self._run_time_ns = self._wait_time_ns = 0

    def extend_busy_tick_s(self, tick_s: float, cpu_duration_s: float) -> float:
        """`cpu_duration_s` is the CPU time since the previous poll. One long poll, as for a keyframe, has no effect."""
        previous_duration_s, self._previous_cpu_duration_s = self._previous_cpu_duration_s, cpu_duration_s
        if cpu_duration_s < LOADED_WORK_SHARE * tick_s:
            return tick_s
        work_s = min(cpu_duration_s, previous_duration_s)
        loaded_tick_s = min(work_s / LOADED_WORK_SHARE, MAX_LOADED_TICK_S)
        return max(tick_s, loaded_tick_s, min(work_s / BUSY_WORK_SHARE, MAX_BUSY_TICK_S))

    def adjust_tick(self, now_s: float, run_time_ns: int, wait_time_ns: int) -> None:
        run_duration_ns = max(0, run_time_ns - self._run_time_ns)
        wait_duration_ns = wait_time_ns - self._wait_time_ns
        if wait_duration_ns > HIGH_WAIT_RATIO * run_duration_ns:
            self.tick_s = min(MAX_TICK_S, self.tick_s * GROWTH_FACTOR)
        elif wait_duration_ns < LOW_WAIT_RATIO * run_duration_ns:
            self.tick_s = max(MIN_TICK_S, self.tick_s * DECAY_FACTOR)
        growth_share = (self.tick_s - MIN_TICK_S) / (MAX_TICK_S - MIN_TICK_S)
        self.leaf_tick_s = MIN_TICK_S + growth_share * (MAX_LEAF_TICK_S - MIN_TICK_S)
        factor = GROWTH_FACTOR if wait_duration_ns > RELAY_WAIT_RATIO * run_duration_ns else DECAY_FACTOR
        self.relay_tick_s = min(max(self.tick_s, self.relay_tick_s * factor), MAX_RELAY_TICK_S)
        is_starved = wait_duration_ns > UNSETTLED_WAIT_RATIO * run_duration_ns
        self.unsettled_tick_s = self.relay_tick_s if is_starved else self.tick_s
        self._run_time_ns, self._wait_time_ns = run_time_ns, wait_time_ns
        self.adjustment_time_s = now_s + ADJUSTMENT_INTERVAL_S
