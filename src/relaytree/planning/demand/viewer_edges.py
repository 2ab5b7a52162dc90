"""The edges to which a site's steered viewers are sent. See journal/viewer-edges.md.

A channel's *home edge* receives it from another site, so viewers cost no branch there. Each home edge keeps its
smallest audiences. The plan lists edges for every other audience: those that serve it now, and further ones until their
free viewer capacity covers the audience's growth during a planner outage.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import VIEWER_EDGE_DTYPE, Plan, compute_home_edges
from relaytree.model.steering import SMALL_CHANNEL_SHARE
from relaytree.model.topology import Topology
from relaytree.planning.jit.parallel import map_batches
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import DRAINED, STANDBY, Positions, Records, create_dtype

_FORECAST_HORIZON_S = 40.0
_TREND_TIME_CONSTANT_S = 6.0
_TREND_PRIOR_AUDIENCE = 100.0  # Added to each audience, so that the noise of a small one is no trend.
_MIN_GROWTH_FACTOR, _MAX_GROWTH_FACTOR = 1.03, 10.0
_AUDIENCE_DEVIATIONS = 1.0
# The share of a home edge's viewer capacity for channels without a list, and the share below which a list is deleted.
_HOME_SHARE, _RETURN_SHARE = 0.85, 0.7
# An edge that is not listed counts as serving a channel that has this share of its capacity.
_MIN_SERVING_SHARE = 0.05
# An edge is removed from a list if the others have this multiple of the free capacity that its viewers need.
_REMOVAL_FACTOR = 2.0
_MIN_UPDATE_INTERVAL_S, _UPDATED_PAIRS_PER_S = 2.0, 4e7

EDGE_DTYPE = create_dtype(
    node="i8",
    capacity_kbps="f8",  # 0 for an edge that is to get no steered viewers.
    steered_share="f8",
    free_kbps="f8",  # Scratch space, as are the following fields.
    home_kbps="f8",
    is_listed="?",
)
_MAX_CAPACITY_KBPS = 1e15


class ViewerEdges:
    def __init__(self, network: Network) -> None:
        self._network = network
        self.tables: dict[int, bytes] = {}  # For `Plan.viewer_edges`. Replaced, never modified.
        self._edges = create_edges(network.topology)
        self.steered_shares: NDArray[np.float64] = self._edges["steered_share"]  # Of each node's subscriptions.
        self._site_edges = np.split(network.state.site_edges, network.state.site_offsets[1:-1])
        self._smoothed_logarithms: NDArray[np.float64] | None = None
        self._update_time_s, self._is_used = -math.inf, False

    def restore_tables(self, plan: Plan) -> None:
        self.tables, self._is_used = plan.viewer_edges, any(plan.viewer_edges.values())

    def set_steered_share(self, edges: int | NDArray[Any], shares: float | NDArray[Any]) -> None:
        self.steered_shares[edges] = shares
        self._is_used = self._is_used or bool(np.count_nonzero(shares))

    def get_deadline_s(self) -> float:
        interval_s = max(_MIN_UPDATE_INTERVAL_S, self._network.state.viewer_counts.size / _UPDATED_PAIRS_PER_S)
        return self._update_time_s + interval_s if self._is_used else math.inf

    def update_tables(self, plan: Plan, site_viewers: NDArray[np.int32], now_s: float) -> bool:
        """Follow the audiences and the home edges of `plan` if that is due, and return whether `tables` changed."""
        if now_s < self.get_deadline_s():
            return False
        state, edges, old_tables = self._network.state, self._edges.copy(), self.tables
        growth_factors, self._update_time_s = self._forecast_growth(site_viewers.sum(axis=1), now_s), now_s
        if plan.routes.shape[:2] != site_viewers.T.shape:
            return False
        standbys = state.main_standbys[state.main_standbys != NO_NODE]
        edges["capacity_kbps"][standbys[state.nodes["rank"][standbys] == STANDBY]] = 0
        edges["capacity_kbps"][state.nodes["rank"] >= DRAINED] = 0
        rates_kbps, tables = state.channels["rate_kbps"].copy(), dict(old_tables)

        def update_sites(sites: Positions) -> None:
            for site in sites.tolist():
                site_edges, channels = edges[self._site_edges[site]], np.flatnonzero(site_viewers[:, site])
                arguments = site_edges, channels, rates_kbps, state.viewer_counts
                audiences = count_steered_viewers(*arguments) * growth_factors[channels]
                old_rows = np.frombuffer(old_tables.get(site, b""), VIEWER_EDGE_DTYPE)
                homes = compute_home_edges(plan, site)[0][channels]
                table = select_viewer_edges(*arguments, audiences, homes, old_rows).tobytes()
                if table or site in tables:
                    tables[site] = table

        map_batches(update_sites, len(self._site_edges))
        self.tables = old_tables if tables == old_tables else dict(sorted(tables.items()))
        self._is_used = any(tables.values()) or bool(edges["steered_share"].any())
        return self.tables is not old_tables

    def list_reserved_pairs(self) -> tuple[Positions, Positions]:
        """Return the channels and edges that need join headroom: the listed ones, and their standbys."""
        state = self._network.state
        rows = np.frombuffer(b"".join(self.tables.values()), VIEWER_EDGE_DTYPE)
        channels, edges = rows["channel"].astype(np.int64), rows["edge"].astype(np.int64)
        standbys = state.main_standbys[state.nodes["site"][edges]]
        has_standby = (standbys != NO_NODE) & (state.nodes["rank"].take(standbys, mode="clip") == STANDBY)
        return np.append(channels, channels[has_standby]), np.append(edges, standbys[has_standby])

    def _forecast_growth(self, audiences: NDArray[Any], now_s: float) -> NDArray[np.float64]:
        """Return the factor by which each channel's audience may grow, if it keeps growing exponentially."""
        logarithms = np.log(audiences + _TREND_PRIOR_AUDIENCE)
        elapsed_s = now_s - self._update_time_s
        weight = 1 - math.exp(-elapsed_s / _TREND_TIME_CONSTANT_S)
        old_logarithms = logarithms if self._smoothed_logarithms is None else self._smoothed_logarithms
        self._smoothed_logarithms = old_logarithms + weight * (logarithms - old_logarithms)
        exponents = (self._smoothed_logarithms - old_logarithms) / elapsed_s * _FORECAST_HORIZON_S
        return np.asarray(np.exp(exponents.clip(math.log(_MIN_GROWTH_FACTOR), math.log(_MAX_GROWTH_FACTOR))))


def create_edges(topology: Topology) -> Records:
    """Return a row of EDGE_DTYPE for each node."""
    edges = np.zeros(len(topology.nodes), EDGE_DTYPE)
    edges["node"] = np.arange(len(edges))
    edges["capacity_kbps"] = [1000 * node.viewer_limit_mbps for node in topology.nodes]
    return edges


@njit(cache=True, nogil=True)
def count_steered_viewers(
    edges: Records, channels: Positions, rates_kbps: NDArray[np.float64], viewer_counts: NDArray[Any]
) -> NDArray[np.float64]:
    """Return the steered audience of each of `channels` in one site, and write the edges' present loads."""
    audiences = np.zeros(len(channels))
    for edge in edges:
        edge.free_kbps, edge.home_kbps = (1 - SMALL_CHANNEL_SHARE) * edge.capacity_kbps, 0.0
    for index, channel in enumerate(channels):
        for edge in edges:
            viewer_count = viewer_counts[channel, edge.node]
            if viewer_count:
                audiences[index] += edge.steered_share * viewer_count
                edge.free_kbps -= viewer_count * rates_kbps[channel]
                edge.home_kbps += (1 - edge.steered_share) * viewer_count * rates_kbps[channel]
    return audiences


@njit(cache=True, nogil=True)
def select_viewer_edges(
    edges: Records,
    channels: Positions,
    rates_kbps: NDArray[np.float64],
    viewer_counts: NDArray[Any],
    audiences: NDArray[np.float64],
    homes: NDArray[np.uint16],
    old_rows: Records,
) -> Records:
    """Return a site's table for the forecast `audiences` of `channels`. It follows `count_steered_viewers`."""
    old_channels, nodes = old_rows["channel"].astype(np.int64), edges["node"].copy()
    large_indexes, keys = [0][:0], [0][:0]
    for index in np.argsort(audiences * rates_kbps[channels]):
        channel, row = channels[index], np.searchsorted(old_channels, channels[index])
        if homes[index] == NO_NODE or audiences[index] == 0:
            continue
        home, load_kbps = edges[np.searchsorted(nodes, homes[index])], audiences[index] * rates_kbps[channel]
        share = _RETURN_SHARE if row < len(old_rows) and old_channels[row] == channel else _HOME_SHARE
        if home.home_kbps + load_kbps > share * home.capacity_kbps:
            large_indexes.append(index)
        else:
            home.home_kbps += load_kbps
            home.free_kbps -= max(load_kbps - viewer_counts[channel, home.node] * rates_kbps[channel], 0.0)
    # By [home, edge]: whether a listed channel uses that link, which further channels then widen.
    is_linked, loads_kbps = np.zeros((len(edges), len(edges)), np.bool_), np.empty(len(edges))
    was_listed = np.empty(len(edges), np.bool_)
    for index in large_indexes:
        channel, home_index, was_listed[:] = channels[index], np.searchsorted(nodes, homes[index]), False
        for row in range(np.searchsorted(old_channels, channel), np.searchsorted(old_channels, channel + 1)):
            was_listed |= nodes == old_rows[row].edge
        for position, edge in enumerate(edges):
            loads_kbps[position] = edge.steered_share * viewer_counts[channel, edge.node] * rates_kbps[channel]
        target_kbps = (audiences[index] + _AUDIENCE_DEVIATIONS * math.sqrt(audiences[index])) * rates_kbps[channel]
        _list_edges(edges, loads_kbps, target_kbps, home_index, was_listed, is_linked[home_index])
        for position, edge in enumerate(edges):
            if edge.is_listed:
                is_linked[home_index, position] = True
                keys.append(channel << 16 | edge.node)
    rows = np.empty(len(keys), old_rows.dtype)
    for row, key in enumerate(np.sort(np.array(keys))):
        rows[row].channel, rows[row].edge = key >> 16, key & 0xFFFF
    return rows


@njit(cache=True)
def _list_edges(
    edges: Records,
    loads_kbps: NDArray[np.float64],
    target_kbps: float,
    home_index: int,
    was_listed: NDArray[np.bool_],
    is_linked: NDArray[np.bool_],
) -> None:
    """Write `is_listed` for a channel that has `loads_kbps` now, and take its growth from the edges' `free_kbps`."""
    growth_kbps, free_kbps, smallest = target_kbps, 0.0, -1
    for index, edge in enumerate(edges):
        is_serving = loads_kbps[index] >= _MIN_SERVING_SHARE * edge.capacity_kbps
        edge.is_listed = edge.capacity_kbps > 0 and (index == home_index or was_listed[index] or is_serving)
        if edge.is_listed:
            growth_kbps, free_kbps = growth_kbps - loads_kbps[index], free_kbps + max(edge.free_kbps, 0.0)
            if index != home_index and (smallest < 0 or loads_kbps[index] < loads_kbps[smallest]):
                smallest = index
    if smallest >= 0:
        other_kbps = free_kbps - max(edges[smallest].free_kbps, 0.0)
        if other_kbps > _REMOVAL_FACTOR * (growth_kbps + loads_kbps[smallest]):
            edges[smallest].is_listed, growth_kbps, free_kbps = False, growth_kbps + loads_kbps[smallest], other_kbps
    while free_kbps < growth_kbps:
        best_index, best_score = -1, 0.0
        for index, edge in enumerate(edges):
            # Among the edges that suffice, one that has the channel costs nothing, and one with a link costs less.
            is_sufficient = edge.free_kbps >= _REMOVAL_FACTOR * (growth_kbps - free_kbps)
            preference = is_sufficient * (2 * (loads_kbps[index] > 0) + is_linked[index])
            score = edge.free_kbps / _MAX_CAPACITY_KBPS + preference
            if not edge.is_listed and score > best_score:
                best_index, best_score = index, score
        if best_index < 0:
            break
        edges[best_index].is_listed, free_kbps = True, free_kbps + edges[best_index].free_kbps
    for edge in edges:
        if edge.is_listed and edge.free_kbps > 0:
            edge.free_kbps *= max(1 - max(growth_kbps, 0.0) / free_kbps, 0.0)
