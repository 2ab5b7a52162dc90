"""Parameters of the planner."""

from dataclasses import dataclass
from enum import StrEnum


class Protection(StrEnum):
    EDGE = "edge"  # Reserve for the failure of any one edge.
    NONE = "none"


@dataclass(frozen=True)
class PlannerSettings:
    protection: Protection = Protection.EDGE
    full_plan_interval_s: float = 30.0
    # The share of all branches, and of trunk branches, that one full plan may move to reduce the bill.
    max_moved_fraction: float = 0.01
