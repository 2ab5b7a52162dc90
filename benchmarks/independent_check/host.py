"""One machine's part of a run on several machines. Each derives the same plans from the seed, and plays its own."""

import asyncio
import json
import signal
import subprocess
import time
from argparse import Namespace
from pathlib import Path

from .cluster import RELAYTREE_COMMAND, Cluster
from .network import read_network, read_rows
from .record import Observations, write_observations
from .run import play_workload
from .workload import FaultPlan


class Host(Cluster):
    """Starts and signals the processes of `options.host`, and polls those of all hosts."""

    def __init__(self, options: Namespace, observations: Observations) -> None:
        self.options, self.children = options, {}
        super().__init__(options.directory / "cluster", read_network(options.scenario), observations, options.seed)
        self.local_names = {name for name, process in self.processes.items() if process["host"] == options.host}
        self.host_count = len({process["host"] for process in self.processes.values()})

    def read_tokens(self) -> dict[str, str]:
        return json.loads((self.options.config_directory / "operator" / "tokens.json").read_text())

    def read_processes(self) -> dict[str, dict]:
        config = json.loads((self.options.config_directory / "config.json").read_text())
        processes = {row["node"]: row for row in read_rows(self.options.scenario, "nodes")}
        for role in ("planner", "frontend"):
            for each in config[f"{role}s"]:
                processes[each["name"]] = each | {"role": role, "http_url": f"http://{each['http_address']}"}
        for name, process in processes.items():
            host = process["address"].rpartition(":")[0]
            process |= {"host": host, "data_directory": self.directory / "data" / name}
        return processes

    async def start_process(self, name: str) -> None:
        process = self.processes[name]
        arguments = {
            "planner": ["planner", name, "--data-directory", process["data_directory"]],
            "frontend": ["frontend", name],
        }.get(process["role"], ["node", name, "--http-address", process["http_url"].removeprefix("http://")])
        if process["role"] == "planner" and name not in self.children:
            arguments.append("--first-start")
        event_path = self.options.directory / "history" / "events" / f"{name}.jsonl"
        arguments += ["--config-directory", self.options.config_directory, "--event-log", event_path]
        log_path = self.directory / "logs" / f"{name}.log"
        for path in (event_path, log_path, Path(process["data_directory"])):
            path.parent.mkdir(parents=True, exist_ok=True)
        with log_path.open("a") as log_file:
            child = subprocess.Popen(
                [*RELAYTREE_COMMAND, *arguments], stdout=log_file, stderr=log_file, start_new_session=True
            )
        self.children[name], process["pid"] = child, child.pid
        # A kill lasts until the process has logged its start, which precedes its first answer.
        while child.poll() is None and await self.fetch_body(name, "/healthz") is None:
            await asyncio.sleep(0.02)

    async def play_fault(self, plan: FaultPlan) -> None:
        """No emulator carries these links, so only signals are played. An isolation becomes a pause."""
        if plan.action == "isolate":
            plan.action = "pause"
        if plan.action not in ("cut", "throttle"):
            await super().play_fault(plan)


async def record_host(options: Namespace) -> None:
    options.directory.mkdir(parents=True)
    observations = Observations(options.start_time, clock_offset_s=options.clock_offset_ms / 1000)
    host = Host(options, observations)
    try:
        await asyncio.gather(*map(host.start_process, host.local_names))
        await asyncio.sleep(options.start_time - 15 - time.time())
        await play_workload(host, options)
        await asyncio.sleep(observations.end_time_s + 30 - time.time())  # The other hosts record their final state.
    finally:
        host.send_signal([name for name, child in host.children.items() if child.poll() is None], signal.SIGKILL)
    for fault in observations.faults:
        fault.processes = [name for name in fault.processes if name in host.local_names]
    observations.faults = [fault for fault in observations.faults if fault.processes]
    observations.lags = {f"{options.host}-{name}": rows for name, rows in observations.lags.items()}
    if host.local_names.isdisjoint(host.network.node_sites):
        observations.cpu_samples = []
    write_observations(observations, options.directory / f"observations-{options.host}.pickle")
