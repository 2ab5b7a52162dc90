"""What the compiled reads and writes know about one connection."""

import ctypes
from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function
from relaytree.node.io import native


class SocketState(ctypes.Structure):
    """The sizes of the output count from the end of the handshake. Addresses are 0 without TLS."""

    __hash__ = object.__hash__
    _fields_ = tuple(
        (name, ctypes.c_int64)
        for name in (
            "descriptor",
            "sent_size",
            "consumed_size",  # The peer's process has read these bytes. An acknowledgement by TCP does not imply that.
            "sending_key_address",
            "receiving_key_address",
            "unsent_address",  # Of the records that the socket has not accepted yet.
            "unsent_size",
            "incomplete_address",  # Of the start of a record that the next read continues.
            "incomplete_size",
        )
    )


_SOCKET_STATE = np.dtype(SocketState)


@compile_function
def get_socket_state(address: int) -> Any:
    return native.view_memory(address, 1, _SOCKET_STATE)[0]
