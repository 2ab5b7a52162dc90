"""Starts a run on virtual time in a child interpreter, whose standard library is patched and whose hashes are fixed."""

import multiprocessing
import os
import subprocess
import sys
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from relaytree.model.errors import InputError, OperationError
from relaytree.model.scenario import Scenario
from relaytree.testbed.progress import ProgressListener
from relaytree.testbed.report import Report
from relaytree.testbed.run import ActiveRun, RunSettings
from relaytree.testbed.virtual_time.conditions import Conditions

_ENVIRONMENT = {"PYTHONHASHSEED": "0", "NUMBA_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


@dataclass(frozen=True)
class VirtualRun:
    """Everything that determines a history."""

    scenario: Scenario
    settings: RunSettings
    conditions: Conditions = field(default_factory=Conditions)
    script: Callable[[ActiveRun], Awaitable[Any]] | None = None  # A `RunScript`. It and its result are pickled.


class RunResult(NamedTuple):
    report: Report
    script_result: Any


def run_on_virtual_time(run: VirtualRun, directory: Path, progress: ProgressListener | None = None) -> RunResult:
    """Record the histories in `directory` and check them. An exception of the script is raised here."""
    if run.settings.cluster.data_tls:
        raise InputError("--data-tls requires real processes; expected it without --virtual-time")
    connection, child_connection = multiprocessing.Pipe()
    with child_connection:
        child = subprocess.Popen(
            [sys.executable, "-P", "-m", __package__, str(child_connection.fileno())],
            stdin=subprocess.DEVNULL,
            pass_fds=[child_connection.fileno()],
            env=os.environ | _ENVIRONMENT | {"PYTHONPATH": os.pathsep.join(sys.path)},
        )
    with child, connection:
        try:
            connection.send((run, directory.absolute()))
            while not isinstance(message := connection.recv(), RunResult):
                if isinstance(message, BaseException):
                    raise message
                if progress is not None:
                    message(progress)
            return message
        except EOFError:
            raise OperationError(f"the run in {directory} exited with status {child.wait()}") from None
        finally:
            child.kill()
