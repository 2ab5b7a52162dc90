"""Demand summed by (channel, site)."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.scenario import Scenario
from relaytree.model.topology import Topology


def count_by_site(
    topology: Topology, channels: NDArray[Any], edges: NDArray[Any], weights: NDArray[Any] | None = None
) -> NDArray[Any]:
    """Return the matrix [channel, site] of the number of (channel, edge) pairs, or of the sum of their `weights`."""
    channel_count, site_count = len(topology.channels), len(topology.sites)
    node_sites = np.array([node.site for node in topology.nodes], np.int64)
    cells = channels.astype(np.int64) * site_count + node_sites[edges]
    return np.bincount(cells, weights, channel_count * site_count).reshape(channel_count, site_count)


def compute_activity_changes(scenario: Scenario) -> NDArray[np.int8]:
    """Return, for each demand row, 1 if it gives its pair the first viewer, -1 if it ends the last, otherwise 0."""
    demand = scenario.demand
    keys = demand["channel"].astype(np.int64) * len(scenario.topology.nodes) + demand["edge"]
    order = np.argsort(keys, kind="stable")
    sorted_keys, is_active = keys[order], (demand["viewers"][order] > 0).astype(np.int8)
    changes = np.empty(len(demand), np.int8)
    changes[order] = is_active
    changes[order[1:]] -= is_active[:-1] * (sorted_keys[1:] == sorted_keys[:-1])
    return changes


def iterate_watching_edge_counts(scenario: Scenario, times_s: Iterable[float]) -> Iterator[NDArray[Any]]:
    """Yield the matrix [channel, site] of the numbers of edges with viewers at each of the ascending `times_s`."""
    topology, changes = scenario.topology, compute_activity_changes(scenario)
    rows, changes = scenario.demand[changes != 0], changes[changes != 0]
    row_times_s = np.ascontiguousarray(rows["time_s"])
    counts, start = np.zeros((len(topology.channels), len(topology.sites))), 0
    for time_s in times_s:
        batch = slice(start, int(np.searchsorted(row_times_s, time_s, side="right")))
        counts = counts + count_by_site(topology, rows["channel"][batch], rows["edge"][batch], changes[batch])
        start = batch.stop
        yield counts
