"""Parameters of the planner."""

from dataclasses import dataclass
from enum import StrEnum

# On a host that hundreds of nodes share, the 99th percentile of a hop is about 50 ms.
DEDICATED_HOST_HOP_MARGIN_MS, SHARED_HOST_HOP_MARGIN_MS = 20.0, 35.0


class Protection(StrEnum):
    EDGE = "edge"  # Reserve for the failure of any one edge.
    TRUNK = "trunk"  # Also for the cut of any one trunk. Off by default for its cost; see journal/standby-plane.md.
    NONE = "none"


@dataclass(frozen=True)
class PlannerSettings:
    protection: Protection = Protection.EDGE
    full_plan_interval_s: float = 30.0
    # The share of all branches, and of trunk branches, that one full plan may move to reduce the bill.
    max_moved_fraction: float = 0.01
    # More relays divide the CPU time and a failure's load further, but open more links.
    # Others are used when these are full.
    max_relays_per_site: int = 48
    # Standing headroom admits the joins that are forecast for this time without a new epoch. 0 reserves none.
    join_horizon_s: float = 20.0
    # How much longer than planned a hop may take on a busy host. A larger margin gives shallower, costlier trees.
    hop_margin_ms: float = DEDICATED_HOST_HOP_MARGIN_MS
    has_data_tls: bool = False  # A planner takes it from the cluster's configuration.
