"""The demand of a run without the periods in which it was refused."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import compute_pair_keys

Periods = Mapping[tuple[int, int], Sequence[tuple[float, float]]]  # (start, end) in scenario time, by (channel, edge).


def remove_refused_periods(demand: NDArray[Any], refused_periods_s: Periods) -> NDArray[Any]:
    """Return `demand`, which is sorted by time, with no viewers in `refused_periods_s`."""
    keys, is_kept, tables = compute_pair_keys(demand["channel"], demand["edge"]), np.ones(len(demand), np.bool_), []
    order = np.argsort(keys, kind="stable")
    for pair, periods_s in refused_periods_s.items():
        key = compute_pair_keys(*np.array([pair]).T)[0]
        rows = order[keys.searchsorted(key, "left", order) : keys.searchsorted(key, "right", order)]
        starts_s, ends_s = np.sort(periods_s, axis=0).T
        times_s = np.unique(np.concatenate([demand["time_s"][rows], starts_s, ends_s]))
        table, is_kept[rows] = np.empty(len(times_s), demand.dtype), False
        table["time_s"], (table["channel"], table["edge"]) = times_s, pair
        table["viewers"] = np.append(0, demand["viewers"][rows])[demand["time_s"][rows].searchsorted(times_s, "right")]
        table["viewers"][starts_s.searchsorted(times_s, "right") > ends_s.searchsorted(times_s, "right")] = 0
        tables.append(table)
    served_demand = np.concatenate([demand[is_kept], *tables])
    return served_demand.take(np.argsort(served_demand["time_s"], kind="stable"))
