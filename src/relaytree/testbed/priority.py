"""The CPU share of the processes that serve a whole local cluster.

Linux divides a saturated machine equally between sessions. In a large cluster an emulator, a load worker or a planner
needs ten times the CPU of a node, so with equal shares they would be the first to wait. In a small one, the planners
keep the default share, or a starting planner would starve the nodes. See journal/local-cluster.md.
"""

import contextlib
import math
from pathlib import Path

# An emulator or a load worker handles the frames of many nodes. If it waits for a CPU, every link seems to be too slow.
_NODES_PER_DATA_PATH_WEIGHT, _NODES_PER_CONTROL_WEIGHT = 3, 32
_WEIGHT_FACTOR_PER_NICE_STEP = 1.25
_MAX_NICE_STEP_COUNT = 10  # Nine times the default weight.


def raise_session_priority(node_count: int, is_control_plane: bool = False) -> None:
    """Make the weight of the caller's session proportional to `node_count`. This requires CAP_SYS_NICE."""
    nodes_per_weight = _NODES_PER_CONTROL_WEIGHT if is_control_plane else _NODES_PER_DATA_PATH_WEIGHT
    step_count = round(math.log(max(1, node_count / nodes_per_weight), _WEIGHT_FACTOR_PER_NICE_STEP))
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text(str(-min(step_count, _MAX_NICE_STEP_COUNT)))
