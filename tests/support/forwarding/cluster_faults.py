"""Single faults on a `SimulatedCluster`. `python -m tests.support.forwarding.cluster_faults --help`."""

import argparse
import itertools
import multiprocessing
import sys
from collections import Counter
from dataclasses import dataclass, field

from relaytree.node.forwarding.state import Phase
from relaytree.planning.bill import compute_bill
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S, RecordingSink
from tests.support.forwarding.cluster import Pair, SimulatedCluster, Trunks

WARM_UP_DURATION_S = 3.0
OBSERVATION_DURATION_S = 3.0  # After the fault, and after its heal.


@dataclass
class FaultEffect:
    """The first three fields leave out the pairs at the fault's target."""

    max_stall_s: float = 0.0
    lost_frame_count: int = 0
    last_late_time_s: float = 0.0  # From the fault to the last frame that exceeded the delay bound.
    peak_bill_factor: float = 1.0
    violations: dict[Pair, str] = field(default_factory=dict)


def select_target(cluster: SimulatedCluster, target: str) -> tuple[list[int], Trunks]:
    """Return the nodes and trunks of `relay:N`, `site:N` or `trunk:N`. N ranks them by their subscriptions, from 0."""
    kind, rank = target.split(":")
    nodes, counts = cluster.topology.nodes, Counter[tuple[int, ...]]()
    for process in filter(None, cluster.network.processes):
        site = nodes[process.node].site
        for child, link in process.core.state.outgoing_links.items():
            if nodes[process.node].role == "edge" and (kind == "relay" or nodes[child].site != site):
                key = {"relay": (process.node,), "site": (site,), "trunk": (site, nodes[child].site)}[kind]
                counts[key] += len(link.downstreams)
    key = counts.most_common()[int(rank)][0]
    if kind == "trunk":
        return [], [(key[0], key[1]), (key[1], key[0])]
    return list(key) if kind == "relay" else cluster.topology.group_nodes_by_site()[key[0]], []


def play_fault(cluster: SimulatedCluster, action: str, target: str, duration_s: float | None = None) -> FaultEffect:
    """`action` is kill, pause or isolate. Without `duration_s`, the fault lasts."""
    (nodes, trunks), start_time_s = select_target(cluster, target), cluster.network.now_s
    bill, epoch_count = compute_bill(cluster.topology, cluster.engine.plan.links).total, len(cluster.epochs)
    downstream_pairs = {pair for pair in cluster.sinks if _is_downstream(cluster, pair, nodes, trunks)}
    if action == "kill":
        cluster.kill_nodes(nodes)
    elif action == "pause":
        cluster.pause_nodes(nodes, duration_s or 1e6)
    else:
        cluster.partition_network(nodes, trunks, duration_s or 1e6)
    cluster.network.run_for((duration_s or 0.0) + OBSERVATION_DURATION_S)
    effect = FaultEffect()
    for _, result in cluster.epochs[epoch_count:]:
        factor = compute_bill(cluster.topology, result.plan.links).total / bill
        effect.peak_bill_factor = max(effect.peak_bill_factor, factor)
    for pair, sinks in cluster.sinks.items():
        sinks = [sink for sink in sinks if sink.close_time_s > start_time_s]
        if pair[1] not in nodes:
            _measure_stream(effect, sinks[0], start_time_s)
            deadline_s = start_time_s + RECOVERY_BOUND_S * (pair in downstream_pairs)
            violation = _find_violation(sinks[0], deadline_s, cluster.network.now_s)
        elif duration_s is not None:
            violation = _find_violation(sinks[-1], start_time_s + duration_s + RECOVERY_BOUND_S, cluster.network.now_s)
        else:
            continue
        if violation is not None:
            position = "at" if pair[1] in nodes else "below" if pair in downstream_pairs else "beside"
            effect.violations[pair] = f"{violation} {position} the fault"
    return effect


def _is_downstream(cluster: SimulatedCluster, pair: Pair, nodes: list[int], trunks: Trunks) -> bool:
    (channel, child), all_nodes = pair, cluster.topology.nodes
    if (process := cluster.network.processes[child]) is None or channel not in process.core.state.channels:
        return False
    return any(
        parent in nodes
        or (all_nodes[parent].site, all_nodes[child].site) in trunks
        or _is_downstream(cluster, (channel, parent), nodes, trunks)
        for upstream in process.core.state.channels[channel].get_upstreams()
        if upstream.phase is Phase.GRANTED
        for parent in [upstream.link.source]
    )


def _measure_stream(effect: FaultEffect, sink: RecordingSink, start_time_s: float) -> None:
    effect.lost_frame_count += sum(gap.last_sequence - gap.first_sequence + 1 for gap in sink.gaps)
    for (previous_time_s, _), (time_s, publish_time_s) in itertools.pairwise(sink.frame_times_s):
        if time_s > start_time_s:
            effect.max_stall_s = max(effect.max_stall_s, time_s - previous_time_s)
            if time_s - publish_time_s >= DELAY_BOUND_S:
                effect.last_late_time_s = max(effect.last_late_time_s, time_s - start_time_s)


def _find_violation(sink: RecordingSink, deadline_s: float, end_time_s: float) -> str | None:
    """From `deadline_s` on, the stream must be live and complete."""
    if sink.refusal is not None:
        return f"end ({sink.refusal.reason})"
    if not sink.frame_count or sink.frame_times_s[0][0] > deadline_s or sink.frame_time_s < end_time_s - DELAY_BOUND_S:
        return "stall"
    if any(time_s > deadline_s for time_s, _ in sink.gap_records):
        return "gap"
    is_late = any(time_s > max(deadline_s, sent_s + DELAY_BOUND_S) for time_s, sent_s in sink.frame_times_s)
    return "delay" if is_late else None


def _print_effect(cluster: SimulatedCluster, fault: str) -> None:
    action, target, *durations_s = fault.split(",")
    effect = play_fault(cluster, action, target, *map(float, durations_s))
    print(
        f"{fault}: stall {1000 * effect.max_stall_s:.0f} ms, {effect.lost_frame_count} frames lost, late until "
        f"{effect.last_late_time_s:.2f} s, peak bill {effect.peak_bill_factor:.2f}, "
        f"violations {dict(Counter(effect.violations.values()))}"
    )
    sys.exit(bool(effect.violations))


def main() -> None:
    parser = argparse.ArgumentParser(description="Play each fault on its own copy of one simulated cluster.")
    parser.add_argument("scenario")
    parser.add_argument("faults", nargs="+", help="ACTION,TARGET[,DURATION_S], such as isolate,site:0,2.5")
    parser.add_argument("--video", type=VideoKind, default=VideoKind.VBR)
    parser.add_argument("--frame-traces")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--time", type=float, default=75.0, help="the scenario time of the faults, in seconds")
    parser.add_argument("--without-planner", action="store_true")
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    video = VideoSettings(kind=arguments.video, trace_directory=arguments.frame_traces, seed=arguments.seed)
    scenario = load_scenario(arguments.scenario, arguments.seed)
    cluster = SimulatedCluster(scenario, video, arguments.time - WARM_UP_DURATION_S)
    cluster.network.run_until(arguments.time)
    cluster.is_planner_running = not arguments.without_planner
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=_print_effect, args=(cluster, fault)) for fault in arguments.faults]
    for index in range(len(processes) + arguments.workers):
        if index >= arguments.workers:
            processes[index - arguments.workers].join()
        if index < len(processes):
            processes[index].start()
    sys.exit(any(process.exitcode for process in processes))


if __name__ == "__main__":
    main()
