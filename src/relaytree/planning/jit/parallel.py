"""The threads on which the planner runs its kernels. No result may depend on their number."""

import functools
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, TypeVar

import numba
import numpy as np
from numpy.typing import DTypeLike, NDArray

MAX_THREAD_COUNT = 8
THREAD_COUNT: int = min(MAX_THREAD_COUNT, numba.config.NUMBA_NUM_THREADS)  # type: ignore[attr-defined]
_MIN_BYTES_PER_THREAD = 16 << 20

_Result = TypeVar("_Result")


@functools.cache
def _get_executor() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_name_prefix="planning")


os.register_at_fork(after_in_child=_get_executor.cache_clear)


def run_threads(function: Callable[[int], object], thread_count: int) -> None:
    """Call `function`, which should release the GIL, with each index below `thread_count` in parallel."""
    futures = {index: _get_executor().submit(function, index) for index in range(1, thread_count)}
    try:
        function(0)
        for index in reversed(range(1, thread_count)):
            if futures[index].cancel():  # On a busy machine, a thread can take longer to wake than its call takes.
                del futures[index]
                function(index)
    finally:
        wait(futures.values())
    for future in futures.values():
        future.result()


def count_threads(item_count: int, min_batch_size: int) -> int:
    return max(min(THREAD_COUNT, item_count // min_batch_size), 1)


def map_batches(
    process_batch: Callable[[NDArray[np.int64]], object], item_count: int, min_batch_size: int = 32
) -> None:
    """Call `process_batch` on interleaved batches of the indexes below `item_count` in parallel."""
    thread_count = count_threads(item_count, min_batch_size)
    run_threads(lambda index: process_batch(np.arange(index, item_count, thread_count)), thread_count)


def map_blocks(
    process_block: Callable[[NDArray[Any]], _Result], items: NDArray[Any], min_block_size: int
) -> list[_Result]:
    """Return the results of `process_block` for consecutive blocks of `items`, which run in parallel."""
    blocks, results = np.array_split(items, count_threads(len(items), min_block_size)), dict[int, _Result]()
    run_threads(lambda index: results.setdefault(index, process_block(blocks[index])), len(blocks))
    return [results[index] for index in range(len(blocks))]


def create_filled_array(shape: tuple[int, ...], value: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return `np.full(shape, value, dtype)`. The page faults of a large array take seconds on one thread."""
    array = np.empty(shape, dtype)
    map_blocks(lambda block: block.fill(value), array.reshape(-1), _MIN_BYTES_PER_THREAD // array.itemsize)
    return array


def copy_array(array: NDArray[Any]) -> NDArray[Any]:
    """Return `array.copy()`, computed in parallel."""
    copy, thread_count = np.empty_like(array), count_threads(array.nbytes, _MIN_BYTES_PER_THREAD)
    sources, targets = np.array_split(array, thread_count), np.array_split(copy, thread_count)
    run_threads(lambda index: np.copyto(targets[index], sources[index]), thread_count)
    return copy
