import asyncio
import subprocess
import sys
import time
from array import array

import psutil
import pytest

from relaytree.controller.planner.report_queue import ReportQueue
from relaytree.controller.planner.worker import PlanningInputs, WorkerState
from relaytree.controller.planner.worker_process import WorkerError, start_worker
from relaytree.model.control_messages import SequencedReport
from relaytree.model.credentials import Credential
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.errors import InputError
from relaytree.model.plan_delta import decode_delta
from relaytree.model.reports import NodeReport
from tests.support.plans import create_topology
from tests.support.waiting import wait_until
from tests.support.worker_calls import block_worker, raise_error, use_cpu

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
    state.start_engine()
    assert state.run_step(PlanningInputs()).entry is not None
    report = NodeReport(node=1, incarnation=1, epoch=1, blocked_channels=[2])
    queue = ReportQueue()
    queue.add_report(SequencedReport(1, 2, report, array("I", [2, 10]).tobytes()), None, is_origin=False)
    inputs = PlanningInputs(queue.take_batch(), is_epoch_required=True)
    assert "blocked" in decode_delta(state.run_step(inputs).entry).statistics["causes"]


async def test_input_error_reaches_the_caller_and_any_other_error_ends_the_worker():
    async with start_worker() as worker:
        with pytest.raises(InputError, match="invalid"):
            await worker.call(raise_error, InputError("invalid"))
        assert await worker.call(WorkerState.stop_engine) is None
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


@pytest.mark.parametrize("step_s", [-3 * 3600, 3 * 3600])
def test_event_is_reserved_by_the_current_wall_clock_after_any_step(step_s, monkeypatch):
    state, start_time_s = WorkerState(), time.time()
    state.create_first_plan(create_topology())
    state.start_engine()
    event = AudienceEvent("final", 2, (1,), 1000, start_time_s, start_time_s + 7200)
    state.engine.set_directives(Directives(events=(event,)))
    for offset_s in (0, step_s, 0):
        monkeypatch.setattr(time, "time", lambda offset_s=offset_s: start_time_s + offset_s)
        entry = state.run_step(PlanningInputs(is_epoch_required=True)).entry
        assert (decode_delta(entry).statistics["branch_count"] > 0) == (offset_s == 0)


async def test_worker_imports_nothing_from_the_working_directory(tmp_path, monkeypatch):
    (tmp_path / "msgspec.py").write_text("raise SystemExit(1)")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", [directory for directory in sys.path if directory])
    async with start_worker() as worker:
        assert await worker.call(WorkerState.stop_engine) is None


async def test_blocked_worker_is_killed_but_a_busy_or_idle_one_is_not():
    async with start_worker() as blocked_worker, start_worker() as busy_worker, start_worker() as idle_worker:
        busy_call = asyncio.create_task(busy_worker.call(use_cpu, 6))
        with pytest.raises(WorkerError, match="without progress"):
            await blocked_worker.call(block_worker, 30)
        assert await busy_call == await idle_worker.call(use_cpu, 0) == "finished"


def test_running_engine_saves_credentials_of_a_lost_epoch_again():
    state, credentials = WorkerState(), (Credential("admin", "hash", version=7),)
    state.create_first_plan(create_topology())
    state.start_engine()
    state.run_step(PlanningInputs())
    entry = state.run_step(PlanningInputs(credentials=credentials)).entry
    assert decode_delta(entry).directives.credentials == credentials
