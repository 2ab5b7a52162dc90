"""Thirteen months of each trunk's reservation in 5-minute samples, and of each day's peak demand.

It is part of the ledger, so every replica and every backup has the same. Days are in UTC, and are numbered from 1970.
A finished day is one compressed block. See journal/leases.md for the sizes.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from relaytree.controller.report_table import DemandRows
from relaytree.model.plan import compute_pair_keys

SAMPLE_DURATION_S, DAY_S = 300, 86_400
# Days expire by their number and not by their date, so a wrong wall clock deletes none.
MAX_DAY_COUNT = 400
# Above this size, the lowest peaks are deleted, apart from those of the latest days.
MAX_PEAK_SIZE_BYTES, _RECENT_PEAK_COUNT = 32 << 20, 7
_SAMPLES_PER_DAY = DAY_S // SAMPLE_DURATION_S
_LOG_RESOLUTION = 0.001  # A finished day has the logarithm of each rate in these steps.
_COMPRESSION_LEVEL = 9


class DaySamples(NamedTuple):
    trunks: NDArray[np.uint32]  # Sorted `compute_pair_keys` of their sites.
    durations_s: NDArray[np.float64]  # By sample: the time that was charged.
    rates_kbps: NDArray[np.float64]  # [trunk, sample]: the mean over that time.


class PeakDemand(msgspec.Struct, frozen=True, array_like=True):
    time_s: float  # Unix time.
    demand_mbps: float  # The summed mean rates of the (channel, edge) pairs.
    pair_count: int
    viewer_count: int
    rows: bytes

    @property
    def day(self) -> int:
        return int(self.time_s // DAY_S)


class SavedUsage(msgspec.Struct, frozen=True, array_like=True):
    blocks: dict[int, bytes] = {}
    open_day: tuple[int, bytes, bytes, bytes] | None = None  # The day, and the arrays of its `DaySamples`.
    peaks: dict[int, PeakDemand] = {}


def create_peak_demand(time_s: float, demand_mbps: float, demand: DemandRows) -> PeakDemand:
    keys = compute_pair_keys(demand.channels, demand.edges)
    order = np.argsort(keys)
    rows = _compress_words(np.append(np.diff(keys[order], prepend=0), demand.viewer_counts[order]))
    return PeakDemand(time_s, demand_mbps, len(keys), int(demand.viewer_counts.sum()), rows)


def decode_peak_demand(peak: PeakDemand) -> DemandRows:
    key_steps, viewer_counts = np.split(_decompress_words(peak.rows), 2)
    channels, edges = np.divmod(np.cumsum(key_steps), 1 << 16)
    return DemandRows(channels.astype(np.int32), edges.astype(np.int32), viewer_counts.astype(np.int32))


def format_day(day: int) -> str:
    return str(np.datetime64(day, "D"))


class UsageHistory:
    def __init__(self, saved: SavedUsage | None = None) -> None:
        saved = saved or SavedUsage()
        # Both are by day, in the order of their last change. `peaks` is replaced, so other threads can read it.
        self._blocks, self.peaks = dict(saved.blocks), saved.peaks
        self._open_day: int | None = None
        self._samples = _create_empty_day()
        if saved.open_day is not None:
            self._open_day, trunks, durations_s, rates_kbps = saved.open_day
            self._samples = DaySamples(
                np.frombuffer(trunks, np.uint32),
                np.frombuffer(durations_s).copy(),
                np.frombuffer(rates_kbps).reshape(-1, _SAMPLES_PER_DAY).copy(),
            )

    def create_saved_usage(self) -> SavedUsage:
        trunks, durations_s, rates_kbps = (values.tobytes() for values in self._samples)
        open_day = None if self._open_day is None else (self._open_day, trunks, durations_s, rates_kbps)
        return SavedUsage(dict(self._blocks), open_day, self.peaks)

    def list_days(self) -> list[int]:
        return sorted({*self._blocks, *([] if self._open_day is None else [self._open_day])})

    def get_samples(self, day: int) -> DaySamples:
        if day == self._open_day:
            return self._samples
        return _decode_day(self._blocks[day]) if day in self._blocks else _create_empty_day()

    def record_reservations(
        self, start_time_s: float, end_time_s: float, trunks: NDArray[np.uint32], rates_kbps: NDArray[Any]
    ) -> None:
        """Record that the sorted `trunks` reserved `rates_kbps` between these Unix times, and the others nothing."""
        for day, columns, durations_s in _split_by_day(start_time_s, end_time_s):
            samples = self._open_samples(day, trunks)
            added_kbps = np.zeros((len(samples.trunks), 1))
            added_kbps[np.searchsorted(samples.trunks, trunks), 0] = rates_kbps
            samples.durations_s[columns] += durations_s
            shares = durations_s / samples.durations_s[columns]
            samples.rates_kbps[:, columns] += shares * (added_kbps - samples.rates_kbps[:, columns])

    def correct_reservations(
        self, start_time_s: float, end_time_s: float, trunks: NDArray[np.uint32], changes_kbps: NDArray[Any]
    ) -> None:
        """Add `changes_kbps` to what the sorted `trunks` are recorded to have reserved between these Unix times."""
        for day, columns, durations_s in _split_by_day(start_time_s, end_time_s):
            if day == self._open_day or day in self._blocks:
                samples = self._open_samples(day, trunks)
                cells = np.ix_(np.searchsorted(samples.trunks, trunks), columns)
                shares = durations_s / np.maximum(samples.durations_s[columns], durations_s)
                samples.rates_kbps[cells] = (samples.rates_kbps[cells] + changes_kbps[:, None] * shares).clip(0)

    def record_peak(self, peak: PeakDemand) -> None:
        if peak.day in self.peaks and self.peaks[peak.day].demand_mbps >= peak.demand_mbps:
            return
        peaks = [*(other for other in self.peaks.values() if other.day != peak.day), peak][-MAX_DAY_COUNT:]
        while len(peaks) > _RECENT_PEAK_COUNT and sum(len(other.rows) for other in peaks) > MAX_PEAK_SIZE_BYTES:
            peaks.remove(min(peaks[:-_RECENT_PEAK_COUNT], key=lambda other: other.demand_mbps))
        self.peaks = {other.day: other for other in peaks}

    def _open_samples(self, day: int, trunks: NDArray[np.uint32]) -> DaySamples:
        """Return the writable samples of `day`, with a row for each of `trunks`."""
        if day != self._open_day:
            samples = self.get_samples(day)
            if self._open_day is not None:
                self._blocks[self._open_day] = _encode_day(self._samples)
            self._blocks.pop(day, None)
            self._blocks, self._open_day = dict(list(self._blocks.items())[1 - MAX_DAY_COUNT :]), day
            self._samples = samples
        if not np.isin(trunks, self._samples.trunks).all():
            self._samples = add_trunks(self._samples, np.union1d(self._samples.trunks, trunks))
        return self._samples


def add_trunks(samples: DaySamples, trunks: NDArray[np.uint32]) -> DaySamples:
    """Return `samples` with a row for each of the sorted `trunks`, which include its own."""
    rates_kbps = np.zeros((len(trunks), _SAMPLES_PER_DAY))
    rates_kbps[np.searchsorted(trunks, samples.trunks)] = samples.rates_kbps
    return DaySamples(trunks, samples.durations_s, rates_kbps)


def _split_by_day(start_time_s: float, end_time_s: float) -> Iterator[tuple[int, NDArray[np.intp], NDArray[Any]]]:
    """Yield each day between these Unix times, the indexes of its samples between them, and the seconds in each."""
    last_day = int(end_time_s // DAY_S)
    for day in range(max(int(start_time_s // DAY_S), last_day - MAX_DAY_COUNT), last_day + 1):
        boundaries_s = day * DAY_S + SAMPLE_DURATION_S * np.arange(_SAMPLES_PER_DAY + 1.0)
        durations_s = np.diff(boundaries_s.clip(start_time_s, end_time_s))
        if len(columns := np.flatnonzero(durations_s)):
            yield day, columns, durations_s[columns]


def _create_empty_day() -> DaySamples:
    return DaySamples(np.empty(0, np.uint32), np.zeros(_SAMPLES_PER_DAY), np.empty((0, _SAMPLES_PER_DAY)))


def _encode_day(samples: DaySamples) -> bytes:
    levels = (np.log1p(samples.rates_kbps.clip(0)) / _LOG_RESOLUTION).round().astype(np.int64)
    steps = np.diff(levels, prepend=0).ravel()
    unsigned_steps = (steps << 1) ^ (steps >> 63)  # Small negative steps get small codes.
    return _compress_words(np.concatenate([np.ceil(samples.durations_s.round(3)), samples.trunks, unsigned_steps]))


def _decode_day(block: bytes) -> DaySamples:
    words = _decompress_words(block)
    trunk_count = (len(words) - _SAMPLES_PER_DAY) // (1 + _SAMPLES_PER_DAY)
    durations_s, trunks, unsigned_steps = np.split(words, [_SAMPLES_PER_DAY, _SAMPLES_PER_DAY + trunk_count])
    levels = ((unsigned_steps >> 1) ^ -(unsigned_steps & 1)).reshape(-1, _SAMPLES_PER_DAY).cumsum(axis=1)
    return DaySamples(trunks.astype(np.uint32), durations_s.astype(np.float64), np.expm1(levels * _LOG_RESOLUTION))


def _compress_words(words: NDArray[Any]) -> bytes:
    """Compress 32-bit values. Their bytes are grouped by significance, because the high ones are mostly 0."""
    return zstandard.compress(words.astype("<u4").view(np.uint8).reshape(-1, 4).T.tobytes(), _COMPRESSION_LEVEL)


def _decompress_words(data: bytes) -> NDArray[np.int64]:
    planes = np.frombuffer(zstandard.decompress(data), np.uint8).reshape(4, -1)
    return np.frombuffer(planes.T.tobytes(), "<u4").astype(np.int64)
