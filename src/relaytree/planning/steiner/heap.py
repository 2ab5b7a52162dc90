"""A binary min-heap in a preallocated array, for kernels that must not allocate.

numba's `heapq` requires a list. Its reference counts and reallocations took most of the local search's time and made
threads wait for each other (journal/tree-search.md).
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numpy as np

from relaytree.jit.compilation import njit

# `key` and `item` are indexed by heap position, `position` by item.
HEAP_DTYPE = np.dtype([("key", "f8"), ("item", "i8"), ("position", "i8")])
NOT_QUEUED = -1
Heap = Any  # An array of HEAP_DTYPE with one row per possible item.

_Function = TypeVar("_Function", bound=Callable[..., Any])


def compile_without_allocation(function: _Function) -> _Function:
    """Compile a kernel without reference counting. It cannot allocate or return an array."""
    options: dict[str, Any] = {"cache": True, "nogil": True, "_nrt": False}
    return cast(_Function, njit(**options)(function))


@compile_without_allocation
def push_item(heap: Heap, size: int, item: int, key: float) -> int:
    """Insert `item` if its position is NOT_QUEUED, otherwise lower its key. Return the new size."""
    position = heap[item].position
    if position == NOT_QUEUED:
        position, size = size, size + 1
    while position > 0 and heap[(position - 1) >> 1].key > key:
        parent = heap[(position - 1) >> 1]
        heap[position].key, heap[position].item, heap[parent.item].position = parent.key, parent.item, position
        position = (position - 1) >> 1
    heap[position].key, heap[position].item, heap[item].position = key, item, position
    return size


@compile_without_allocation
def pop_item(heap: Heap, size: int) -> tuple[int, int]:
    """Remove the item with the smallest key, and return it and the new size."""
    first_item, size, position = heap[0].item, size - 1, 0
    key, item = heap[size].key, heap[size].item
    while 2 * position + 1 < size:
        child_position = 2 * position + 1
        child_position += child_position + 1 < size and heap[child_position + 1].key < heap[child_position].key
        child = heap[child_position]
        if child.key >= key:
            break
        heap[position].key, heap[position].item, heap[child.item].position = child.key, child.item, position
        position = child_position
    heap[position].key, heap[position].item, heap[item].position = key, item, position
    heap[first_item].position = NOT_QUEUED
    return first_item, size
