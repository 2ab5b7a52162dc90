"""The headroom of each link: spare for the worst single edge failure, and beside it the rate of the forecast joins.

A failure is replayed with the nodes' own rule. Each edge below the failed relay asks its backup parent, and the request
climbs the backup plane to the first node with a healthy copy. Edges without viewers and the standby of the failed
relay's site do so too, because they may have admitted joins that the plan does not know.
"""

import math

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.planning.links import get_or_create_link
from relaytree.planning.state import (
    ACTIVE,
    LINK_COUNT,
    STAMP,
    STANDBY,
    UNUSABLE,
    Indexes,
    Record,
    Records,
    State,
    entry_kernel,
    inline_kernel,
    kernel,
    size_link,
    to_float,
    to_int,
)
from relaytree.planning.steiner import map_channel_batches

# Spare rate for replay, as a share of the rate that a failure moves to the link.
REPLAY_FRACTION = 0.15
# The queue delays of links that have headroom only.
_STANDBY_LOCAL_QUEUE_MS = 40.0
_STANDBY_TRUNK_QUEUE_MS = 25.0
_JOIN_DEVIATIONS = 2.0
_MIN_EDGE_JOIN_COUNT = 2


def compute_protection(state: State, branches: Records) -> int:
    """Write each link's worst failure load, and return the number of served pairs that some failure interrupts.

    A backup path over a link with `is_short` counts as an interruption.
    """
    _prepare_backup_links(state)
    links = state.links[: state.counters[LINK_COUNT]]
    is_trunk_link = state.nodes["site"][links["source"]] != state.nodes["site"][links["target"]]
    relay_branches = np.flatnonzero((branches["size"] > 1) | is_trunk_link[branches["link"]]).astype(np.int32)
    relay_branches = relay_branches[np.argsort(branches["node"][relay_branches], kind="stable")]
    relays, headrooms = branches["node"][relay_branches], state.headrooms[: state.counters[LINK_COUNT]]
    results: list[tuple[NDArray[np.intp], Records]] = []

    def replay_failures(failed_nodes: NDArray[np.int64]) -> None:
        private_state = state._replace(
            headrooms=headrooms.view(np.uint8).copy().view(headrooms.dtype),
            node_work=state.node_work.copy(),
            counters=state.counters.copy(),
        )
        _replay_failures(private_state, branches, relay_branches[np.isin(relays, failed_nodes)])
        rows = np.flatnonzero(private_state.headrooms["worst_rate_kbps"])
        results.append((rows, private_state.headrooms[rows]))

    map_channel_batches(replay_failures, len(state.nodes))
    for rows, worst_cases in results:
        for field in ("worst_rate_kbps", "worst_burst_kbit", "worst_squared_burst"):
            headrooms[field][rows] = np.maximum(headrooms[field][rows], worst_cases[field])
    _size_protection(state)
    return int(np.count_nonzero(branches["is_unprotected"]))


@inline_kernel
def _prepare_link(state: State, source: int, target: int) -> int:
    index: int = get_or_create_link(state, source, target)
    link = state.links[index]
    if link.branch_count == 0:
        is_local = state.nodes[source].site == state.nodes[target].site
        link.queue_delay_ms = _STANDBY_LOCAL_QUEUE_MS if is_local else _STANDBY_TRUNK_QUEUE_MS
    return index


@kernel
def _size_with_failure(link: Record, headroom: Record, rate_kbps: float, burst_kbit: float, squared: float) -> float:
    """Return the requirement of `link` with this added load, under the worst failure."""
    required_kbps: float = size_link(
        link.rate_kbps + headroom.worst_rate_kbps + rate_kbps,
        link.burst_kbit + headroom.worst_burst_kbit + burst_kbit,
        link.squared_burst + headroom.worst_squared_burst + squared,
        to_float(link.queue_delay_ms),
    )
    return required_kbps


@entry_kernel
def _prepare_backup_links(state: State) -> None:
    """Create every link of the backup plane, and write each edge's local one to `hop` of its scratch space."""
    for node in range(len(state.nodes)):
        if state.nodes[node].local_backup < INGRESS:
            state.node_work[node].hop = _prepare_link(state, to_int(state.nodes[node].local_backup), node)
    for channel_index in range(len(state.channels)):
        for site in range(len(state.main_standbys)):
            source, standby = to_int(state.backup_sources[channel_index, site]), to_int(state.main_standbys[site])
            if source != NO_NODE and standby != NO_NODE:
                _prepare_link(state, source, standby)


@entry_kernel
def _replay_failures(state: State, branches: Records, relay_branches: Indexes) -> None:
    """Replay each failure in turn. `relay_branches` has the indexes of the branches into relays, sorted by node."""
    work, nodes, headrooms = state.node_work, state.nodes, state.headrooms
    touched_count = 0
    for position in range(len(relay_branches)):
        first = relay_branches[position]
        failed_node, channel_index, end = branches[first].node, branches[first].channel, first + branches[first].size
        channel, flags, parents = (
            state.channels[channel_index],
            state.flags[channel_index],
            state.parents[channel_index],
        )
        # `stamp` marks the nodes below the failure. `visit_stamp` is stamp if interrupted, stamp + 1 if repaired.
        state.counters[STAMP] += 2
        stamp = state.counters[STAMP] - 1
        for index in range(first, end):
            work[branches[index].node].stamp = stamp
        work[failed_node].visit_stamp = stamp
        for index in range(first, end):
            node, depth = to_int(branches[index].node), 0
            if index == first:
                node = to_int(state.main_standbys[nodes[node].site])
                if node == NO_NODE or nodes[node].rank != STANDBY or flags[node] & ACTIVE:
                    continue
            while work[node].visit_stamp < stamp:
                work[node].visit_stamp, backup = stamp, to_int(nodes[node].local_backup)
                link_index = work[node].hop
                if backup == INGRESS:
                    backup = to_int(state.backup_sources[channel_index, nodes[node].site])
                    link_index = 0 if backup == NO_NODE else state.link_indexes[backup, node]
                if backup == NO_NODE:
                    break
                # The link to a backup that is also the primary parent carries the channel already.
                is_carried = work[node].stamp == stamp and nodes[backup].rank != UNUSABLE and parents[node] == backup
                if headrooms[link_index].is_short and not is_carried:
                    break
                work[depth].path, work[depth].member, depth = node, 0 if is_carried else link_index, depth + 1
                node = backup
                is_unaffected = work[node].visit_stamp < stamp and work[node].stamp != stamp
                if is_unaffected and (node == channel.origin or flags[node] & ACTIVE):
                    work[node].visit_stamp = stamp + 1
            if work[node].visit_stamp == stamp:
                branches[index].is_unprotected |= index > first and branches[index].is_requested
                continue
            for step in range(depth):
                work[work[step].path].visit_stamp = stamp + 1
                if work[step].member:
                    headroom = headrooms[work[step].member]
                    if headroom.rate_kbps == 0:
                        headrooms[touched_count].touched_link = work[step].member
                        touched_count += 1
                    headroom.rate_kbps += channel.rate_kbps
                    headroom.burst_kbit += channel.burst_kbit
                    headroom.squared_burst += channel.burst_kbit * channel.burst_kbit
        if position + 1 == len(relay_branches) or branches[relay_branches[position + 1]].node != failed_node:
            _record_failure(state, touched_count)
            touched_count = 0


@kernel
def _record_failure(state: State, touched_count: int) -> None:
    """A requirement is the largest of three terms, one for each element of a load, so their maxima cover every case."""
    for position in range(touched_count):
        headroom = state.headrooms[state.headrooms[position].touched_link]
        headroom.worst_rate_kbps = max(headroom.worst_rate_kbps, headroom.rate_kbps)
        headroom.worst_burst_kbit = max(headroom.worst_burst_kbit, headroom.burst_kbit)
        headroom.worst_squared_burst = max(headroom.worst_squared_burst, headroom.squared_burst)
        headroom.rate_kbps = headroom.burst_kbit = headroom.squared_burst = 0.0


@entry_kernel
def _size_protection(state: State) -> None:
    for index in range(1, state.counters[LINK_COUNT]):
        link, headroom = state.links[index], state.headrooms[index]
        if headroom.worst_rate_kbps > 0:
            replay_kbps = link.rate_kbps + (1 + REPLAY_FRACTION) * headroom.worst_rate_kbps
            required_kbps = max(_size_with_failure(link, headroom, 0.0, 0.0, 0.0), replay_kbps)
            headroom.protection_kbps = math.ceil(required_kbps) + 1 - link.required_kbps


@inline_kernel
def _add_join(headroom: Record, channel: Record, probability: float) -> None:
    headroom.join_mean_kbps += probability * channel.rate_kbps
    headroom.join_variance += probability * channel.rate_kbps * channel.rate_kbps
    headroom.join_total_kbps += channel.rate_kbps
    headroom.join_max_rate_kbps = max(headroom.join_max_rate_kbps, channel.rate_kbps)
    headroom.join_max_burst_kbit = max(headroom.join_max_burst_kbit, channel.burst_kbit)
    headroom.join_max_burst_s = max(headroom.join_max_burst_s, channel.burst_kbit / channel.rate_kbps)


@entry_kernel
def compute_join_headroom(state: State, arrivals: NDArray[np.float32]) -> None:
    """Write `join_kbps`. `arrivals` has the viewers expected in the horizon by [channel, site], negative to skip one.

    A join finds no headroom on its primary link, so it loads the edge's backup link and the standby's primary route.
    """
    work, nodes, headrooms = state.node_work, state.nodes, state.headrooms
    for node in range(len(nodes)):
        is_served_locally = nodes[node].local_backup < INGRESS and nodes[node].rank != UNUSABLE
        work[node].hop = _prepare_link(state, to_int(nodes[node].local_backup), node) if is_served_locally else 0
        work[node].cost = -1.0
    for channel_index in range(len(state.channels)):
        channel, flags, parents = (
            state.channels[channel_index],
            state.flags[channel_index],
            state.parents[channel_index],
        )
        touched_count = 0
        for site in range(len(state.main_standbys)):
            node, arrival_count, site_share = (
                to_int(state.main_standbys[site]),
                to_float(arrivals[channel_index, site]),
                0.0,
            )
            if arrival_count < 0 or node == NO_NODE:
                continue
            for offset in range(state.site_offsets[site], state.site_offsets[site + 1]):
                edge = state.site_edges[offset]
                if not flags[edge] & ACTIVE and parents[edge] != NO_NODE:
                    site_share += nodes[edge].arrival_share
                    if work[edge].hop:
                        _add_join(
                            headrooms[work[edge].hop], channel, min(arrival_count * nodes[edge].arrival_share, 1.0)
                        )
            while node != channel.origin and not flags[node] & ACTIVE and parents[node] != NO_NODE:
                if work[node].cost < 0:
                    work[touched_count].path, work[node].cost, touched_count = node, 0.0, touched_count + 1
                work[node].cost += arrival_count * min(site_share, 1.0)
                node = to_int(parents[node])
        for position in range(touched_count):
            node = work[position].path
            _add_join(headrooms[_prepare_link(state, to_int(parents[node]), node)], channel, min(work[node].cost, 1.0))
            work[node].cost = -1.0
    for index in range(1, state.counters[LINK_COUNT]):
        link = state.links[index]
        if headrooms[index].join_total_kbps > 0:
            min_count = _MIN_EDGE_JOIN_COUNT if work[link.target].hop == index else 1
            _size_join_headroom(link, headrooms[index], min_count)


@kernel
def _size_join_headroom(link: Record, headroom: Record, min_count: int) -> None:
    """Any channels with a summed rate of `join_rate_kbps` fit beside the worst failure, and share its replay rate."""
    rate_kbps = to_float(headroom.join_mean_kbps) + _JOIN_DEVIATIONS * math.sqrt(headroom.join_variance)
    rate_kbps = min(max(rate_kbps, min_count * headroom.join_max_rate_kbps), headroom.join_total_kbps)
    burst_kbit = rate_kbps * headroom.join_max_burst_s
    required_kbps = _size_with_failure(link, headroom, rate_kbps, burst_kbit, burst_kbit * headroom.join_max_burst_kbit)
    headroom.join_rate_kbps = rate_kbps
    headroom.join_kbps = max(math.ceil(required_kbps) + 1 - link.required_kbps - headroom.protection_kbps, 0.0)
