"""Prints the bill while an edge or a site is lost, and the pairs that a heal without planners admits.

    python -m benchmarks.heal_bills SCENARIO [--frame-traces DIRECTORY]

Lost nodes acknowledge nothing, so a link between two of them keeps its reservation, as in a live cluster.
"""

import numpy as np
import typer

from relaytree.model.plan import create_empty_plan
from relaytree.model.reports import NodeReport
from relaytree.model.scenario import Scenario
from relaytree.planning.bill import compute_bill
from relaytree.planning.engine import PlanningEngine
from relaytree.testbed.bill_model.network import Network
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.bill_model.snapshot import compute_first_plan
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S, VideoSettings

SAMPLE_TIMES_S, EPOCH_DURATION_S = (2.0, 9.0), 0.01


def measure_loss(scenario: Scenario, lost_nodes: list[int], video: VideoSettings) -> tuple[list[float], float]:
    """Return the bill at each of `SAMPLE_TIMES_S` over the bill before the loss, and the share of admitted pairs."""
    engine, now_s, ratios = PlanningEngine(create_empty_plan(scenario.topology)), 0.0, []
    demand, origins = scenario.get_demand_at(0), Origins(scenario.topology.channels, video, DEFAULT_STREAM_AGE_S)
    first_plan = compute_first_plan(engine, demand, origins.pop_descriptors()).plan
    first_bill = compute_bill(scenario.topology, first_plan.links)
    engine.set_lost(frozenset(lost_nodes), frozenset())
    for end_s in SAMPLE_TIMES_S:
        while (now_s := max(now_s, min(engine.get_deadline_s(), end_s))) < end_s:
            engine.compute_plan(now_s)
            for node in set(range(len(scenario.topology.nodes))).difference(lost_nodes):
                engine.handle_report(NodeReport(node, 0, engine.plan.epoch, closed_sources=lost_nodes))
            now_s += EPOCH_DURATION_S
        ratios.append(compute_bill(scenario.topology, engine.plan.links).total / first_bill.total)
    network, is_lost = Network(engine.plan), np.isin(demand["edge"], lost_nodes)
    for rows in (demand[~is_lost], np.random.default_rng(1).permutation(demand[is_lost])):
        is_admitted = network.join_channels(rows["channel"].astype(np.int64), rows["edge"].astype(np.int64))
    return ratios, float(is_admitted.mean())


def main(scenario_name: str, seed: int = 1, frame_traces: str | None = None) -> None:
    scenario = load_scenario(scenario_name, seed)
    sites = np.array([node.site for node in scenario.topology.nodes])
    edge_sites = sorted({node.site for node in scenario.topology.nodes if node.role == "edge"})
    site_nodes = sorted((np.flatnonzero(sites == site).tolist() for site in edge_sites), key=len)
    cases = {
        "the edge with the most channels": [int(np.bincount(scenario.get_demand_at(0)["edge"]).argmax())],
        "the median site": site_nodes[len(site_nodes) // 2],
        "the largest site": site_nodes[-1],
    }
    print(f"| lost | edges | {' | '.join(f'bill after {time_s:g} s' for time_s in SAMPLE_TIMES_S)} | admitted |")
    for name, lost_nodes in cases.items():
        ratios, admitted_share = measure_loss(scenario, lost_nodes, VideoSettings(trace_directory=frame_traces))
        cells = [*(f"{ratio - 1:+.1%}" for ratio in ratios), f"{admitted_share:.2%}"]
        print(f"| {name} | {len(lost_nodes)} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    typer.run(main)
