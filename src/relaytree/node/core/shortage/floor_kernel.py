"""The compiled part of a floor's measurement: the bins of one channel, from the headers of its buffered frames."""

from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import WORDS, view_memory
from relaytree.model import link_floor
from relaytree.model.link_floor import BIN_COUNT, BIN_DURATION_S
from relaytree.model.sizing import KBIT_PER_BYTE
from relaytree.node.core.buffers.steady_kernel import LENGTH_OFFSET, SEQUENCE_OFFSET, WATERMARK_OFFSET
from relaytree.node.core.wire import EXCESS_WATERMARK, FRAME_HEADER_SIZE
from relaytree.node.origin_clocks import INGEST_TIME_OFFSET

# A channel with this many empty bins in a row has just started here, or was interrupted.
_INTERRUPTION_BIN_COUNT = round(0.2 / BIN_DURATION_S)
_BIN_DURATION_US = round(BIN_DURATION_S * 1e6)

_compute_bin_variance = compile_function(link_floor.compute_bin_variance)
_compute_max_bin_kbit = compile_function(link_floor.compute_max_bin_kbit)


@compile_kernel(f"boolean({WORDS}, {WORDS}, int64, int64, int64, int64, float64[::1])")
def measure_channel(
    frame_addresses: Any,
    clock_offsets: Any,
    end_time_us: int,
    min_sequence: int,
    paced_start: int,
    paced_stop: int,
    result: Any,
) -> bool:
    """Return whether the channel was interrupted.

    `clock_offsets` has the pairs of `OriginClocks.offsets_ms`. The zeros of `result` become the kbit in each bin, the
    clipped bins, and the variance of each. Frames below `min_sequence`, from `paced_start` to `paced_stop`, or above
    the channel's envelope do not raise a floor.
    """
    total_kbit = 0.0
    for address in frame_addresses:
        header = view_memory(address, FRAME_HEADER_SIZE, np.uint8)
        sequence, offset_ms = read_integer(header, SEQUENCE_OFFSET, 8), clock_offsets[-1] if len(clock_offsets) else 0
        for row in range(0, len(clock_offsets), 2):
            if clock_offsets[row] <= sequence:
                offset_ms = clock_offsets[row + 1]
        time_us = read_integer(header, INGEST_TIME_OFFSET, 8) + 1000 * offset_ms
        index = BIN_COUNT - 1 - (end_time_us - time_us) // _BIN_DURATION_US
        is_excluded = sequence < min_sequence or paced_start <= sequence < paced_stop
        if 0 <= index < BIN_COUNT and not is_excluded and read_integer(header, WATERMARK_OFFSET, 8) != EXCESS_WATERMARK:
            size_kbit = (FRAME_HEADER_SIZE + read_integer(header, LENGTH_OFFSET, 4)) * KBIT_PER_BYTE
            result[index] += size_kbit
            total_kbit += size_kbit
    empty_count, is_interrupted = 0, False
    for index in range(BIN_COUNT):
        result[BIN_COUNT + index] = min(result[index], _compute_max_bin_kbit(total_kbit))
        empty_count = 0 if result[index] else empty_count + 1
        is_interrupted |= empty_count >= _INTERRUPTION_BIN_COUNT
    for part in range(2):
        result[2 * BIN_COUNT + part] = _compute_bin_variance(result[part * BIN_COUNT : (part + 1) * BIN_COUNT])
    return is_interrupted
