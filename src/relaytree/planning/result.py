"""What the planner returns for each epoch."""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import Plan

# The columns of PlanResult.link_components_kbps. Each row sums to the link's reserved_kbps.
RESERVATION_COMPONENTS = ("traffic", "burst", "protection", "join", "overlap")

DelayedPath = tuple[str, int, int]  # A `slow_links.SlowResource` with a measured delay: a trunk or a link.


class PlanStatistics(msgspec.Struct, frozen=True):
    is_full: bool  # A full plan, as opposed to an incremental one.
    causes: tuple[str, ...]  # Why the epoch was planned: values of schedule.Cause.
    pair_count: int  # (channel, edge) pairs with viewers.
    refused_pair_count: int
    unprotected_pair_count: int  # Served pairs that the failure of one other edge can interrupt until a repair epoch.
    branch_count: int
    trunk_branch_count: int
    moved_branch_count: int  # Branches that carry frames and whose primary parent changed.
    moved_trunk_branch_count: int
    pending_channel_count: int = 0  # Their latest joins and departures are left to the next epochs.


class DrainProgress(msgspec.Struct, frozen=True):
    evacuated_epoch: int  # No plan since this one has a route through a resource that is evacuated now.
    settled_epoch: int | None  # It has every move off the drained resources that is possible. None: moves continue.
    interrupted: frozenset[int | tuple[int, int]] = frozenset()  # `DrainedResources.interrupted`.


@dataclass(frozen=True, eq=False)
class PlanResult:
    plan: Plan
    statistics: PlanStatistics
    link_components_kbps: NDArray[np.float32]  # [row of plan.links, RESERVATION_COMPONENTS]
    # As in `PlanDelta`.
    rerouted_nodes: tuple[int, ...] | None = None
    urgent_nodes: tuple[int, ...] | None = None
    confirming_nodes: tuple[int, ...] | None = None
