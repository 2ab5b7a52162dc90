"""A leading `PlannerReplica` whose log is in memory, and whose worker runs in the test's process and can stall."""

import asyncio
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.planner.worker import WorkerState
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.logs import EventLog
from tests.support.waiting import wait_until


class InlineWorker:
    def __init__(self):
        self.is_stalled = self.is_call_waiting = False
        self.process = SimpleNamespace(returncode=None, wait=asyncio.Event().wait)
        self._state, self._lock, self._is_running = WorkerState(), asyncio.Lock(), asyncio.Event()
        self.resume()

    def stall(self):
        """Block the calls. The monitor of a real worker sets `is_stalled` later."""
        self._is_running.clear()

    def resume(self):
        self.is_stalled = self.is_call_waiting = False
        self._is_running.set()

    async def call(self, function, *arguments):
        async with self._lock:
            self.is_call_waiting = not self._is_running.is_set()
            await self._is_running.wait()
            # That call would freeze the garbage collector of the test process.
            return None if function is WorkerState.initialize else function(self._state, *arguments)


class InlinePlanner:
    def __init__(self, topology):
        self.replica = PlannerReplica(topology, PlannerSettings(), EventLog(None, "planner-1"))
        self.worker = self.replica.planning.first_worker = InlineWorker()
        self.plans = {}  # By epoch.
        self._last_epoch, self._entry_time_s, self._proposal_time_s = 0, None, time.monotonic()

    def get_last_entry_time(self):
        return self._entry_time_s, time.monotonic() - self._proposal_time_s

    async def propose(self, epoch, payload):
        assert epoch == self._last_epoch + 1, f"proposed epoch {epoch} does not follow epoch {self._last_epoch}"
        self._last_epoch, self._entry_time_s, self._proposal_time_s = epoch, time.time(), time.monotonic()
        await self.replica.apply_entry(entry := SimpleNamespace(epoch=epoch, epoch_hash=str(epoch), payload=payload))
        self.plans[epoch] = self.replica.saved.plan
        return entry

    async def confirm_epoch(self):
        return self.replica.saved.epoch


@asynccontextmanager
async def run_inline_planner(topology):
    """Yield an `InlinePlanner` that has saved its first epoch. An exception of its loop fails the test."""
    planner = InlinePlanner(topology)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(planner.replica.planning.run(planner))
        await planner.replica.handle_leadership(True)
        await wait_until(lambda: planner.plans, 300)
        yield planner
        task.cancel()
