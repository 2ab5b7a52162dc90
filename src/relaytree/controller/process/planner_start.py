"""The start of a planner process. It imports little, so that the worker loads numba beside the parent's imports."""

import importlib
import time
from contextlib import nullcontext
from pathlib import Path

from relaytree.controller.lifecycle import reduce_garbage_collection, run_until_terminated
from relaytree.controller.planner.worker_process import start_worker
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.config import ProcessOptions
from relaytree.runtime.limits import count_available_cpus
from relaytree.runtime.logs import configure_logging

_MIN_RUNNING_SHARE = 0.6


def _has_idle_cpu() -> bool:
    """Time the first large import. On a busy machine an early worker would delay the replica's vote."""
    start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
    importlib.import_module("numpy")
    is_running = time.thread_time() - start_cpu_time_s >= _MIN_RUNNING_SHARE * (time.monotonic() - start_time_s)
    return is_running and count_available_cpus() > 1


def run_planner(options: ProcessOptions, data_directory: Path, is_first_start: bool, settings: PlannerSettings) -> None:
    """Run until SIGTERM."""

    async def start_and_serve() -> None:
        async with start_worker() if _has_idle_cpu() else nullcontext() as worker:
            from relaytree.controller.process.planner import serve_planner

            reduce_garbage_collection()
            await serve_planner(options, data_directory, is_first_start, settings, worker)

    configure_logging(options.name)
    run_until_terminated(start_and_serve())
