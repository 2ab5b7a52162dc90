"""Time each operator command and HTTP call, with real planners and the simulated nodes of `control_plane`.

python -m benchmarks.operator_commands curlew
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import typer

from benchmarks.control_plane import ControlPlane, NodeHosts
from benchmarks.control_plane_nodes import NodeHost
from relaytree.model.scenario import Scenario
from relaytree.testbed.builtin_scenarios import load_scenario

NODE_PROCESS_COUNT = 2
HTTP_PATHS = (
    *("/v1/status", "/v1/cluster", "/v1/timeline", "/v1/inputs", "/v1/events", "/v1/bill", "/metrics"),
    *("/dashboard", "/dashboard/panels"),
)


def list_commands(scenario: Scenario, directory: Path) -> list[str]:
    nodes, channels, demand = scenario.topology.nodes, scenario.topology.channels, scenario.get_demand_at(0)
    _, channel, edge, _ = demand[0].tolist()
    idle_channel = np.setdiff1d(np.arange(len(channels)), demand["channel"][demand["edge"] == edge])[-1]
    return [
        *("status", "timeline", "channels"),
        f"explain {channels[channel].name} {nodes[edge].name}",
        f"explain {channels[idle_channel].name} {nodes[edge].name}",
        f"drain node:{nodes[edge].name}",
        f"undrain node:{nodes[edge].name}",
        f"export {directory}/export",
        f"apply {directory}/export",
        f"event add final --channel {channels[idle_channel].name} --viewers 1000 --start now --duration-s 60",
        "event remove final",
        *(f"bill --by {key}" for key in ("trunk", "channel", "interval", "link", "link --csv")),
        f"backup {directory}/backup",
        f"bill --backup {directory}/backup",
    ]


def add_channel(path: Path) -> None:
    """Append a copy of the last row of `path`, with another name."""
    rows = path.read_text().splitlines()
    path.write_text("\n".join([*rows, "new," + rows[-1].partition(",")[2], ""]))


def print_duration(name: str, function: Callable[[], object]) -> None:
    start_time_s = time.monotonic()
    function()
    print(f"{time.monotonic() - start_time_s:7.3f} s  {name}", flush=True)


def run_benchmark(scenario_name: str, host: str = "127.78.0.1") -> None:
    scenario = load_scenario(scenario_name)
    demand, node_count = scenario.get_demand_at(0), len(scenario.topology.nodes)
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory = Path(name)
        control_plane = ControlPlane(directory, scenario, 3, host, stack)
        control_plane.wait_for_leader(lambda status: status["saved_epoch"])
        index_ranges = [range(index, node_count, NODE_PROCESS_COUNT) for index in range(NODE_PROCESS_COUNT)]
        control_plane.start_frontends()
        hosts = NodeHosts(
            [NodeHost(directory, scenario, indexes, keeps_links=False) for indexes in index_ranges], stack
        )
        hosts.call_all(NodeHost.start_nodes)
        hosts.call_all(NodeHost.start_viewers, 0, 5)
        leader, _ = control_plane.wait_for_leader(
            lambda status: (status.get("statistics") or {}).get("pair_count") == len(demand)
        )
        for path in HTTP_PATHS:
            print_duration(f"GET {path}", partial(control_plane.fetch_text, leader, path))
        for command in list_commands(scenario, directory):
            if command.startswith("apply"):
                add_channel(directory / "export/channels.csv")
            arguments = [sys.executable, "-m", "relaytree", *command.split(), "--config-directory", name]
            run_command = partial(subprocess.run, arguments, stdout=subprocess.DEVNULL, check=True)
            print_duration(command.replace(f"{directory}/", ""), run_command)


if __name__ == "__main__":
    typer.run(run_benchmark)
