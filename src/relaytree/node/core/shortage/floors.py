"""Measures the aggregate of the outgoing links for `model.link_floor`.

The input is the replay buffers, by origin time. So the hot path does no work for it, a queue upstream does not hide a
burst, and a stall of a relay does not create one.
"""

import math
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import islice
from weakref import WeakKeyDictionary

from relaytree.model import link_floor
from relaytree.model.link_floor import BIN_COUNT, BIN_DURATION_S, WINDOW_S
from relaytree.model.sizing import KBIT_PER_BYTE, compute_required_kbps
from relaytree.node.core.links.shaper import Shaper
from relaytree.node.core.state import Channel, NodeState, OutgoingLink
from relaytree.node.core.wire import EXCESS_WATERMARK, FRAME_ROUTING_HEADER

# From a burst on a link until its last frames have reached this node.
MEASUREMENT_DELAY_S = 0.5
# Reading one channel's buffer takes about 0.1 ms. These limit the duration of a check, and the share of the CPU.
_CHANNELS_PER_CHECK = 48
MIN_INTERVAL_PER_CHANNEL_S = 0.005
# A channel whose newest frame is older than that of another by this much has an origin with a different clock.
_MAX_CLOCK_OFFSET_US = 500_000
# A channel with this run of empty bins has just started here, or was interrupted.
_INTERRUPTION_PATTERN = bytes(round(0.2 / BIN_DURATION_S))
_BIN_DURATION_US = round(BIN_DURATION_S * 1e6)


class FloorMonitor:
    def __init__(self, node: NodeState) -> None:
        self._node = node
        self._floors_kbps: dict[OutgoingLink, int] = {}
        self._states: WeakKeyDictionary[Shaper, list[float]] = WeakKeyDictionary()
        self._measurement: Iterator[Channel] | None = None
        self._measurement_time_s, self._min_measurement_time_s = math.inf, 0.0

    def get_floors_kbps(self) -> dict[int, int]:
        return {link.target: rate_kbps for link, rate_kbps in self._floors_kbps.items() if link.downstreams}

    def check_links(self, busy_links: Iterable[OutgoingLink], now_s: float) -> float:
        """Return the deadline of the next call.

        A burst on one of `busy_links` has all links measured, because the others may carry the same channels.
        """
        due_time_s = max(now_s + MEASUREMENT_DELAY_S, self._min_measurement_time_s)
        if due_time_s < self._measurement_time_s and any(map(_has_burst, busy_links)):
            self._measurement_time_s = due_time_s
        if self._measurement is None and now_s >= self._measurement_time_s:
            self._measurement, self._measurement_time_s = self._measure_links(now_s), math.inf
        if self._measurement and len(list(islice(self._measurement, _CHANNELS_PER_CHECK))) < _CHANNELS_PER_CHECK:
            self._measurement = None
        return now_s if self._measurement else self._measurement_time_s

    def _measure_links(self, now_s: float) -> Iterator[Channel]:
        """Update the floors. Yields each channel after reading its buffer."""
        node = self._node
        newest_times_us = {
            channel: channel.clocks.read_ingest_time_us(frame)
            for channel in node.channels.values()
            if channel.children.downstreams and (frame := channel.buffer.get(channel.buffer.last_sequence)) is not None
        }
        self._min_measurement_time_s = now_s + len(newest_times_us) * MIN_INTERVAL_PER_CHANNEL_S
        end_time_us, bins, variances = max(newest_times_us.values(), default=0), {}, {}
        interrupted_indexes = set()
        for channel, time_us in newest_times_us.items():
            is_synchronized = time_us > end_time_us - _MAX_CLOCK_OFFSET_US
            sizes_kbit = _read_bins(channel, end_time_us if is_synchronized else time_us)
            max_kbit = link_floor.compute_max_bin_kbit(sum(sizes_kbit))
            clipped_kbit = [min(size_kbit, max_kbit) for size_kbit in sizes_kbit]
            bins[channel.index] = sizes_kbit + clipped_kbit
            variances[channel.index] = list(map(link_floor.compute_bin_variance, (sizes_kbit, clipped_kbit)))
            if _INTERRUPTION_PATTERN in bytes(map(bool, sizes_kbit)):
                interrupted_indexes.add(channel.index)
            yield channel

        @cache
        def sum_channels(indexes: frozenset[int]) -> tuple[list[float], float]:
            """Return the summed bins and their copy count."""
            columns = zip([0.0] * 2 * BIN_COUNT, *map(bins.__getitem__, indexes), strict=True)
            sums_kbit: list[float] = list(map(sum, columns))
            # Channels that start or pause together are no copies, so their largest possible covariance is added.
            interrupted = indexes & interrupted_indexes
            weights = {index: len(interrupted) if index in interrupted else 1 for index in indexes}
            sums = [sum(variances[index][part] * weight for index, weight in weights.items()) for part in range(2)]
            return sums_kbit, link_floor.estimate_copy_count(sums_kbit, sums)

        # Copies are easier to detect among all channels of the node than among the few that share one link.
        _, node_copy_count = sum_channels(frozenset(bins))
        floors_kbps, aggregates_kbps = {}, dict[tuple[frozenset[int], float], float]()
        for link in node.active_outgoing_links:
            key = indexes, queue_delay_ms = frozenset(link.downstreams.keys() & bins.keys()), link.row.queue_delay_ms
            if key not in aggregates_kbps:
                sizes_kbit, copy_count = sum_channels(indexes)
                copy_count = max(copy_count, link_floor.scale_copy_count(node_copy_count, len(bins), len(indexes)))
                aggregates_kbps[key] = link_floor.estimate_aggregate_kbps(
                    sizes_kbit, copy_count, link.load, queue_delay_ms
                )
            state = self._states.setdefault(link.shaper, [0.0] * link_floor.FLOOR_STATE_SIZE)
            rule_kbps = compute_required_kbps(*link.load, queue_delay_ms)
            if floor_kbps := link_floor.update_floor_kbps(state, now_s, aggregates_kbps[key], rule_kbps, link.load[0]):
                floors_kbps[link] = math.ceil(floor_kbps)
                if aggregates_kbps[key] > rule_kbps:  # Behind a queue upstream, the backlog does not show the burst.
                    link.shaper.burst_end_s = node.clock() + WINDOW_S
        if any(rate_kbps > self._floors_kbps.get(link, 0) for link, rate_kbps in floors_kbps.items()):
            node.report_callback()
        self._floors_kbps = floors_kbps
        if floors_kbps:
            self._measurement_time_s = min(self._measurement_time_s, now_s + WINDOW_S - MEASUREMENT_DELAY_S)


def _has_burst(link: OutgoingLink) -> bool:
    shaper = link.shaper
    deficit_kbit = (shaper.bucket.capacity - shaper.bucket.tokens + shaper.backlog_bytes) * KBIT_PER_BYTE
    return link_floor.is_measurement_due(deficit_kbit, shaper.rate_kbps, link.row.queue_delay_ms)


def _read_bins(channel: Channel, end_time_us: int) -> list[float]:
    """Return the kbit of the channel's frames in each bin. Frames above its envelope do not raise a floor."""
    sizes_kbit = [0.0] * BIN_COUNT
    for frame in channel.buffer.values():
        _, _, watermark, _, _, sequence = FRAME_ROUTING_HEADER.unpack_from(frame)
        time_us = channel.clocks.read_ingest_time_us(frame)
        index = BIN_COUNT - 1 - (end_time_us - time_us) // _BIN_DURATION_US
        was_forwarded = sequence > channel.children.first_grant_sequence  # The origin does not pace earlier frames.
        if (
            was_forwarded
            and 0 <= index < BIN_COUNT
            and watermark != EXCESS_WATERMARK
            and sequence not in channel.paced_sequences
        ):
            sizes_kbit[index] += len(frame) * KBIT_PER_BYTE
    return sizes_kbit
