"""Both ends of a child process. It is in the node's process group, and exits when the node closes its socket.

It receives messages on one socket, descriptors on another, and frames through a `FrameStore`.
"""

import asyncio
import gc
import mmap
import os
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable
from typing import Any, TypeVar

import uvloop

from relaytree.node.io.message_pipe import MessagePipe
from relaytree.node.io.tick import read_scheduler_times
from relaytree.node.timing import HEARTBEAT_INTERVAL_S, REPAIR_DURATION_S
from relaytree.runtime.process_control import ignore_group_signals

REPORT_INTERVAL_S = HEARTBEAT_INTERVAL_S
RESTART_DELAY_S = 1.0
# These three are counted in report requests, so a pause of the whole node does not count.
SILENCE_TIMEOUT_S = REPAIR_DURATION_S
_START_TIMEOUT_S = 10.0
_BLOCKED_START_TIMEOUT_S = 60.0  # It includes the time with `is_blocked`, and bounds the queued messages.
_BLOCKED_INTERVAL_COUNT, _MIN_RUNNABLE_SHARE = 2, 0.5
_STOP_TIMEOUT_S = 1.0
_GC_THRESHOLD = 100_000  # Connections form no reference cycles, and a collection would traverse all of them.

_Message = TypeVar("_Message")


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


class ChildProcess:
    """Runs `module`, which calls `run_child`. `handle_exit` is called when its socket has closed."""

    def __init__(
        self,
        module: str,
        store_descriptor: int,
        message_type: type[_Message],
        handle_message: Callable[[_Message], None],
        handle_exit: Callable[[], None],
    ) -> None:
        message_socket, child_socket = socket.socketpair()
        self.descriptor_socket, child_descriptor_socket = create_descriptor_sockets()
        with child_socket, child_descriptor_socket:
            descriptors = child_socket.fileno(), child_descriptor_socket.fileno(), store_descriptor
            command = [sys.executable, "-P", "-m", module, *map(str, descriptors)]
            # Unlike the event loop, Popen uses vfork, whose duration does not grow with the replay buffers.
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=descriptors)
        self.pipe = MessagePipe(message_type, handle_message, handle_exit)
        connection = asyncio.get_running_loop().create_unix_connection(lambda: self.pipe, sock=message_socket)
        self._connect_task = asyncio.create_task(connection)
        self.is_blocked = False  # Its report is overdue, although it neither runs nor waits for a CPU.
        self._runnable_times_s = deque[float](maxlen=_BLOCKED_INTERVAL_COUNT + 1)  # While a report is outstanding.
        # During its start: the requests until its latest progress, and those at which it was not blocked.
        self._progress_count = self._unblocked_count = 0

    def kill_if_silent(self, unanswered_count: int, has_reported: bool) -> bool:
        """Return whether the process was killed because `unanswered_count` report requests are too many.

        Call this before each request. A starting process is silent only while it neither runs nor waits for its disk,
        because a busy host or a slow disk prolongs its imports.
        """
        has_progressed = self._sample_scheduler(unanswered_count)
        if has_reported:
            is_silent = unanswered_count * REPORT_INTERVAL_S > SILENCE_TIMEOUT_S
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
        try:
            return await asyncio.to_thread(self.process.wait, _STOP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self.process.kill()
            return await asyncio.to_thread(self.process.wait)


def run_child(
    message_type: type[_Message],
    create_handler: Callable[[socket.socket, mmap.mmap, Callable[[object], None]], Callable[[_Message], None]],
) -> None:
    """`create_handler` takes the descriptor socket, the store's memory and a function that sends a message."""

    async def handle_messages(message_descriptor: int, descriptor_socket: int, store_descriptor: int) -> None:
        loop, pipe_closed = asyncio.get_running_loop(), asyncio.Event()
        loop.set_exception_handler(_exit_after_exception)
        memory = mmap.mmap(store_descriptor, 0, prot=mmap.PROT_READ)
        pipe: MessagePipe[_Message]
        handler = create_handler(socket.socket(fileno=descriptor_socket), memory, lambda each: pipe.send_message(each))
        pipe = MessagePipe(message_type, handler, pipe_closed.set)
        gc.set_threshold(_GC_THRESHOLD)
        gc.freeze()
        await loop.create_unix_connection(lambda: pipe, sock=socket.socket(fileno=message_descriptor))
        await pipe_closed.wait()
        os._exit(0)  # The kernel closes thousands of connections faster than the interpreter would.

    ignore_group_signals()
    uvloop.run(handle_messages(*map(int, sys.argv[1:])))


def _exit_after_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    loop.default_exception_handler(context)
    os._exit(1)
