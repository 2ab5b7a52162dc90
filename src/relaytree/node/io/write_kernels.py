"""The compiled writes of one poll, which the event loop's thread shares with helper threads if they are many.

A write without TLS passes large ranges of the receive arena by reference: `vmsplice` puts their pages into a pipe, and
`splice` passes them on. See journal/zero-copy-output.md and journal/compiled-forwarding.md.
"""

import errno
import os
import time
from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import WORDS, get_array_address, view_memory
from relaytree.node.core.buffers.send_queue import (
    ADDRESS,
    BUFFER_COUNT,
    BUFFER_INDEX,
    FIRST,
    HANDLE,
    NEXT,
    NOT_SENT,
    QUEUE,
    SENT_SIZE,
    SIZE,
    WRITE_FIELD_COUNT,
)
from relaytree.node.io import native
from relaytree.node.io.record_kernels import KEY_UPDATE_BYTES, MAX_RECORD_BYTES, get_traffic_key, seal_records
from relaytree.node.io.socket_state import get_socket_state

MIN_SPLICE_SIZE = 32 << 10  # A smaller range costs less as a copy than as two system calls.
SEAL_BUFFER_SIZE = 8 * MAX_RECORD_BYTES + KEY_UPDATE_BYTES
# A batch gets one more thread for each such duration, by these estimates. A shorter share would not repay a wake-up.
_DURATION_PER_THREAD_NS = 1_500_000
_WRITE_DURATION_NS, _PLAIN_BYTES_PER_NS, _SEALED_BYTES_PER_NS = 5000, 8, 1
_MAX_VECTOR_COUNT = 1024  # IOV_MAX
_CLOCK_MONOTONIC = time.CLOCK_MONOTONIC
# From a sandbox that filters the calls.
_REFUSAL_ERRORS = errno.ENOSYS, errno.EPERM, errno.EACCES, errno.EINVAL

# The flags of a finished write.
IS_SPLICED, HAS_UNSENT_RECORDS, HAS_SPLICE_ERROR, LACKS_PIPE = 1, 2, 4, 8
# They replace two fields of each write. The first is the connection's sent size if the write has spliced, or else 0.
SPLICED_END, FLAGS = QUEUE, BUFFER_COUNT
WRITE = np.dtype([(name, np.int64) for name in ("state_address", "start", "end", "size", "sent_size", "flags")])
# Of one thread. It splices only while `pipe_writer` is not negative, and leaves the pipe empty.
WORKSPACE = np.dtype(
    [
        *((name, np.int64) for name in ("pipe_reader", "pipe_writer", "null_descriptor", "splice_errno")),
        ("time", np.int64, (2,)),  # struct timespec
        ("records", np.uint8, (SEAL_BUFFER_SIZE,)),
    ],
    align=True,
)
# Shared by the threads. `mutex` protects `next_index`, `write_count` and `unfinished_count`. The other fields change
# only while no write is unfinished.
BATCH = np.dtype(
    [
        *((name, np.int64, (8,)) for name in ("mutex", "start_semaphore", "end_semaphore")),
        *((name, np.int64) for name in ("next_index", "write_count", "unfinished_count", "deadline_ns")),
        *((name, np.int64) for name in ("writes_address", "vectors_address", "flags_address", "vector_count")),
        *((name, np.int64) for name in ("max_helper_count", "is_closed")),
    ]
)


@compile_function
def _count_bytes(vectors: Any) -> int:
    size = 0
    for index in range(len(vectors)):
        size += vectors[index, 1]
    return size


@compile_function
def _remove_bytes(vectors: Any, size: int) -> Any:
    index = 0
    while index < len(vectors) and vectors[index, 1] <= size:
        size -= vectors[index, 1]
        index += 1
    if size:
        vectors[index, 0] += size
        vectors[index, 1] -= size
    return vectors[index:]


@compile_function
def _copy_vectors(descriptor: int, vectors: Any) -> int:
    """Return the bytes that the socket has accepted. An error is not reported, because the next read repeats it."""
    sent_size = 0
    for start in range(0, len(vectors), _MAX_VECTOR_COUNT):
        part = vectors[start : start + _MAX_VECTOR_COUNT]
        size = max(0, native.writev(descriptor, part.ctypes.data, len(part)))
        sent_size += size
        if size < _count_bytes(part):
            break
    return sent_size


@compile_function
def _stop_splicing(workspace: Any) -> None:
    workspace.splice_errno, workspace.pipe_writer = native.errno_location()[0], -1


@compile_function
def _splice_vectors(workspace: Any, descriptor: int, vectors: Any) -> int:
    """Like `_copy_vectors`."""
    sent_size = 0
    while len(vectors):
        count = min(len(vectors), _MAX_VECTOR_COUNT)
        piped_size = native.vmsplice(workspace.pipe_writer, vectors.ctypes.data, count, os.SPLICE_F_NONBLOCK)
        if piped_size < 0:
            _stop_splicing(workspace)
            return sent_size + _copy_vectors(descriptor, vectors)
        size = native.splice(workspace.pipe_reader, 0, descriptor, 0, piped_size, 0)
        if size < 0 and native.errno_location()[0] in _REFUSAL_ERRORS:
            _stop_splicing(workspace)
            return sent_size + _copy_vectors(descriptor, vectors)
        sent_size += max(0, size)
        unsent_size = piped_size - max(0, size)
        if unsent_size:
            if native.splice(workspace.pipe_reader, 0, workspace.null_descriptor, 0, unsent_size, 0) != unsent_size:
                _stop_splicing(workspace)
            break
        vectors = _remove_bytes(vectors, size)
    return sent_size


@compile_function
def _send_plaintext(workspace: Any, descriptor: int, write: Any, vectors: Any, is_in_arena: Any) -> None:
    copy_start = start = 0
    if write.size >= MIN_SPLICE_SIZE and workspace.pipe_writer < 0:
        write.flags |= LACKS_PIPE
    while write.size >= MIN_SPLICE_SIZE and workspace.pipe_writer >= 0 and start < len(vectors):
        end = start
        while end < len(vectors) and is_in_arena[end]:
            end += 1
        size = _count_bytes(vectors[start:end])
        if size >= MIN_SPLICE_SIZE:
            copied_size = _copy_vectors(descriptor, vectors[copy_start:start])
            write.sent_size += copied_size
            if copied_size < _count_bytes(vectors[copy_start:start]):
                return
            spliced_size = _splice_vectors(workspace, descriptor, vectors[start:end])
            write.sent_size += spliced_size
            write.flags |= IS_SPLICED | (HAS_SPLICE_ERROR if workspace.pipe_writer < 0 else 0)
            if spliced_size < size:
                return
            copy_start = end
        start = end + 1
    write.sent_size += _copy_vectors(descriptor, vectors[copy_start:])


@compile_function
def _send_records(state: Any, address: int, size: int) -> None:
    """Keep what the socket does not accept. `size` is at most `SEAL_BUFFER_SIZE`."""
    sent_size = max(0, native.send(state.descriptor, address, size, 0))
    state.unsent_size = size - sent_size
    native.memmove(state.unsent_address, address + sent_size, state.unsent_size)


@compile_function
def _send_ciphertext(workspace: Any, state: Any, write: Any, vectors: Any) -> None:
    """Plaintext counts as sent once it is sealed."""
    if state.unsent_size:
        _send_records(state, state.unsent_address, state.unsent_size)
    key = get_traffic_key(state.sending_key_address)
    while write.sent_size < write.size and not state.unsent_size:
        size, records_size, index = seal_records(key, vectors, write.size - write.sent_size, workspace.records)
        _send_records(state, get_array_address(workspace.records), records_size)
        write.sent_size += size
        vectors = vectors[index:]
    if state.unsent_size:
        write.flags |= HAS_UNSENT_RECORDS


@compile_function
def _run_write(batch: Any, workspace: Any, index: int) -> None:
    write = view_memory(batch.writes_address, batch.write_count, WRITE)[index]
    native.clock_gettime(_CLOCK_MONOTONIC, workspace.time.ctypes.data)
    if workspace.time[0] * 1_000_000_000 + workspace.time[1] > batch.deadline_ns:
        write.sent_size = NOT_SENT
        return
    state = get_socket_state(write.state_address)
    vectors = view_memory(batch.vectors_address, (batch.vector_count, 2), np.int64)[write.start : write.end]
    if state.sending_key_address:
        _send_ciphertext(workspace, state, write, vectors)
    else:
        is_in_arena = view_memory(batch.flags_address, batch.vector_count, np.bool_)
        _send_plaintext(workspace, state.descriptor, write, vectors, is_in_arena[write.start : write.end])
    state.sent_size += write.sent_size


@compile_function
def _take_writes(batch: Any, workspace: Any) -> bool:
    """Run the writes that no thread has taken. Return whether this thread has finished the batch's last one."""
    mutex, is_last = batch.mutex.ctypes.data, False
    native.pthread_mutex_lock(mutex)
    while batch.next_index < batch.write_count:
        index = batch.next_index
        batch.next_index += 1
        native.pthread_mutex_unlock(mutex)
        _run_write(batch, workspace, index)
        native.pthread_mutex_lock(mutex)
        batch.unfinished_count -= 1
        is_last = batch.unfinished_count == 0
    native.pthread_mutex_unlock(mutex)
    return is_last


@compile_function
def _wait_for_semaphore(semaphore: Any) -> None:
    while native.sem_wait(semaphore.ctypes.data):  # A signal has interrupted the wait.
        pass


@compile_kernel("void(int64, int64)")
def run_helper(batch_address: int, workspace_address: int) -> None:
    """Take part in each batch until `is_closed` is set. A helper that wakes late delays nothing."""
    batch = view_memory(batch_address, 1, BATCH)[0]
    while not batch.is_closed:
        _wait_for_semaphore(batch.start_semaphore)
        if _take_writes(batch, view_memory(workspace_address, 1, WORKSPACE)[0]):
            native.sem_post(batch.end_semaphore.ctypes.data)


@compile_function
def _run_batch(batch: Any, workspace: Any, writes: Any, vectors: Any, is_in_arena: Any, helper_count: int) -> None:
    """The caller's references keep the arrays allocated while the helpers use their addresses."""
    batch.writes_address, batch.vectors_address = writes.ctypes.data, vectors.ctypes.data
    batch.flags_address, batch.vector_count = is_in_arena.ctypes.data, len(vectors)
    native.pthread_mutex_lock(batch.mutex.ctypes.data)
    batch.next_index, batch.write_count, batch.unfinished_count = 0, len(writes), len(writes)
    native.pthread_mutex_unlock(batch.mutex.ctypes.data)
    for _ in range(helper_count):
        native.sem_post(batch.start_semaphore.ctypes.data)
    if not _take_writes(batch, workspace):
        _wait_for_semaphore(batch.end_semaphore)


@compile_kernel(f"UniTuple(int64, 2)(int64, int64, {WORDS}, {WORDS}, {WORDS}, {WORDS}, {WORDS}, int64)")
def write_sockets(
    batch_address: int,
    workspace_address: int,
    requests: Any,
    messages: Any,
    queues: Any,
    ranges: Any,
    are_buffers_in_arena: Any,
    deadline_ns: int,
) -> tuple[int, int]:
    """Write to each socket its messages, and then the staged ranges of its queue. Start no write after `deadline_ns`.

    `requests` has the rows of `send_queue`, whose handles are addresses of a `SocketState`. `queues` and `ranges` are
    the arrays of a `RangeTable`. `messages` has triples of an address, a size, and whether that is in the arena.
    Set `SENT_SIZE`, `SPLICED_END` and `FLAGS` of each request. Return the union of the flags, and the number of helper
    threads that the batch could have used.
    """
    vector_count = len(messages) // 3 + ranges[0]
    writes, vectors = np.empty(len(requests) // WRITE_FIELD_COUNT, WRITE), np.empty((vector_count, 2), np.int64)
    is_in_arena, end, message, duration_ns = np.empty(vector_count, np.bool_), 0, 0, 0
    for index in range(len(writes)):
        write, request = writes[index], index * WRITE_FIELD_COUNT
        write.state_address, write.start, write.sent_size, write.flags = requests[request + HANDLE], end, 0, 0
        for _ in range(requests[request + BUFFER_COUNT]):
            vectors[end, 0], vectors[end, 1] = messages[message], messages[message + 1]
            is_in_arena[end], message, end = messages[message + 2], message + 3, end + 1
        row = queues[requests[request + QUEUE] + FIRST]
        while row:
            vectors[end, 0], vectors[end, 1] = ranges[row + ADDRESS], ranges[row + SIZE]
            is_in_arena[end], row, end = are_buffers_in_arena[ranges[row + BUFFER_INDEX]], ranges[row + NEXT], end + 1
        write.end, write.size = end, _count_bytes(vectors[write.start : end])
        is_sealed = get_socket_state(write.state_address).sending_key_address
        duration_ns += _WRITE_DURATION_NS + write.size // (_SEALED_BYTES_PER_NS if is_sealed else _PLAIN_BYTES_PER_NS)
    batch = view_memory(batch_address, 1, BATCH)[0]
    batch.deadline_ns = deadline_ns
    helper_count = min(duration_ns // _DURATION_PER_THREAD_NS, len(writes) - 1)
    workspace = view_memory(workspace_address, 1, WORKSPACE)[0]
    _run_batch(batch, workspace, writes, vectors, is_in_arena, min(helper_count, batch.max_helper_count))
    flags = 0
    for index in range(len(writes)):
        write, request = writes[index], index * WRITE_FIELD_COUNT
        requests[request + SENT_SIZE], requests[request + FLAGS] = write.sent_size, write.flags
        requests[request + SPLICED_END] = (
            get_socket_state(write.state_address).sent_size if write.flags & IS_SPLICED else 0
        )
        flags |= write.flags
    return flags, helper_count
