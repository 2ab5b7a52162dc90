"""Writes to many connections in one compiled call, with helper threads once a poll has enough to write.

The call returns when every write has ended. So each connection, with its key and its token bucket, belongs to one
thread at a time, and no queue lies between a shaper and its socket.
"""

import ctypes
import fcntl
import os
import threading
from array import array
from collections.abc import Sequence
from itertools import compress
from operator import attrgetter
from typing import Protocol, cast

import numpy as np
import structlog

from relaytree.node.core.buffers.send_queue import HANDLE, WRITE_FIELD_COUNT, RangeTable, get_address
from relaytree.node.interface import Buffer
from relaytree.node.io import native, write_kernels
from relaytree.node.io.receive_arena import Block
from relaytree.node.io.socket_state import SocketState
from relaytree.node.io.write_kernels import BATCH, FLAGS, HAS_UNSENT_RECORDS, IS_SPLICED, SPLICED_END, WORKSPACE
from relaytree.runtime.logs import flush_logs

PIPE_SIZE = 1 << 20
MAX_THREAD_COUNT = 8
_MAX_DEADLINE_S = 1e9

_logger = structlog.get_logger()


class WritableConnection(Protocol):
    state: SocketState
    handle: int  # The address of `state`.

    def wait_for_writability(self) -> None: ...


class _Workspace:
    """The memory and the pipe of one thread."""

    def __init__(self) -> None:
        self._state = np.zeros(1, WORKSPACE)
        self._state["pipe_writer"], self.address = -1, self._state.ctypes.data
        self._descriptors: list[int] = []

    def open_pipe(self) -> None:
        """Without it, the thread copies."""
        try:
            self._descriptors += os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
            self._descriptors.append(os.open(os.devnull, os.O_WRONLY))
            fcntl.fcntl(self._descriptors[0], fcntl.F_SETPIPE_SZ, PIPE_SIZE)
        except OSError as error:  # From a sandbox, or from a limit on pipes or descriptors.
            _logger.warning("splice_unavailable", error=str(error))
            self.close()
        else:
            self._state[["pipe_reader", "pipe_writer", "null_descriptor"]] = tuple(self._descriptors)

    def report_splice_error(self) -> None:
        if self._descriptors and (error_number := int(self._state["splice_errno"][0])):
            _logger.warning("splice_unavailable", error=os.strerror(error_number))
            self.close()

    def close(self) -> None:
        self._state["pipe_writer"] = -1
        while self._descriptors:
            os.close(self._descriptors.pop())


class BatchWriter:
    def __init__(self, ranges: RangeTable, cpu_count: int) -> None:
        self._ranges, self._max_helper_count = ranges, min(cpu_count, MAX_THREAD_COUNT) - 1
        self._batch = np.zeros(1, BATCH)  # A mutex of zeros is unlocked.
        self._batch_address = self._batch.ctypes.data
        for name in ("start_semaphore", "end_semaphore"):
            native.libc.sem_init(ctypes.c_void_p(self._batch[name].ctypes.data), 0, 0)
        self._workspaces = [_Workspace()]  # The first is the event loop's.
        self.connections: dict[int, WritableConnection] = {}  # By handle. Each adds and removes itself.
        self._helpers: list[threading.Thread] = []
        self._has_pipes = False  # They are opened when they are needed, because all pipes of a user share a limit.

    def send_writes(self, writes: "array[int]", buffers: Sequence[Buffer], deadline_s: float) -> None:
        """Implements `Environment.send_writes`."""
        messages, table = array("q"), self._ranges
        for buffer in buffers:
            messages.extend((get_address(buffer), len(buffer), _is_in_arena(buffer)))
        flags, helper_count = write_kernels.write_sockets(
            self._batch_address,
            self._workspaces[0].address,
            writes,
            messages,
            table.queues,
            table.ranges,
            array("q", map(_is_in_arena, table.buffers)),
            int(1e9 * min(deadline_s, _MAX_DEADLINE_S)),
        )
        if flags:
            self._handle_flags(flags, writes, buffers)
        if len(self._helpers) < min(helper_count, self._max_helper_count):
            self._start_helper()

    def open_pipes(self) -> None:
        self._has_pipes = True
        for workspace in self._workspaces:
            workspace.open_pipe()

    def close(self) -> None:
        self._batch["is_closed"], self._batch["max_helper_count"], self._max_helper_count = 1, 0, 0
        for _ in self._helpers:
            native.libc.sem_post(ctypes.c_void_p(self._batch["start_semaphore"].ctypes.data))
        for helper in self._helpers:
            helper.join()
        for workspace in self._workspaces:
            workspace.close()

    def _handle_flags(self, flags: int, writes: "array[int]", buffers: Sequence[Buffer]) -> None:
        connections = list(map(self.connections.__getitem__, writes[HANDLE::WRITE_FIELD_COUNT]))
        if flags & IS_SPLICED:
            ends = writes[SPLICED_END::WRITE_FIELD_COUNT]
            streams = dict(compress(zip(map(attrgetter("state"), connections), ends, strict=True), ends))
            for block in _collect_blocks([*self._ranges.buffers, *buffers]):
                block.spliced_streams.update(streams)
        if flags & HAS_UNSENT_RECORDS:
            for connection, write_flags in zip(connections, writes[FLAGS::WRITE_FIELD_COUNT], strict=True):
                if write_flags & HAS_UNSENT_RECORDS:
                    connection.wait_for_writability()
        if flags & write_kernels.HAS_SPLICE_ERROR:
            for workspace in self._workspaces:
                workspace.report_splice_error()
        if flags & write_kernels.LACKS_PIPE and not self._has_pipes:
            self.open_pipes()

    def _start_helper(self) -> None:
        workspace = _Workspace()
        helper = threading.Thread(target=self._run_helper, args=(workspace,), name="writer", daemon=True)
        if self._has_pipes:
            workspace.open_pipe()
        try:
            helper.start()
        except RuntimeError as error:  # From a limit on threads or on address space.
            _logger.warning("writer_thread_unavailable", error=str(error))
            self._max_helper_count = len(self._helpers)
            workspace.close()
            return
        self._workspaces.append(workspace)
        self._helpers.append(helper)
        self._batch["max_helper_count"] = len(self._helpers)

    def _run_helper(self, workspace: _Workspace) -> None:
        try:
            write_kernels.run_helper(self._batch_address, workspace.address)
        except Exception:  # The event loop would wait for this write forever, whereas children repair a crash.
            _logger.exception("writer_thread_failed")
            flush_logs()
            os._exit(1)


def _is_in_arena(buffer: Buffer) -> bool:
    return type(buffer) is memoryview and type(buffer.obj) is Block


def _collect_blocks(buffers: Sequence[Buffer]) -> set[Block]:
    return {cast(Block, cast(memoryview, buffer).obj) for buffer in buffers if _is_in_arena(buffer)}
