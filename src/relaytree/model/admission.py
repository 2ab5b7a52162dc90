"""Whether a link admits one more channel. Nodes and the simulator use the same functions."""

import math

from relaytree.model.node_plan import Link
from relaytree.model.sizing import Load, compute_required_kbps

# The planner sums loads and delays in another order than a node, and stores delays as 32-bit floats.
RATE_TOLERANCE_KBPS = 1.0
DELAY_TOLERANCE_MS = 0.01
NO_LOAD: Load = (0.0, 0.0, 0.0)


def add_load(total: Load, load: Load, factor: int = 1) -> Load:
    return total[0] + factor * load[0], total[1] + factor * load[1], total[2] + factor * load[2]


def is_admissible(
    rate_kbps: float, burst_power: float, variance: float, queue_delay_ms: float, limit_kbps: float
) -> bool:
    """Return whether a link can carry a summed `Load` within `limit_kbps`. It uses only scalars, for numba."""
    return compute_required_kbps(rate_kbps, burst_power, variance, queue_delay_ms) <= limit_kbps + RATE_TOLERANCE_KBPS


def compute_link_requirement_kbps(link: Link, load: Load) -> int:
    """Return the lowest limit at which `link` admits channels whose summed load is `load`."""
    return math.ceil(compute_required_kbps(*load, link.queue_delay_ms) - RATE_TOLERANCE_KBPS)


def can_admit_load(link: Link, load: Load) -> bool:
    """Return whether `link` can carry `load`, which includes the new channel."""
    return is_admissible(*load, link.queue_delay_ms, link.limit_kbps)


def is_within_join_limit(link: Link, rate_kbps: float) -> bool:
    """Return whether channels with this summed rate leave the failure spare of `link` free. Repairs are exempt."""
    return rate_kbps <= link.join_limit_kbps + RATE_TOLERANCE_KBPS


def is_within_delay_bound(path_delay_ms: float, delay_bound_ms: float) -> bool:
    """Return whether a cold join may use a path whose values of `hop_delay_ms` sum to `path_delay_ms`."""
    return path_delay_ms <= delay_bound_ms + DELAY_TOLERANCE_MS
