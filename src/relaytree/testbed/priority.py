"""The CPU shares of the processes of a local cluster.

Linux divides a saturated machine equally between sessions. In a large cluster an emulator, a load worker or a planner
needs ten times the CPU of a node, so with equal shares they would be the first to wait. In a small one, the planners
keep the default share, or a starting planner would starve the nodes. An origin or a relay needs several times the
CPU of a leaf, and if it waits, so does every node below it. See journal/local-cluster.md.
"""

import contextlib
import math
import statistics
import time
from collections.abc import Iterable
from pathlib import Path

import psutil

# An emulator or a load worker handles the frames of many nodes. If it waits for a CPU, every link seems to be too slow.
_NODES_PER_DATA_PATH_WEIGHT, _NODES_PER_CONTROL_WEIGHT = 3, 32
# Above this size, one failure makes hundreds of nodes runnable, while a planning step divides its weight among threads.
_LARGE_CLUSTER_NODE_COUNT = 500
_LINKS_PER_WEIGHT = 2
_WEIGHT_FACTOR_PER_NICE_STEP = 1.25
_MAX_NICE_STEP_COUNT = 20
_MAX_NODE_WEIGHT = 9
_MIN_BALANCING_INTERVAL_S, _MAX_BALANCING_CPU_SHARE = 1.0, 0.05


def raise_session_priority(node_count: int, is_control_plane: bool = False) -> None:
    """Make the weight of the caller's session proportional to `node_count`. This requires CAP_SYS_NICE."""
    control_weight = node_count / _NODES_PER_CONTROL_WEIGHT * max(1, node_count / _LARGE_CLUSTER_NODE_COUNT)
    _set_session_weight("self", control_weight if is_control_plane else node_count / _NODES_PER_DATA_PATH_WEIGHT)


class NodeWeightBalancer:
    """Makes the weight of each node's session proportional to the CPU time that it uses, or to its links.

    A standby is idle until a relay fails, and then needs a relay's CPU time at once.
    """

    def __init__(self) -> None:
        self._due_time_s = 0.0
        self._cpu_times_s: dict[int, float] = {}

    def update_weights(self, pids: Iterable[int]) -> None:
        """`pids` are unreaped children of the caller."""
        if time.monotonic() >= self._due_time_s:
            start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
            with contextlib.suppress(psutil.Error):  # Only root can list the descriptors of a process that is exiting.
                self._set_weights(pids)
            interval_s = (time.thread_time() - start_cpu_time_s) / _MAX_BALANCING_CPU_SHARE
            self._due_time_s = start_time_s + max(_MIN_BALANCING_INTERVAL_S, interval_s)

    def _set_weights(self, pids: Iterable[int]) -> None:
        previous_times_s = self._cpu_times_s
        self._cpu_times_s = {pid: sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids}
        durations_s = {  # A process that has just started may still be in its parent's session.
            pid: self._cpu_times_s[pid] - time_s for pid, time_s in previous_times_s.items() if pid in self._cpu_times_s
        }
        if median_s := statistics.median(durations_s.values() or [0.0]):
            descriptor_counts = {pid: psutil.Process(pid).num_fds() for pid in durations_s}
            median_count = statistics.median(descriptor_counts.values())
            for pid, duration_s in durations_s.items():
                link_weight = 1 + (descriptor_counts[pid] - median_count) / _LINKS_PER_WEIGHT
                _set_session_weight(pid, min(max(duration_s / median_s, link_weight), _MAX_NODE_WEIGHT))


def _set_session_weight(pid: int | str, weight: float) -> None:
    step_count = round(math.log(max(1, weight), _WEIGHT_FACTOR_PER_NICE_STEP))
    with contextlib.suppress(OSError):
        Path(f"/proc/{pid}/autogroup").write_text(str(-min(step_count, _MAX_NICE_STEP_COUNT)))
