"""A lower bound on the bill of any steering that keeps each viewer in its site, and of any plan that serves it.

A channel with n viewers in a site needs ceil(n / viewers per edge) edges there, each with an incoming branch.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.scenario import Scenario
from relaytree.model.topology import Topology
from relaytree.planning.demand.counts import count_by_site
from relaytree.planning.steiner.lower_bound import LowerBound

_SAMPLE_COUNT = 30


def compute_viewer_changes(scenario: Scenario) -> NDArray[np.int64]:
    """Return, for each demand row, by how much it changes its pair's viewer count."""
    keys = scenario.demand["channel"].astype(np.int64) * len(scenario.topology.nodes) + scenario.demand["edge"]
    order = np.argsort(keys, kind="stable")
    changes: NDArray[np.int64] = scenario.demand["viewers"].astype(np.int64)
    changes[order[1:]] -= changes[order[:-1]] * (keys[order[1:]] == keys[order[:-1]])
    return changes


def compute_viewers_per_edge(topology: Topology) -> NDArray[np.float64]:
    """Return, by [channel, site], the audience that the largest edge can serve."""
    capacities_kbps = np.zeros(len(topology.sites))
    for node in topology.nodes:
        capacity_kbps = np.inf if node.viewer_egress_mbps is None else 1000 * node.viewer_egress_mbps
        capacities_kbps[node.site] = max(capacities_kbps[node.site], capacity_kbps if node.role == "edge" else 0)
    rates_kbps = np.array([channel.bitrate_kbps for channel in topology.channels])
    viewers_per_edge: NDArray[np.float64] = np.floor(capacities_kbps / rates_kbps[:, None]).clip(1, 1e12)
    return viewers_per_edge


def compute_metro_lower_bound(scenario: Scenario, duration_s: float) -> float:
    """Return the time average over `duration_s`. An edge without `viewer_egress_mbps` serves any audience."""
    topology, changes = scenario.topology, compute_viewer_changes(scenario)
    viewers_per_edge = compute_viewers_per_edge(topology)
    counts: NDArray[Any] = np.zeros(viewers_per_edge.shape)
    times_s, lower_bound = (np.arange(_SAMPLE_COUNT) + 0.5) * duration_s / _SAMPLE_COUNT, LowerBound(topology)
    start, bounds = 0, []
    for end in np.searchsorted(scenario.demand["time_s"], times_s, side="right").tolist():
        rows = scenario.demand[start:end]
        counts += count_by_site(topology, rows["channel"], rows["edge"], changes[start:end])
        bounds.append(lower_bound.compute_bound(np.ceil(counts / viewers_per_edge)))
        start = end
    return float(np.mean(bounds))
