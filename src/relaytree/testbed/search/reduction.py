"""Reduces a failed run to one from which no single part can be removed without losing its kind of violation."""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import fields, replace
from functools import partial, reduce
from typing import Any

import msgspec
import numpy as np

from relaytree.model.scenario import Fault, Operation
from relaytree.testbed.checker.violations import Violation
from relaytree.testbed.faults.random_schedule import FINAL_RECOVERY_TIME_S
from relaytree.testbed.video.settings import VideoKind
from relaytree.testbed.virtual_time.conditions import Conditions
from relaytree.testbed.virtual_time.launcher import VirtualRun

Step = Callable[[VirtualRun], VirtualRun]  # It finds its part by name or by value, so steps apply in any order.
# Plays the runs, in parallel if it can, and returns the violations of each in the order of time.
PlayRuns = Callable[[Sequence[VirtualRun]], Sequence[Sequence[Violation]]]


def reduce_run(run: VirtualRun, violation: Violation, play_runs: PlayRuns) -> tuple[VirtualRun, Violation]:
    """Return a smaller run, and its first violation of the same kind. The result does not depend on parallelism."""

    def find_violations(candidates: Sequence[VirtualRun]) -> list[Violation | None]:
        return [
            next((other for other in violations if other.kind == violation.kind), None)
            for violations in play_runs(candidates)
        ]

    def apply_steps(steps: Sequence[Step]) -> None:
        """Apply all of `steps` if the run then still fails, and otherwise try each half."""
        nonlocal run, violation
        candidate = reduce(lambda reduced_run, step: step(reduced_run), steps, run)
        if new_violation := find_violations([candidate])[0]:
            run, violation = candidate, new_violation
        elif len(steps) > 1:
            apply_steps(steps[: len(steps) // 2])
            apply_steps(steps[len(steps) // 2 :])

    previous_run = None
    while run is not previous_run:
        previous_run = run
        if (duration_s := math.ceil(max(violation.time_s, 0)) + FINAL_RECOVERY_TIME_S / 2) < run.settings.duration_s:
            apply_steps([partial(_truncate_run, duration_s)])
        steps = list(_list_steps(run))
        if successful_steps := list(itertools.compress(steps, find_violations([step(run) for step in steps]))):
            apply_steps(successful_steps)
    return run, violation


def _list_steps(run: VirtualRun) -> Iterator[Step]:
    scenario, load = run.scenario, run.settings.load
    rows: list[Fault | Operation] = [*scenario.faults, *scenario.operations]
    yield from (partial(_remove_row, row) for row in rows)
    for field in fields(Conditions):
        if getattr(run.conditions, field.name) != field.default:
            yield partial(_replace_conditions, **{field.name: field.default})
    if not load.is_periodic:
        yield partial(_replace_load, kind=VideoKind.PERIODIC)
    if load.is_steered:
        yield partial(_replace_load, is_steered=False)
    if scenario.demand["time_s"].any():
        yield _make_demand_constant
    targets, topology = {row.target for row in rows}, scenario.topology
    for channel in topology.channels:
        if f"channel:{channel.name}" not in targets and len(topology.channels) > 1:
            yield partial(_remove_channel, channel.name)
    for site_nodes in topology.group_nodes_by_site():
        for node in (topology.nodes[index] for index in site_nodes[1:]):
            if node.role == "edge" and f"node:{node.name}" not in targets:
                yield partial(_remove_edge, node.name)
    if len(watched_edges := np.unique(scenario.demand["edge"]).tolist()) > 1:
        yield from (partial(_remove_viewers, topology.nodes[edge].name) for edge in watched_edges)


def _replace_scenario(run: VirtualRun, **changes: Any) -> VirtualRun:
    return replace(run, scenario=replace(run.scenario, **changes))


def _replace_conditions(run: VirtualRun, /, **changes: Any) -> VirtualRun:
    return replace(run, conditions=replace(run.conditions, **changes))


def _replace_load(run: VirtualRun, **changes: Any) -> VirtualRun:
    return replace(run, settings=replace(run.settings, load=msgspec.structs.replace(run.settings.load, **changes)))


def _filter_rows(run: VirtualRun, is_kept: Callable[[Fault | Operation], bool]) -> VirtualRun:
    faults, operations = filter(is_kept, run.scenario.faults), filter(is_kept, run.scenario.operations)
    return _replace_scenario(run, faults=tuple(faults), operations=tuple(operations))


def _remove_row(removed_row: Fault | Operation, run: VirtualRun) -> VirtualRun:
    return _filter_rows(run, lambda row: row != removed_row)


def _truncate_run(duration_s: float, run: VirtualRun) -> VirtualRun:
    run = _filter_rows(run, lambda row: row.time_s < duration_s)
    run = _replace_scenario(run, demand=run.scenario.demand[run.scenario.demand["time_s"] < duration_s])
    return replace(run, settings=replace(run.settings, duration_s=duration_s))


def _make_demand_constant(run: VirtualRun) -> VirtualRun:
    demand = run.scenario.get_demand_at(run.settings.duration_s)
    demand["time_s"] = 0
    return _replace_scenario(run, demand=demand)


def _remove_channel(name: str, run: VirtualRun) -> VirtualRun:
    topology = run.scenario.topology
    index = [channel.name for channel in topology.channels].index(name)
    demand = run.scenario.demand[run.scenario.demand["channel"] != index]
    demand["channel"] -= demand["channel"] > index
    channels = topology.channels[:index] + topology.channels[index + 1 :]
    return _replace_scenario(run, topology=msgspec.structs.replace(topology, channels=channels), demand=demand)


def _remove_viewers(edge_name: str, run: VirtualRun) -> VirtualRun:
    is_kept = np.array([node.name != edge_name for node in run.scenario.topology.nodes])
    return _replace_scenario(run, demand=run.scenario.demand[is_kept[run.scenario.demand["edge"]]])


def _remove_edge(name: str, run: VirtualRun) -> VirtualRun:
    """The nodes of a drawn topology begin with the origins, so no channel changes."""
    topology, demand = run.scenario.topology, _remove_viewers(name, run).scenario.demand
    index = [node.name for node in topology.nodes].index(name)
    demand["edge"] -= demand["edge"] > index
    nodes = topology.nodes[:index] + topology.nodes[index + 1 :]
    return _replace_scenario(run, topology=msgspec.structs.replace(topology, nodes=nodes), demand=demand)
