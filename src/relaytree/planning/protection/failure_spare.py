"""Each link's spare for the worst failure of one edge, or optionally of one trunk.

A failure is simulated with the nodes' own rule. Each edge below the failed relay asks its backup parent, and the
request follows the backup plane to the first node with a healthy copy. The standby of the failed relay's site does so
too, because it may have admitted joins that the plan does not know. A relay repairs only the channels that it has
viewers for, because its children have backup parents of their own. Its spare also covers a few unreported ones.
"""

import math
from collections.abc import Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from relaytree.model.admission import RATE_TOLERANCE_KBPS
from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.model.sizing import LOAD_FIELDS
from relaytree.planning.jit.parallel import map_batches
from relaytree.planning.jit.prefetch import prefetch
from relaytree.planning.tables.links import get_or_create_link
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    FAILURE_FIELDS,
    LINK_COUNT,
    NO_LINK,
    STANDBY,
    UNUSABLE,
    Indexes,
    Positions,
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
# The descriptors of variable streams rise between two sizings. The link's join headroom counts toward this margin.
_VARIABLE_GROWTH_FACTOR = 1.04
# Of the channels that an edge relays without viewers, its spare covers the rate of this many of the largest.
_UNREPORTED_CHANNEL_COUNT = 2
# A link that has headroom only queues for this share of the smallest slack that a fastest path leaves after a detour.
_STANDBY_QUEUE_FRACTION, _STANDBY_DETOUR_MS, _STANDBY_QUEUE_RANGE_MS = 0.6, 40.0, (40.0, 180.0)
_MIN_PARALLEL_BRANCH_COUNT = 20_000
_PREFETCH_DISTANCE, _SITES_PER_BLOCK = 4, 64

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
    is_backup_parent="?",
)
_UNWATCHED_FIELDS = (*(f"unwatched_{field}" for field in LOAD_FIELDS), *(f"max_{field}" for field in LOAD_FIELDS))
_BACKUP_LINK_DTYPE = create_dtype(
    **dict.fromkeys(LOAD_FIELDS + FAILURE_FIELDS + _UNWATCHED_FIELDS, "f4"),
    lane_mask="u4",  # The lanes of the current failure's channels.
    worst_lane_count="u1",
    is_short="?",
)


def iterate_protection(
    network: Network, branches: Records, is_short: NDArray[np.bool_] | None, step_count: int, has_trunk_cuts: bool
) -> Iterator[None]:
    """Set `is_unprotected` of `branches` in `step_count` steps. The last one writes each link's failure spare.

    With `is_short`, a backup path over one of these links counts as an interruption, and the spare stays as it is.
    """
    reserve_backup_links(network)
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
    (offsets, top_branches), results = list_failures(network, branches, has_trunk_cuts), []

    def simulate_failures(failures: Positions, positions: Positions) -> None:
        results.append(private_links := links.copy())
        path, touched_links = np.empty((len(nodes), 2), np.int32), np.empty(len(links), np.int32)
        tables = offsets, top_branches, branches, has_detours, trunk_links
        scratch = nodes.copy(), private_links, path, touched_links
        _simulate_failures(network.state, failures[positions], *tables, *scratch)

    min_batch_size = 1 if len(branches) >= _MIN_PARALLEL_BRANCH_COUNT else len(offsets)
    for step in range(step_count):
        yield
        failures = np.arange(step, len(offsets) - 1, step_count)
        map_batches(partial(simulate_failures, failures), len(failures), min_batch_size)
    if is_short is None:
        clear_headroom(network, (*FAILURE_FIELDS, "worst_lane_count", "protection_kbps"))
        for field in (*FAILURE_FIELDS, "worst_lane_count"):
            network.state.headrooms[field][rows] = np.max([result[field] for result in results], axis=0)
        _size_protection(network.state, rows)


def raise_leaf_spare(network: Network) -> None:
    """Cover the failure of each parent of the edges that have no join headroom and no child, between two sizings.

    At the other edges, the join headroom is the spare of the pairs that the latest sizing did not have.
    """
    state, links = network.state, network.links
    is_leaf = (state.nodes["arrival_share"] < 0) & (state.nodes["local_backup"] < INGRESS)
    if not is_leaf.any():
        return
    links = links[links["branch_count"] > 0]
    is_leaf[links["source"]] = False
    links = links[is_leaf[links["target"]] & state.nodes["is_edge"][links["source"]]]
    backups = state.nodes["local_backup"][links["target"]]
    rows = state.link_indexes[backups, links["target"]]
    is_short = (rows != NO_LINK) & (backups != links["source"])
    is_short &= links["rate_kbps"] > state.headrooms["worst_rate_kbps"][rows] + RATE_TOLERANCE_KBPS
    for failure_field, field in zip(FAILURE_FIELDS, LOAD_FIELDS, strict=True):
        np.maximum.at(state.headrooms[failure_field], rows[is_short], links[field][is_short])
    _size_protection(state, rows[is_short].astype(np.int64))


def set_standby_queue_delay(network: Network, fastest_ms: NDArray[np.float64]) -> None:
    """`fastest_ms` has the delay of the fastest path by [origin slot, site]."""
    channels = network.state.channels[~network.is_channel_removed]
    delays_ms = np.nan_to_num(fastest_ms, posinf=0).max(axis=1, initial=0)[channels["origin_slot"]]
    slack_ms = (channels["delay_bound_ms"] - delays_ms).min(initial=math.inf) - _STANDBY_DETOUR_MS
    network.state.hops["standby_queue_ms"] = np.clip(
        _STANDBY_QUEUE_FRACTION * slack_ms, *_STANDBY_QUEUE_RANGE_MS
    ).round(-1)


def list_failures(network: Network, branches: Records, has_trunk_cuts: bool) -> tuple[Positions, Indexes]:
    """Return offsets and rows of `branches`: failure n interrupts the subtrees of `rows[offsets[n] : offsets[n + 1]]`.

    The failures are those of the nodes, and then the cuts of the trunks, which affect both directions.
    """
    state, rows = network.state, np.flatnonzero(branches["is_relay"])
    failures, sites = branches["node"][rows], state.nodes["site"]
    if has_trunk_cuts:
        trunk_rows = rows[sites[branches["parent"][rows]] != sites[failures]]
        ends = sites[branches["parent"][trunk_rows]], sites[branches["node"][trunk_rows]]
        cuts = len(sites) + np.minimum(state.hop_indexes[ends], state.hop_indexes[ends[::-1]])
        rows, failures = np.append(rows, trunk_rows), np.append(failures, cuts)
    offsets = np.append(0, np.cumsum(np.bincount(failures, minlength=len(sites))))
    failures = failures.astype(np.min_scalar_type(len(offsets)))  # numpy sorts up to 16 bits in linear time.
    return offsets, rows[np.argsort(failures, kind="stable")].astype(np.int32)


def reserve_backup_links(network: Network) -> None:
    """Allocate rows for backup links, trunks between standbys, links from origins, and links to main standbys."""
    site_count, node_count = len(network.topology.sites), len(network.topology.nodes)
    network.reserve_rows(3 * node_count + len(network.trunks) + len(network.origins) * site_count)


def clear_headroom(network: Network, fields: tuple[str, ...]) -> None:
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
    nodes["is_backup_parent"] = nodes["local_backup"] == INGRESS
    nodes["is_backup_parent"][nodes["local_backup"][edges]] = True
    return nodes


@inline_kernel
def prepare_link(state: State, source: int, target: int) -> int:
    index: int = get_or_create_link(state, source, target)
    link = state.links[index]
    if link.branch_count == 0:
        link.queue_delay_ms = state.hops[link.hop].standby_queue_ms
    return index


@kernel
def size_with_failure(link: Record, headroom: Record, rate_kbps: float, burst_power: float, variance: float) -> float:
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
            state.headrooms[prepare_link(state, to_int(state.nodes[node].local_backup), node)].backup_index = 1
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
            state.headrooms[prepare_link(state, to_int(sources[site]), to_int(standby))].backup_index = 1


@inline_kernel
def _add_channel(link: Record, channel: Record, is_unwatched: bool) -> None:
    link.lane_mask |= 1 << channel.lane
    if is_unwatched:
        link.unwatched_rate_kbps += channel.rate_kbps
        link.unwatched_burst_power += channel.burst_power
        link.unwatched_variance += channel.variance
        link.max_rate_kbps = max(link.max_rate_kbps, channel.rate_kbps)
        link.max_burst_power = max(link.max_burst_power, channel.burst_power)
        link.max_variance = max(link.max_variance, channel.variance)
    else:
        link.rate_kbps += channel.rate_kbps
        link.burst_power += channel.burst_power
        link.variance += channel.variance


@inline_kernel
def _finish_failure(link: Record) -> None:
    """A requirement is monotone in each element of a load, so their maxima cover every failure."""
    link.rate_kbps += min(link.unwatched_rate_kbps, _UNREPORTED_CHANNEL_COUNT * link.max_rate_kbps)
    link.burst_power += min(link.unwatched_burst_power, _UNREPORTED_CHANNEL_COUNT * link.max_burst_power)
    link.variance += min(link.unwatched_variance, _UNREPORTED_CHANNEL_COUNT * link.max_variance)
    link.worst_rate_kbps = max(link.worst_rate_kbps, link.rate_kbps)
    link.worst_burst_power = max(link.worst_burst_power, link.burst_power)
    link.worst_variance = max(link.worst_variance, link.variance)
    lane_count = 0
    while link.lane_mask:
        link.lane_mask, lane_count = link.lane_mask & (link.lane_mask - 1), lane_count + 1
    link.worst_lane_count = max(link.worst_lane_count, lane_count)
    link.rate_kbps = link.burst_power = link.variance = 0.0
    link.unwatched_rate_kbps = link.unwatched_burst_power = link.unwatched_variance = 0.0
    link.max_rate_kbps = link.max_burst_power = link.max_variance = 0.0


@entry_kernel
def _simulate_failures(
    state: State,
    failures: Positions,
    offsets: Positions,
    top_branches: Indexes,
    branches: Records,
    has_detours: NDArray[np.bool_],
    trunk_links: Indexes,
    nodes: Records,
    links: Records,
    path: Indexes,
    touched_links: Indexes,
) -> None:
    """Write the worst loads of `links`. `offsets` and `top_branches` are the result of `list_failures`."""
    stamp = -1
    for failure in failures:
        is_cut = failure >= len(nodes)
        touched_count, standby = 0, NO_NODE if is_cut else to_int(nodes[failure].standby)
        for position in range(offsets[failure], offsets[failure + 1]):
            prefetch(branches, top_branches[min(position + 2 * _PREFETCH_DISTANCE, len(top_branches) - 1)])
            next_channel = branches[top_branches[min(position + _PREFETCH_DISTANCE, len(top_branches) - 1)]].channel
            prefetch(state.channels, next_channel)
            prefetch(state.flags[next_channel], standby)
            prefetch(has_detours, next_channel)
            first, stamp = top_branches[position], stamp + 2
            channel_index, end = branches[first].channel, first + branches[first].size
            channel, flags = state.channels[channel_index], state.flags[channel_index]
            for index in range(first, end):
                item = nodes[branches[index].node]
                item.stamp, item.parent = stamp, branches[index].parent
                prefetch(flags, item.standby)
            first_child, cut_sites = first, (nodes[branches[first].parent].site, nodes[branches[first].node].site)
            if not is_cut:
                nodes[failure].visit_stamp, first_child = stamp, first + 1
            for index in range(first_child if standby == NO_NODE or flags[standby] & ACTIVE else first, end):
                node, depth = standby if index < first_child else to_int(branches[index].node), 0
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
                    if is_cut and cut_sites in ((nodes[backup].site, item.site), (item.site, nodes[backup].site)):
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
                    if index >= first_child and branches[index].is_requested:
                        branches[index].is_unprotected = True
                    continue
                is_unwatched = not (branches[index].is_requested or nodes[branches[index].node].is_backup_parent)
                for step in range(depth):
                    nodes[path[step, 0]].visit_stamp, link = stamp + 1, links[path[step, 1]]
                    if path[step, 1] != NO_LINK:
                        touched_links[touched_count] = path[step, 1]
                        touched_count += link.rate_kbps + link.unwatched_rate_kbps == 0
                        _add_channel(link, channel, is_unwatched and step == 0 and index >= first_child)
        # A requirement is monotone in each element of a load, so their maxima cover every failure.
        for position in range(touched_count):
            _finish_failure(links[touched_links[position]])


@kernel
def size_failure_spare(link: Record, headroom: Record) -> None:
    """Write `protection_kbps` for the worst failure's load."""
    if headroom.worst_rate_kbps > 0:
        replay_kbps = link.rate_kbps + (1 + REPLAY_FRACTION) * headroom.worst_rate_kbps
        growth_factor = _VARIABLE_GROWTH_FACTOR if headroom.worst_variance > 0 else 1.0
        required_kbps = max(growth_factor * size_with_failure(link, headroom, 0.0, 0.0, 0.0), replay_kbps)
        headroom.protection_kbps = math.ceil(required_kbps) + 1 - link.required_kbps


@entry_kernel
def _size_protection(state: State, link_indexes: Positions) -> None:
    for index in link_indexes:
        size_failure_spare(state.links[index], state.headrooms[index])
