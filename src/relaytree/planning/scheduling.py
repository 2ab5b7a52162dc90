"""The time that a frame spends inside a relay, apart from waiting for its link's reservation."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

# An upper bound of the values that benchmarks/relay measures; see docs/performance.md.
IDLE_SCHEDULING_DELAY_MS = 8.0
_DELAY_MS_PER_GBPS = 0.35
_DELAY_MS_PER_CHILD = 0.015
# A relay sends more only if no other edge of its site can, because this output doubles its delay.
MAX_PREFERRED_OUTPUT_KBPS = 22e6


def compute_scheduling_delays_ms(output_kbps: NDArray[Any], child_counts: NDArray[Any]) -> NDArray[np.float64]:
    """Return the 99th percentile for relays with this output rate and fan-out, in whole milliseconds."""
    load_ms = _DELAY_MS_PER_GBPS * output_kbps / 1e6 + _DELAY_MS_PER_CHILD * child_counts
    delays_ms: NDArray[np.float64] = np.round(IDLE_SCHEDULING_DELAY_MS + load_ms)
    return delays_ms
