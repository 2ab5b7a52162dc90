"""Times each kind of epoch: python -m benchmarks.planning_times SCENARIO [--repeats N] [--first-only]."""

import resource
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import typer

from relaytree.model.plan import Plan, create_empty_plan
from relaytree.model.scenario import Scenario
from relaytree.planning.bill import compute_bill
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.testbed.builtin_scenarios import load_scenario

times_s: dict[str, list[float]] = defaultdict(list)


@contextmanager
def measure_time(name: str) -> Iterator[None]:
    start_s = time.perf_counter()
    yield
    times_s[name].append(time.perf_counter() - start_s)


def create_engine(plan: Plan, demand: np.ndarray) -> PlanningEngine:
    engine = PlanningEngine(plan)
    engine.update_demand(demand["channel"], demand["edge"], demand["viewers"])
    engine.acknowledge_epoch(plan.epoch)
    return engine


def measure_later_epochs(scenario: Scenario, engine: PlanningEngine) -> None:
    row_times_s = scenario.demand["time_s"]
    for start_s, end_s in ((0, 1), (1, 5), (5, 29)):
        rows = scenario.demand[(row_times_s > start_s) & (row_times_s <= end_s)]
        engine.update_demand(rows["channel"], rows["edge"], rows["viewers"])
        with measure_time(f"incremental epoch for {end_s - start_s} s of demand"):
            engine.compute_plan(end_s)
        with measure_time("background sizing after it, if due"):
            while engine.get_deadline_s() <= end_s:
                engine.compute_plan(end_s)
    with measure_time("full plan, all steps"):
        while (result := engine.compute_plan(30)) is None or not result.statistics.is_full:
            pass
    busiest_relay = int(np.bincount(engine.plan.links["source"]).argmax())
    engine.set_lost(frozenset([busiest_relay]), frozenset())
    with measure_time("repair of the busiest relay"):
        engine.compute_plan(30)
    demand = scenario.get_demand_at(29)
    plan, rows = engine.plan, scenario.demand[(row_times_s > 29) & (row_times_s <= 30)]
    with measure_time("follower builds its engine"):
        engine = create_engine(plan, demand)
        assert engine.follow_plan(plan, [], 30)
    with measure_time("elected follower's first epoch, for 1 s of demand"):
        engine.update_demand(rows["channel"], rows["edge"], rows["viewers"])
        assert engine.follow_plan(plan, [], 30)
        engine.request_epoch()
        engine.compute_plan(30)
    engine.set_lost(frozenset(max(scenario.topology.group_nodes_by_site(), key=len)), frozenset())
    with measure_time("repair of the largest site"):
        engine.compute_plan(30)


def main(scenario_name: str, repeats: int = 3, first_only: bool = False) -> None:
    scenario = load_scenario(scenario_name)
    demand = scenario.get_demand_at(0)
    compile_kernels()
    for _ in range(repeats):
        with measure_time("first plan"):
            engine = create_engine(create_empty_plan(scenario.topology), demand)
            engine.compute_plan(0)
        print(f"bill {compute_bill(scenario.topology, engine.plan.links).total:,.0f}", end=", ")
        print(f"{len(engine.plan.links):,} links, {len(engine.plan.refusals):,} refusals")
        if not first_only:
            measure_later_epochs(scenario, engine)
        del engine
    for name, values_s in times_s.items():
        print(f"{name}: {min(values_s):.3f} to {max(values_s):.3f} s")
    print(f"peak memory, scenario included: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.1f} GiB")


if __name__ == "__main__":
    typer.run(main)
