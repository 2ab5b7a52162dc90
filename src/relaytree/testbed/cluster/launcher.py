"""Starting and stopping a local cluster."""

import asyncio
import contextlib
import os
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from relaytree.model.errors import InputError, OperationError
from relaytree.model.topology import Topology
from relaytree.planning.engine import compile_kernels
from relaytree.runtime.limits import raise_descriptor_limit
from relaytree.testbed.cluster import provisioning
from relaytree.testbed.cluster.handle import LocalCluster, read_log_tail
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.cluster.supervisor_protocol import ClusterNotRunningError, send_request
from relaytree.testbed.cluster_file import CLUSTER_FILE_NAME, read_cluster_file
from relaytree.testbed.cluster_layout import StateDirectory

READINESS_TIMEOUT_S = 60  # Since the last process became ready.
READINESS_POLL_INTERVAL_S = 0.1
SUPERVISOR_LOG_NAME = "_supervisor"

ProgressCallback = Callable[[str], object]


@contextlib.asynccontextmanager
async def start_cluster(
    topology: Topology,
    state_directory: Path,
    settings: ClusterSettings | None = None,
    show_progress: ProgressCallback = lambda _message: None,
    *,
    is_detached: bool = False,
) -> AsyncIterator[LocalCluster]:
    """Yield a cluster whose processes are all ready.

    They end with the block or with this process, however it ends. If `is_detached`, a cluster that has become ready
    runs until its supervisor receives a `stop` request instead.
    """
    settings = settings or ClusterSettings()
    state = StateDirectory(state_directory)
    check_not_running(state.path)
    descriptor_limit = raise_descriptor_limit()
    provisioning.check_descriptor_limit(descriptor_limit, len(topology.nodes))
    # The planners then load numba's cache, and do not all compile at once. Ctrl-C must not wait for a thread.
    show_progress("Compiling the planner and the nodes (only the first start after an installation is slow)")
    compile_kernels()
    block, listener = provisioning.reserve_address_block()
    with listener:
        layout = provisioning.create_layout(topology, settings, block, descriptor_limit)
        show_progress(f"Starting {len(layout.processes)} processes")
        provisioning.write_state_directory(state, topology, layout, settings)
        supervisor = _start_supervisor(state, listener.fileno())
    assert supervisor.stdin is not None and supervisor.stdout is not None
    is_left_running = False
    try:
        if not await asyncio.to_thread(supervisor.stdout.readline):
            raise OperationError(f"the supervisor failed: {read_log_tail(state, SUPERVISOR_LOG_NAME)}")
        cluster = LocalCluster(state, topology)
        async with cluster.session:
            await wait_until_ready(cluster, list(cluster.urls), show_progress)
            if is_detached:
                send_request(cluster.file, "detach")
                is_left_running = True
            yield cluster
    finally:
        supervisor.stdin.close()
        if not is_left_running:
            supervisor.wait()
        supervisor.stdout.close()


async def wait_until_ready(
    cluster: LocalCluster,
    names: list[str],
    show_progress: ProgressCallback = lambda _message: None,
    timeout_s: float = READINESS_TIMEOUT_S,
) -> None:
    """Return when each named process has answered `/readyz` with success."""
    deadline_s = time.monotonic() + timeout_s
    total_count = len(names)
    while True:
        start_time_s = time.monotonic()
        reasons = await asyncio.gather(*map(cluster.fetch_unready_reason, names))
        unready_reasons = {name: reason for name, reason in zip(names, reasons, strict=True) if reason is not None}
        if len(unready_reasons) < len(names):
            deadline_s = time.monotonic() + timeout_s
        names = list(unready_reasons)
        if not names:
            return
        if exits := await cluster.describe_unexpected_exits():
            raise OperationError(exits[0])
        if time.monotonic() > deadline_s:
            raise OperationError(
                f"{len(names)} processes are not ready after {timeout_s:g} s, such as {names[0]}: "
                f"{unready_reasons[names[0]]}; see the logs in {cluster.state.log_directory}"
            )
        show_progress(f"Waiting for processes: {total_count - len(names)} of {total_count} are ready")
        # Polling a large cluster takes at most half of the time.
        await asyncio.sleep(max(READINESS_POLL_INTERVAL_S, time.monotonic() - start_time_s))


def check_not_running(state_directory: Path) -> None:
    if (state_directory / CLUSTER_FILE_NAME).exists():
        with contextlib.suppress(ClusterNotRunningError):
            send_request(read_cluster_file(state_directory), "list_exits")
            raise InputError(f"a cluster is running in {state_directory}; stop it with `relaytree cluster down`")


def _start_supervisor(state: StateDirectory, listener_descriptor: int) -> subprocess.Popen[bytes]:
    module_name = "relaytree.testbed.cluster.supervisor"
    with state.get_log_path(SUPERVISOR_LOG_NAME).open("a") as log_file:
        # In its own session it receives no signal from the terminal, and outlives a kill of the launcher's group.
        return subprocess.Popen(
            [sys.executable, "-m", module_name, state.path, str(listener_descriptor)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log_file,
            pass_fds=[listener_descriptor],
            start_new_session=True,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # It forks, so numpy must start no thread.
        )
