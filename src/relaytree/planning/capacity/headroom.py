"""The headroom of each link: spare for the worst single edge failure, and beside it the rate of the forecast joins.

A failure is replayed with the nodes' own rule. Each edge below the failed relay asks its backup parent, and the request
follows the backup plane to the first node with a healthy copy. Edges without viewers and the standby of the failed
relay's site do so too, because they may have admitted joins that the plan does not know.
"""

import math
from collections.abc import Iterator
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.model.sizing import LOAD_FIELDS, REPLAY_DURATION_S
from relaytree.planning.failures.disconnected_pairs import HealDemand
from relaytree.planning.jit.parallel import map_batches
from relaytree.planning.jit.prefetch import prefetch
from relaytree.planning.tables.links import get_or_create_link
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    FAILURE_FIELDS,
    JOIN_MAX_FIELDS,
    JOIN_SUM_FIELDS,
    LINK_COUNT,
    NO_INDEX,
    NO_LINK,
    STANDBY,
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
    size_link,
    to_float,
    to_int,
)

# Spare rate for replay, as a share of the rate that a failure moves to the link.
REPLAY_FRACTION = 0.15
# Of the 2 s after a heal. The rest is for reconnections, the viewer's retry and the grants along the path.
_RESUME_REPLAY_TIME_S = 1.0
# The queue delays of links that have headroom only.
_STANDBY_LOCAL_QUEUE_MS = 40.0
_STANDBY_TRUNK_QUEUE_MS = 25.0
_JOIN_DEVIATIONS = 2.0
_MIN_EDGE_JOIN_COUNT = 2
_MIN_PARALLEL_BRANCH_COUNT = 20_000
_PREFETCH_DISTANCE, _SITES_PER_BLOCK = 4, 64
# Joins are summed in this many groups of channels, so that rounding does not depend on the number of threads.
_JOIN_GROUP_COUNT = 8

# These tables hold only what the inner loops read, so that they fit in a core's cache.
_BACKUP_NODE_DTYPE = create_dtype(
    stamp="i4",  # Equals the failure's stamp if the node is below it.
    visit_stamp="i4",  # The failure's stamp if the node is interrupted, and one more if it is repaired.
    backup_index="i4",  # Of the link from `local_backup`.
    parent="u2",  # Valid with `stamp`.
    local_backup="u2",
    site="u2",
    standby="u2",  # The site's main standby if it relays nothing, else NO_NODE.
    is_usable="?",
)
_BACKUP_LINK_DTYPE = create_dtype(**dict.fromkeys(LOAD_FIELDS + FAILURE_FIELDS, "f4"), is_short="?")
_WORST_JOINS_DTYPE = create_dtype(rate_kbps="f8", total="f8", density="f8")
_EDGE_JOINS_DTYPE = create_dtype(**dict.fromkeys((*JOIN_SUM_FIELDS, *JOIN_MAX_FIELDS, "arrival_share"), "f4"))


def iterate_protection(
    network: Network, branches: Records, is_short: NDArray[np.bool_] | None, step_count: int
) -> Iterator[None]:
    """Set `is_unprotected` of `branches` in `step_count` steps. The last one writes each link's failure spare.

    With `is_short`, a backup path over one of these links counts as an interruption, and the spare stays as it is.
    """
    _reserve_backup_links(network)
    state, has_detours = network.state, np.zeros(len(network.state.channels), np.bool_)
    old_rows = np.flatnonzero(state.headrooms["backup_index"][: network.link_count])
    state.headrooms["backup_index"][old_rows] = 0
    _prepare_backup_links(state, has_detours)
    headrooms = state.headrooms[: state.counters[LINK_COUNT]]
    rows = np.append(NO_LINK, np.flatnonzero(headrooms["backup_index"]))
    headrooms["backup_index"][rows] = np.arange(len(rows))
    nodes, links = _create_backup_nodes(state), np.zeros(len(rows), _BACKUP_LINK_DTYPE)
    links["is_short"] = is_short is not None and np.isin(rows, np.flatnonzero(is_short))
    # By [origin slot, site]: the link from `standby_sources`. The index of a missing link is never read.
    sources, standbys = (indexes.clip(max=len(nodes) - 1) for indexes in (state.standby_sources, state.main_standbys))
    trunk_links = headrooms["backup_index"][state.link_indexes[sources, standbys]]
    relay_branches = np.flatnonzero(branches["is_relay"]).astype(np.int32)
    relays = branches["node"][relay_branches]
    relay_branches = relay_branches[np.argsort(relays, kind="stable")]
    offsets, results = np.append(0, np.cumsum(np.bincount(relays, minlength=len(nodes)))), []

    def replay_failures(failed_nodes: Positions, positions: Positions) -> None:
        results.append(private_links := links.copy())
        path, touched_links = np.empty((len(nodes), 2), np.int32), np.empty(len(links), np.int32)
        tables = offsets, relay_branches, branches, has_detours, trunk_links
        scratch = nodes.copy(), private_links, path, touched_links
        _replay_failures(network.state, failed_nodes[positions], *tables, *scratch)

    min_batch_size = 1 if len(branches) >= _MIN_PARALLEL_BRANCH_COUNT else len(nodes)
    for step in range(step_count):
        yield
        failed_nodes = np.arange(step, len(nodes), step_count)
        map_batches(partial(replay_failures, failed_nodes), len(failed_nodes), min_batch_size)
    if is_short is None:
        _clear_headroom(network, (*FAILURE_FIELDS, "protection_kbps"))
        for field in FAILURE_FIELDS:
            network.state.headrooms[field][rows] = np.max([result[field] for result in results], axis=0)
        _size_protection(network.state, rows)


def _reserve_backup_links(network: Network) -> None:
    """Allocate rows for backup links, trunks between standbys, links from origins, and links to main standbys."""
    site_count, node_count = len(network.topology.sites), len(network.topology.nodes)
    network.reserve_rows(3 * node_count + len(network.trunks) + len(network.origins) * site_count)


def _clear_headroom(network: Network, fields: tuple[str, ...]) -> None:
    """The other `fields` are zero where the first one is."""
    rows = np.flatnonzero(network.state.headrooms[fields[0]][: network.link_count])
    for field in fields:
        network.state.headrooms[field][rows] = 0


def _create_backup_nodes(state: State) -> Records:
    nodes, standbys = np.zeros(len(state.nodes), _BACKUP_NODE_DTYPE), state.main_standbys[state.nodes["site"]]
    nodes["local_backup"], nodes["site"] = state.nodes["local_backup"], state.nodes["site"]
    nodes["standby"] = np.where(state.nodes["rank"].take(standbys, mode="clip") == STANDBY, standbys, NO_NODE)
    nodes["is_usable"], edges = state.nodes["rank"] != UNUSABLE, np.flatnonzero(nodes["local_backup"] < INGRESS)
    nodes["backup_index"][edges] = state.headrooms["backup_index"][
        state.link_indexes[nodes["local_backup"][edges], edges]
    ]
    return nodes


@inline_kernel
def _prepare_link(state: State, source: int, target: int) -> int:
    index: int = get_or_create_link(state, source, target)
    link = state.links[index]
    if link.branch_count == 0:
        is_local = state.nodes[source].site == state.nodes[target].site
        link.queue_delay_ms = _STANDBY_LOCAL_QUEUE_MS if is_local else _STANDBY_TRUNK_QUEUE_MS
    return index


@kernel
def _size_with_failure(link: Record, headroom: Record, rate_kbps: float, burst_power: float, variance: float) -> float:
    """Return the requirement of `link` with this added load, under the worst failure."""
    required_kbps: float = size_link(
        link.rate_kbps + headroom.worst_rate_kbps + rate_kbps,
        link.burst_power + headroom.worst_burst_power + burst_power,
        link.variance + headroom.worst_variance + variance,
        to_float(link.queue_delay_ms),
    )
    return required_kbps


@entry_kernel
def _prepare_backup_links(state: State, has_detours: NDArray[np.bool_]) -> None:
    """Create every link of the backup plane, make its `backup_index` non-zero, and flag the channels with detours."""
    for node in range(len(state.nodes)):
        if state.nodes[node].local_backup < INGRESS:
            state.headrooms[_prepare_link(state, to_int(state.nodes[node].local_backup), node)].backup_index = 1
    for sources in state.standby_sources:
        _prepare_trunk_links(state, sources)
    for channel_index in range(len(state.channels)):
        sources, difference = state.backup_sources[channel_index], 0
        standby_sources = state.standby_sources[state.channels[channel_index].origin_slot]
        for site in range(len(sources)):
            difference |= sources[site] ^ standby_sources[site]
        has_detours[channel_index] = difference != 0
        if difference:
            _prepare_trunk_links(state, sources)


@inline_kernel
def _prepare_trunk_links(state: State, sources: NDArray[np.uint16]) -> None:
    for site, standby in enumerate(state.main_standbys):
        if sources[site] != NO_NODE and standby != NO_NODE:
            state.headrooms[_prepare_link(state, to_int(sources[site]), to_int(standby))].backup_index = 1


@entry_kernel
def _replay_failures(
    state: State,
    failed_nodes: Positions,
    offsets: Positions,
    relay_branches: Indexes,
    branches: Records,
    has_detours: NDArray[np.bool_],
    trunk_links: Indexes,
    nodes: Records,
    links: Records,
    path: Indexes,
    touched_links: Indexes,
) -> None:
    """Write the worst loads of `links`. `relay_branches[offsets[n] : offsets[n + 1]]` are the branches into relay n."""
    stamp = -1
    for failed_node in failed_nodes:
        touched_count, standby = 0, to_int(nodes[failed_node].standby)
        for position in range(offsets[failed_node], offsets[failed_node + 1]):
            prefetch(branches, relay_branches[min(position + 2 * _PREFETCH_DISTANCE, len(relay_branches) - 1)])
            next_channel = branches[relay_branches[min(position + _PREFETCH_DISTANCE, len(relay_branches) - 1)]].channel
            prefetch(state.channels, next_channel)
            prefetch(state.flags[next_channel], standby)
            prefetch(has_detours, next_channel)
            first, stamp = relay_branches[position], stamp + 2
            channel_index, end = branches[first].channel, first + branches[first].size
            channel, flags = state.channels[channel_index], state.flags[channel_index]
            for index in range(first, end):
                item = nodes[branches[index].node]
                item.stamp, item.parent = stamp, branches[index].parent
                prefetch(flags, item.standby)
            nodes[failed_node].visit_stamp = stamp
            for index in range(first + (standby == NO_NODE or flags[standby] & ACTIVE != 0), end):
                node, depth = standby if index == first else to_int(branches[index].node), 0
                while nodes[node].visit_stamp < stamp:
                    item = nodes[node]
                    item.visit_stamp, backup, link_index = stamp, to_int(item.local_backup), item.backup_index
                    if backup == INGRESS and not has_detours[channel_index]:
                        backup = to_int(state.standby_sources[channel.origin_slot, item.site])
                        link_index = trunk_links[channel.origin_slot, item.site]
                    elif backup == INGRESS:
                        backup = to_int(state.backup_sources[channel_index, item.site])
                        if backup != NO_NODE:
                            link_index = state.headrooms[state.link_indexes[backup, node]].backup_index
                    if backup == NO_NODE:
                        break
                    # The link to a backup that is also the primary parent carries the channel already.
                    is_carried = item.parent == backup and item.stamp == stamp and nodes[backup].is_usable
                    if links[link_index].is_short and not is_carried:
                        break
                    path[depth, 0], path[depth, 1], depth = node, NO_LINK if is_carried else link_index, depth + 1
                    node = backup
                    is_unaffected = nodes[node].visit_stamp < stamp and nodes[node].stamp != stamp
                    if is_unaffected and (node == channel.origin or flags[node] & ACTIVE):
                        nodes[node].visit_stamp = stamp + 1
                if nodes[node].visit_stamp == stamp:
                    if index > first and branches[index].is_requested:
                        branches[index].is_unprotected = True
                    continue
                for step in range(depth):
                    nodes[path[step, 0]].visit_stamp, link = stamp + 1, links[path[step, 1]]
                    if path[step, 1] != NO_LINK:
                        touched_links[touched_count] = path[step, 1]
                        touched_count += link.rate_kbps == 0
                        link.rate_kbps += channel.rate_kbps
                        link.burst_power += channel.burst_power
                        link.variance += channel.variance
        # A requirement is monotone in each element of a load, so their maxima cover every failure.
        for position in range(touched_count):
            link = links[touched_links[position]]
            link.worst_rate_kbps = max(link.worst_rate_kbps, link.rate_kbps)
            link.worst_burst_power = max(link.worst_burst_power, link.burst_power)
            link.worst_variance = max(link.worst_variance, link.variance)
            link.rate_kbps = link.burst_power = link.variance = 0.0


@entry_kernel
def _size_protection(state: State, link_indexes: Positions) -> None:
    for index in link_indexes:
        link, headroom = state.links[index], state.headrooms[index]
        if headroom.worst_rate_kbps > 0:
            replay_kbps = link.rate_kbps + (1 + REPLAY_FRACTION) * headroom.worst_rate_kbps
            required_kbps = max(_size_with_failure(link, headroom, 0.0, 0.0, 0.0), replay_kbps)
            headroom.protection_kbps = math.ceil(required_kbps) + 1 - link.required_kbps


@inline_kernel
def _add_join(joins: Record, rate_kbps: float, burst_density: float, variance_density: float, probability: Any) -> None:
    joins.join_mean_kbps += probability * rate_kbps
    joins.join_variance += probability * rate_kbps * rate_kbps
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


def iterate_join_headroom(network: Network, arrivals: Rates, step_count: int) -> Iterator[None]:
    """Write `join_kbps`. `arrivals` has the viewers expected in the horizon by [channel, site], negative to skip one.

    A join finds no headroom on its primary link, so it loads the edge's backup link and the standby's primary route.
    """
    state, sources = network.state, np.empty(arrivals.shape, np.uint16)
    joins = np.zeros((_JOIN_GROUP_COUNT, len(state.site_edges)), _EDGE_JOINS_DTYPE)
    joins["arrival_share"] = state.nodes["arrival_share"][state.site_edges]
    for channels in np.array_split(np.arange(len(arrivals)), step_count):
        arguments, group_size = (channels, arrivals, sources, joins), len(channels) // _JOIN_GROUP_COUNT
        network.run_kernel(_sum_joins, _JOIN_GROUP_COUNT, *arguments, channels_per_item=group_size)
        yield
    for field in JOIN_SUM_FIELDS + JOIN_MAX_FIELDS:
        joins[field][0] = joins[field].sum(axis=0) if field in JOIN_SUM_FIELDS else joins[field].max(axis=0)
    _clear_headroom(network, (*JOIN_MAX_FIELDS, *JOIN_SUM_FIELDS, "join_rate_kbps", "join_kbps"))
    _reserve_backup_links(network)
    _size_joins(network.state, arrivals, sources, joins[0], _tabulate_worst_joins(state.channels))


def _tabulate_worst_joins(channels: Records) -> Records:
    """Return the running sums of the burst powers (row 0) and the variances, by descending value per rate."""
    tables = np.empty((2, len(channels)), _WORST_JOINS_DTYPE)
    for table, field in zip(tables, LOAD_FIELDS[1:], strict=True):
        densities = channels[field] / channels["rate_kbps"]
        order = np.argsort(-densities, kind="stable")
        table["rate_kbps"], table["density"] = np.cumsum(channels["rate_kbps"][order]), densities[order]
        table["total"] = np.cumsum(channels[field][order])
    return tables


@inline_kernel
def _bound_total(worst_joins: Records, rate_kbps: float, max_density: float) -> float:
    """Return an upper bound for distinct channels with this summed rate: the optimum of the fractional knapsack."""
    row = worst_joins[np.searchsorted(worst_joins["rate_kbps"][:-1], rate_kbps)]
    return to_float(min(row.total - row.density * (row.rate_kbps - rate_kbps), rate_kbps * max_density))


@entry_kernel
def _sum_joins(
    state: State, groups: Positions, channels: Positions, arrivals: Rates, sources: NDArray[np.uint16], joins: Records
) -> None:
    """Sum the joins of each edge in `joins[group, edge offset]`.

    Replaces `arrivals` by those that pass each main standby. `sources` gets its parent, or NO_NODE if none can.
    """
    sites, standbys = state.site_work, state.main_standbys
    for group in groups:
        for channel_index in channels[group::_JOIN_GROUP_COUNT]:
            channel, flags, parents = (
                state.channels[channel_index],
                state.flags[channel_index],
                state.parents[channel_index],
            )
            rate_kbps, burst_density, variance_density = _get_load(channel)
            for site in range(len(sites)):
                sites[site].arrival_count, sources[channel_index, site] = 0.0, NO_NODE
            for site in range(len(sites)):
                node, arrival_count, site_share = to_int(standbys[site]), arrivals[channel_index, site], np.float32(0)
                if arrival_count < 0 or node == NO_NODE:
                    continue
                for offset in range(state.site_offsets[site], state.site_offsets[site + 1]):
                    edge, item = np.uint32(state.site_edges[offset]), joins[group, np.uint32(offset)]
                    if not flags[edge] & ACTIVE and parents[edge] != NO_NODE:
                        site_share += item.arrival_share
                        _add_join(
                            item,
                            rate_kbps,
                            burst_density,
                            variance_density,
                            min(arrival_count * item.arrival_share, np.float32(1)),
                        )
                # The inactive ancestors of a main standby are main standbys too.
                while node != channel.origin and not flags[node] & ACTIVE and parents[node] != NO_NODE:
                    ancestor = state.nodes[node].site
                    if arrival_count == 0 and sources[channel_index, ancestor] != NO_NODE:
                        break
                    sites[ancestor].arrival_count += arrival_count * min(site_share, 1.0)
                    sources[channel_index, ancestor] = node = to_int(parents[node])
            for site in range(len(sites)):
                arrivals[channel_index, site] = sites[site].arrival_count


@entry_kernel
def _size_joins(
    state: State, arrivals: Rates, sources: NDArray[np.uint16], edge_joins: Records, worst_joins: Records
) -> None:
    """Add the results of `_sum_joins` to the links, and size their headroom."""
    nodes, headrooms = state.nodes, state.headrooms
    for offset, edge in enumerate(state.site_edges):
        if nodes[edge].local_backup < INGRESS:
            headroom, item = (
                headrooms[_prepare_link(state, to_int(nodes[edge].local_backup), to_int(edge))],
                edge_joins[offset],
            )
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
                    index = _prepare_link(
                        state, to_int(sources[channel_index, site]), to_int(state.main_standbys[site])
                    )
                    _add_join(
                        headrooms[index],
                        rate_kbps,
                        burst_density,
                        variance_density,
                        min(arrivals[channel_index, site], np.float32(1)),
                    )
    for index in range(1, state.counters[LINK_COUNT]):
        if headrooms[index].join_total_kbps > 0:
            link = state.links[index]
            is_edge_backup = nodes[link.target].local_backup == link.source
            _size_join_headroom(link, headrooms[index], _MIN_EDGE_JOIN_COUNT if is_edge_backup else 1, worst_joins)


@kernel
def _size_join_headroom(link: Record, headroom: Record, min_count: int, worst_joins: Records) -> None:
    """Any channels with a summed rate of `join_rate_kbps` fit beside the worst failure, and share its replay rate."""
    rate_kbps = to_float(headroom.join_mean_kbps) + _JOIN_DEVIATIONS * math.sqrt(headroom.join_variance)
    rate_kbps = min(max(rate_kbps, min_count * headroom.join_max_rate_kbps), headroom.join_total_kbps)
    headroom.join_rate_kbps, headroom.join_kbps = rate_kbps, _compute_join_kbps(link, headroom, rate_kbps, worst_joins)


@inline_kernel
def _compute_join_kbps(link: Record, headroom: Record, rate_kbps: float, worst_joins: Records) -> float:
    burst_power = _bound_total(worst_joins[0], rate_kbps, headroom.join_max_burst_density)
    variance = _bound_total(worst_joins[1], rate_kbps, headroom.join_max_variance_density)
    required_kbps = _size_with_failure(link, headroom, rate_kbps, burst_power, variance)
    return to_float(max(math.ceil(required_kbps) + 1 - link.required_kbps - headroom.protection_kbps, 0.0))


def size_heal_headroom(network: Network, demand: HealDemand) -> None:
    """Write `heal_kbps`, with which all pairs of `demand` can join beside the forecast joins, and `resume_kbps`."""
    state, (channels, edges, is_replaying) = network.state, demand
    if network.has_heal_headroom:
        _clear_headroom(network, ("heal_rate_kbps", "heal_kbps"))
        _clear_headroom(network, ("resume_kbps",))
    network.has_heal_headroom = len(channels) > 0
    # The calls without pairs let `compile_kernels` compile the kernels.
    worst_joins = _tabulate_worst_joins(state.channels[: None if len(channels) else 0])
    _size_heals(state, channels, edges, np.full(len(state.nodes), NO_INDEX), worst_joins)
    rows = is_replaying[edges]
    _sum_resumes(state, channels[rows], edges[rows], np.full((2, len(state.nodes)), NO_INDEX), is_replaying)


@inline_kernel
def _get_join_source(state: State, channel_index: int, node: int) -> int:
    """Return the parent that has a branch or join headroom for the channel into `node`, or NO_NODE."""
    source, backup = to_int(state.parents[channel_index, node]), to_int(state.nodes[node].local_backup)
    is_cold = source != NO_NODE and not state.flags[channel_index, node] & ACTIVE
    return backup if is_cold and backup < INGRESS else source


@inline_kernel
def _get_backup_source(state: State, channel_index: int, node: int) -> int:
    backup = to_int(state.nodes[node].local_backup)
    return to_int(state.backup_sources[channel_index, state.nodes[node].site]) if backup == INGRESS else backup


@entry_kernel
def _sum_resumes(
    state: State, channels: Positions, edges: Positions, visited_channels: Positions, is_replaying: NDArray[np.bool_]
) -> None:
    """Add a whole replay buffer to each link of a pair's two paths, up to the first node that has the missed frames.

    A new request follows the join path. An immediate retry continues the repair, which follows the backup parents.
    """
    for row, channel_index in enumerate(channels):
        channel, flags = state.channels[channel_index], state.flags[channel_index]
        replay_kbps = (REPLAY_DURATION_S * channel.rate_kbps + channel.burst_kbit) / _RESUME_REPLAY_TIME_S
        for path_index in range(len(visited_channels)):
            node = edges[row]
            while node != channel.origin and visited_channels[path_index, node] != channel_index:
                visited_channels[path_index, node] = channel_index
                sources = _get_join_source(state, channel_index, node), _get_backup_source(state, channel_index, node)
                source = sources[path_index]
                if source == NO_NODE or (flags[node] & ACTIVE and not is_replaying[node]):
                    break
                if sources[0] != sources[1] or visited_channels[1 - path_index, node] != channel_index:
                    state.headrooms[state.link_indexes[source, node]].resume_kbps += channel.rate_kbps + replay_kbps
                node = source
    state.headrooms[NO_LINK].resume_kbps = 0.0


@entry_kernel
def _size_heals(
    state: State, channels: Positions, edges: Positions, visited_channels: Positions, worst_joins: Records
) -> None:
    """Follow each pair's join path as `_sum_joins` does, and count each channel once on each link."""
    for row, channel_index in enumerate(channels):
        channel, flags, node = state.channels[channel_index], state.flags[channel_index], edges[row]
        while node != channel.origin and not flags[node] & ACTIVE and visited_channels[node] != channel_index:
            visited_channels[node], source = channel_index, _get_join_source(state, channel_index, node)
            if source == NO_NODE:
                break
            headroom, node = state.headrooms[state.link_indexes[source, node]], source
            max_rate_kbps = max(headroom.join_total_kbps - headroom.join_rate_kbps, 0.0)
            headroom.heal_rate_kbps = min(headroom.heal_rate_kbps + channel.rate_kbps, max_rate_kbps)
    for index in range(1, state.counters[LINK_COUNT] if len(channels) else 0):
        headroom = state.headrooms[index]
        if headroom.heal_rate_kbps > 0:
            rate_kbps = to_float(headroom.join_rate_kbps) + headroom.heal_rate_kbps
            total_kbps = _compute_join_kbps(state.links[index], headroom, rate_kbps, worst_joins)
            headroom.heal_kbps = max(total_kbps - headroom.join_kbps, 0.0)
