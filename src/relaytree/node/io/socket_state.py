"""What the compiled reads and writes know about one connection."""

from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function
from relaytree.jit.memory import SharedRecord, define_fields, view_memory


@define_fields
class SocketState(SharedRecord):
    """The sizes of the output count from the end of the handshake."""

    descriptor: int
    link_address: int  # Of the `ReceiveState` of a link from a parent, or else 0.
    sent_size: int
    consumed_size: int  # The peer's process has read these bytes. An acknowledgement by TCP does not imply that.
    # These are 0 without TLS.
    sending_key_address: int
    receiving_key_address: int
    unsent_address: int  # Of the records that the socket has not accepted yet.
    unsent_size: int
    incomplete_address: int  # Of the start of a record that the next read continues.
    incomplete_size: int


_SOCKET_STATE = np.dtype(SocketState)


@compile_function
def get_socket_state(address: int) -> Any:
    return view_memory(address, 1, _SOCKET_STATE)[0]
