"""Sending frames without a copy: `vmsplice` puts references to their pages into a pipe, and `splice` passes them on.

The socket, and on loopback the receiver's socket, then refers to the receive arena. See journal/zero-copy-output.md.
"""

import ctypes
import errno
import fcntl
import os
import socket
from array import array
from collections.abc import Sequence
from itertools import groupby
from typing import cast

import structlog

from relaytree.node.interface import Buffer
from relaytree.node.io.receive_arena import Block, StreamProgress

# A smaller write costs less as a copy than as two system calls.
MIN_SPLICE_SIZE = 128 << 10
PIPE_SIZE = 1 << 20
# From a sandbox that filters the calls, or from a limit on pipes or descriptors.
_REFUSAL_ERRORS = {errno.ENOSYS, errno.EPERM, errno.EACCES, errno.EINVAL, errno.ENOENT, errno.EMFILE, errno.ENFILE}

_vmsplice = ctypes.CDLL(None, use_errno=True).vmsplice
_vmsplice.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_uint
_vmsplice.restype = ctypes.c_ssize_t
_logger = structlog.get_logger()


class Splicer:
    """Serves all connections of a node through one pipe, which is empty between calls."""

    def __init__(self) -> None:
        self.is_available = True  # False once the system has refused a call. Connections then copy.
        self._descriptors: list[int] = []  # Opened at the first use, because all pipes of a user share a size limit.

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.pop())

    def send_buffers(self, tcp_socket: socket.socket, progress: StreamProgress, buffers: Sequence[Buffer]) -> None:
        """Write without blocking, and add the accepted bytes to `progress`. Raises `OSError`."""
        copied_buffers: list[Buffer] = []
        for is_in_arena, group in groupby(buffers, _is_in_arena):
            views = list(group)
            size = sum(map(len, views))
            if not is_in_arena or size < MIN_SPLICE_SIZE:
                copied_buffers += views
                continue
            if not _copy_buffers(tcp_socket, progress, copied_buffers):
                return
            copied_buffers, end_size = [], progress.sent_size + size
            try:
                self._splice_views(tcp_socket.fileno(), progress, cast(list[memoryview], views), end_size)
            except OSError as error:
                if error.errno in _REFUSAL_ERRORS:
                    _logger.warning("splice_unavailable", error=str(error))
                    self.is_available = False
                raise
            if progress.sent_size < end_size:
                return
        _copy_buffers(tcp_socket, progress, copied_buffers)

    def _splice_views(self, descriptor: int, progress: StreamProgress, views: list[memoryview], end_size: int) -> None:
        if not self._descriptors:
            self._open_pipe()
        read_descriptor, write_descriptor, null_descriptor = self._descriptors
        vectors = array("L")  # struct iovec
        for view in views:
            cast(Block, view.obj).spliced_streams[progress] = end_size
            vectors.append(ctypes.addressof(ctypes.c_char.from_buffer(view)))
            vectors.append(len(view))
        while True:
            size = _vmsplice(write_descriptor, vectors.buffer_info()[0], len(vectors) // 2, os.SPLICE_F_NONBLOCK)
            if size < 0:
                raise OSError(ctypes.get_errno(), f"vmsplice: {os.strerror(ctypes.get_errno())}")
            sent_size = 0
            try:
                sent_size = os.splice(read_descriptor, descriptor, size)
            finally:
                progress.sent_size += sent_size
                unsent_size = size - sent_size
                while unsent_size:
                    unsent_size -= os.splice(read_descriptor, null_descriptor, unsent_size)
            if sent_size < size or progress.sent_size == end_size:
                return
            index = 0
            while size >= vectors[index + 1]:
                size -= vectors[index + 1]
                index += 2
            del vectors[:index]
            vectors[0] += size
            vectors[1] -= size

    def _open_pipe(self) -> None:
        try:
            self._descriptors += os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
            self._descriptors.append(os.open(os.devnull, os.O_WRONLY))
            fcntl.fcntl(self._descriptors[0], fcntl.F_SETPIPE_SZ, PIPE_SIZE)
        except OSError:
            self.close()
            raise


def _is_in_arena(buffer: Buffer) -> bool:
    return type(buffer) is memoryview and type(buffer.obj) is Block


def _copy_buffers(tcp_socket: socket.socket, progress: StreamProgress, buffers: list[Buffer]) -> bool:
    """Return whether the socket accepted all of `buffers`."""
    size = tcp_socket.sendmsg(buffers) if buffers else 0
    progress.sent_size += size
    return size == sum(map(len, buffers))
