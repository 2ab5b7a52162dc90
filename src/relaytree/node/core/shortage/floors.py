"""Measures the aggregate of the outgoing links for `model.link_floor`.

The input is the replay buffers, by origin time. So the hot path does no work for it, a queue upstream does not hide a
burst, and a stall of a relay does not create one.
"""

import math
from array import array
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from functools import cache
from itertools import chain, islice
from weakref import WeakKeyDictionary

import numpy as np

from relaytree.model import link_floor
from relaytree.model.link_floor import BIN_COUNT, WINDOW_S
from relaytree.model.sizing import KBIT_PER_BYTE, compute_required_kbps
from relaytree.node.core.links.shaper import Shaper
from relaytree.node.core.shortage.floor_kernel import measure_channel
from relaytree.node.core.state import Channel, NodeState, OutgoingLink

# From a burst on a link until its last frames have reached this node.
MEASUREMENT_DELAY_S = 0.5
# Reading one channel's buffer takes about 20 µs. These limit the duration of a check, and the share of the CPU.
_CHANNELS_PER_CHECK = 48
MIN_INTERVAL_PER_CHANNEL_S = 0.005
# A channel whose newest frame is older than that of another by this much has an origin with a different clock.
_MAX_CLOCK_OFFSET_US = 500_000
# Catch-ups recur if they have followed each other for this long, at shorter intervals.
_RECURRENCE_S = 2 * WINDOW_S
_NO_CATCH_UP = (0, -math.inf, -math.inf)


class FloorMonitor:
    def __init__(self, node: NodeState) -> None:
        self._node = node
        self._floors_kbps: dict[OutgoingLink, int] = {}
        self._states: WeakKeyDictionary[Shaper, list[float]] = WeakKeyDictionary()
        # By channel: the start of its latest catch-up, and when the first and the latest of a series were seen.
        self._catch_ups: dict[int, tuple[int, float, float]] = {}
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

    def _find_min_sequence(self, channel: Channel, paced: range, now_s: float) -> int:
        """Return the sequence number from which the frames of `channel` count.

        The origin does not pace the frames before the first grant, nor the start of a backlog. So the frames before a
        catch-up count only if catch-ups recur, as they do for a publisher that sends in batches.
        """
        min_sequence = channel.children.first_grant_sequence + 1
        old_start, first_time_s, last_time_s = self._catch_ups.get(channel.index, _NO_CATCH_UP)
        if paced.start != old_start:
            first_time_s, last_time_s = first_time_s if now_s < last_time_s + _RECURRENCE_S else now_s, now_s
            self._catch_ups[channel.index] = paced.start, first_time_s, last_time_s
        return min_sequence if last_time_s - first_time_s >= _RECURRENCE_S else max(min_sequence, paced.stop)

    def _measure_links(self, now_s: float) -> Iterator[Channel]:
        """Update the floors. Yields each channel after reading its buffer."""
        node = self._node
        newest_times_us = {
            channel: channel.clocks.read_ingest_time_us(frame)
            for channel in node.channels.values()
            if channel.children.downstreams and (frame := channel.buffer.get(channel.buffer.last_sequence)) is not None
        }
        self._min_measurement_time_s = now_s + len(newest_times_us) * MIN_INTERVAL_PER_CHANNEL_S
        end_time_us, rows, interrupted_indexes = max(newest_times_us.values(), default=0), dict[int, int](), set()
        results = np.zeros((len(newest_times_us), 2 * BIN_COUNT + 2))  # A row of `measure_channel` for each channel.
        for result, (channel, time_us) in zip(results, newest_times_us.items(), strict=True):
            rows[channel.index], paced = len(rows), _list_paced_sequences(node, channel)
            if measure_channel(
                channel.buffer.list_frame_addresses(),
                array("q", chain.from_iterable(channel.clocks.offsets_ms.items())),
                end_time_us if time_us > end_time_us - _MAX_CLOCK_OFFSET_US else time_us,
                self._find_min_sequence(channel, paced, now_s),
                paced.start,
                paced.stop,
                result,
            ):
                interrupted_indexes.add(channel.index)
            yield channel

        @cache
        def sum_channels(indexes: frozenset[int]) -> tuple[list[float], float]:
            """Return the summed bins and their copy count."""
            sums = results[[rows[index] for index in indexes]].sum(axis=0)
            # Channels that start or pause together are no copies, so their largest possible covariance is added.
            if interrupted := [rows[index] for index in indexes & interrupted_indexes]:
                sums[-2:] += (len(interrupted) - 1) * results[interrupted, -2:].sum(axis=0)
            sums_kbit: list[float] = sums[:-2].tolist()
            return sums_kbit, link_floor.estimate_copy_count(sums_kbit, sums[-2:].tolist())

        # Copies are easier to detect among all channels of the node than among the few that share one link.
        _, node_copy_count = sum_channels(frozenset(rows))
        node_counts = _count_renditions(node, rows)
        floors_kbps, aggregates_kbps = {}, dict[tuple[frozenset[int], float], float]()
        for link in node.active_outgoing_links:
            key = indexes, queue_delay_ms = frozenset(link.downstreams.keys() & rows.keys()), link.row.queue_delay_ms
            if key not in aggregates_kbps:
                sizes_kbit, copy_count = sum_channels(indexes)
                link_counts = _count_renditions(node, indexes)
                copy_count = max(copy_count, link_floor.scale_copy_count(node_copy_count, node_counts, link_counts))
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
        # A link with the rate for a catch-up shows no burst, so only further measurements detect a recurrence.
        if floors_kbps or any(now_s < self._catch_ups.get(index, _NO_CATCH_UP)[2] + _RECURRENCE_S for index in rows):
            self._measurement_time_s = min(self._measurement_time_s, now_s + WINDOW_S - MEASUREMENT_DELAY_S)


def _list_paced_sequences(node: NodeState, channel: Channel) -> range:
    """`paced_sequences` ends at the latest poll, but a running catch-up has paced the later frames too."""
    poll, paced = node.spare_polls.get(channel), channel.paced_sequences
    return range(paced.start, channel.buffer.last_sequence + 1) if poll and poll.requested_kbps else paced


def _count_renditions(node: NodeState, indexes: Collection[int]) -> tuple[int, int]:
    """Return the counts of `link_floor.scale_copy_count`. An epoch may have removed a channel during a measurement."""
    channels = node.plan.directory.channels
    counts = Counter(channels[index].program for index in indexes if index < len(channels))
    return len(indexes), sum(count * (count - 1) for program, count in counts.items() if program is not None)


def _has_burst(link: OutgoingLink) -> bool:
    shaper = link.shaper
    deficit_kbit = (shaper.bucket.capacity - shaper.bucket.tokens + shaper.backlog_bytes) * KBIT_PER_BYTE
    return link_floor.is_measurement_due(deficit_kbit, shaper.rate_kbps, link.row.queue_delay_ms)
