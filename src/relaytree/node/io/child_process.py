"""Both ends of a child process. It is in the node's process group, and exits when the node closes its socket.

It receives messages on one socket, descriptors on another, and frames through a `FrameStore`. It is a fork of the node,
because a new interpreter would take over a second to load the kernels. See journal/viewer-hot-path.md.
"""

import asyncio
import contextlib
import gc
import itertools
import logging
import mmap
import os
import signal
import socket
import time
import traceback
import warnings
from collections import deque
from collections.abc import Callable
from typing import Any, NoReturn, TypeVar

import uvloop

from relaytree.node.io.message_pipe import MessagePipe
from relaytree.node.io.tick import read_scheduler_times
from relaytree.node.timing import HEARTBEAT_INTERVAL_S, MAX_LATE_DURATION_S, REPAIR_DURATION_S
from relaytree.runtime.process_control import call_prctl, ignore_group_signals

REPORT_INTERVAL_S = HEARTBEAT_INTERVAL_S
RESTART_DELAY_S = 1.0
# These three are counted in report requests, so a pause of the whole node does not count.
SILENCE_TIMEOUT_S = REPAIR_DURATION_S
_START_TIMEOUT_S = 10.0
_BLOCKED_START_TIMEOUT_S = 60.0  # It includes the time with `is_blocked`, and bounds the queued messages.
_BLOCKED_INTERVAL_COUNT, _MIN_RUNNABLE_SHARE = 2, 0.5
_STOP_TIMEOUT_S, _STOP_POLL_INTERVAL_S = 1.0, 0.01
_FORK_TIMEOUT_S = 0.1
_PR_SET_NAME = 15
_GC_THRESHOLD = 100_000  # Connections form no reference cycles, and a collection would traverse all of them.

_Message = TypeVar("_Message")
Descriptors = tuple[int, int, int]  # For messages, for descriptors, and of the store.


def create_descriptor_sockets() -> tuple[socket.socket, socket.socket]:
    """Return the sending end, which never blocks, and the receiving end."""
    sender, receiver = socket.socketpair(type=socket.SOCK_SEQPACKET)
    sender.setblocking(False)
    return sender, receiver


def _read_process_state(pid: int) -> bytes:
    """Return the state letter of proc(5), or nothing if no descriptor is free."""
    try:
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            return file.read(100).rpartition(b") ")[2][:1]
    except OSError:
        return b""


class _ForkedProcess:
    def __init__(self, run: Callable[[Descriptors], None], descriptors: Descriptors) -> None:
        self.returncode: int | None = None
        start_socket, child_socket = socket.socketpair()
        with start_socket, child_socket, warnings.catch_warnings():
            warnings.simplefilter("ignore", DeprecationWarning)  # The child uses no state of another thread.
            self.pid = os.fork()
            if not self.pid:
                _run_child(run, descriptors, child_socket.fileno())
            child_socket.close()
            # Until the child has closed its copies of this process's sockets, no peer would see a close of one.
            start_socket.settimeout(_FORK_TIMEOUT_S)
            with contextlib.suppress(TimeoutError):  # It is then supervised like any slow start.
                start_socket.recv(1)

    def kill(self) -> None:
        if self.returncode is None:
            os.kill(self.pid, signal.SIGKILL)

    async def wait_for_exit(self) -> int:
        deadline_s = time.monotonic() + _STOP_TIMEOUT_S
        while not (result := os.waitpid(self.pid, os.WNOHANG))[0]:
            if time.monotonic() > deadline_s:
                self.kill()
            await asyncio.sleep(_STOP_POLL_INTERVAL_S)
        self.returncode = os.waitstatus_to_exitcode(result[1])
        return self.returncode


class ChildProcess:
    """Runs `run`, which calls `handle_messages` with its arguments. `handle_exit` follows the close of its socket."""

    def __init__(
        self,
        run: Callable[[Descriptors], None],
        store_descriptor: int,
        message_type: type[_Message],
        handle_message: Callable[[_Message], None],
        handle_exit: Callable[[], None],
    ) -> None:
        message_socket, child_socket = socket.socketpair()
        self.descriptor_socket, child_descriptor_socket = create_descriptor_sockets()
        with child_socket, child_descriptor_socket:
            descriptors = child_socket.fileno(), child_descriptor_socket.fileno(), store_descriptor
            self.process = _ForkedProcess(run, descriptors)
        self.pipe = MessagePipe(message_type, handle_message, handle_exit)
        connection = asyncio.get_running_loop().create_unix_connection(lambda: self.pipe, sock=message_socket)
        self._connect_task = asyncio.create_task(connection)
        self.is_blocked = False  # Its report is overdue, although it neither runs nor waits for a CPU.
        self._runnable_times_s = deque[float](maxlen=_BLOCKED_INTERVAL_COUNT + 1)  # While a report is outstanding.
        self._idle_count = 0  # The consecutive requests before which it neither sent nor read anything.
        # During its start: the requests until its latest progress, and those at which it was not blocked.
        self._progress_count = self._unblocked_count = 0

    def kill_if_silent(self, unanswered_count: int, has_reported: bool) -> bool:
        """Return whether the process was killed because `unanswered_count` report requests are too many.

        Call this before each request. A process that works through a backlog of messages is not silent. A starting
        one is silent only while it neither runs nor waits for its disk, because a busy host or swapping prolongs that.
        """
        has_progressed = self._sample_scheduler(unanswered_count)
        self._idle_count = 0 if self.pipe.take_peer_progress() else self._idle_count + 1
        if has_reported:
            is_silent = (
                min(unanswered_count, self._idle_count) * REPORT_INTERVAL_S > SILENCE_TIMEOUT_S
                or unanswered_count * REPORT_INTERVAL_S > MAX_LATE_DURATION_S
            )
        else:
            self._progress_count = unanswered_count if has_progressed else self._progress_count
            self._unblocked_count += not self.is_blocked
            is_silent = (
                (unanswered_count - self._progress_count) * REPORT_INTERVAL_S > SILENCE_TIMEOUT_S
                or self._unblocked_count * REPORT_INTERVAL_S > _START_TIMEOUT_S
                or unanswered_count * REPORT_INTERVAL_S > _BLOCKED_START_TIMEOUT_S
            )
        if is_silent:
            self.process.kill()
        return is_silent

    def _sample_scheduler(self, unanswered_count: int) -> bool:
        """Update `is_blocked`. Return False if the process has not run since the previous call, nor waits for I/O."""
        times_s = self._runnable_times_s
        if not unanswered_count or not (time_s := sum(read_scheduler_times(self.process.pid)[:2]) / 1e9):
            times_s.clear()
            self.is_blocked = False
            return True
        times_s.append(time_s)
        state = _read_process_state(self.process.pid)
        runnable_share = (time_s - times_s[0]) / (_BLOCKED_INTERVAL_COUNT * REPORT_INTERVAL_S)
        # The kernel adds a wait for a CPU only at its end.
        self.is_blocked = len(times_s) == times_s.maxlen and runnable_share < _MIN_RUNNABLE_SHARE and state != b"R"
        return len(times_s) == 1 or time_s > times_s[-2] or state in (b"R", b"D")

    async def stop(self) -> int:
        """Let the process apply the messages that it has received, and return its exit status."""
        self.descriptor_socket.close()
        transport, _ = await self._connect_task
        transport.close()
        return await self.process.wait_for_exit()


def _run_child(run: Callable[[Descriptors], None], descriptors: Descriptors, start_descriptor: int) -> NoReturn:
    """The parent's objects stay referenced and frozen, so none of them closes a descriptor whose number is reused."""
    try:
        gc.freeze()
        gc.set_threshold(_GC_THRESHOLD)
        ignore_group_signals()
        signal.set_wakeup_fd(-1)
        for kept, next_kept in itertools.pairwise(
            sorted([2, *descriptors, start_descriptor, os.sysconf("SC_OPEN_MAX")])
        ):
            os.closerange(kept + 1, next_kept)
        os.close(start_descriptor)
        call_prctl(_PR_SET_NAME, b"viewer-worker")
        logging.root.handlers = [logging.StreamHandler()]  # The thread of the parent's handler does not exist here.
        run(descriptors)
    except BaseException:  # A child must never unwind into its parent's frames.
        traceback.print_exc()
    finally:
        os._exit(1)


def handle_messages(
    descriptors: Descriptors,
    message_type: type[_Message],
    create_handler: Callable[[socket.socket, mmap.mmap, Callable[[object], None]], Callable[[_Message], None]],
) -> None:
    """`create_handler` takes the descriptor socket, the store's memory and a function that sends a message."""

    async def serve_pipe(message_descriptor: int, descriptor_socket: int, store_descriptor: int) -> None:
        loop, pipe_closed = asyncio.get_running_loop(), asyncio.Event()
        loop.set_exception_handler(_exit_after_exception)
        memory = mmap.mmap(store_descriptor, 0, prot=mmap.PROT_READ)
        pipe: MessagePipe[_Message]
        handler = create_handler(socket.socket(fileno=descriptor_socket), memory, lambda each: pipe.send_message(each))
        pipe = MessagePipe(message_type, handler, pipe_closed.set)
        await loop.create_unix_connection(lambda: pipe, sock=socket.socket(fileno=message_descriptor))
        await pipe_closed.wait()
        os._exit(0)  # The kernel closes thousands of connections faster than the interpreter would.

    uvloop.run(serve_pipe(*descriptors))


def _exit_after_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    loop.default_exception_handler(context)
    os._exit(1)
