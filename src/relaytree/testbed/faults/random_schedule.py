"""Seeded random fault schedules."""

import math
import random
from collections.abc import Collection

from relaytree.model.scenario import SLOWDOWN_ACTIONS, Fault, FaultAction
from relaytree.model.topology import Topology

DEFAULT_MEAN_INTERVAL_S = 3.0
FIRST_FAULT_TIME_S = 1.0
# Log-uniform, so that some faults end before they are detected and others outlast the planner's repair.
DURATION_RANGE_S = (0.2, 8.0)
LEVEL_RANGE = (0.05, 0.95)
# From stops that no viewer notices to stops above the default delay bound.
SLOW_PERIOD_RANGE_S = (0.05, 0.7)
# Every fault ends this long before the run does, so that the recovery is checked too.
FINAL_RECOVERY_TIME_S = 4.0
# With no other planner fault, a replica with an old or empty disk has caught up after this time.
REPLICA_RECOVERY_TIME_S = 5.0
MAX_PLANNER_COUNT = 5

_PROCESS_ACTIONS: tuple[FaultAction, ...] = (
    "kill",
    "kill_wipe",
    "kill_rollback",
    "pause",
    "isolate",
    "slow",
    "throttle",
)
_DISK_ACTIONS = ("kill_wipe", "kill_rollback")
_TARGET_KINDS = ("edge", "origin", "site", "relay:busiest", "planner:leader", "planner:follower", "planner:all")
_TRUNK_FAULT_WEIGHT = 4


def generate_faults(
    topology: Topology,
    duration_s: float,
    seed: int,
    mean_interval_s: float = DEFAULT_MEAN_INTERVAL_S,
    excluded_actions: Collection[str] = (),
) -> tuple[Fault, ...]:
    """Return faults with Poisson arrivals, which draw all combinations of action and target without replacement.

    The epoch log tolerates old or empty disks on a minority only, so at most one replica has one at a time.
    """
    rng = random.Random(seed)
    faults: list[Fault] = []
    remaining_kinds: list[tuple[FaultAction, str]] = []
    planners_recovered_time_s, is_disk_lost = 0.0, False
    time_s, last_end_time_s = FIRST_FAULT_TIME_S, duration_s - FINAL_RECOVERY_TIME_S
    while (time_s := time_s + rng.expovariate(1 / mean_interval_s)) < last_end_time_s - DURATION_RANGE_S[0]:
        is_disk_lost &= time_s < planners_recovered_time_s
        while not (allowed_kinds := [kind for kind in remaining_kinds if not (is_disk_lost and _loses_disk(*kind))]):
            remaining_kinds += [kind for kind in _list_fault_kinds(topology) if kind[0] not in excluded_actions]
        action, target_kind = rng.choice(allowed_kinds)
        remaining_kinds.remove((action, target_kind))
        fault_duration_s = min(math.exp(rng.uniform(*map(math.log, DURATION_RANGE_S))), last_end_time_s - time_s)
        target = _draw_target(topology, target_kind, rng)
        level = round(rng.uniform(*LEVEL_RANGE), 2) if action in SLOWDOWN_ACTIONS else None
        period_s = round(rng.uniform(*SLOW_PERIOD_RANGE_S), 2) if action == "slow" else None
        faults.append(Fault(round(time_s, 2), action, target, round(fault_duration_s, 2), level, period_s))
        is_disk_lost |= _loses_disk(action, target_kind)
        if target_kind.startswith(("planner", "site", "trunk")):
            end_time_s = time_s + fault_duration_s
            planners_recovered_time_s = max(planners_recovered_time_s, end_time_s + REPLICA_RECOVERY_TIME_S)
    return tuple(faults)


def _list_fault_kinds(topology: Topology) -> list[tuple[FaultAction, str]]:
    # With few sites, one site holds several replicas.
    majority_kinds = ("planner:all", "site") if len(topology.sites) < MAX_PLANNER_COUNT else ("planner:all",)
    kinds: list[tuple[FaultAction, str]] = [("cut", "trunk"), ("throttle", "trunk")]
    return kinds * (_TRUNK_FAULT_WEIGHT if topology.trunks else 0) + [
        (action, target_kind)
        for action in _PROCESS_ACTIONS
        for target_kind in _TARGET_KINDS
        if not (action in _DISK_ACTIONS and target_kind in majority_kinds)
        and not (action == "throttle" and target_kind.startswith("planner"))
    ]


def _loses_disk(action: FaultAction, target_kind: str) -> bool:
    return action in _DISK_ACTIONS and target_kind.startswith(("planner", "site"))


def _draw_target(topology: Topology, target_kind: str, rng: random.Random) -> str:
    if target_kind == "site":
        return f"site:{rng.choice(topology.sites).name}"
    if target_kind == "trunk":
        # Trees use the cheapest trunks of a site, and cutting an unused trunk tests little.
        target_site = rng.choice(topology.trunks).target_site
        trunks = [trunk for trunk in topology.trunks if trunk.target_site == target_site]
        trunks.sort(key=lambda trunk: trunk.price_per_mbps)
        trunk = rng.choices(trunks, [1 / rank**2 for rank in range(1, len(trunks) + 1)])[0]
        return f"trunk:{topology.sites[trunk.source_site].name}/{topology.sites[trunk.target_site].name}"
    if target_kind in ("edge", "origin"):
        return f"node:{rng.choice([node.name for node in topology.nodes if node.role == target_kind])}"
    return target_kind
