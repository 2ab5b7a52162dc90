import subprocess
import sys
import time
from array import array

import psutil
import pytest

from relaytree.controller.planner.worker import PlanningInputs, WorkerState
from relaytree.controller.planner.worker_process import WorkerError, start_worker
from relaytree.model.control_messages import SequencedReport
from relaytree.model.errors import InputError
from relaytree.model.plan_delta import decode_delta
from relaytree.model.reports import NodeReport
from tests.support.plans import create_topology
from tests.support.waiting import wait_until
from tests.support.worker_calls import raise_error

BUSY_PARENT_SCRIPT = """
import asyncio
from relaytree.controller.planner.worker_process import start_worker
from tests.support.worker_calls import print_pid_and_spin

async def main():
    async with start_worker() as worker:
        await worker.call(print_pid_and_spin)

asyncio.run(main())
"""


def test_planner_process_loads_no_numba():
    """It takes seconds to load on a busy machine, and a restarted replica must vote before that."""
    script = "import sys, relaytree.cli.planner; print(sorted({'numba', 'scipy'} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"


def test_blocked_join_in_the_report_of_its_demand_is_planned_at_once():
    state = WorkerState()
    state.create_first_plan(create_topology())
    state.start_engine([])
    assert state.run_step(PlanningInputs()).entry is not None
    report = NodeReport(node=1, incarnation=1, epoch=1, blocked_channels=[2])
    inputs = PlanningInputs([SequencedReport(1, 2, report, array("I", [2, 10]).tobytes())], is_epoch_required=True)
    assert "blocked" in decode_delta(state.run_step(inputs).entry).statistics["causes"]


async def test_input_error_reaches_the_caller_and_any_other_error_ends_the_worker():
    async with start_worker() as worker:
        with pytest.raises(InputError, match="invalid"):
            await worker.call(raise_error, InputError("invalid"))
        assert await worker.call(WorkerState.get_time_s) > 0
        with pytest.raises(WorkerError, match="raise_error"):
            await worker.call(raise_error, KeyError())


async def test_busy_worker_ends_when_its_parent_is_killed(pytestconfig):
    command = [sys.executable, "-c", BUSY_PARENT_SCRIPT]
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=pytestconfig.rootpath) as parent:
        worker = psutil.Process(int(parent.stdout.readline()))
        parent.kill()

    def has_ended() -> bool:
        try:
            return worker.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    await wait_until(has_ended)


def test_clock_follows_a_forward_step_at_once_and_a_backward_step_with_the_next_engine(monkeypatch):
    state, start_time_s = WorkerState(), time.time()
    state.create_first_plan(create_topology())
    state.start_engine([])
    monkeypatch.setattr(time, "time", lambda: start_time_s + 1000)
    assert state.get_time_s() == pytest.approx(start_time_s + 1000, abs=100)
    monkeypatch.setattr(time, "time", lambda: start_time_s)
    assert state.get_time_s() == pytest.approx(start_time_s + 1000, abs=100)
    state.start_engine([])
    assert state.get_time_s() == pytest.approx(start_time_s, abs=100)


async def test_worker_imports_nothing_from_the_working_directory(tmp_path, monkeypatch):
    (tmp_path / "msgspec.py").write_text("raise SystemExit(1)")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", [directory for directory in sys.path if directory])
    async with start_worker() as worker:
        assert await worker.call(WorkerState.stop_engine) is None
