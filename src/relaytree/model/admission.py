"""Whether a link admits one more channel. Nodes and the simulator use the same functions."""

import math

from relaytree.model.node_plan import Link
from relaytree.model.sizing import Load, compute_required_kbps

# The planner sums loads and delays in another order than a node, and stores delays as 32-bit floats.
RATE_TOLERANCE_KBPS = 1.0
DELAY_TOLERANCE_MS = 0.01
# Only the frames behind a large burst wait for the whole queue delay of a link.
TYPICAL_QUEUE_DELAY_MS = 30.0
# Scene headroom counts as spare too, so most relays have some toward their standby and from another site. A deputy's
# link from another site has at least this share of the most spare of its local links.
MIN_DEPUTY_SPARE_SHARE = 0.5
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


def compute_typical_delay_ms(link: Link) -> float:
    """Return the delay that most frames on `link` stay below."""
    return min(link.hop_delay_ms, link.fixed_delay_ms + TYPICAL_QUEUE_DELAY_MS)


def is_within_delay_bound(link: Link, load: Load, path_delay_ms: float, delay_bound_ms: float) -> bool:
    """Return whether a cold join may use `link`, whose `load` includes it.

    `path_delay_ms` is the summed `fixed_delay_ms` from the origin to the link's target. Queue delays do not add up, so
    the rest of the bound must cover only this link's queue, which is shorter than planned if the link has spare rate.
    """
    slack_ms = delay_bound_ms + DELAY_TOLERANCE_MS - path_delay_ms
    return slack_ms >= link.queue_delay_ms or (slack_ms >= 0 and is_admissible(*load, slack_ms, link.limit_kbps))
