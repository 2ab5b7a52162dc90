"""The times of several days of demand for which `relaytree order` plans.

A time's *rates* are a matrix by [origin site, site]: the summed bitrates of the channels that the site watches. A last
row has what each site receives in all, and a last column what each origin site sends in all.
"""

from collections.abc import Iterator, Sequence
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.scenario import Scenario
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Channel, Topology
from relaytree.planning.demand.counts import compute_activity_changes, iterate_watching_edge_counts
from relaytree.planning.steiner.graph import Floats
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S, VideoSettings

# A further time is selected if one of its rates exceeds those of the selected times by this share of the site's total.
_MIN_EXCESS_SHARE = 0.05


class Peak(NamedTuple):
    topology: Topology
    demand: NDArray[Any]
    descriptors: dict[int, Descriptor]


def select_peaks(days: Sequence[Scenario], video: VideoSettings) -> tuple[list[Peak], list[Peak]]:
    """Return the peaks that bound every rate of every time, the highest first, and then the other days' own peaks."""
    origin_sites = np.unique(np.concatenate([_list_roots(day.topology) for day in days]))
    moments, rows, day_peaks = list[tuple[int, float]](), list[Floats](), list[int]()
    for index, day in enumerate(days):
        peak_time_s, *other_times_s = _iterate_peak_times_s(day)
        times_s = np.unique([peak_time_s, *other_times_s])
        day_peaks.append(len(moments) + int(np.searchsorted(times_s, peak_time_s)))
        moments += [(index, time_s) for time_s in times_s.tolist()]
        origin_kbps = (origin_sites[:, None] == _list_roots(day.topology)) * _list_rates_kbps(day.topology)
        origin_kbps = np.vstack([origin_kbps, origin_kbps.sum(axis=0)])
        for counts in iterate_watching_edge_counts(day, times_s):
            rows.append(origin_kbps @ np.column_stack([counts > 0, counts.any(axis=1)]))
    rates_kbps = np.array(rows)
    selected = [max(day_peaks, key=lambda row: rates_kbps[row, -1].sum())]
    while True:
        max_kbps = rates_kbps[selected].max(axis=0)
        tolerances_kbps = _MIN_EXCESS_SHARE * np.column_stack(
            [max_kbps[-1, :-1] * (max_kbps[:, :-1] > 0), max_kbps[:, -1]]
        )
        excess_kbps = (rates_kbps - max_kbps - tolerances_kbps).clip(0).sum(axis=(1, 2))
        if not excess_kbps.any():
            break
        selected.append(int(excess_kbps.argmax()))

    @cache
    def measure_descriptors(channels: tuple[Channel, ...]) -> dict[int, Descriptor]:
        return Origins(channels, video, DEFAULT_STREAM_AGE_S).pop_descriptors()

    def create_peak(row: int) -> Peak:
        day, time_s = days[moments[row][0]], moments[row][1]
        return Peak(day.topology, day.get_demand_at(time_s), measure_descriptors(day.topology.channels))

    return [create_peak(row) for row in selected], [create_peak(row) for row in day_peaks if row not in selected]


def _list_roots(topology: Topology) -> NDArray[np.intp]:
    return np.array([topology.nodes[channel.origin].site for channel in topology.channels], np.intp)


def _list_rates_kbps(topology: Topology) -> Floats:
    return np.array([channel.bitrate_kbps for channel in topology.channels], np.float64)


def _iterate_peak_times_s(day: Scenario) -> Iterator[float]:
    """Yield the time at which the summed rate of all pairs is highest, and then that of each of the day's rates."""
    changes, site_count = compute_activity_changes(day), len(day.topology.sites)
    rows, changes = day.demand[changes != 0], changes[changes != 0]
    times_s, channels = rows["time_s"], rows["channel"].astype(np.int64)
    sites = np.array([node.site for node in day.topology.nodes], np.int64)[rows["edge"]]
    rates_kbps, roots = _list_rates_kbps(day.topology)[channels], _list_roots(day.topology)[channels]
    yield _find_peak_time_s(times_s, changes * rates_kbps)
    received_kbps = rates_kbps * _select_first_and_last(channels * site_count + sites, changes)
    sent_kbps = rates_kbps * _select_first_and_last(channels, changes)
    for groups, changes_kbps in (
        (sites, received_kbps),
        (roots * site_count + sites, received_kbps),
        (roots, sent_kbps),
    ):
        order = np.argsort(groups, kind="stable")
        for group in np.split(order, np.flatnonzero(np.diff(groups[order])) + 1):
            yield _find_peak_time_s(times_s[group], changes_kbps[group])


def _select_first_and_last(keys: NDArray[np.int64], changes: NDArray[np.int8]) -> NDArray[np.int8]:
    """Return `changes`, with 0 for those that neither give their key its first watching edge nor end its last."""
    order = np.argsort(keys, kind="stable")
    sums, sorted_changes = np.cumsum(changes[order], dtype=np.int64), changes[order]
    counts = sums - (sums - sorted_changes)[np.searchsorted(keys[order], keys[order])]
    selected_changes = np.empty_like(changes)
    selected_changes[order] = sorted_changes * (counts == (sorted_changes > 0))
    return selected_changes


def _find_peak_time_s(times_s: Floats, changes_kbps: Floats) -> float:
    """Return the first of the ascending `times_s` after all of whose changes the sum of `changes_kbps` is highest."""
    is_last = np.diff(times_s, append=np.inf) > 0
    return float(times_s[(np.cumsum(changes_kbps) * is_last).argmax()]) if len(times_s) else 0.0
