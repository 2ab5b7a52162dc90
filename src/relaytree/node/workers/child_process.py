"""Both ends of a child process. It is in the node's process group, and exits when the node closes its socket.

It receives messages on one socket, descriptors on another, and frames through a `FrameStore`.
"""

import asyncio
import gc
import mmap
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from typing import Any, TypeVar

import uvloop

from relaytree.node.io.tick import read_scheduler_times_ns
from relaytree.node.timing import HEARTBEAT_INTERVAL_S, REPAIR_DURATION_S
from relaytree.node.workers.messages import MessagePipe

REPORT_INTERVAL_S = HEARTBEAT_INTERVAL_S
RESTART_DELAY_S = 1.0
# These two are counted in report requests, so a pause of the whole node does not count.
_SILENCE_TIMEOUT_S = REPAIR_DURATION_S
_START_TIMEOUT_S = 10.0
_STOP_TIMEOUT_S = 1.0
_GC_THRESHOLD = 100_000  # Connections form no reference cycles, and a collection would traverse all of them.

_Message = TypeVar("_Message")


def create_descriptor_sockets() -> tuple[socket.socket, socket.socket]:
    """Return the sending end, which never blocks, and the receiving end."""
    sender, receiver = socket.socketpair(type=socket.SOCK_SEQPACKET)
    sender.setblocking(False)
    return sender, receiver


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
        self._scheduler_times_ns, self._progress_count = (0, 0), 0  # Of its start, and the requests at that time.

    def kill_if_silent(self, unanswered_count: int, has_reported: bool) -> bool:
        """Return whether the process was killed because `unanswered_count` report requests are too many.

        A starting process is silent only while it does not run either, because a busy host prolongs its imports.
        """
        silent_count = unanswered_count
        if not has_reported:
            times_ns = read_scheduler_times_ns(self.process.pid)
            if times_ns != self._scheduler_times_ns or not any(times_ns):
                self._scheduler_times_ns, self._progress_count = times_ns, unanswered_count
            silent_count -= self._progress_count
        is_silent = silent_count * REPORT_INTERVAL_S > _SILENCE_TIMEOUT_S
        is_silent |= unanswered_count * REPORT_INTERVAL_S > _START_TIMEOUT_S
        if is_silent:
            self.process.kill()
        return is_silent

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

    for signal_number in (signal.SIGTERM, signal.SIGINT):  # A signal to the process group starts the node's drain.
        signal.signal(signal_number, signal.SIG_IGN)
    uvloop.run(handle_messages(*map(int, sys.argv[1:])))


def _exit_after_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    loop.default_exception_handler(context)
    os._exit(1)
