"""The operating system of simulated processes. These replacements last until the interpreter exits.

They replace functions of the standard library, so that the product runs unchanged. `_patch_product` has the exceptions.
"""

import asyncio.sslproto
import contextlib
import errno
import fcntl
import gc
import logging
import os
import pickle
import random
import select
import socket
import sqlite3
import sys
import termios
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NoReturn

import structlog
from structlog.typing import EventDict

from relaytree.controller.planner.worker import WorkerState
from relaytree.controller.planner.worker_process import start_worker
from relaytree.node.core.connections.incoming import IncomingLinkManager
from relaytree.node.core.forwarding_core import ForwardingCore
from relaytree.node.core.subscriptions.downstream import DownstreamManager
from relaytree.node.io.connections import read_idle_restart_setting
from relaytree.node.io.host_load import HostLoad, read_host_load
from relaytree.node.io.tick import SchedulerTimes, read_scheduler_times
from relaytree.runtime import logs
from relaytree.runtime.limits import read_available_memory_bytes
from relaytree.testbed.virtual_time.network import Network
from relaytree.testbed.virtual_time.scheduler import Scheduler
from relaytree.testbed.virtual_time.sockets import VirtualEpoll, VirtualSocket

WORKER_CALL_DURATION_S = 0.005  # Also of a planning step.
UPDATE_COST_RATIO = 3  # The CPU time of a channel's update, over that of a message.
AVAILABLE_MEMORY_BYTES = 64 << 30
GARBAGE_COLLECTION_INTERVAL_S = 5.0


def install_patches(network: Network, seed: int) -> None:
    _patch_random_sources(seed)
    _patch_sockets(network)
    _patch_disks(network.scheduler)
    _patch_processes()
    _patch_product(network.scheduler)
    if network.conditions.message_cpu_time_us:
        _charge_messages(network.scheduler, network.conditions.message_cpu_time_us / 1e6)
    gc.disable()  # The times at which finalizers run must not depend on the allocations before the run.
    gc.freeze()
    _collect_garbage(network.scheduler)


def redirect_logs(scheduler: Scheduler, path: Path) -> None:
    """Write the logs of all processes to one file, with the time of the histories."""

    def add_context(_logger: object, level: str, record: EventDict) -> EventDict:
        time_s = scheduler.get_true_unix_time_s()
        return {"time_s": time_s, "process": scheduler.current_machine.name, "level": level, **record}

    file = path.open("w", buffering=1, encoding="utf-8")
    structlog.configure(
        [add_context, structlog.processors.format_exc_info, structlog.processors.JSONRenderer()],
        structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=structlog.WriteLoggerFactory(file),
    )
    logging.basicConfig(stream=file, level=logging.WARNING, force=True)


def _set_attributes(target: object, **values: object) -> None:
    for name, value in values.items():
        getattr(target, name)  # A renamed attribute must fail, and not stay unpatched.
        setattr(target, name, value)


def _replace_function(function: Callable[..., object], replacement: Callable[..., object]) -> None:
    """Replace `function` in its module, and in each module that has imported it."""
    for name, module in list(sys.modules.items()):
        if name.startswith("relaytree.") and vars(module).get(function.__name__) is function:
            setattr(module, function.__name__, replacement)


def _collect_garbage(scheduler: Scheduler) -> None:
    gc.collect()
    scheduler.call_at(scheduler.now_s + GARBAGE_COLLECTION_INTERVAL_S, lambda: _collect_garbage(scheduler))


def _patch_random_sources(seed: int) -> None:
    def seed_generator(instance: random.Random, value: int | None = None) -> None:
        set_seed(instance, generator.random() if value is None else value)

    generator, set_seed = random.Random(seed), random.Random.seed
    random.seed(seed)
    _set_attributes(random, _urandom=generator.randbytes)  # For `secrets` and `SystemRandom`.
    _set_attributes(random.Random, seed=seed_generator)


def _patch_sockets(network: Network) -> None:
    def refuse_pipe(_flags: int) -> NoReturn:
        raise OSError(errno.ENOSYS, "virtual sockets cannot splice")

    def count_unread_bytes(descriptor: int, request: int, result: Any) -> None:
        assert request == termios.FIONREAD
        result[0] = files[descriptor].count_unread_bytes()

    VirtualSocket.network, files = network, network.scheduler.files
    _set_attributes(
        socket,
        socket=VirtualSocket,
        SocketType=lambda *_arguments, fileno: files[fileno],
        create_server=VirtualSocket.create_server,
        socketpair=VirtualSocket.create_pair,
        send_fds=VirtualSocket.send_descriptors,
        recv_fds=VirtualSocket.receive_descriptors,
    )
    _set_attributes(select, epoll=VirtualEpoll)
    _set_attributes(os, writev=lambda descriptor, buffers: files[descriptor].sendmsg(buffers), pipe2=refuse_pipe)
    _set_attributes(os, readv=lambda descriptor, buffers: files[descriptor].recv_into(*buffers))
    _set_attributes(fcntl, ioctl=count_unread_bytes)
    if sys.version_info < (3, 11, 8) or (3, 12) <= sys.version_info < (3, 12, 2):
        # This method is missing or raises TypeError for a TLS session inside another. uvloop does not use it.
        transport_class: Any = asyncio.sslproto._SSLProtocolTransport
        transport_class._force_close = lambda transport, _error: transport.abort()


def _patch_disks(scheduler: Scheduler) -> None:
    """Files are real. A kill loses no write, so nothing waits for the disk."""

    def ignore_synchronous_pragma(action: int, name: str | None, *_arguments: object) -> int:
        return sqlite3.SQLITE_IGNORE if (action, name) == (sqlite3.SQLITE_PRAGMA, "synchronous") else sqlite3.SQLITE_OK

    def connect_owned_database(*arguments: Any, **options: Any) -> sqlite3.Connection:
        connection: sqlite3.Connection = connect_database(*arguments, **options)
        scheduler.current_process.open_files[connection] = None
        connection.execute("PRAGMA synchronous = OFF")
        connection.set_authorizer(ignore_synchronous_pragma)
        return connection

    connect_database = sqlite3.connect
    _set_attributes(sqlite3, connect=connect_owned_database)
    _set_attributes(os, fsync=lambda _descriptor: None)


def _patch_processes() -> None:
    def run_inline(_executor: object, function: Callable[..., object], *arguments: object) -> Future[object]:
        future: Future[object] = Future()
        future.set_result(function(*arguments))
        return future

    _set_attributes(ThreadPoolExecutor, submit=run_inline)
    # With one CPU, an edge starts no viewer worker.
    _set_attributes(os, _exit=sys.exit, getpid=lambda: 1 << 30, sched_getaffinity=lambda _pid: {0})
    _set_attributes(os, nice=lambda _increment: 0, setpriority=lambda *_arguments: None)


class _InlineWorker:
    """Stands for a `WorkerProcess` that never fails."""

    is_stalled = has_exceeded_cpu_limit = False

    def __init__(self, call_duration_s: float) -> None:
        self.process = SimpleNamespace(returncode=None, wait=asyncio.Event().wait)
        self._state, self._lock, self._call_duration_s = WorkerState(), asyncio.Lock(), call_duration_s

    async def call(self, function: Callable[..., object], *arguments: object) -> Any:
        async with self._lock:
            answer = pickle.dumps(function(self._state, *pickle.loads(pickle.dumps(arguments))))
            await asyncio.sleep(self._call_duration_s)
            return pickle.loads(answer)


def _charge_messages(scheduler: Scheduler, duration_s: float) -> None:
    def charge_method(owner: type, name: str, cpu_time_s: float) -> None:
        def call_method(*arguments: object) -> None:
            scheduler.current_process.charge_cpu_time(cpu_time_s)
            method(*arguments)

        method = getattr(owner, name)
        setattr(owner, name, call_method)

    charge_method(IncomingLinkManager, "_handle_parent_message", duration_s)
    charge_method(DownstreamManager, "handle_message", duration_s)
    charge_method(ForwardingCore, "_update_channel", UPDATE_COST_RATIO * duration_s)


def _patch_product(scheduler: Scheduler) -> None:
    @contextlib.asynccontextmanager
    async def start_inline_worker() -> AsyncIterator[_InlineWorker]:
        yield _InlineWorker(WORKER_CALL_DURATION_S * scheduler.current_machine.cpu_time_scale)

    def read_simulated_times() -> SchedulerTimes:
        process = scheduler.current_process
        return SchedulerTimes(int(1e9 * process.cpu_time_s), int(1e9 * process.wait_time_s), process.slice_count)

    def read_simulated_load() -> HostLoad:
        if (cores := scheduler.current_machine.shared_cores) is None:
            return HostLoad(scheduler.now_s - scheduler.current_process.cpu_time_s, 1.0)
        return HostLoad(cores.get_idle_time_s(), cores.count_runnable_processes())

    _replace_function(read_idle_restart_setting, lambda: True)
    _replace_function(read_host_load, read_simulated_load)
    _replace_function(start_worker, start_inline_worker)
    _replace_function(read_scheduler_times, read_simulated_times)
    _replace_function(read_available_memory_bytes, lambda: AVAILABLE_MEMORY_BYTES)
    # Event logs have the true time, so that the checker needs no allowance for the offsets of wall clocks.
    _set_attributes(logs, time=SimpleNamespace(time=scheduler.get_true_unix_time_s, monotonic=time.monotonic))
