"""Resolving a target of faults.csv to the processes of a running cluster."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import Any

from relaytree.model.errors import OperationError
from relaytree.model.topology import Topology
from relaytree.testbed.cluster.handle import LocalCluster

ELECTION_TIMEOUT_S = 2.0
_POLL_INTERVAL_S = 0.05


async def resolve_target(cluster: LocalCluster, target: str, faulty_names: Collection[str]) -> list[str]:
    """Return process names. A target that is chosen by its current role is not among `faulty_names`, if possible."""
    kind, _, name = target.partition(":")
    if kind == "trunk":
        return []
    if kind == "node":
        return [name]
    if kind == "site":
        return [process.name for process in cluster.file.processes if process.site == name]
    if kind == "relay":
        return [await find_busiest_relay(cluster, faulty_names)]
    if name == "all":
        return [process.name for process in cluster.file.select_processes("planner")]
    return [await _select_planner(cluster, name, faulty_names)]


def parse_trunk(topology: Topology, target: str) -> tuple[str, str]:
    """Return the sites of `trunk:SITE_A/SITE_B`. A site's name may itself contain a slash."""
    for trunk in topology.trunks:
        first, second = topology.sites[trunk.source_site].name, topology.sites[trunk.target_site].name
        if target in (f"trunk:{first}/{second}", f"trunk:{second}/{first}"):
            return first, second
    raise OperationError(f"fault target {target!r} is not a trunk of the topology")


async def find_busiest_relay(cluster: LocalCluster, faulty_names: Collection[str] = ()) -> str:
    edges = [process.name for process in cluster.file.select_processes("edge")]
    healthy_edges = [name for name in edges if name not in faulty_names] or edges
    counts = count_downstream_edges(await cluster.fetch_statuses(healthy_edges, timeout_s=1 + len(edges) / 200))
    return max(healthy_edges, key=lambda name: counts.get(name, -1))


def count_downstream_edges(statuses: Mapping[str, Mapping[str, Any]]) -> dict[str, int]:
    """Return for each node the number of distinct edges that receive any channel through it."""
    children_by_channel: defaultdict[str, dict[str, list[str]]] = defaultdict(dict)
    for name, status in statuses.items():
        for channel, state in status["channels"].items():
            if state["children"]:
                children_by_channel[channel][name] = state["children"]
    descendants: dict[str, set[str]] = {name: set() for name in statuses}
    for children in children_by_channel.values():
        for name in children:
            # Statuses from different instants can show a cycle.
            visited, pending = {name}, [name]
            while pending:
                new_children = set(children.get(pending.pop(), ())) - visited
                visited |= new_children
                pending += new_children
            descendants[name] |= visited - {name}
    return {name: len(names) for name, names in descendants.items()}


async def find_planner(
    cluster: LocalCluster, role: str, faulty_names: Collection[str] = (), timeout_s: float = ELECTION_TIMEOUT_S
) -> str | None:
    """Return the most advanced planner that reports `role`, or None if none does within `timeout_s`."""
    planners = [process.name for process in cluster.file.select_processes("planner")]
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        statuses = await cluster.fetch_statuses(name for name in planners if name not in faulty_names)
        if candidates := [name for name, status in statuses.items() if status["role"] == role]:
            return max(candidates, key=lambda name: statuses[name]["saved_epoch"] or 0)
        await asyncio.sleep(_POLL_INTERVAL_S)
    return None


async def _select_planner(cluster: LocalCluster, role: str, faulty_names: Collection[str]) -> str:
    """While other faults prevent an election, any planner stands for the role."""
    planners = [process.name for process in cluster.file.select_processes("planner")]
    return await find_planner(cluster, role, faulty_names) or min(planners, key=lambda name: name in faulty_names)
