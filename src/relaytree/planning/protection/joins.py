"""Each link's headroom for the forecast joins, beside its failure spare."""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.model.sizing import LOAD_FIELDS
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.protection.failure_spare import (
    clear_headroom,
    prepare_link,
    reserve_backup_links,
    size_failure_spare,
    size_with_failure,
)
from relaytree.planning.protection.lane_joins import OVERFLOW_SHARE, LaneJoins
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    DRAINED,
    JOIN_MAX_FIELDS,
    JOIN_SUM_FIELDS,
    LINK_COUNT,
    NO_INDEX,
    UNUSABLE,
    Indexes,
    Positions,
    Rates,
    Record,
    Records,
    State,
    create_dtype,
    entry_kernel,
    inline_kernel,
    kernel,
    to_float,
    to_int,
)

_JOIN_DEVIATIONS = 4.0
# Few joins have a longer tail than a normal distribution. It adds the largest channel, up to this many deviations.
_MAX_TAIL_DEVIATIONS = 8.0
# A link into an edge admits its largest channel beside this many times its forecast joins, up to a second such channel.
_EDGE_FORECAST_FACTOR = 1.0
# A link with few forecast joins often gets twice as many. Beside a large failure spare, more headroom costs little, so
# a link into a standby gets this share of that spare in addition, up to this many of its largest channel.
_SPARE_SHARE, _MAX_EXTRA_JOIN_COUNT = 0.05, 2
_SITES_PER_BLOCK = 64
# Joins are summed in this many groups of channels, so that rounding does not depend on the number of threads or steps.
_JOIN_GROUP_COUNT = 8
# A join that needs an epoch crosses its path up to ten times, so beyond this delay the answer would take over 1.65 s.
# Such a site has standing headroom for a burst of this many viewers. See journal/bugs/R3-distant-joins-are-refused.md.
_MAX_EPOCH_JOIN_DELAY_MS, _DISTANT_ARRIVAL_COUNT = 160.0, 32

_WORST_JOINS_DTYPE = create_dtype(rate_kbps="f8", total="f8", density="f8")
_EDGE_JOINS_DTYPE = create_dtype(
    **dict.fromkeys((*JOIN_SUM_FIELDS, *JOIN_MAX_FIELDS, "arrival_share"), "f4"),
    edge="u4",
    backup_row="i4",  # NO_INDEX for a main standby.
    passed_share="f4",  # Of the current channel's arrivals in the site: what a standby's group passes on to it.
    lane_mean_kbps="f4",  # Of the joins that try the headroom of a lane's link first.
    max_lane_rate_kbps="f4",  # See `LaneJoins.max_rates_kbps`.
)


@inline_kernel
def _compute_probability(arrivals: Any) -> Any:
    """A channel joins at most once. The result is a close upper bound of 1 - exp(-arrivals)."""
    return min(arrivals / (np.float32(1) + np.float32(0.5) * arrivals), np.float32(1))


@inline_kernel
def _add_join(joins: Record, rate_kbps: float, burst_density: float, variance_density: float, probability: Any) -> None:
    joins.join_mean_kbps += probability * rate_kbps
    joins.join_variance += probability * (np.float32(1) - probability) * rate_kbps * rate_kbps
    joins.join_total_kbps += rate_kbps
    joins.join_max_rate_kbps = max(joins.join_max_rate_kbps, rate_kbps)
    joins.join_max_burst_density = max(joins.join_max_burst_density, burst_density)
    joins.join_max_variance_density = max(joins.join_max_variance_density, variance_density)


@inline_kernel
def _get_load(channel: Record) -> tuple[Any, Any, Any]:
    """Return the first three values of `_add_join` in the width of the sums."""
    return (
        np.float32(channel.rate_kbps),
        np.float32(channel.burst_power / channel.rate_kbps),
        np.float32(channel.variance / channel.rate_kbps),
    )


def add_distant_arrivals(network: Network, graph: SiteGraph, arrivals: Rates) -> None:
    """Raise `arrivals` where an epoch would admit a join too late."""
    channels, is_distant = network.state.channels, graph.compute_propagation_ms() > _MAX_EPOCH_JOIN_DELAY_MS
    for site in np.flatnonzero(is_distant.any(axis=0)):
        is_feasible = graph.fastest_ms[channels["origin_slot"], site] <= channels["delay_bound_ms"]
        rows = np.flatnonzero(is_distant[channels["origin_slot"], site] & is_feasible & ~network.is_channel_removed)
        arrivals[rows, site] = arrivals[rows, site].clip(0) + _DISTANT_ARRIVAL_COUNT / max(len(rows), 1)


def iterate_join_headroom(network: Network, arrivals: Rates, step_count: int) -> Iterator[None]:
    """Write `join_kbps`. `arrivals` has the viewers expected in the horizon by [channel, site], negative to skip one.

    A join that its lane's link does not admit loads the edge's backup link and the standby's primary route.
    """
    state, sources = network.state, np.empty(arrivals.shape, np.uint16)
    edges, edge_rows = _sort_edges(state), np.full(NO_NODE + 1, NO_INDEX)
    joins, lane_joins = np.zeros((_JOIN_GROUP_COUNT, len(edges)), _EDGE_JOINS_DTYPE), LaneJoins(network, edges)
    edge_rows[edges], joins["edge"], joins["arrival_share"] = (
        np.arange(len(edges)),
        edges,
        state.nodes["arrival_share"][edges],
    )
    joins["backup_row"] = edge_rows[state.nodes["local_backup"][edges]]
    joins["max_lane_rate_kbps"] = lane_joins.max_rates_kbps
    step_offsets = np.arange(1, step_count) * len(arrivals) // (step_count * _JOIN_GROUP_COUNT) * _JOIN_GROUP_COUNT
    for channels in np.split(np.arange(len(arrivals)), step_offsets):
        arguments, group_size = (channels, arrivals, sources, joins), len(channels) // _JOIN_GROUP_COUNT
        network.run_kernel(_sum_joins, _JOIN_GROUP_COUNT, *arguments, channels_per_item=group_size)
        yield
    for field in JOIN_SUM_FIELDS + JOIN_MAX_FIELDS:
        joins[field][0] = joins[field].sum(axis=0) if field in JOIN_SUM_FIELDS else joins[field].max(axis=0)
    rows = _find_former_standby_links(network)
    clear_headroom(network, (*JOIN_MAX_FIELDS, *JOIN_SUM_FIELDS, "join_rate_kbps", "join_kbps"))
    for field in JOIN_SUM_FIELDS + JOIN_MAX_FIELDS:
        network.state.headrooms[field][rows] = joins[field][0, edge_rows[network.links["target"][rows]]]
    reserve_backup_links(network)
    exposed_kbps = lane_joins.size_headroom(joins["lane_mean_kbps"].sum(axis=0))
    _size_joins(network.state, arrivals, sources, joins[0], exposed_kbps, tabulate_worst_joins(state.channels))


def _sort_edges(state: State) -> Indexes:
    """Return `site_edges` with each edge before its backup parent, so that a site's main standby is its last."""
    nodes = state.nodes[state.site_edges]
    is_standby = np.isin(state.site_edges, nodes["local_backup"])
    return state.site_edges[np.lexsort((is_standby, nodes["local_backup"] == INGRESS, nodes["site"]))]


def _find_former_standby_links(network: Network) -> Positions:
    """Return the trunk links of lost main standbys that were replaced. Such an edge may return with its old epoch."""
    nodes, rows = network.state.nodes, np.flatnonzero(network.state.headrooms["join_rate_kbps"][: network.link_count])
    sources, targets = nodes[network.links["source"][rows]], nodes[network.links["target"][rows]]
    is_replaced = (targets["rank"] == UNUSABLE) & (targets["local_backup"] < INGRESS)
    is_open = (sources["rank"] < DRAINED) & (network.state.hops["drain_level"][network.links["hop"][rows]] == 0)
    return np.asarray(rows[is_replaced & is_open & (sources["site"] != targets["site"])])


def tabulate_worst_joins(channels: Records) -> Records:
    """Return the running sums of the burst powers (row 0) and the variances, by descending value per rate."""
    tables = np.empty((2, len(channels)), _WORST_JOINS_DTYPE)
    for table, field in zip(tables, LOAD_FIELDS[1:], strict=True):
        densities = channels[field] / channels["rate_kbps"]
        order = np.argsort(-densities, kind="stable")
        table["rate_kbps"], table["density"] = np.cumsum(channels["rate_kbps"][order]), densities[order]
        table["total"] = np.cumsum(channels[field][order])
    return tables


@inline_kernel
def bound_total(worst_joins: Records, rate_kbps: float, max_density: float) -> float:
    """Return an upper bound for distinct channels with this summed rate: the optimum of the fractional knapsack."""
    row = worst_joins[np.searchsorted(worst_joins["rate_kbps"][:-1], rate_kbps)]
    return to_float(min(row.total - row.density * (row.rate_kbps - rate_kbps), rate_kbps * max_density))


@entry_kernel
def _sum_joins(
    state: State,
    groups: Positions,
    channels: Positions,
    arrivals: Rates,
    sources: NDArray[np.uint16],
    joins: Records,
) -> None:
    """Sum the joins of each edge in `joins[group]`, whose rows have the order of `_sort_edges`.

    Replaces `arrivals` by those that pass each main standby. `sources` gets its parent, or NO_NODE if none can.
    """
    sites, standbys, overflow_share = state.site_work, state.main_standbys, np.float32(OVERFLOW_SHARE)
    for group in groups:
        for channel_index in channels[group::_JOIN_GROUP_COUNT]:
            channel, flags, parents = (
                state.channels[channel_index],
                state.flags[channel_index],
                state.parents[channel_index],
            )
            rate_kbps, burst_density, variance_density = _get_load(channel)
            lane_parents, gateways = state.lane_parents[channel.lane], state.lane_gateways[channel.lane]
            for site in range(len(sites)):
                sites[site].arrival_count, sources[channel_index, site] = 0.0, NO_NODE
            for site in range(len(sites)):
                node, arrival_count, passed_share = to_int(standbys[site]), arrivals[channel_index, site], np.float32(0)
                if arrival_count < 0 or node == NO_NODE:
                    continue
                is_on_lane = gateways[site] != NO_NODE and flags[gateways[site]] & ACTIVE != 0
                for row in range(state.site_offsets[site], state.site_offsets[site + 1]):
                    item = joins[group, np.uint32(row)]
                    edge, passed_share, item.passed_share = item.edge, item.passed_share, np.float32(0)
                    if flags[edge] & ACTIVE or parents[edge] == NO_NODE or item.arrival_share < 0:
                        continue
                    parent, passed_share = parents[edge], passed_share + item.arrival_share
                    probability = _compute_probability(arrival_count * passed_share)
                    if rate_kbps <= item.max_lane_rate_kbps and parent == lane_parents[edge] and is_on_lane:
                        item.lane_mean_kbps += probability * rate_kbps
                        probability, passed_share = overflow_share * probability, overflow_share * passed_share
                    _add_join(item, rate_kbps, burst_density, variance_density, probability)
                    if item.backup_row != NO_INDEX:
                        joins[group, np.uint32(item.backup_row)].passed_share += passed_share
                # The inactive ancestors of a main standby are main standbys too, except on retained routes.
                for _ in range(len(sites)):
                    ancestor = state.nodes[node].site
                    if node != standbys[ancestor] or flags[node] & ACTIVE or parents[node] == NO_NODE:
                        break
                    if arrival_count == 0 and sources[channel_index, ancestor] != NO_NODE:
                        break
                    sites[ancestor].arrival_count += arrival_count * passed_share
                    sources[channel_index, ancestor] = node = to_int(parents[node])
            for site in range(len(sites)):
                arrivals[channel_index, site] = sites[site].arrival_count


@entry_kernel
def _size_joins(
    state: State,
    arrivals: Rates,
    sources: NDArray[np.uint16],
    edge_joins: Records,
    exposed_kbps: Floats,
    worst_joins: Records,
) -> None:
    """Add the results of `_sum_joins` to the links, and size their headroom."""
    nodes, headrooms = state.nodes, state.headrooms
    for item in edge_joins:
        if nodes[item.edge].local_backup < INGRESS:
            headroom = headrooms[prepare_link(state, to_int(nodes[item.edge].local_backup), to_int(item.edge))]
            headroom.join_mean_kbps, headroom.join_variance = item.join_mean_kbps, item.join_variance
            headroom.join_total_kbps, headroom.join_max_rate_kbps = item.join_total_kbps, item.join_max_rate_kbps
            headroom.join_max_burst_density = item.join_max_burst_density
            headroom.join_max_variance_density = item.join_max_variance_density
    # The links into one block of sites stay in the cache.
    for first_site in range(0, sources.shape[1], _SITES_PER_BLOCK):
        for channel_index in range(len(sources)):
            rate_kbps, burst_density, variance_density = _get_load(state.channels[channel_index])
            for site in range(first_site, min(first_site + _SITES_PER_BLOCK, sources.shape[1])):
                if sources[channel_index, site] != NO_NODE:
                    index = prepare_link(state, to_int(sources[channel_index, site]), to_int(state.main_standbys[site]))
                    _add_join(
                        headrooms[index],
                        rate_kbps,
                        burst_density,
                        variance_density,
                        _compute_probability(arrivals[channel_index, site]),
                    )
    for channel_index, channel in enumerate(state.channels):
        relay = to_int(nodes[channel.origin].join_relay)
        if relay != NO_NODE and channel.branch_count == 0 and sources[channel_index, nodes[relay].site] == relay:
            rate_kbps, burst_density, variance_density = _get_load(channel)
            headroom = headrooms[prepare_link(state, to_int(channel.origin), relay)]
            _add_join(
                headroom,
                rate_kbps,
                burst_density,
                variance_density,
                _compute_probability(arrivals[channel_index, nodes[relay].site]),
            )
    for index in range(1, state.counters[LINK_COUNT]):
        if headrooms[index].join_total_kbps > 0:
            link = state.links[index]
            is_edge_backup = nodes[link.target].local_backup == link.source
            moved_kbps = exposed_kbps[link.target] * is_edge_backup
            _size_join_headroom(link, headrooms[index], is_edge_backup, moved_kbps, worst_joins)


@kernel
def _size_join_headroom(
    link: Record, headroom: Record, is_edge_backup: bool, exposed_kbps: float, worst_joins: Records
) -> None:
    """Any channels with a summed rate of `join_rate_kbps` fit beside the worst failure, and share its replay rate.

    That failure also moves joins of `exposed_kbps` from the lanes' links.
    """
    rate_kbps = to_float(headroom.join_mean_kbps) + _JOIN_DEVIATIONS * math.sqrt(headroom.join_variance)
    max_rate_kbps = to_float(headroom.join_max_rate_kbps)
    rate_kbps += min(max_rate_kbps, _MAX_TAIL_DEVIATIONS * math.sqrt(headroom.join_variance))
    if is_edge_backup:
        rate_kbps = max(rate_kbps, max_rate_kbps + min(_EDGE_FORECAST_FACTOR * headroom.join_mean_kbps, max_rate_kbps))
    else:
        extra_kbps = min(_SPARE_SHARE * headroom.worst_rate_kbps, _MAX_EXTRA_JOIN_COUNT * max_rate_kbps)
        rate_kbps = max(rate_kbps, max_rate_kbps) + extra_kbps * (extra_kbps > max_rate_kbps / 2)
    rate_kbps = min(rate_kbps, headroom.join_total_kbps)
    burst_power = bound_total(worst_joins[0], rate_kbps + exposed_kbps, headroom.join_max_burst_density)
    variance = bound_total(worst_joins[1], rate_kbps + exposed_kbps, headroom.join_max_variance_density)
    if exposed_kbps > 0:
        headroom.worst_rate_kbps += exposed_kbps
        size_failure_spare(link, headroom)
    headroom.join_rate_kbps, headroom.join_burst_power, headroom.join_load_variance = rate_kbps, burst_power, variance
    required_kbps = size_with_failure(link, headroom, rate_kbps, burst_power, variance)
    headroom.join_kbps = max(math.ceil(required_kbps) + 1 - link.required_kbps - headroom.protection_kbps, 0.0)
