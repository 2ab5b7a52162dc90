"""What an edge's streams receive above the plan's rates. It can be negative."""

from array import array
from collections.abc import Callable
from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_kernel
from relaytree.jit.memory import WORDS, view_memory
from relaytree.node.core.streams.rate_meter import RateMeter

_RATE_TOLERANCE = 0.05  # A smaller relative difference between a received rate and the plan's is noise.
_RATE_METER = np.dtype(RateMeter)
_FLOATS = "Buffer(float64, 1, 'C')"


@compile_kernel(f"float64({WORDS}, {WORDS}, {_FLOATS}, {_FLOATS}, int64, int64)")
def _measure_channels(addresses: Any, counts: Any, planned_mbps: Any, excess_mbps: Any, start: int, end: int) -> float:
    """Set `excess_mbps` of the channels from `start` to `end`, and return the sum for their streams."""
    total_mbps = 0.0
    for channel in range(start, end):
        excess_mbps[channel] = 0.0
        if addresses[channel]:
            meter = view_memory(addresses[channel], 1, _RATE_METER)[0]
            difference_mbps = meter.rate_mbps - planned_mbps[channel]
            if meter.rate_mbps > 0 and abs(difference_mbps) > _RATE_TOLERANCE * planned_mbps[channel]:
                excess_mbps[channel] = difference_mbps
                total_mbps += counts[channel] * difference_mbps
    return total_mbps


class RateExcess:
    def __init__(self, get_meter: Callable[[int], RateMeter]) -> None:
        self.total_mbps = 0.0
        self._get_meter = get_meter
        self._meters: dict[int, RateMeter] = {}  # It keeps their addresses valid.
        # By channel. The address is 0 for one that is not measured, and the excess is that of one stream.
        self._addresses, self._stream_counts = array("q"), array("q")
        self._planned_mbps, self._excess_mbps = array("d"), array("d")
        self._columns = self._addresses, self._stream_counts, self._planned_mbps, self._excess_mbps

    def get_stream_mbps(self, channel: int) -> float:
        return self._excess_mbps[channel] if 0 <= channel < len(self._excess_mbps) else 0.0

    def add_channel(self, channel: int, planned_mbps: float) -> None:
        """Measure `channel` from the next `update_rates` on."""
        if (missing_count := channel + 1 - len(self._addresses)) > 0:
            for column in self._columns:
                column.frombytes(bytes(column.itemsize * missing_count))
        meter = self._meters[channel] = self._get_meter(channel)
        self._addresses[channel], self._planned_mbps[channel] = meter.address, planned_mbps

    def remove_channel(self, channel: int) -> None:
        self._addresses[channel] = 0
        del self._meters[channel]

    def add_streams(self, channel: int, stream_count: int) -> None:
        self._stream_counts[channel] += stream_count
        self.total_mbps += stream_count * self._excess_mbps[channel]

    def set_planned_rate(self, channel: int, planned_mbps: float) -> None:
        self._planned_mbps[channel] = planned_mbps
        self.total_mbps -= self._stream_counts[channel] * self._excess_mbps[channel]
        self.total_mbps += _measure_channels(*self._columns, channel, channel + 1)

    def update_rates(self) -> None:
        self.total_mbps = _measure_channels(*self._columns, 0, len(self._addresses))
