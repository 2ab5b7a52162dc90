"""What the planner and frontend processes share at start and exit."""

import asyncio
import gc
import signal
import sys
from collections.abc import Coroutine
from contextlib import suppress

import uvloop

from relaytree.model.errors import unwrap_expected_errors
from relaytree.runtime.logs import reopen_event_logs_on_sighup

# A full collection walks every connection and report, and stalls the event loop; this makes it rare.
_GARBAGE_COLLECTION_THRESHOLDS = (50_000, 10, 20)
# The event loop and its threads each wait this long for the interpreter's lock after a system call or a numpy call.
_SWITCH_INTERVAL_S = 0.0005


def reduce_garbage_collection() -> None:
    """Exclude all current objects from collections, and make those rare."""
    gc.freeze()
    gc.set_threshold(*_GARBAGE_COLLECTION_THRESHOLDS)


def run_until_terminated(coroutine: Coroutine[None, None, None]) -> None:
    """Run `coroutine` on uvloop, and cancel it on SIGTERM or SIGINT."""

    async def run_with_signal_handlers() -> None:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        reopen_event_logs_on_sighup()
        with suppress(asyncio.CancelledError):
            await task

    reduce_garbage_collection()
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    with unwrap_expected_errors():
        uvloop.run(run_with_signal_handlers())
