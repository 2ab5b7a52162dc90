"""Plays the failure of each edge in turn on the simulated subscriptions, with the nodes' order of parents and no epoch.

A repair may use its planned parents, and the other links with failure spare once a parent is cut off. The nodes' last
resort, a search of every link with free rate, is left out, and the links below the failure keep their old load.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model import admission
from relaytree.model.admission import MIN_DEPUTY_SPARE_SHARE
from relaytree.model.node_plan import BACKUP_TREE, NO_NODE, PRIMARY_TREE
from relaytree.planning.tables.state import to_int
from relaytree.testbed.bill_model.subscriptions import (
    NO_LINK,
    Overlay,
    add_channel_load,
    find_link,
    get_load,
    get_planned_parent,
)

Indexes = NDArray[np.int64]
# The state of a node for one channel and failure. An `_UNAFFECTED` one is healthy if it receives the channel.
# An `_ASKING` one waits for a parent, a `_CUT_OFF` one has lost its parents, and a `_REFUSED` one lacks capacity.
_UNAFFECTED, _REPAIRED, _INTERRUPTED, _ASKING, _CUT_OFF, _REFUSED = range(6)
_PLANNED_PARENT_COUNT = 2


class _Tables(NamedTuple):
    branches: Indexes  # The (parent, channel, child) rows of the subscriptions to edges, sorted.
    branch_keys: Indexes  # By branch: parent * channel count + channel.
    incoming_links: Indexes  # Sorted by target.
    incoming_offsets: Indexes  # By target.
    states: NDArray[np.uint8]  # By node.


def find_unrepaired_pairs(overlay: Overlay, is_edge: NDArray[np.bool_]) -> Indexes:
    """Return a (failed edge, channel, edge) row for each watched pair that the failure of another edge would end."""
    channels, children = np.nonzero((overlay.subscriptions["user_count"] > 0) & is_edge)
    parents = overlay.subscriptions["parent"][channels, children].astype(np.int64)
    branches = np.column_stack([parents, channels, children])[is_edge[parents]]
    keys = branches[:, 0] * len(overlay.channels) + branches[:, 1]
    order, links = np.argsort(keys, kind="stable"), np.argsort(overlay.links["target"], kind="stable")
    offsets = np.searchsorted(overlay.links["target"][links], np.arange(len(is_edge) + 1))
    tables = _Tables(branches[order], keys[order], links, offsets, np.empty(len(is_edge), np.uint8))
    rows = _play_failures(overlay._replace(loads=overlay.loads.copy()), tables, np.unique(keys))
    return np.array(rows, np.int64).reshape(-1, 3)


@njit(cache=True)
def _get_spare_kbps(overlay: Overlay, link: int) -> int:
    if link == NO_LINK:
        return 0
    return to_int(overlay.links[link].limit_kbps) - to_int(overlay.links[link].join_limit_kbps)


@njit(cache=True)
def _list_parents(overlay: Overlay, tables: _Tables, channel: int, node: int) -> list[int]:
    """Return the two planned parents in the order of a repair, and then those of `find_fallback_parents`."""
    primary, backup = (
        get_planned_parent(overlay, channel, node, PRIMARY_TREE),
        get_planned_parent(overlay, channel, node, BACKUP_TREE),
    )
    subscription, site = overlay.subscriptions[channel, node], overlay.nodes[node].site
    is_on_backup_path = subscription.user_count > 0 and subscription.parent != primary
    local_links, remote_sources, remote_spare_kbps = [(0, 0)][:0], [0][:0], 0  # A local link is (-spare, source).
    for index in tables.incoming_links[tables.incoming_offsets[node] : tables.incoming_offsets[node + 1]]:
        source, spare_kbps = to_int(overlay.links[index].source), _get_spare_kbps(overlay, index)
        if spare_kbps <= 0 or source in (primary, backup):
            continue
        if overlay.nodes[source].site == site:
            local_links.append((-spare_kbps, source))
        else:
            remote_sources.append(source)
            remote_spare_kbps = max(remote_spare_kbps, spare_kbps)
    local_links.sort()
    local_sources = [source for _, source in local_links]
    is_standby = backup == NO_NODE or overlay.nodes[backup].site != site
    is_deputy = _get_spare_kbps(overlay, find_link(overlay.links, overlay.link_offsets, node, backup)) > 0
    is_deputy &= remote_spare_kbps >= -MIN_DEPUTY_SPARE_SHARE * (local_links[0][0] if local_links else 0)
    others = remote_sources + local_sources if is_standby or is_deputy else local_sources + remote_sources
    return ([primary, backup] if is_on_backup_path else [backup, primary]) + others


@njit(cache=True)
def _repair_node(overlay: Overlay, tables: _Tables, channel: int, first_node: int) -> None:
    """Search depth-first for a healthy copy. The nodes on its path become `_REPAIRED`, and its links get the load."""
    record, subscriptions, states = overlay.channels[channel], overlay.subscriptions[channel], tables.states
    # By depth: the node, its parents, how many it has asked, whether one is cut off, and the link that gets the load.
    nodes, parents = [first_node], [_list_parents(overlay, tables, channel, first_node)]
    asked_counts, has_lost_parent, links = [0], [False], [NO_LINK]
    states[first_node] = _ASKING
    while nodes:
        node = nodes[-1]
        if asked_counts[-1] == (len(parents[-1]) if has_lost_parent[-1] else _PLANNED_PARENT_COUNT):
            states[node] = _CUT_OFF if has_lost_parent.pop() else _REFUSED
            nodes.pop()
            parents.pop()
            asked_counts.pop()
            links.pop()
            if nodes:
                has_lost_parent[-1] |= states[node] == _CUT_OFF
            continue
        parent = parents[-1][asked_counts[-1]]
        asked_counts[-1] += 1
        link = find_link(overlay.links, overlay.link_offsets, parent, node)
        if link == NO_LINK:
            continue
        if states[parent] >= _ASKING:
            has_lost_parent[-1] |= states[parent] != _REFUSED
            continue
        is_carried = subscriptions[node].user_count > 0 and subscriptions[node].parent == parent
        load = admission.add_load(get_load(overlay.loads[link]), get_load(record), 1)
        if not (is_carried or admission.can_admit_load(overlay.links[link], load)):
            continue
        links[-1] = NO_LINK if is_carried else link
        is_receiving = parent == record.origin or subscriptions[parent].user_count > 0
        if states[parent] == _REPAIRED or (states[parent] == _UNAFFECTED and is_receiving):
            for depth, index in enumerate(links):
                states[nodes[depth]] = _REPAIRED
                if index != NO_LINK:
                    add_channel_load(overlay.loads[index], record, 1)
            return
        states[parent] = _ASKING
        nodes.append(parent)
        parents.append(_list_parents(overlay, tables, channel, parent))
        asked_counts.append(0)
        has_lost_parent.append(False)
        links.append(NO_LINK)


@njit(cache=True)
def _interrupt_subtree(overlay: Overlay, tables: _Tables, channel: int, failed_edge: int) -> list[int]:
    """Write the states after the failure, and return the interrupted edges that have viewers."""
    tables.states[:] = _UNAFFECTED
    watched_edges, nodes = [0][:0], [failed_edge]
    while nodes:
        node = nodes.pop()
        tables.states[node], key = _INTERRUPTED, node * len(overlay.channels) + channel
        start, end = np.searchsorted(tables.branch_keys, key), np.searchsorted(tables.branch_keys, key + 1)
        nodes.extend(tables.branches[start:end, 2])
        if node != failed_edge and overlay.subscriptions[channel, node].user_count > end - start:
            watched_edges.append(node)
    tables.states[failed_edge] = _CUT_OFF
    return watched_edges


@njit(cache=True)
def _play_failures(overlay: Overlay, tables: _Tables, keys: Indexes) -> list[tuple[int, int, int]]:
    """`keys` has the distinct values of `branch_keys`."""
    unrepaired, loads, previous_edge = [(0, 0, 0)][:0], overlay.loads.copy(), NO_NODE
    for key in keys:
        failed_edge, channel = divmod(key, len(overlay.channels))
        if failed_edge != previous_edge:
            overlay.loads[:], previous_edge = loads, failed_edge
        for edge in _interrupt_subtree(overlay, tables, channel, failed_edge):
            if tables.states[edge] != _REPAIRED:
                _repair_node(overlay, tables, channel, edge)
            if tables.states[edge] != _REPAIRED:
                unrepaired.append((failed_edge, channel, edge))
    return unrepaired
