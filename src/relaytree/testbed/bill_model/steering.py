"""Sends each viewer of a scenario to the edge that `/v1/watch` selects.

The kernel has the rule of `node.output.steering.Router`, with the free capacities of the last probes. A departure ends
a random session of its channel and site.
"""

from typing import Any, NamedTuple

import msgspec
import numpy as np
from numba.extending import register_jitable
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import VIEWER_EDGE_DTYPE, Plan, compute_home_edges
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.steering import SMALL_CHANNEL_SHARE, compute_rendezvous_rank, compute_viewer_share
from relaytree.node.output.steering import MAX_REDIRECT_COUNT, PROBE_TIMEOUT_S
from relaytree.planning.demand.counts import count_by_site
from relaytree.planning.demand.viewer_edges import count_steered_viewers, create_edges, select_viewer_edges
from relaytree.testbed.bill_model.metro_bound import compute_viewer_changes, compute_viewers_per_edge
from relaytree.testbed.bill_model.network import Indexes
from relaytree.testbed.bill_model.report import SteeringSummary

register_jitable(compute_rendezvous_rank)
register_jitable(compute_viewer_share)

DEFAULT_UTILIZATION = 0.7
_MIN_VIEWERS_PER_EDGE = 20
_COUNT_DTYPE = np.dtype([(name, "i8") for name in ("arrivals", "repeated_redirects", "refusals")])


def add_viewer_capacities(scenario: Scenario) -> Scenario:
    """Give each edge without `viewer_egress_mbps` the capacity at which its site's peak is DEFAULT_UTILIZATION."""
    topology, demand = scenario.topology, scenario.demand
    if all(node.viewer_egress_mbps is not None for node in topology.nodes if node.role == "edge"):
        return scenario
    rates_mbps = np.array([channel.bitrate_kbps / 1000 for channel in topology.channels])
    changes_mbps = compute_viewer_changes(scenario) * rates_mbps[demand["channel"]]
    row_sites, nodes = np.array([node.site for node in topology.nodes], np.uint16)[demand["edge"]], list(topology.nodes)
    site_rows = np.split(np.argsort(row_sites, kind="stable"), np.bincount(row_sites, None, len(nodes)).cumsum())
    for site_nodes, rows in zip(topology.group_nodes_by_site(), site_rows, strict=False):
        edges = [index for index in site_nodes if nodes[index].role == "edge"]
        share_mbps = changes_mbps[rows].cumsum().max(initial=0) / max(len(edges), 1) / DEFAULT_UTILIZATION
        capacity_mbps = float(max(share_mbps, _MIN_VIEWERS_PER_EDGE * rates_mbps.max(initial=0)))
        for edge in edges:
            if nodes[edge].viewer_egress_mbps is None:
                nodes[edge] = msgspec.structs.replace(nodes[edge], viewer_egress_mbps=capacity_mbps)
    return Scenario(msgspec.structs.replace(topology, nodes=tuple(nodes)), demand, scenario.faults)


class _State(NamedTuple):
    node_sites: Indexes
    site_offsets: Indexes  # Into `site_edges`.
    site_edges: Indexes
    capacities_kbps: NDArray[np.float64]  # By node, as are the next two.
    loads_kbps: NDArray[np.float64]
    probed_shares: NDArray[np.float64]
    rates_kbps: NDArray[np.float64]
    homes: NDArray[np.uint16]  # By [site, 0 for the home edge or 1 for the standby, channel].
    listed_keys: Indexes  # Sorted values of site << 32 | channel << 16 | edge.
    viewer_counts: NDArray[np.int32]  # By [channel, node].
    absent_counts: NDArray[np.int32]  # By [channel, site]: viewers that found every edge full.
    counts: NDArray[Any]  # One row of _COUNT_DTYPE.


class Steering:
    """`plan` provides the first home edges."""

    def __init__(self, scenario: Scenario, plan: Plan) -> None:
        self._scenario, self._changes, self._plan = scenario, compute_viewer_changes(scenario), plan
        topology, self._edges = scenario.topology, create_edges(scenario.topology)
        self._edges["steered_share"] = 1
        node_sites = np.array([node.site for node in topology.nodes], np.int64)
        edges = np.flatnonzero([node.role == "edge" for node in topology.nodes])
        channel_count, site_count = len(topology.channels), len(topology.sites)
        self._state = _State(
            node_sites=node_sites,
            site_offsets=np.append(0, np.bincount(node_sites[edges], minlength=site_count).cumsum()),
            site_edges=edges[np.argsort(node_sites[edges], kind="stable")],
            capacities_kbps=self._edges["capacity_kbps"].copy(),
            loads_kbps=np.zeros(len(node_sites)),
            probed_shares=np.ones(len(node_sites)),
            rates_kbps=np.array([channel.bitrate_kbps for channel in topology.channels], np.float64),
            homes=np.array([compute_home_edges(plan, site) for site in range(site_count)]),
            listed_keys=np.empty(0, np.int64),
            viewer_counts=np.zeros((channel_count, len(node_sites)), np.int32),
            absent_counts=np.zeros((channel_count, site_count), np.int32),
            counts=np.zeros(1, _COUNT_DTYPE),
        )
        self._rng, self._probe_time_s = np.random.default_rng(0), -np.inf
        self._set_tables(plan.viewer_edges)

    def summarize_arrivals(self) -> SteeringSummary:
        return SteeringSummary(*self._state.counts[0].tolist())

    def count_required_edges(self, channels: Indexes, edges: Indexes) -> NDArray[np.float64]:
        """Return, by [channel, site], the fewest edges that could serve the current viewers of these pairs."""
        topology = self._scenario.topology
        audiences = count_by_site(topology, channels, edges, self._state.viewer_counts[channels, edges])
        edge_counts: NDArray[np.float64] = np.ceil(audiences / compute_viewers_per_edge(topology))
        return edge_counts

    def place_initial_viewers(self, time_s: float = 0.0) -> NDArray[Any]:
        """Return the demand at `time_s` as it is in equilibrium, in which small audiences displace large ones."""
        state, demand, tables = self._state, self._scenario.get_demand_at(time_s), {}
        audiences = count_by_site(self._scenario.topology, demand["channel"], demand["edge"], demand["viewers"])
        audiences, no_viewers = audiences.astype(np.float64), np.zeros(state.viewer_counts.shape, np.uint16)
        for site, edges in enumerate(np.split(state.site_edges, state.site_offsets[1:-1])):
            channels, no_rows = np.flatnonzero(audiences[:, site]), np.frombuffer(b"", VIEWER_EDGE_DTYPE)
            count_steered_viewers(*(arguments := (self._edges[edges], channels, state.rates_kbps, no_viewers)))
            rows = select_viewer_edges(*arguments, audiences[channels, site], state.homes[site, 0, channels], no_rows)
            tables[site] = rows.tobytes()
        self._set_tables(tables)
        channels, sites = np.nonzero(audiences)
        order = np.argsort(audiences[channels, sites] * state.rates_kbps[channels], kind="stable")
        channels, sites = channels[order], sites[order]
        rows = self._apply_changes(channels, sites, audiences[channels, sites].astype(np.int64), is_probe_exact=True)
        state.counts["arrivals"] = state.counts["repeated_redirects"] = 0
        return rows

    def adopt_plan(self, plan: Plan) -> None:
        for site, (old_trees, trees) in enumerate(zip(self._plan.local_trees, plan.local_trees, strict=True)):
            if trees is not old_trees or not np.array_equal(plan.routes[site], self._plan.routes[site]):
                self._state.homes[site] = compute_home_edges(plan, site)
        if plan.viewer_edges != self._plan.viewer_edges:
            self._set_tables(plan.viewer_edges)
        self._plan = plan

    def steer_rows(self, rows: slice, now_s: float) -> NDArray[Any]:
        """Play these rows of the scenario's demand, and return the new viewer counts of the pairs that changed."""
        state, demand = self._state, self._scenario.demand[rows]
        if now_s >= self._probe_time_s + PROBE_TIMEOUT_S:
            state.probed_shares[:] = (state.capacities_kbps - state.loads_kbps) / state.capacities_kbps.clip(1)
            self._probe_time_s = now_s
        channels, sites = demand["channel"].astype(np.int64), state.node_sites[demand["edge"]]
        return self._apply_changes(channels, sites, self._changes[rows], is_probe_exact=False)

    def _set_tables(self, tables: dict[int, bytes]) -> None:
        rows = np.frombuffer(b"".join(tables.values()), VIEWER_EDGE_DTYPE)
        keys = self._state.node_sites[rows["edge"]] << 32 | rows["channel"].astype(np.int64) << 16 | rows["edge"]
        self._state = self._state._replace(listed_keys=np.sort(keys))

    def _apply_changes(self, channels: Indexes, sites: Indexes, changes: Indexes, is_probe_exact: bool) -> NDArray[Any]:
        keys = np.unique(_steer_viewers(self._state, channels, sites, changes, is_probe_exact, self._rng))
        rows = np.zeros(len(keys), DEMAND_DTYPE)
        rows["channel"], rows["edge"] = keys >> 16, keys & 0xFFFF
        rows["viewers"] = self._state.viewer_counts[rows["channel"], rows["edge"]]
        return rows


@njit(cache=True)
def select_edge(
    channel: int, planned: Indexes, standby: int, edges: Indexes, shares: NDArray[np.float64], random_value: float
) -> int:
    """The low 16 bits of each of `planned` are an edge. An edge that cannot take the viewer has no free share."""
    free_count, best_edge, best_share = 0, NO_NODE, 0.0
    for key in planned:
        free_count += shares[key & 0xFFFF] > SMALL_CHANNEL_SHARE
        if shares[key & 0xFFFF] > best_share:
            best_edge, best_share = key & 0xFFFF, shares[key & 0xFFFF]
    remaining_count = int(random_value * free_count)
    for key in planned:
        remaining_count -= shares[key & 0xFFFF] > SMALL_CHANNEL_SHARE
        if remaining_count < 0:
            return int(key & 0xFFFF)
    if best_edge == NO_NODE:
        best_rank = 1 << 33
        for edge in edges:
            rank = (edge == standby) << 32 | compute_rendezvous_rank(channel, edge)
            if shares[edge] > 0 and rank < best_rank:
                best_edge, best_rank = edge, rank
    return best_edge


@njit(cache=True)
def _steer_viewers(
    state: _State, channels: Indexes, sites: Indexes, changes: Indexes, is_probe_exact: bool, rng: np.random.Generator
) -> Indexes:
    """Add or remove viewers of each (channel, site), and return channel << 16 | edge for each change of a pair."""
    keys, counts, shares, home = [0][:0], state.counts[0], np.empty(len(state.loads_kbps)), np.empty(1, np.int64)
    for row in range(len(channels)):
        channel, site, rate_kbps = channels[row], sites[row], state.rates_kbps[channels[row]]
        edges = state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]
        key, home[0] = site << 32 | channel << 16, state.homes[site, 0, channel]
        viewer_counts = state.viewer_counts[channel]
        start, end = np.searchsorted(state.listed_keys, key), np.searchsorted(state.listed_keys, key + NO_NODE)
        planned = state.listed_keys[start:end] if start < end or home[0] == NO_NODE else home
        for _ in range(changes[row]):
            for edge in edges:
                min_share = compute_viewer_share(rate_kbps, state.capacities_kbps[edge])
                shares[edge] = state.probed_shares[edge] * (state.probed_shares[edge] >= min_share)
            edge, full_count = NO_NODE, 0
            while full_count < MAX_REDIRECT_COUNT:
                edge = select_edge(channel, planned, int(state.homes[site, 1, channel]), edges, shares, rng.random())
                if edge == NO_NODE or state.loads_kbps[edge] + rate_kbps <= state.capacities_kbps[edge]:
                    break
                shares[edge], edge, full_count = 0, NO_NODE, full_count + 1
            counts.arrivals += 1
            counts.repeated_redirects += full_count > 0
            if edge == NO_NODE:
                counts.refusals += 1
                state.absent_counts[channel, site] += 1
                continue
            viewer_counts[edge] += 1
            state.loads_kbps[edge] += rate_kbps
            keys.append(channel << 16 | edge)
            if is_probe_exact:
                state.probed_shares[edge] = 1 - state.loads_kbps[edge] / state.capacities_kbps[edge]
        for _ in range(-changes[row]):
            viewer_count = int(state.absent_counts[channel, site])
            for edge in edges:
                viewer_count += viewer_counts[edge]
            remaining_count = int(rng.random() * viewer_count)
            for edge in edges:
                remaining_count -= viewer_counts[edge]
                if remaining_count < 0:
                    viewer_counts[edge] -= 1
                    state.loads_kbps[edge] -= rate_kbps
                    keys.append(channel << 16 | edge)
                    break
            else:
                state.absent_counts[channel, site] -= 1
    return np.array(keys)
