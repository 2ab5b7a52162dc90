"""The CPU share of the processes that serve a whole local cluster.

Linux divides a saturated machine equally between sessions. In a large cluster an emulator, a load worker or a planner
needs ten times the CPU of a node, so with equal shares they would be the first to wait. In a small one, a larger share
would let a starting planner starve the nodes. See journal/local-cluster.md.
"""

import contextlib
import math
from pathlib import Path

_NODES_PER_DEFAULT_WEIGHT = 32
_WEIGHT_FACTOR_PER_NICE_STEP = 1.25
_MAX_NICE_STEP_COUNT = 10  # Nine times the default weight.


def raise_session_priority(node_count: int) -> None:
    """Make the weight of the caller's session proportional to `node_count`. This requires CAP_SYS_NICE."""
    step_count = round(math.log(max(1, node_count / _NODES_PER_DEFAULT_WEIGHT), _WEIGHT_FACTOR_PER_NICE_STEP))
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text(str(-min(step_count, _MAX_NICE_STEP_COUNT)))
