"""The calls of the system's libsrt that a listener requires. See journal/srt-library.md."""

import contextlib
import ctypes
import enum
import functools
import socket
from collections.abc import Callable
from typing import Any

MAX_MESSAGE_SIZE = 1500

# Version 1.5 is one ABI. Debian builds it with two TLS libraries.
_LIBRARY_NAMES = "libsrt.so.1.5", "libsrt-gnutls.so.1.5", "libsrt-openssl.so.1.5"
_EPOLL_IN, _EPOLL_ERROR, _EPOLL_ENABLE_EMPTY = 1, 8, 1
_NO_DATA_ERROR = 6002  # SRT_EASYNCRCV
_HTTP_REJECTION_BASE = 1000  # SRT's access control guidelines add this to an HTTP status.
_STATISTICS_SIZE, _DROP_COUNT_OFFSET = 4096, 68  # `SRT_TRACEBSTATS` grows with each version. Its `pktRcvDropTotal`.
_MAX_STREAM_ID_SIZE = 512
_ADDRESS_SIZE = 28
_BACKLOG = 8
# A connection holds its rate times the caller's latency: at most 27 s of 25 Mbit/s. Packets are allocated on demand.
_MAX_BUFFERED_COUNT = 65_536
_MAX_EVENT_COUNT = 4096
_ListenCallback = ctypes.CFUNCTYPE(
    ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p
)


class Option(enum.IntEnum):
    IS_RECEIVE_BLOCKING = 2
    FLOW_WINDOW_PACKET_COUNT = 4
    RECEIVE_BUFFER_BYTES = 6
    UNREAD_PACKET_COUNT = 20
    PASSPHRASE = 26
    STREAM_ID = 46
    IS_IPV6_ONLY = 54


# Runs in a thread of libsrt with a caller's socket, `sockaddr` and stream ID. Returns an HTTP status to reject it.
CheckCaller = Callable[[int, bytes, bytes], int | None]


class Library:
    """No method blocks. Sockets are libsrt's own integers."""

    def __init__(self, library: ctypes.CDLL) -> None:
        self._library = library
        library.srt_getlasterror_str.restype = ctypes.c_char_p
        library.srt_recvmsg.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_int
        library.srt_epoll_uwait.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.c_int64
        library.srt_setloglevel(0)  # Its log is not JSON, and can quote a stream ID.
        self._check_result(library.srt_startup())
        self._epoll = self._check_result(library.srt_epoll_create())
        library.srt_epoll_set(self._epoll, _EPOLL_ENABLE_EMPTY)
        self._events = (ctypes.c_int * (2 * _MAX_EVENT_COUNT))()
        self._checks: dict[int, CheckCaller] = {}  # By listener.
        self._callback = _ListenCallback(self._check_caller)  # It is never freed, because a thread may be in it.

    def open_listener(self, udp_socket: socket.socket, check_caller: CheckCaller) -> int:
        """The listener owns `udp_socket`, and closes it about a second after its own end."""
        library = self._library
        with udp_socket, contextlib.ExitStack() as stack:
            listener = self._check_result(library.srt_create_socket())
            stack.callback(self.close_socket, listener)
            self.set_option(listener, Option.IS_RECEIVE_BLOCKING, bytes(ctypes.c_int(False)))
            self.set_option(listener, Option.FLOW_WINDOW_PACKET_COUNT, bytes(ctypes.c_int(_MAX_BUFFERED_COUNT)))
            self.set_option(
                listener, Option.RECEIVE_BUFFER_BYTES, bytes(ctypes.c_int(_MAX_BUFFERED_COUNT * MAX_MESSAGE_SIZE))
            )
            if udp_socket.family == socket.AF_INET6:
                self.set_option(listener, Option.IS_IPV6_ONLY, bytes(ctypes.c_int(True)))
            self._check_result(library.srt_bind_acquire(listener, udp_socket.fileno()))
            udp_socket.detach()
            self._checks[listener] = check_caller
            self._check_result(library.srt_listen_callback(listener, self._callback, ctypes.c_void_p(listener)))
            self._check_result(library.srt_listen(listener, _BACKLOG))
            self._watch_socket(listener)
            stack.pop_all()
        return listener

    def accept_caller(self, listener: int) -> tuple[int, bytes, bytes] | None:
        """Return the connection, its `sockaddr` and its stream ID."""
        address, size = ctypes.create_string_buffer(_ADDRESS_SIZE), ctypes.c_int(_ADDRESS_SIZE)
        if (connection := self._library.srt_accept(listener, address, ctypes.byref(size))) < 0:
            return None
        stream_id, size = ctypes.create_string_buffer(_MAX_STREAM_ID_SIZE + 1), ctypes.c_int(_MAX_STREAM_ID_SIZE + 1)
        try:
            self._check_result(
                self._library.srt_getsockflag(connection, Option.STREAM_ID, stream_id, ctypes.byref(size))
            )
            self._watch_socket(connection)
        except OSError:  # The connection has already ended.
            self.close_socket(connection)
            return None
        return connection, address.raw, stream_id.value

    def find_ready_sockets(self) -> set[int]:
        count = self._library.srt_epoll_uwait(self._epoll, self._events, _MAX_EVENT_COUNT, 0)
        return set(self._events[: 2 * max(count, 0) : 2])

    def read_messages(self, connection: int, address: int, max_size: int) -> tuple[int, bool]:
        """Fill the memory at `address`. Return the size, and whether the connection has ended."""
        receive_message, size = self._library.srt_recvmsg, 0
        while size + MAX_MESSAGE_SIZE <= max_size:
            if (message_size := receive_message(connection, address + size, MAX_MESSAGE_SIZE)) <= 0:
                return size, not message_size or self._library.srt_getlasterror(None) != _NO_DATA_ERROR
            size += message_size
        return size, False

    def has_unread_messages(self, connection: int) -> bool:
        """After the end of a connection, libsrt still releases each of its messages when the latency has passed."""
        count, size = ctypes.c_int(), ctypes.c_int(ctypes.sizeof(ctypes.c_int))
        self._library.srt_getsockflag(connection, Option.UNREAD_PACKET_COUNT, ctypes.byref(count), ctypes.byref(size))
        return count.value > 0

    def read_drop_count(self, connection: int) -> int:
        """Return the packets that no retransmission has recovered in time, or 0 if the connection has ended."""
        statistics = ctypes.create_string_buffer(_STATISTICS_SIZE)
        self._library.srt_bstats(connection, statistics, False)
        return ctypes.c_int.from_buffer(statistics, _DROP_COUNT_OFFSET).value

    def set_option(self, srt_socket: int, option: Option, value: bytes) -> None:
        self._check_result(self._library.srt_setsockflag(srt_socket, option, value, len(value)))

    def close_socket(self, srt_socket: int) -> None:
        self._checks.pop(srt_socket, None)
        self._library.srt_epoll_remove_usock(self._epoll, srt_socket)
        self._library.srt_close(srt_socket)

    def _watch_socket(self, srt_socket: int) -> None:
        events = ctypes.c_int(_EPOLL_IN | _EPOLL_ERROR)
        self._check_result(self._library.srt_epoll_add_usock(self._epoll, srt_socket, ctypes.byref(events)))

    def _check_caller(
        self, listener: int, connection: int, _version: int, address: int, stream_id: bytes | None
    ) -> int:
        """The result of a callback that raises an exception is undefined, and could accept the caller."""
        status: int | None = 500
        with contextlib.suppress(Exception):
            status = self._checks[listener](connection, ctypes.string_at(address, _ADDRESS_SIZE), stream_id or b"")
        if status is None:
            return 0
        self._library.srt_setrejectreason(connection, _HTTP_REJECTION_BASE + status)
        return -1

    def _check_result(self, result: Any) -> int:
        if result < 0:
            raise OSError(f"libsrt: {self._library.srt_getlasterror_str().decode()}")
        return int(result)


@functools.cache
def load_library() -> Library:
    for name in _LIBRARY_NAMES:
        try:
            library = ctypes.CDLL(name)
        except OSError:
            continue
        return Library(library)
    raise OSError("SRT requires the shared library libsrt 1.5; on Debian, install libsrt1.5-openssl")
