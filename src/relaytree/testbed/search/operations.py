"""Random planned operations."""

import random
from collections.abc import Collection
from typing import get_args

from relaytree.model.scenario import Operation, OperationAction
from relaytree.model.topology import Topology
from relaytree.testbed.faults.random_schedule import FINAL_RECOVERY_TIME_S, FIRST_FAULT_TIME_S

_INTERVAL_RANGE_S = 0.5, 4.0
_DURATION_RANGE_S, _STALL_DURATION_RANGE_S, _EVENT_DURATION_RANGE_S = (0.5, 6.0), (0.2, 3.0), (4.0, 8.0)
_PRICE_RANGE, _VIEWER_COUNT_RANGE = (0.01, 2.0), (10, 10_000)


def draw_operations(
    topology: Topology, duration_s: float, excluded_actions: Collection[str], rng: random.Random
) -> tuple[Operation, ...]:
    """Return the operations of one operator, who waits for the scheduled end of each before the next."""
    targets = {action: _list_targets(topology, action) for action in get_args(OperationAction)}
    actions = [action for action in targets if action not in excluded_actions and all(targets[action])]
    operations: list[Operation] = []
    time_s, last_time_s = FIRST_FAULT_TIME_S, duration_s - FINAL_RECOVERY_TIME_S
    while actions and (time_s := round(time_s + rng.uniform(*_INTERVAL_RANGE_S), 2)) < last_time_s:
        action = rng.choice(actions)
        range_s = {"stall": _STALL_DURATION_RANGE_S, "event": _EVENT_DURATION_RANGE_S}.get(action, _DURATION_RANGE_S)
        values = {"set_price": round(rng.uniform(*_PRICE_RANGE), 2), "event": float(rng.randint(*_VIEWER_COUNT_RANGE))}
        target, operation_duration_s = rng.choice(rng.choice(targets[action])), round(rng.uniform(*range_s), 2)
        operations.append(Operation(time_s, action, target, operation_duration_s, values.get(action)))
        time_s += operation_duration_s
    return tuple(operations)


def _list_targets(topology: Topology, action: OperationAction) -> list[list[str]]:
    """Return groups of targets. Each group is equally likely."""
    nodes = [f"node:{node.name}" for node in topology.nodes]
    trunks = [f"trunk:{topology.format_trunk(trunk.sites)}" for trunk in topology.trunks]
    if action == "drain":
        sole_origins = {channel.origin for channel in topology.channels if channel.backup_origin is None}
        sites = [f"site:{topology.sites[node.site].name}" for node in topology.nodes if node.role == "edge"]
        drainable_nodes = [target for index, target in enumerate(nodes) if index not in sole_origins]
        return [drainable_nodes, drainable_nodes, sites, trunks]
    if action == "terminate":
        return [[*nodes, "relay:busiest", "planner:leader"]]
    if action == "set_price":
        return [trunks]
    channels = (
        channel for channel in topology.channels if action != "swap_origins" or channel.backup_origin is not None
    )
    return [[f"channel:{channel.name}" for channel in channels]]
