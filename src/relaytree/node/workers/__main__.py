"""A worker process. Its arguments are the descriptors of the command socket, the descriptor socket and the frame store.

It exits when the relay process closes the command socket, or dies.
"""

import asyncio
import gc
import mmap
import os
import signal
import socket
import sys
from typing import Any

import uvloop

from relaytree.node.workers.messages import CommandBatch, MessagePipe
from relaytree.node.workers.worker import Worker

_GC_THRESHOLD = 100_000  # Connections form no reference cycles, and a collection would traverse all of them.


async def _run_worker(command_descriptor: int, descriptor_socket: int, store_descriptor: int) -> None:
    loop, pipe_closed = asyncio.get_running_loop(), asyncio.Event()
    loop.set_exception_handler(_exit_after_exception)
    frame_memory = mmap.mmap(store_descriptor, 0, prot=mmap.PROT_READ)
    pipe: MessagePipe[CommandBatch]
    worker = Worker(socket.socket(fileno=descriptor_socket), frame_memory, lambda events: pipe.send_message(events))
    pipe = MessagePipe(CommandBatch, worker.apply_commands, pipe_closed.set)
    gc.set_threshold(_GC_THRESHOLD)
    gc.freeze()
    await loop.create_unix_connection(lambda: pipe, sock=socket.socket(fileno=command_descriptor))
    await pipe_closed.wait()
    os._exit(0)  # The kernel closes thousands of connections faster than the interpreter would.


def _exit_after_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    loop.default_exception_handler(context)
    os._exit(1)


if __name__ == "__main__":
    for signal_number in (signal.SIGTERM, signal.SIGINT):  # A signal to the process group starts the node's drain.
        signal.signal(signal_number, signal.SIG_IGN)
    uvloop.run(_run_worker(*map(int, sys.argv[1:])))
