"""Measure the control plane with real planners and frontends, and simulated nodes that speak the real protocol.

    python -m benchmarks.control_plane curlew --start-s 110
    python -m benchmarks.control_plane curlew-10x --frontend-count 9 --node-process-count 10 --warm-up-s 60

1. A cold start: all processes start together, and every viewer asks within `--arrival-s`.
2. The nodes play the demand. Blocked joins arrive at random times, and relays crash. Each delay runs from the edge's
   report, so that of a repair includes failure detection, until the edge has adopted the epoch with its new parent.
3. The leader and one frontend get `--fault` together; `restart` kills and starts all planners instead.
"""

import json
import multiprocessing
import random
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from enum import StrEnum
from pathlib import Path

import numpy as np
import psutil
import typer
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.control_plane_nodes import NodeHost
from relaytree.model.scenario import Scenario
from relaytree.runtime.config import Endpoint, load_tokens
from relaytree.runtime.identity import create_cluster_directory
from relaytree.testbed.builtin_scenarios import load_scenario

MIB = 1 << 20
START_TIMEOUT_S = 600
_FRONTEND_RATE_NAMES = ("cores", "reports_per_s", "updates_per_s")


class Fault(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    RESTART = "restart"


class ControlPlane:
    def __init__(self, directory: Path, scenario: Scenario, frontend_count: int, host: str, stack: ExitStack) -> None:
        self.directory, self._stack = directory, stack
        self.planners, self.frontends = (
            [
                Endpoint(f"{role}-{index}", f"site-{index}", f"{host}:{port + index}", f"{host}:{port + 100 + index}")
                for index in range(count)
            ]
            for role, count, port in (("planner", 3, 17_000), ("frontend", frontend_count, 17_200))
        )
        create_cluster_directory(directory, scenario.topology, self.planners, self.frontends)
        self._token = load_tokens(directory).admin
        self.processes: dict[str, psutil.Popen] = {}
        for planner in self.planners:
            self._start_process("planner", planner, "--data-directory", str(directory / planner.name), "--first-start")

    def start_frontends(self) -> None:
        for frontend in self.frontends:
            self._start_process("frontend", frontend)

    def fetch_text(self, endpoint: Endpoint, path: str) -> str:
        with urllib.request.urlopen(f"http://{endpoint.http_address}{path}?token={self._token}", timeout=10) as body:
            return body.read().decode()

    def fetch_metric(self, endpoint: Endpoint, name: str) -> float:
        families = text_string_to_metric_families(self.fetch_text(endpoint, "/metrics"))
        return next(family.samples[0].value for family in families if family.name == f"relaytree_{name}")

    def wait_for_leader(self, predicate: Callable[[dict], object]) -> tuple[Endpoint, dict]:
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while time.monotonic() < deadline_s:
            for planner in self.planners:
                with suppress(ConnectionError, urllib.error.URLError):
                    status = json.loads(self.fetch_text(planner, "/v1/status"))
                    if status["role"] == "leader" and predicate(status):
                        return planner, status
            time.sleep(0.01)
        raise TimeoutError(f"no leader had the expected status within {START_TIMEOUT_S} s")

    def restart_planners(self) -> None:
        for planner in self.planners:
            self.processes[planner.name].kill()
        for planner in self.planners:
            self.processes[planner.name].wait()
            self._start_process("planner", planner, "--data-directory", str(self.directory / planner.name))

    def _start_process(self, role: str, endpoint: Endpoint, *arguments: str) -> None:
        command = [sys.executable, "-m", "relaytree", role, endpoint.name, "--config-directory", str(self.directory)]
        process = self.processes[endpoint.name] = psutil.Popen([*command, *arguments], stdin=subprocess.DEVNULL)
        self._stack.callback(kill_process, process)


def kill_process(process: psutil.Popen) -> None:
    with suppress(psutil.NoSuchProcess):
        process.kill()
    process.wait()


def print_progress(message: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {message}", file=sys.stderr, flush=True)


class NodeHosts:
    def __init__(self, hosts: list[NodeHost], stack: ExitStack) -> None:
        self.processes: list[psutil.Process] = []
        self._connections = []
        for host in hosts:
            connection, child_connection = multiprocessing.Pipe()
            process = multiprocessing.get_context("fork").Process(target=host.run, args=(child_connection,))
            process.start()
            child_connection.close()
            stack.callback(process.join)
            stack.callback(process.kill)
            self._connections.append(connection)
            self.processes.append(psutil.Process(process.pid))

    def call_all(self, method: Callable, *arguments: object) -> list:
        for connection in self._connections:
            connection.send((method.__name__, arguments))
        return [connection.recv() for connection in self._connections]


def compute_adoption_times_s(node_adoptions: list[dict[int, float]], epochs: list[int]) -> np.ndarray:
    """Return [epoch, node]: the first time at which the node held that epoch or a later one."""
    columns = [
        np.array([*adoptions.values(), np.inf])[np.searchsorted(list(adoptions), epochs)]
        for adoptions in node_adoptions
    ]
    return np.array(columns).T


@contextmanager
def measure_frontends(control_plane: ControlPlane, prefix: str) -> Iterator[dict]:
    """Yield a dictionary that then gets the figures of the frontend with the most CPU time."""

    def read_counters(frontend: Endpoint) -> list[float]:
        counts = (control_plane.fetch_metric(frontend, name) for name in ("frontend_reports", "frontend_updates"))
        return [sum(control_plane.processes[frontend.name].cpu_times()[:2]), *counts]

    results, start_time_s = {}, time.time()
    first_counters = np.array(list(map(read_counters, control_plane.frontends)))
    yield results
    rates = (list(map(read_counters, control_plane.frontends)) - first_counters) / (time.time() - start_time_s)
    index = rates[:, 0].argmax()
    results |= {f"{prefix}_{name}": rate for name, rate in zip(_FRONTEND_RATE_NAMES, rates[index], strict=True)}
    results[f"{prefix}_mib"] = control_plane.processes[control_plane.frontends[index].name].memory_info().rss / MIB


def measure_resources(
    control_plane: ControlPlane, leader: Endpoint, node_processes: list[psutil.Process], run_load: Callable[[], None]
) -> dict:
    leader_process = control_plane.processes[leader.name]
    groups = {
        "leader": [leader_process],
        "worker": leader_process.children(),
        "node_process": node_processes,
    }

    def read_counters() -> np.ndarray:
        names = ("planner_saved_epoch", "planner_saved_bytes", "planner_reports")
        cpu_times_s = [np.mean([sum(process.cpu_times()[:2]) for process in group]) for group in groups.values()]
        return np.array([*(control_plane.fetch_metric(leader, name) for name in names), *cpu_times_s])

    first_counters, start_time_s = read_counters(), time.time()
    with measure_frontends(control_plane, "frontend") as frontend_results:
        run_load()
    duration_s = time.time() - start_time_s
    epoch_count, size_bytes, report_count, *cpu_times_s = read_counters() - first_counters
    return frontend_results | {
        "epochs_per_s": epoch_count / duration_s,
        "reports_per_s": report_count / duration_s,
        "mean_epoch_kib": size_bytes / max(epoch_count, 1) / 1024,
        "log_growth_kib_per_s": size_bytes / duration_s / 1024,
        "log_file_mib": sum(path.stat().st_size for path in (control_plane.directory / leader.name).iterdir()) / MIB,
        **{f"{name}_cores": time_s / duration_s for name, time_s in zip(groups, cpu_times_s, strict=True)},
        **{f"{name}_mib": max(process.memory_info().rss for process in group) / MIB for name, group in groups.items()},
    }


def measure_failover(control_plane: ControlPlane, leader: Endpoint, fault: Fault) -> tuple[dict, float, int]:
    """Return the results, the time of the fault and the first epoch of the next leader."""
    faulty_processes = [control_plane.processes[endpoint.name] for endpoint in (leader, control_plane.frontends[0])]
    fault_time_s = time.time()
    if fault == Fault.RESTART:
        control_plane.restart_planners()
    else:
        for process in faulty_processes:
            process.send_signal(signal.SIGKILL if fault == Fault.KILL else signal.SIGSTOP)
        control_plane.planners.remove(leader)

    def has_new_epoch(status: dict) -> bool:
        planner = next(planner for planner in control_plane.planners if planner.name == status["leader_name"])
        record = json.loads(control_plane.fetch_text(planner, f"/v1/epochs/{status['saved_epoch']}"))
        return record["time_s"] > fault_time_s + 0.01

    _, status = control_plane.wait_for_leader(has_new_epoch)
    results = {"failover_saved_s": time.time() - fault_time_s}
    control_plane.wait_for_leader(lambda later_status: later_status["saved_epoch"] > status["saved_epoch"])
    results["failover_planned_s"] = time.time() - fault_time_s
    return results, fault_time_s, status["saved_epoch"]


def summarize_delays(name: str, delays_s: list[float]) -> dict:
    percentiles_s = np.percentile(delays_s or [np.nan], [50, 90, 99, 100])
    names = (f"{name}_{statistic}_s" for statistic in ("median", "p90", "p99", "max"))
    return {f"{name}_count": len(delays_s), **dict(zip(names, percentiles_s, strict=True))}


def run_benchmark(
    scenario_name: str,
    frontend_count: int = 3,
    node_process_count: int = 4,
    start_s: float = typer.Option(0, help="The scenario's time at which the measurement starts."),
    duration_s: float = 40,
    arrival_s: float = 30,
    warm_up_s: float = typer.Option(10, help="The pause between the cold start and the measurement."),
    joins_per_s: float = 10,
    crash_interval_s: float = 5,
    storm_s: float = typer.Option(0, help="Every edge is overloaded for this long, from the measurement's start."),
    fault: Fault = Fault.PAUSE,
    host: str = typer.Option("127.77.0.1", help="A loopback address for the planners and frontends."),
) -> None:
    scenario = load_scenario(scenario_name)
    pair_count, node_count = len(scenario.get_demand_at(start_s)), len(scenario.topology.nodes)

    def run_load() -> None:
        hosts.call_all(NodeHost.start_load, start_s, duration_s, joins_per_s / node_process_count)
        if storm_s:
            hosts.call_all(NodeHost.start_storm, storm_s)
        end_time_s = time.monotonic() + duration_s
        while time.monotonic() + crash_interval_s < end_time_s:
            time.sleep(crash_interval_s)
            hosts.call_all(NodeHost.fail_node, random.choice(hosts.call_all(NodeHost.select_relay)))
        time.sleep(max(end_time_s - time.monotonic(), 0))

    def has_all_pairs(status: dict) -> bool:
        statistics = status.get("statistics")
        if not statistics or statistics["pending_channel_count"]:
            return False
        return statistics["pair_count"] - statistics["refused_pair_count"] >= pair_count

    with tempfile.TemporaryDirectory(prefix="control-plane-") as directory, ExitStack() as stack:
        control_plane = ControlPlane(Path(directory), scenario, frontend_count, host, stack)
        start_time_s = time.time()
        control_plane.start_frontends()
        index_ranges = [range(index, node_count, node_process_count) for index in range(node_process_count)]
        hosts = NodeHosts(
            [NodeHost(Path(directory), scenario, indexes, storm_s > 0) for indexes in index_ranges], stack
        )
        hosts.call_all(NodeHost.start_viewers, start_s, arrival_s)
        hosts.call_all(NodeHost.start_nodes)
        results = {"node_count": node_count, "pair_count": pair_count, "nodes_started_s": time.time() - start_time_s}
        print_progress(f"{node_count} nodes have started; waiting for a plan of {pair_count} pairs")
        with measure_frontends(control_plane, "cold_start_frontend") as frontend_results:
            served_epoch = control_plane.wait_for_leader(has_all_pairs)[1]["saved_epoch"]
        results |= frontend_results
        print_progress(f"epoch {served_epoch} has all pairs after {time.time() - start_time_s:.1f} s")
        time.sleep(warm_up_s)
        leader, status = control_plane.wait_for_leader(bool)
        print_progress(f"playing the demand for {duration_s} s")
        results |= measure_resources(control_plane, leader, hosts.processes, run_load)
        last_leader, last_status = control_plane.wait_for_leader(bool)
        epochs = list(range(status["saved_epoch"] + 1, last_status["saved_epoch"] + 1))
        records = [json.loads(control_plane.fetch_text(last_leader, f"/v1/epochs/{epoch}")) for epoch in epochs]
        time.sleep(3)
        print_progress(f"injecting the fault: {fault}")
        failover_results, fault_time_s, failover_epoch = measure_failover(control_plane, last_leader, fault)
        time.sleep(6)
        results["lost_node_count"] = len(control_plane.wait_for_leader(bool)[1]["lost_nodes"])
        measurements = hosts.call_all(NodeHost.get_measurements)
    adoptions = [times_s for part in measurements for times_s in part.adoption_times_s.values()]
    times_s = compute_adoption_times_s(adoptions, [served_epoch, *epochs, failover_epoch])
    results["all_served_s"] = times_s[0].max() - start_time_s
    results |= summarize_delays("blocked_join", [delay_s for part in measurements for delay_s in part.join_delays_s])
    results |= summarize_delays("repair", [delay_s for part in measurements for delay_s in part.repair_delays_s])
    # From an epoch's proposal until 99% of all nodes hold it, whether it concerns them or not.
    delays_s = np.percentile(times_s[1:], 99, axis=1, method="higher")
    delays_s -= [*(record["time_s"] for record in records), fault_time_s]
    results |= {"p99_delay_median_s": np.median(delays_s[:-1]), "p99_delay_max_s": delays_s[:-1].max()}
    results |= failover_results | {"failover_adopted_s": delays_s[-1], "leader_changes": int(leader != last_leader)}
    print(json.dumps({name: round(float(value), 3) for name, value in results.items()}, indent=1))


if __name__ == "__main__":
    typer.run(run_benchmark)
