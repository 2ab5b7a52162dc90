"""The C functions with which the compiled code of simulated nodes reaches virtual sockets and the virtual clock."""

import errno
import itertools
import os
import traceback
from collections.abc import Callable
from typing import Any

from cffi import FFI

from relaytree.node.io.native import EPOLL_DESCRIPTOR_INDEX, EPOLL_EVENT_LENGTH, bind_function
from relaytree.testbed.virtual_time.scheduler import Scheduler

_ffi = FFI()
_callbacks: list[Any] = []  # They own the machine code.


def bind_system_calls(scheduler: Scheduler) -> None:
    """Call this before a kernel is imported."""
    error_number, exit_interpreter = _ffi.new("int *"), os._exit

    def call_socket(method: Callable[[Any], int], argument: object) -> int:
        try:
            return method(argument)
        except OSError as error:
            error_number[0] = error.errno or errno.EAGAIN  # A `BlockingIOError` of a virtual socket has none.
            return -1

    def receive_bytes(descriptor: int, address: Any, size: int, _flags: int) -> int:
        return call_socket(scheduler.files[descriptor].recv_into, _ffi.buffer(address, size))

    def write_vectors(descriptor: int, vectors: Any, count: int) -> int:
        fields = _ffi.unpack(vectors, 2 * count)
        buffers = [
            _ffi.buffer(_ffi.cast("char *", fields[index]), fields[index + 1]) for index in range(0, 2 * count, 2)
        ]
        return call_socket(scheduler.files[descriptor].sendmsg, buffers)

    def list_events(descriptor: int, fields: Any, max_count: int, _timeout_ms: int) -> int:
        events = scheduler.files[descriptor].poll(0)[:max_count]
        for start, event in zip(itertools.count(step=EPOLL_EVENT_LENGTH), events):
            fields[start + EPOLL_DESCRIPTOR_INDEX], fields[start] = event
        return len(events)

    def read_clock(_clock: int, time_fields: Any) -> int:
        time_fields[0], time_fields[1] = divmod(int(1e9 * scheduler.get_monotonic_time_s()), 10**9)
        return 0

    def stop_run(*exception_info: Any) -> None:  # An exception cannot pass through compiled code.
        traceback.print_exception(*exception_info)
        exit_interpreter(1)

    functions: list[tuple[str, str, Callable[..., object]]] = [
        ("recv", "ssize_t(int, char *, size_t, int)", receive_bytes),
        ("writev", "ssize_t(int, intptr_t *, int)", write_vectors),
        ("epoll_wait", "int(int, int32_t *, int, int)", list_events),
        ("clock_gettime", "int(int, int64_t *)", read_clock),
        ("__errno_location", "int *(void)", lambda: error_number),
    ]
    for name, signature, function in functions:
        _callbacks.append(_ffi.callback(signature, function, onerror=stop_run))
        bind_function(name, int(_ffi.cast("intptr_t", _callbacks[-1])))
