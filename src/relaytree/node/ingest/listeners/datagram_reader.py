"""Reads the UDP sockets of all channels in one compiled call, with one `recvmmsg` for each.

A socket is *locked* to one sender, which is an address and a port. Another one is accepted only after
`SENDER_TIMEOUT_S` of silence, and starts a new *session*. So does a new synchronization source of RTP.
"""

import ctypes
import socket
from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import view_memory
from relaytree.node.ingest.channel_input import TAKEOVER_TIMEOUT_S
from relaytree.node.ingest.listeners import datagram_order, picture_buffer
from relaytree.node.ingest.listeners.datagram_order import NO_SEQUENCE
from relaytree.node.ingest.listeners.picture_buffer import MAX_POLL_BYTES, SYNC_BYTE, allocate_pages
from relaytree.node.ingest.listeners.udp_sockets import SO_MEMINFO
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE
from relaytree.node.io import native

SENDER_TIMEOUT_S = TAKEOVER_TIMEOUT_S
UNLOCKED = 0  # In an event, instead of the number of a session.

_BATCH_COUNT = 32
# For one socket in one poll, so that a flood leaves time for the others.
_MAX_BATCH_COUNT, _MAX_REJECTED_COUNT = 32, 128
_SLOT_SIZE = 65_536 + 1344  # Any datagram fits. A power of two would put all slots in the same cache sets.
_MIN_FREE_BYTES = 65_536  # For the largest datagram, or for those that arrive between the measurement and the read.
_NAME_SIZE = 32  # At least that of a `sockaddr_in6`.
_RTP_HEADER_SIZE = 12
# The 64-bit words of `struct mmsghdr`.
_NAME, _NAME_LENGTH, _VECTORS, _VECTOR_COUNT, _LENGTH = 0, 1, 2, 3, 7
_HEADER_WORD_COUNT = 8
_READ_FLAGS, _SOL_SOCKET = int(socket.MSG_DONTWAIT), int(socket.SOL_SOCKET)


class SocketInput(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_int64) for name in ("descriptor", "is_rtp", "order_address", "buffer_address")),
        *((name, ctypes.c_int64) for name in ("session", "is_locked", "synchronization_source", "rejected_count")),
        ("was_buffer_full", ctypes.c_int64),  # The owner clears it.
        ("arrival_time_s", ctypes.c_double),
        # Of the latest poll that has emptied the socket, and the same before the present poll.
        *((name, ctypes.c_double) for name in ("drained_time_s", "previous_drained_time_s")),
        ("sender", ctypes.c_int64 * 3),  # Its `sockaddr`.
    )


_SOCKET_INPUT = np.dtype(SocketInput)


@compile_function
def _find_rtp_payload(datagram: Any) -> Any:
    """Return the payload (RFC 3550, 5.1), or nothing unless it is MPEG-TS (RFC 2250, 2)."""
    if len(datagram) < _RTP_HEADER_SIZE + PACKET_SIZE or datagram[0] >> 6 != 2:
        return datagram[:0]
    start = _RTP_HEADER_SIZE + 4 * (datagram[0] & 0x0F)
    if datagram[0] & 0x10:
        start += 4 + 4 * read_integer(datagram, start + 2, 2)
    end = len(datagram) - (datagram[-1] if datagram[0] & 0x20 else 0)
    return datagram[start:end] if start + PACKET_SIZE <= end and datagram[start] == SYNC_BYTE else datagram[:0]


@compile_function
def _has_packets(datagram: Any) -> bool:
    """Return whether sync bytes recur throughout `datagram`. It need not start with one."""
    for stride in (PACKET_SIZE, 192, 204):
        for offset in range(min(stride, len(datagram) - PACKET_SIZE + 1)):
            while offset < len(datagram) and datagram[offset] == SYNC_BYTE:
                offset += stride
            if offset >= len(datagram):
                return True
    return False


@compile_function
def _receive_datagram(state: Any, order: Any, buffer: Any, datagram: Any, name: Any, now_s: float) -> bool:
    """Return whether the datagram belongs to the channel."""
    payload = _find_rtp_payload(datagram) if state.is_rtp else datagram
    is_sender = name[0] == state.sender[0] and name[1] == state.sender[1] and name[2] == state.sender[2]
    if not len(payload) or (state.is_locked and not is_sender):
        return False
    if not is_sender and not state.is_rtp and (len(_find_rtp_payload(datagram)) or not _has_packets(datagram)):
        return False
    sequence = read_integer(datagram, 2, 2) if state.is_rtp else NO_SEQUENCE
    synchronization_source = read_integer(datagram, 8, 4) if state.is_rtp else 0
    if not is_sender or synchronization_source != state.synchronization_source:
        state.session, state.synchronization_source = state.session + 1, synchronization_source
        state.sender[0], state.sender[1], state.sender[2] = name[0], name[1], name[2]
        buffer.size = buffer.polled_size = 0
        datagram_order.reset_order(order, sequence, now_s)
    state.is_locked, state.arrival_time_s = True, now_s
    datagram_order.receive_payload(order, buffer, payload, sequence, now_s)
    return True


@compile_function
def _measure_buffer(descriptor: int) -> tuple[bool, bool]:
    """Return whether the socket's buffer is empty, and whether it may lack the space for a datagram."""
    words = np.full(3, 8, np.uint32)  # SK_MEMINFO_RMEM_ALLOC, SK_MEMINFO_RCVBUF, and the size of those two.
    native.getsockopt(descriptor, _SOL_SOCKET, SO_MEMINFO, words.ctypes.data, words[2:].ctypes.data)
    return bool(words[0] == 0), bool(words[0] and words[0] + _MIN_FREE_BYTES > words[1])


measure_buffer = compile_kernel("UniTuple(boolean, 2)(int64)")(_measure_buffer)


@compile_kernel("int64(int64[::1], int64[:, ::1], int64[:, ::1], uint8[:, ::1], float64, int64[:, ::1])")
def _read_sockets(addresses: Any, headers: Any, names: Any, slots: Any, now_s: float, events: Any) -> int:
    event_count = 0
    for index in range(len(addresses)):
        state = view_memory(addresses[index], 1, _SOCKET_INPUT)[0]
        order, buffer = datagram_order.get_order(state.order_address), picture_buffer.get_buffer(state.buffer_address)
        max_rejected_count = state.rejected_count + _MAX_REJECTED_COUNT
        state.previous_drained_time_s = state.drained_time_s
        for _ in range(_MAX_BATCH_COUNT):
            is_empty, is_full = _measure_buffer(state.descriptor)  # Before the read, which frees space.
            state.was_buffer_full |= is_full
            count = (
                0 if is_empty else native.recvmmsg(state.descriptor, headers.ctypes.data, _BATCH_COUNT, _READ_FLAGS, 0)
            )
            for slot in range(count):
                datagram = slots[slot, : headers[slot, _LENGTH]]
                state.rejected_count += not _receive_datagram(state, order, buffer, datagram, names[slot], now_s)
                headers[slot, _NAME_LENGTH], names[slot, 2] = _NAME_SIZE, 0  # An IPv4 address is shorter.
            if count < _BATCH_COUNT:
                state.drained_time_s = now_s
            if count < _BATCH_COUNT or buffer.size >= MAX_POLL_BYTES or state.rejected_count > max_rejected_count:
                break
        datagram_order.skip_expired_gaps(order, buffer, now_s)
        size = picture_buffer.select_chunk(buffer, now_s)
        is_expired = state.is_locked and not size and now_s > state.arrival_time_s + SENDER_TIMEOUT_S
        if size or is_expired:
            state.is_locked = not is_expired
            events[event_count, 0], events[event_count, 1] = index, size
            events[event_count, 2] = UNLOCKED if is_expired else state.session
            event_count += 1
    return event_count


class DatagramReader:
    def __init__(self, inputs: list[SocketInput]) -> None:
        self._inputs = inputs  # They must outlive their addresses.
        self._addresses = np.array([ctypes.addressof(state) for state in inputs], np.int64)
        self._events = np.zeros((len(inputs), 3), np.int64)
        self._slots = allocate_pages(_BATCH_COUNT * _SLOT_SIZE).reshape(_BATCH_COUNT, _SLOT_SIZE)
        self._names = np.zeros((_BATCH_COUNT, _NAME_SIZE // 8), np.int64)
        self._vectors = np.array([(slot.ctypes.data, len(slot)) for slot in self._slots], np.int64)
        self._headers = headers = np.zeros((_BATCH_COUNT, _HEADER_WORD_COUNT), np.int64)
        headers[:, _NAME], headers[:, _NAME_LENGTH] = [name.ctypes.data for name in self._names], _NAME_SIZE
        headers[:, _VECTORS], headers[:, _VECTOR_COUNT] = [vector.ctypes.data for vector in self._vectors], 1

    def read_sockets(self, now_s: float) -> list[list[int]]:
        """Return the index, the chunk's size and the session of each input that has a chunk or is newly `UNLOCKED`."""
        count = _read_sockets(self._addresses, self._headers, self._names, self._slots, now_s, self._events)
        events: list[list[int]] = self._events[:count].tolist()
        return events
