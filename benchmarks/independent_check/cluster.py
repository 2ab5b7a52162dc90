"""Polls a local cluster and applies faults, through cluster.json, signals, HTTP and `relaytree cluster start`."""

import asyncio
import json
import multiprocessing
import os
import random
import shutil
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp

from .network import Network
from .record import SLOWDOWN_ACTIONS, Fault, Observations
from .workload import FaultPlan

RELAYTREE_COMMAND = [sys.executable, "-m", "relaytree"]
CLUSTER_COMMAND = [*RELAYTREE_COMMAND, "cluster"]
MAX_RESTARTED_SITE_SIZE = 12  # Each `cluster start` is a Python process, and more at once would overload the machine.


class Cluster:
    def __init__(self, directory: Path, network: Network, observations: Observations, seed: int) -> None:
        self.directory = directory
        self.network = network
        self.observations = observations
        self.seed = seed
        self.tokens = self.read_tokens()
        self.processes = self.read_processes()
        self.local_names = set(self.processes)
        self.host_count = 1
        self.planners = self.list_names("planner")
        self.statuses: dict[str, dict] = {}
        self.active_faults: list[Fault] = []
        self.rate_limits: dict[Fault, list[dict]] = {}
        self.partition_lock = asyncio.Lock()
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(total=3),
            headers={"Authorization": f"Bearer {self.tokens['admin']}"},
        )

    def read_tokens(self) -> dict[str, str]:
        return json.loads((self.directory / "cluster.json").read_text())["tokens"]

    def read_processes(self) -> dict[str, dict]:
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        return {process["name"]: process for process in processes}

    def get_pids(self) -> dict[str, int]:
        clients = {f"client-{index}": process.pid for index, process in enumerate(multiprocessing.active_children())}
        return {name: self.processes[name]["pid"] for name in self.local_names} | clients | {"client": os.getpid()}

    def list_names(self, role: str) -> list[str]:
        return [name for name, process in self.processes.items() if process["role"] == role]

    async def fetch_body(self, name: str, path: str) -> bytes | None:
        try:
            async with self.session.get(self.processes[name]["http_url"] + path) as response:
                return await response.read() if response.status == 200 else None
        except (aiohttp.ClientError, TimeoutError):
            return None

    async def poll_status(self, name: str) -> None:
        is_planner = name in self.planners
        while True:
            await asyncio.sleep(0.1 if is_planner else random.uniform(1, 3) * self.host_count**0.5)
            status = self.statuses[name] = json.loads(await self.fetch_body(name, "/v1/status") or "{}")
            if (epoch := status.get("saved_epoch" if is_planner else "epoch")) and name in self.local_names:
                self.observations.polled_epochs.append((time.time(), name, epoch, status["epoch_hash"]))

    def find_planner(self, role: str) -> str:
        return max(self.planners, key=lambda name: self.statuses.get(name, {}).get("role") == role)

    async def record_final_state(self) -> None:
        leader = self.find_planner("leader")
        self.observations.final_cluster_status = json.loads(await self.fetch_body(leader, "/v1/cluster") or "{}")
        for epoch in {epoch for _, _, epoch, _ in self.observations.polled_epochs}:
            body = await self.fetch_body(leader, f"/v1/epochs/{epoch}")
            self.observations.final_hashes[epoch] = body and json.loads(body)["epoch_hash"]
        for name in self.local_names:
            if await self.fetch_body(name, "/readyz") is None:
                self.observations.unready_processes.append(name)

    def copy_planner_disks(self) -> None:
        for name in self.local_names.intersection(self.planners):
            self.send_signal([name], signal.SIGSTOP)
            time.sleep(0.01)
            shutil.copytree(self.processes[name]["data_directory"], self.directory / "old-disks" / name)
            self.send_signal([name], signal.SIGCONT)

    def send_signal(self, names: list[str], signal_number: int) -> None:
        for name in self.local_names.intersection(names):
            os.killpg(self.processes[name]["pid"], signal_number)

    def count_subtrees(self) -> tuple[Counter, Counter]:
        """Return the number of pairs below each node and below each trunk, by the latest statuses."""
        parents = {
            (channel, name): state["parents"][0]
            for name, status in self.statuses.items()
            for channel, state in status.get("channels", {}).items()
            if state["parents"]
        }
        node_counts, trunk_counts, sites = Counter(), Counter(), self.network.node_sites
        for channel, node in parents:
            visited = set()  # Statuses of different times can show a cycle.
            while (parent := parents.get((channel, node))) and parent not in visited:
                visited.add(parent)
                node_counts[parent] += 1
                if sites[parent] != sites[node]:
                    trunk_counts[sites[parent], sites[node]] += 1
                node = parent
        return node_counts, trunk_counts

    def select_processes(self, plan: FaultPlan, generator: random.Random) -> list[str]:
        """Return the processes of plan.target that have no active fault."""
        faulty = {name for fault in self.active_faults for name in fault.processes}
        edges = [name for name in self.network.edges if name not in faulty]
        members: dict[str, list[str]] = {}
        for name, process in self.processes.items():
            members.setdefault(process["site"], []).append(name)
        match plan.target.split(":"):
            case ["relay", selector]:
                node_counts = self.count_subtrees()[0]
                names = sorted(edges, key=lambda name: -node_counts[name])[: 2 if selector == "two" else 1]
            case ["edge"]:
                names = [generator.choice(edges)]
            case ["origin"]:
                names = [generator.choice(self.list_names("origin"))]
            case ["planner", "all"]:
                names = self.planners
            case ["planner", "frontend"]:
                names = [generator.choice(self.list_names("frontend"))]
            case ["planner", role]:
                names = [self.find_planner(role)]
            case ["site", "leader"]:
                names = members[self.processes[self.find_planner("leader")]["site"]]
            case _:
                sites = {self.network.node_sites[name] for name in self.network.edges}
                sites -= {self.processes[name]["site"] for name in self.planners}
                if plan.action == "kill":
                    sites = {site for site in sites if len(members[site]) <= MAX_RESTARTED_SITE_SIZE}
                names = members[generator.choice(sorted(sites))]
        return [name for name in names if name not in faulty]

    async def send_partitions(self) -> None:
        async with self.partition_lock:
            groups = []
            for fault in self.active_faults:
                if fault.action == "isolate":
                    is_site = fault.target.startswith("site")
                    groups += [fault.processes] if is_site else [[name] for name in fault.processes]
            body = {
                "isolated_groups": groups,
                "cut_trunks": [fault.trunk for fault in self.active_faults if fault.action == "cut"],
                "rate_limits": [limit for fault in self.active_faults for limit in self.rate_limits.get(fault, [])],
            }
            urls = [self.processes[name]["http_url"] + "/v1/partitions" for name in self.list_names("emulator")]
            for response in await asyncio.gather(*(self.session.put(url, json=body) for url in urls)):
                response.raise_for_status()
                response.release()

    async def restart_process(self, name: str, action: str) -> None:
        if action in ("kill_wipe", "kill_rollback"):
            data_directory = Path(self.processes[name]["data_directory"])
            shutil.rmtree(data_directory)
            data_directory.mkdir()
            if action == "kill_rollback":
                shutil.copytree(self.directory / "old-disks" / name, data_directory, dirs_exist_ok=True)
        await self.start_process(name)

    async def start_process(self, name: str) -> None:
        process = await asyncio.create_subprocess_exec(
            *CLUSTER_COMMAND, "start", name, "--state-directory", self.directory, stdout=asyncio.subprocess.DEVNULL
        )
        if await process.wait():
            raise RuntimeError(f"`cluster start {name}` exited with status {process.returncode}")
        self.processes = self.read_processes()

    async def create_rate_limits(self, fault: Fault) -> list[dict]:
        """Limit both directions of the fault's node or trunk to its level times the busier one's rate."""
        bodies = [await self.fetch_body(name, "/v1/link-rates") for name in self.list_names("emulator")]
        rates, sites = [row for body in bodies for row in json.loads(body)], list(self.network.node_sites.values())
        if fault.trunk:
            ends = [[index for index, site in enumerate(sites) if site == end] for end in fault.trunk]
        else:
            ends = [[list(self.network.node_sites).index(fault.processes[0])], list(range(len(sites)))]
        directions = ends, ends[::-1]
        rate = max(sum(row[2] for row in rates if row[0] in first and row[1] in second) for first, second in directions)
        return [
            {"bucket_index": index, "sources": first, "targets": second, "bytes_per_s": max(8000, fault.level * rate)}
            for index, (first, second) in enumerate(directions, 2 * len(self.rate_limits))
        ]

    async def play_duty_cycle(self, fault: Fault, duration_s: float) -> None:
        for _ in range(int(duration_s / fault.period_s)):
            for signal_number, share in ((signal.SIGSTOP, 1 - fault.level), (signal.SIGCONT, fault.level)):
                self.send_signal(fault.processes, signal_number)
                await asyncio.sleep(share * fault.period_s)

    async def play_fault(self, plan: FaultPlan) -> None:
        await asyncio.sleep(self.observations.start_time_s + plan.time_s - time.time())
        generator = random.Random(self.seed + plan.time_s)
        if plan.target == "trunk":
            names, trunk = [], generator.choice(self.count_subtrees()[1].most_common(4))[0]
        else:
            names, trunk = self.select_processes(plan, generator), None
            if not names:
                return
        fault = Fault(plan.action, plan.target, names, trunk, time.time(), planned_time_s=plan.time_s)
        if plan.action in SLOWDOWN_ACTIONS:
            fault.level, fault.period_s = generator.uniform(0.1, 0.9), generator.uniform(0.05, 0.7)
        if plan.action == "throttle":
            self.rate_limits[fault] = await self.create_rate_limits(fault)
            fault.start_time_s = time.time()
        self.observations.faults.append(fault)
        self.active_faults.append(fault)
        is_partition = plan.action in ("cut", "isolate", "throttle")
        if is_partition:
            await self.send_partitions()
        else:
            self.send_signal(names, signal.SIGKILL if plan.action.startswith("kill") else signal.SIGSTOP)
        await (
            self.play_duty_cycle(fault, plan.duration_s) if plan.action == "slow" else asyncio.sleep(plan.duration_s)
        )
        if plan.action in ("pause", "slow"):
            self.send_signal(names, signal.SIGCONT)
        elif not is_partition:
            await asyncio.gather(
                *(self.restart_process(name, plan.action) for name in self.local_names.intersection(names))
            )
        self.active_faults.remove(fault)
        if is_partition:
            await self.send_partitions()
        fault.end_time_s = time.time()
