"""The worker processes of `compare`."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from relaytree.planning.engine import compile_kernels
from tests.support.cluster import RELAYTREE_COMMAND
from tests.support.waiting import wait_until


async def test_workers_exit_with_the_command():
    def has_worker():
        pids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        return any("numba" in Path(f"/proc/{pid}/maps").read_text() for pid in pids[1:])  # 0: the resource tracker.

    compile_kernels()
    command = [*RELAYTREE_COMMAND, "compare", "curlew-24"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, process_group=0) as process:
        try:
            await wait_until(has_worker, 90)
            process.terminate()
            process.communicate(timeout=30)  # Every descendant holds the pipe open.
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
