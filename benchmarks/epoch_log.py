"""Save latency and failover of three replica processes on loopback: python -m benchmarks.epoch_log"""

import asyncio
import contextlib
import multiprocessing
import os
import queue
import signal
import statistics
import tempfile
import time
from pathlib import Path

import typer
import uvloop

from relaytree.consensus.log import Entry
from relaytree.consensus.service import ReplicaService
from relaytree.runtime.config import Endpoint, ProcessOptions
from relaytree.runtime.logs import EventLog, configure_logging
from relaytree.runtime.messages import serve
from relaytree.runtime.tls import load_credentials
from tests.support.replicas import create_replica_config

PROPOSAL_INTERVAL_S = 0.02
SETTLING_TIME_S = 1.5


class ConstantState:
    def __init__(self, size_bytes: int) -> None:
        self.epoch, self._state = 0, os.urandom(size_bytes)

    async def apply_entry(self, entry: Entry) -> None:
        self.epoch = entry.epoch

    async def load_snapshot(self, epoch: int, epoch_hash: str, data: bytes) -> None:
        self.epoch = epoch

    async def create_snapshot(self) -> bytes:
        return self._state

    def is_ready_to_lead(self) -> bool:
        return True

    async def handle_leadership(self, is_leader: bool) -> None:
        pass


async def serve_replica(
    directory: Path, planner: Endpoint, is_first_start: bool, sizes_bytes: tuple[int, int], results: queue.Queue
) -> None:
    options = ProcessOptions(directory, planner.name, planner.address, planner.address)
    application, payload = ConstantState(sizes_bytes[1]), os.urandom(sizes_bytes[0])
    service = ReplicaService(options, directory / planner.name, is_first_start, application, EventLog(None, ""))
    await serve(planner.address, load_credentials(directory, planner.name), service.handlers)
    task = asyncio.create_task(service.run())
    while not task.done():
        start_time_s = time.monotonic()
        if service.is_leader and await service.propose(application.epoch + 1, payload):
            results.put((planner.name, time.monotonic(), time.monotonic() - start_time_s))
        await asyncio.sleep(PROPOSAL_INTERVAL_S if service.is_leader else 0.001)
    task.result()


def run_replica(directory: Path, planner: Endpoint, *arguments) -> None:
    configure_logging(planner.name)
    with open(os.devnull, "w") as null_file:
        os.dup2(null_file.fileno(), 2)
    uvloop.run(serve_replica(directory, planner, *arguments))


def format_times(times_s: list[float]) -> str:
    return f"median {1000 * statistics.median(times_s):.1f} ms, maximum {1000 * max(times_s):.0f} ms, n={len(times_s)}"


def main(entry_bytes: int = 50_000, snapshot_bytes: int = 1_000_000, duration_s: float = 15, fault_count: int = 10):
    with tempfile.TemporaryDirectory() as name, multiprocessing.Manager() as manager, contextlib.ExitStack() as stack:
        directory, results, processes = Path(name), manager.Queue(), {}
        planners = {planner.name: planner for planner in create_replica_config(directory)}

        def start_replica(name: str, is_first_start: bool = False) -> None:
            arguments = directory, planners[name], is_first_start, (entry_bytes, snapshot_bytes), results
            processes[name] = multiprocessing.Process(target=run_replica, args=arguments)
            processes[name].start()
            stack.callback(processes[name].kill)

        def collect_saves(duration_s: float) -> list[tuple[str, float, float]]:
            saves = [results.get(timeout=30)]
            end_time_s = time.monotonic() + duration_s
            while saves[-1][1] < end_time_s:
                saves.append(results.get(timeout=30))
            return saves

        for name in planners:
            start_replica(name, is_first_start=True)
        saves = collect_saves(duration_s)
        disk_bytes = sum(path.stat().st_size for path in (directory / saves[-1][0]).iterdir())
        print(f"save: {format_times([save[2] for save in saves])}; {len({save[0] for save in saves})} leaders")
        print(f"disk: {disk_bytes / 1e6:.0f} MB after {len(saves) * entry_bytes / 1e6:.0f} MB of entries")
        for fault_signal in (signal.SIGKILL, signal.SIGSTOP) if fault_count else ():
            failover_times_s = []
            for _ in range(fault_count):
                leader = collect_saves(SETTLING_TIME_S)[-1][0]
                fault_time_s = time.monotonic()
                os.kill(processes[leader].pid, fault_signal)
                while (save := results.get(timeout=30))[0] == leader:
                    pass
                failover_times_s.append(save[1] - fault_time_s)
                processes[leader].kill()
                processes[leader].join()
                start_replica(leader)
            print(f"{fault_signal.name} to the next save: {format_times(failover_times_s)}")


if __name__ == "__main__":
    typer.run(main)
