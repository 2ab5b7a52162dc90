"""Integers in network byte order, for compiled code."""

from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function


@compile_function
def read_integer(data: Any, offset: int, size: int) -> Any:
    """One of 8 bytes is signed."""
    value = np.int64(0)
    for index in range(offset, offset + size):
        value = value << 8 | data[index]
    return value
