"""Demand of a generated scenario.

Channel popularity is Zipf-distributed. Sessions arrive as a Poisson process and have exponentially distributed
durations, so demand is stationary. A session selects a metro by the channel's weights, then one of its edges
uniformly. One channel also has a flash crowd, which grows exponentially during the ramp and stays until the end.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.scenario import DEMAND_DTYPE
from relaytree.model.topology import Topology
from relaytree.testbed.scenarios.locations import Location
from relaytree.testbed.scenarios.network import apportion_total, compute_distances_km
from relaytree.testbed.scenarios.parameters import ScenarioParameters

_REGIONAL_CHANNEL_FRACTION = 0.5
_HOME_VIEWER_FRACTION = 0.9
_TICKS_PER_SECOND = 10


class _Changes(NamedTuple):
    """Changes of one channel's viewer counts. `edges` are positions among the edges, not node indexes."""

    edges: NDArray[Any]
    times_s: NDArray[Any]
    viewer_counts: NDArray[Any] | int


def generate_demand(
    parameters: ScenarioParameters, topology: Topology, metros: Sequence[Location], rng: np.random.Generator
) -> NDArray[Any]:
    """Return DEMAND_DTYPE rows for `topology`, whose sites begin with `metros`."""
    edge_nodes = np.flatnonzero([node.role == "edge" for node in topology.nodes])
    edge_sites = np.array([topology.nodes[node].site for node in edge_nodes])
    site_sizes = np.bincount(edge_sites, minlength=len(metros)).clip(1)
    populations = np.array([metro.population_millions for metro in metros])
    distances_km = compute_distances_km(metros)
    nearest_metros = np.argsort(distances_km, axis=1, kind="stable")
    popularities = np.arange(1.0, parameters.channel_count + 1) ** -parameters.zipf_exponent
    viewer_counts = apportion_total(parameters.viewer_count, popularities)
    flash_channel = np.argmin(np.abs(viewer_counts - parameters.flash_initial_viewers))
    viewer_counts[flash_channel] = parameters.flash_initial_viewers
    # The flash crowd covers the edges nearest to the largest metro; its initial viewers are on a quarter of them.
    flash_edges = np.argsort(distances_km[0, edge_sites], kind="stable")[: parameters.flash_edge_count]
    channel_rows = []
    for channel, viewer_count in enumerate(viewer_counts):
        edge_weights = (_draw_metro_weights(populations, nearest_metros, rng) / site_sizes)[edge_sites]
        if channel == flash_channel:
            edge_weights[:] = 0
            edge_weights[flash_edges[: len(flash_edges) // 4]] = 1
        changes = _draw_sessions(parameters, viewer_count, edge_weights / edge_weights.sum(), rng)
        if channel == flash_channel:
            growth = np.arange(viewer_count + 1, parameters.flash_peak_viewers + 1) / viewer_count
            times_s = parameters.flash_start_s + parameters.flash_ramp_s * np.log(growth) / np.log(growth[-1])
            changes.append(_Changes(rng.choice(flash_edges, size=len(growth)), times_s, 1))
        channel_rows.append(_accumulate_changes(changes, channel, edge_nodes, parameters.duration_s))
    demand = np.concatenate(channel_rows)
    return demand[np.argsort(demand["time_s"], kind="stable")]


def _draw_metro_weights(
    populations: NDArray[np.float64], nearest_metros: NDArray[np.intp], rng: np.random.Generator
) -> NDArray[np.float64]:
    weights = populations * rng.lognormal(0, 0.3, len(populations))
    weights /= weights.sum()
    if rng.random() < _REGIONAL_CHANNEL_FRACTION:
        center = rng.choice(len(populations), p=populations / populations.sum())
        home_metros = nearest_metros[center, : rng.integers(1, min(5, len(populations) // 2) + 1)]
        home_weights = weights[home_metros] / weights[home_metros].sum()
        weights *= 1 - _HOME_VIEWER_FRACTION
        weights[home_metros] += _HOME_VIEWER_FRACTION * home_weights
    return weights


def _draw_sessions(
    parameters: ScenarioParameters, viewer_count: int, edge_weights: NDArray[np.float64], rng: np.random.Generator
) -> list[_Changes]:
    duration_s, session_s = parameters.duration_s, parameters.mean_session_duration_s
    departure_probability = 1 - np.exp(-duration_s / session_s)
    initial_counts = rng.multinomial(viewer_count, edge_weights)
    initial_edges = np.flatnonzero(initial_counts)
    departure_edges = np.repeat(initial_edges, rng.binomial(initial_counts[initial_edges], departure_probability))
    departure_times_s = -session_s * np.log1p(-departure_probability * rng.random(len(departure_edges)))
    arrival_count = rng.poisson(viewer_count * duration_s / session_s)
    arrival_edges = rng.choice(len(edge_weights), size=arrival_count, p=edge_weights)
    arrival_times_s = rng.uniform(0, duration_s, arrival_count)
    return [
        _Changes(initial_edges, np.zeros(len(initial_edges)), initial_counts[initial_edges]),
        _Changes(departure_edges, departure_times_s, -1),
        _Changes(arrival_edges, arrival_times_s, 1),
        _Changes(arrival_edges, arrival_times_s + rng.exponential(session_s, arrival_count), -1),
    ]


def _accumulate_changes(
    changes: list[_Changes], channel: int, edge_nodes: NDArray[np.intp], duration_s: int
) -> NDArray[Any]:
    """Return one demand row for each (edge, tick) at which the viewer count changes."""
    tick_count = duration_s * _TICKS_PER_SECOND
    edges = np.concatenate([item.edges for item in changes])
    ticks = np.ceil(np.concatenate([item.times_s for item in changes]) * _TICKS_PER_SECOND).astype(np.int64)
    deltas = np.concatenate([np.broadcast_to(item.viewer_counts, len(item.edges)) for item in changes])
    is_in_range = ticks < tick_count
    keys, key_indexes = np.unique((edges * tick_count + ticks)[is_in_range], return_inverse=True)
    deltas = np.bincount(key_indexes, deltas[is_in_range], len(keys)).astype(np.int64)
    edges, ticks = np.divmod(keys[deltas != 0], tick_count)
    deltas = deltas[deltas != 0]
    totals = np.cumsum(deltas)
    rows = np.empty(len(edges), DEMAND_DTYPE)
    rows["time_s"], rows["channel"], rows["edge"] = ticks / _TICKS_PER_SECOND, channel, edge_nodes[edges]
    rows["viewers"] = totals - (totals - deltas)[np.searchsorted(edges, edges)]
    return rows
