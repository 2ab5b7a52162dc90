"""Starts the load workers of one machine."""

import asyncio
import sys
import time
from asyncio.subprocess import PIPE, Process
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec

from relaytree.model.errors import OperationError
from relaytree.model.scenario import Scenario
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.load.jobs import WorkerJob, create_jobs
from relaytree.testbed.load.timing import PUBLISHER_LEAD_S


@dataclass(frozen=True)
class RunningLoad:
    start_time_s: float  # The Unix time of the scenario's time 0.
    end_time_s: float
    workers: dict[str, Process]

    async def wait_until_finished(self) -> None:
        for name, worker in self.workers.items():
            if await worker.wait():
                raise OperationError(f"load worker {name} exited with status {worker.returncode}")


@asynccontextmanager
async def start_load(
    directory: Path,
    scenario: Scenario,
    duration_s: float,
    node_urls: Mapping[str, str],
    publish_token: str,
    view_token: str,
    settings: LoadSettings,
    *,
    worker_prefix: str = "local",
    start_time_s: float | None = None,
    config_directory: Path | None = None,
) -> AsyncIterator[RunningLoad]:
    """Play the load of the nodes in `node_urls`, from `start_time_s` or else as soon as the warm-up allows."""
    base_job = WorkerJob(
        worker_prefix, str(directory), duration_s, settings, "", str(config_directory) if config_directory else None
    )
    jobs = create_jobs(base_job, scenario, node_urls, publish_token, view_token)
    workers: dict[str, Process] = {}
    try:
        for job in jobs:
            # In its own session, a worker is stopped by the end of its stdin and not by the terminal's Ctrl-C.
            workers[job.name] = await asyncio.create_subprocess_exec(
                sys.executable, "-m", "relaytree.testbed.load.worker", stdin=PIPE, stdout=PIPE, start_new_session=True
            )
            _write_line(workers[job.name], job)
        for name, worker in workers.items():
            assert worker.stdout is not None
            if not await worker.stdout.readline():
                raise OperationError(f"load worker {name} exited with status {await worker.wait()} before it was ready")
        earliest_start_time_s = time.time() + PUBLISHER_LEAD_S + settings.warm_up_s
        if start_time_s is None:
            start_time_s = earliest_start_time_s
        elif start_time_s < earliest_start_time_s:
            raise OperationError(f"start_time_s is {start_time_s:.1f}; the warm-up ends at {earliest_start_time_s:.1f}")
        for worker in workers.values():
            _write_line(worker, start_time_s)
        yield RunningLoad(start_time_s, start_time_s + duration_s, workers)
    finally:
        for worker in workers.values():
            assert worker.stdin is not None
            worker.stdin.close()
        await asyncio.gather(*(worker.wait() for worker in workers.values()))


def _write_line(worker: Process, value: object) -> None:
    assert worker.stdin is not None
    worker.stdin.write(msgspec.json.encode(value) + b"\n")
