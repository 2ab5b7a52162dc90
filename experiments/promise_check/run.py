"""Record one run of clients, faults and operations. `check.py` judges the record."""

import argparse
import asyncio
import collections
import contextlib
import itertools
import json
import multiprocessing
import os
import pickle
import random
import shutil
import signal
import ssl
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
from clients import run_clients
from workload import SCARCE_SITE, SLOWDOWNS, create_network, create_viewer_jobs, read_tables, write_tables

DATA_STEPS = (
    "kill_relay,pause_relay,isolate_relay,cut_trunk,isolate_site,kill_origin,pause_origin,terminate_relay,"
    "drain_relay,drain_origin,drain_trunk,apply_origins,pause_planners,kill_planners,kill_viewer_edge,"
    "throttle_trunk,throttle_relay,slow_relay"
)
CONTROL_STEPS = ["kill_leader", "rollback_leader", "wipe_leader", "pause_leader", "isolate_leader", "kill_frontend"]
CONTROL_STEPS += ["wipe_follower", "rollback_follower", "slow_leader"]
FIRST_FAULT_S, STEP_INTERVAL_S, MAX_DURATION_S = 30, 4.5, 300
SLOWDOWN_DURATION_S, SLOW_PERIOD_S, MIN_THROTTLE_BYTES_PER_S = 6, 0.25, 8000
LOAD_OPTIONS = ("viewer_count", "channel_count", "client_count", "worker_edge_count")
DEFAULT_LOADS = {"curlew-300": (700, 40, 8, 2), "curlew-24": (40, 8, 1, 1)}


class Run:
    def __init__(self, options, tables, generator):
        self.options, self.tables, self.generator = options, tables, generator
        self.directory, self.faults, self.operations = options.output_directory, [], []
        self.partitions = {"isolated_groups": [], "cut_trunks": [], "rate_limits": []}
        self.bucket_indexes = itertools.count()
        self.read_cluster_file()
        self.planners = self.list_names("planner")
        self.edges = [name for name in self.list_names("edge") if self.processes[name]["site"] != SCARCE_SITE]
        self.origins = generator.sample(self.list_names("origin")[:-1], len(self.list_names("origin")) - 1)
        self.cpu_samples, self.epoch_hashes, self.skipped_steps = [], set(), []

    def read_cluster_file(self):
        content = json.loads((self.directory / "state/cluster.json").read_text())
        self.tokens, self.processes = content["tokens"], {process["name"]: process for process in content["processes"]}
        for process in self.processes.values():
            process["host"] = urlsplit(process["http_url"]).hostname
            if process["role"] != "emulator":
                process["http_url"] = process["http_url"].replace("http:", "https:")

    def list_names(self, role):
        return [name for name, process in self.processes.items() if process["role"] == role]

    async def send_request(self, name, path, method="GET", body=None, token=None):
        headers = {"Authorization": f"Bearer {token or self.tokens['admin']}"}
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            url = self.processes[name]["http_url"] + path
            async with self.client.request(method, url, json=body, headers=headers) as response:
                return response.status, await response.json()
        return None, {}

    async def wait_until_ready(self, names):
        for name in names:
            while (await self.send_request(name, "/readyz"))[0] != 200:
                await asyncio.sleep(0.2)

    async def run_command(self, *arguments):
        option = ("--state-directory", "state") if arguments[0] == "cluster" else ("--config-directory", "state/config")
        start_s, command = time.time(), [self.options.relaytree, *arguments, *option]
        process = await asyncio.create_subprocess_exec(
            *command, cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True
        )
        output = (await process.communicate())[0].decode()
        operation = {"arguments": arguments, "start_s": start_s, "end_s": time.time(), "output": output}
        self.operations.append(operation | {"exit_status": process.returncode})
        return process.returncode

    async def find_leader(self):
        while True:
            for name in self.planners:
                if (status := (await self.send_request(name, "/v1/status"))[1]).get("role") == "leader":
                    self.epoch_hashes.add((status["saved_epoch"], status["epoch_hash"]))
                    return name
            await asyncio.sleep(0.1)

    def count_branches(self):
        """Return the number of open subscriptions of each (parent, child), by the event logs."""
        subscriptions, closed_keys = {}, set()
        for path in (self.directory / "history/events").glob("*.jsonl"):
            for line in path.read_text().split("\n")[:-1] if path.stem in self.edges else ():
                if '"subscription_' in line:
                    event = json.loads(line)
                    key = event["parent"], event["child"], event["subscription"]
                    (closed_keys.add if event["event"] == "subscription_closed" else subscriptions.setdefault)(key)
        return collections.Counter(key[:2] for key in subscriptions if key not in closed_keys)

    def choose_targets(self):
        """Return one of the three busiest relays, and the sites of the busiest trunk between metros."""
        relays, trunks = collections.Counter(), collections.Counter()
        for (parent, child), branch_count in self.count_branches().items():
            sites = self.processes[parent]["site"], self.processes[child]["site"]
            if parent in self.edges:
                relays[parent] += branch_count
                trunks[sites] += branch_count * (sites[0] != sites[1])
        return self.generator.choice(relays.most_common(3))[0], list(trunks.most_common(1)[0][0])

    def send_signal(self, names, signal_number):
        for name in names:
            os.killpg(self.processes[name]["pid"], signal_number)

    async def set_partitions(self):
        names = self.list_names("emulator")
        results = await asyncio.gather(*(self.send_request(n, "/v1/partitions", "PUT", self.partitions) for n in names))
        assert all(status == 200 for status, _ in results), results

    async def create_rate_limits(self, names, level):
        """Limit each direction of a node or trunk to `level` times the rate of its busier direction."""
        rows = self.tables["nodes"]
        groups = [[i for i, row in enumerate(rows) if name in (row["node"], row["site"])] for name in names]
        first, second = groups if len(groups) == 2 else (groups[0], list(range(len(rows))))
        results = await asyncio.gather(*(self.send_request(n, "/v1/link-rates") for n in self.list_names("emulator")))
        assert all(status == 200 for status, _ in results), results
        directions, links = ((first, second), (second, first)), [link for _, links in results for link in links]
        bytes_per_s = max(
            sum(rate for source, target, rate in links if source in sources and target in targets)
            for sources, targets in directions
        )
        limit = {"bytes_per_s": max(MIN_THROTTLE_BYTES_PER_S, level * bytes_per_s)}
        return [limit | {"bucket_index": next(self.bucket_indexes), "sources": s, "targets": t} for s, t in directions]

    async def run_duty_cycle(self, names, level, duration_s):
        """Let `names` run for only the share `level` of each `SLOW_PERIOD_S`."""
        deadline_s = time.time() + duration_s
        while True:
            self.send_signal(names, signal.SIGSTOP)
            await asyncio.sleep(SLOW_PERIOD_S * (1 - level))
            self.send_signal(names, signal.SIGCONT)
            if time.time() > deadline_s:
                return
            await asyncio.sleep(SLOW_PERIOD_S * level)

    async def inject_fault(self, action, names, duration_s, is_drained=False, level=0.1):
        rate_limits = await self.create_rate_limits(names, level) if action == "throttle" else []
        fault = {"action": action, "names": names, "start_s": time.time(), "end_s": float("inf")}
        fault["is_drained"] = is_drained
        self.faults.append(fault)
        print(f"{time.time() - self.zero_s:.1f}", action, *names[:3], *[level] * (action in SLOWDOWNS), flush=True)
        if key := {"isolate": "isolated_groups", "cut": "cut_trunks"}.get(action):
            self.partitions[key].append(names)
            await self.set_partitions()
            await asyncio.sleep(duration_s)
            self.partitions[key].remove(names)
            await self.set_partitions()
        elif action == "throttle":
            self.partitions["rate_limits"] = rate_limits
            await self.set_partitions()
            await asyncio.sleep(duration_s)
            self.partitions["rate_limits"] = []
            await self.set_partitions()
        elif action == "slow":
            await self.run_duty_cycle(names, level, duration_s)
        elif action == "pause":
            self.send_signal(names, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            self.send_signal(names, signal.SIGCONT)
        else:
            if action == "terminate":
                os.kill(self.processes[names[0]]["pid"], signal.SIGTERM)
            else:
                self.send_signal(names, signal.SIGKILL)
            while any(Path(f"/proc/{self.processes[name]['pid']}").exists() for name in names):
                await asyncio.sleep(0.02)
            fault["exit_s"] = time.time()
            if action in ("wipe", "rollback"):
                shutil.rmtree(data_directory := self.processes[names[0]]["data_directory"])
            if action == "rollback":
                shutil.copytree(self.directory / "old-disks" / names[0], data_directory)
            await asyncio.sleep(duration_s)
            await asyncio.gather(*(self.run_command("cluster", "start", name) for name in names))
            self.read_cluster_file()
        fault["end_s"] = time.time()

    async def apply_tables(self):
        write_tables(self.directory / "applied", self.tables)
        await self.run_command("apply", "applied")

    async def play_data_step(self, step):
        action, _, target = step.partition("_")
        relay, trunk = await asyncio.to_thread(self.choose_targets)
        if target == "origin":
            self.origins.append(self.origins.pop(0))
        names = {"relay": [relay], "trunk": trunk, "origin": self.origins[:1], "viewer_edge": [self.busiest_edge]}
        if target == "planners":
            async with self.control_lock:
                outage = asyncio.create_task(self.inject_fault(action, self.planners, 5))
                await asyncio.sleep(1)
                await asyncio.gather(outage, self.inject_fault("kill", [relay], 5))
                await self.wait_until_ready(self.planners)
                await asyncio.sleep(2)
        elif action == "apply":
            for row in self.tables["channels"][:16]:
                if row["backup_origin"]:
                    row["origin"], row["backup_origin"] = row["backup_origin"], row["origin"]
                    row["input_url"], row["backup_input_url"] = row["backup_input_url"], row["input_url"]
            for row in self.generator.sample(self.tables["trunks"], len(self.tables["trunks"]) // 3):
                row["price_per_mbps"] = round(float(row["price_per_mbps"]) * self.generator.uniform(0.4, 2.5), 4)
            await self.apply_tables()
        elif action == "drain":
            names["origin"] = self.list_names("origin")[:1]  # Each of its channels has a backup_origin.
            drain_target = ("trunk:" if target == "trunk" else "node:") + "/".join(names[target])
            exit_status = await self.run_command("drain", drain_target, "--timeout-s=12")
            if exit_status == 0 and target == "trunk":
                await self.inject_fault("cut", trunk, 1, is_drained=True)
            await self.run_command("undrain", drain_target)
        elif action in SLOWDOWNS:
            level = self.generator.choice([0.3, 0.5, 0.7] if action == "throttle" else [0.02, 0.1, 0.3])
            await self.inject_fault(action, names[target], SLOWDOWN_DURATION_S, level=level)
        elif target == "site":
            planner_sites = {self.processes[name]["site"] for name in self.planners}
            sites = sorted({self.processes[name]["site"] for name in self.edges} - planner_sites)
            site = self.generator.choice(sites)
            await self.inject_fault(action, [name for name in self.edges if self.processes[name]["site"] == site], 4)
        else:
            await self.inject_fault(action, names[target], self.generator.uniform(2.5, 4))

    async def play_control_steps(self, generator):
        while True:
            for step in generator.sample(CONTROL_STEPS, len(CONTROL_STEPS)):
                await asyncio.sleep(generator.uniform(5, 11))
                if self.is_stopping:
                    return
                async with self.control_lock:
                    action, _, target = step.partition("_")
                    leader = await self.find_leader()
                    follower = generator.choice([name for name in self.planners if name != leader])
                    name = {"leader": leader, "follower": follower, "frontend": f"frontend-{leader[-1]}"}[target]
                    await self.inject_fault(action, [name], generator.uniform(1, 3))
                    await self.wait_until_ready([name])

    async def sample_cpu_times(self):
        while True:
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()[1:] if line[:3] == "cpu"]
            rows = [list(map(int, row[1:9])) for row in rows if int(row[0][3:]) in os.sched_getaffinity(0)]
            self.cpu_samples.append((time.time(), sum(row[3] + row[4] for row in rows), sum(map(sum, rows))))
            await asyncio.sleep(1)

    async def probe_tokens(self):
        """Return (expected status, status) of requests with a wrong token."""
        probes = [
            (401, self.edges[0], "/v1/channels/c0/frames", "GET", None, "unknown"),
            (403, self.edges[0], "/v1/channels/c0/index.m3u8", "GET", None, self.tokens["publish"]),
            (403, self.tables["channels"][0]["origin"], "/v1/channels/c0/stream.ts", "PUT", {}, self.tokens["view"]),
            (403, await self.find_leader(), "/v1/cluster", "GET", None, self.tokens["view"]),
        ]
        return [(probe[0], (await self.send_request(*probe[1:]))[0]) for probe in probes]

    async def play_steps(self):
        self.control_lock, self.is_stopping = asyncio.Lock(), False
        sampler = asyncio.create_task(self.sample_cpu_times())
        await asyncio.sleep(self.zero_s + FIRST_FAULT_S - 3 - time.time())
        self.token_results = await self.probe_tokens()
        await self.run_command("event", "add", "final", *EVENT_OPTIONS)
        await asyncio.sleep(self.zero_s + FIRST_FAULT_S - time.time())
        control_task = asyncio.create_task(self.play_control_steps(random.Random(self.options.seed)))
        steps = self.options.steps.split(",")
        for step in self.generator.sample(steps, len(steps)):
            if time.time() > self.zero_s + self.options.max_duration_s:
                self.skipped_steps.append(step)
                continue
            await self.play_data_step(step)
            await asyncio.sleep(STEP_INTERVAL_S)
        self.is_stopping = True
        async with self.control_lock:
            control_task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await control_task
        await asyncio.sleep(2)
        sampler.cancel()

    async def read_final_state(self):
        await self.run_command("export", "exported")
        await self.run_command("event", "list", "--json")
        await self.run_command("status")
        return {
            "exported": read_tables(self.directory / "exported"),
            "stored_hashes": [
                (name, epoch, epoch_hash, (await self.send_request(name, f"/v1/epochs/{epoch}"))[1].get("epoch_hash"))
                for epoch, epoch_hash in self.epoch_hashes
                for name in self.planners
            ],
            "exited": [
                name for name, process in self.processes.items() if not Path(f"/proc/{process['pid']}").exists()
            ],
        }

    async def call_with_client(self, function, *arguments):
        context = ssl.create_default_context(cafile=self.directory / "state/config/ca.pem")
        connector = aiohttp.TCPConnector(ssl=context, force_close=True)
        async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(3)) as self.client:
            return await function(*arguments)

    def record_run(self, publishers):
        names = [name for name, process in self.processes.items() if process["role"] != "emulator"]
        asyncio.run(self.call_with_client(self.wait_until_ready, names))
        time.sleep(2)
        for name in self.planners:  # A stopped process leaves a consistent copy.
            self.send_signal([name], signal.SIGSTOP)
            shutil.copytree(self.processes[name]["data_directory"], self.directory / "old-disks" / name)
            self.send_signal([name], signal.SIGCONT)
        jobs = create_viewer_jobs(self.options, self.tables, self.generator)
        self.busiest_edge = collections.Counter(job[2] for job in jobs if job[0] < 17).most_common(1)[0][0]
        count = self.options.client_count
        groups = [jobs[index::count] for index in range(count)]
        groups += [[(-0.5, "publish_channel", publisher) for publisher in publishers[index::2]] for index in (0, 1)]
        self.zero_s, stop_event = time.time() + 2, multiprocessing.Event()
        arguments = stop_event, self.processes, self.tokens, self.zero_s
        workers = [
            multiprocessing.Process(target=run_clients, args=(self.directory, index, group, *arguments))
            for index, group in enumerate(groups)
        ]
        for worker in workers:
            worker.start()
        try:
            asyncio.run(self.call_with_client(self.play_steps))
        finally:
            end_s = time.time()
            stop_event.set()
        record = asyncio.run(self.call_with_client(self.read_final_state)) | {"end_s": end_s}
        keys = ("tables", "faults", "operations", "zero_s", "cpu_samples", "token_results", "processes", "tokens")
        keys += ("skipped_steps",)
        (self.directory / "run.pickle").write_bytes(pickle.dumps(record | {key: getattr(self, key) for key in keys}))
        for worker in workers:
            worker.join()


EVENT_OPTIONS = ["--channel=c1", "--viewers=1000", "--start=2040-06-01T20:00Z", "--duration-s=60", "--site=chicago"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--network", choices=DEFAULT_LOADS, default="curlew-300")
    for name in LOAD_OPTIONS:
        parser.add_argument("--" + name.replace("_", "-"), type=int, help="The default depends on --network.")
    parser.add_argument("--max-duration-s", type=float, default=MAX_DURATION_S, help="No step begins later.")
    parser.add_argument("--steps", default=DATA_STEPS, help="ACTION_TARGET,...; played in random order.")
    options = parser.parse_args()
    for name, default in zip(LOAD_OPTIONS, DEFAULT_LOADS[options.network], strict=True):
        if getattr(options, name) is None:
            setattr(options, name, default)
    if options.max_duration_s > MAX_DURATION_S:
        parser.error(f"--max-duration-s is {options.max_duration_s}; the clips permit at most {MAX_DURATION_S}")
    options.relaytree = Path(sys.executable).with_name("relaytree")
    options.output_directory.mkdir()
    generator = random.Random(options.seed)
    tables, publishers = create_network(options, generator)
    write_tables(options.output_directory / "network", tables)
    command = [sys.executable, Path(__file__).with_name("start_cluster.py"), options.output_directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as launcher:
        if not launcher.stdout.readline():
            sys.exit("the cluster did not start")
        Run(options, tables, generator).record_run(publishers)


if __name__ == "__main__":
    main()
