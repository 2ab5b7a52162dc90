"""Spare on *bypasses*: paths around the failures that neither the backup parents nor an epoch can repair in time.

These are the cuts of trunks on long cycles, and the failures that also interrupt a backup path: those of edges, and
with `has_trunk_cuts` those of all trunks.
Each site whose standby path avoids the failure keeps it, and the others attach by the fastest path. No route names a
bypass: a node whose parents fail asks the sources of its other links with failure spare.
See journal/bugs/R2-cut-with-long-trunks.md.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.model.sizing import LOAD_FIELDS
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.protection.failure_spare import (
    REPLAY_FRACTION,
    list_failures,
    prepare_link,
    reserve_backup_links,
    size_with_failure,
)
from relaytree.planning.steiner.graph import Floats, Graph
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    NO_INDEX,
    Indexes,
    Positions,
    Records,
    State,
    create_dtype,
    entry_kernel,
    inline_kernel,
    size_link,
    to_float,
    to_int,
)

# The repair of a cut by an epoch sends about eight messages around the trunk's shortest cycle, and each hop can require
# a control tunnel. With this addition for each hop, the cycle and the path from an origin may take the second value.
_HOP_PENALTY_MS, _MAX_REACTIVE_DELAY_MS = 12.0, 90.0
# Bypasses leave the rest of a trunk or an egress to replays, heals and raises.
_MAX_UTILIZATION = 0.9

_SITE_DTYPE = create_dtype(arrival_ms="f8", stamp="i8", source="i4", is_intact="?")
# `stamp` equals the channel's stamp if the node is below the failure, and `repair_stamp` if its bypass has the load.
_NODE_DTYPE = create_dtype(stamp="i8", repair_stamp="i8")
_LINK_DTYPE = create_dtype(**dict.fromkeys(LOAD_FIELDS, "f8"), max_rate_kbps="f8", spare_kbps="f8")


class BypassSpare:
    def __init__(self, network: Network, graph: SiteGraph, has_trunk_cuts: bool) -> None:
        self._network, self._graph, self._has_trunk_cuts = network, graph, has_trunk_cuts
        self._weights_ms = np.empty(0)  # By trunk: those from which `_has_long_cycle` was computed.
        self._has_long_cycle = np.zeros(len(network.trunks), np.bool_)
        self._spare_links: list[tuple[Records, Floats]] = []  # By step: rows of the link table, and their spare.

    def iterate_spare(self, branches: Records, lacks_backup: NDArray[np.bool_], step_count: int) -> Iterator[None]:
        """Size the spare in `step_count` steps, and clear `is_unprotected` of the `branches` that have bypasses."""
        self._spare_links = []
        network, graph = self._network, self._graph
        is_slow = self._select_slow_cuts()
        if not (is_slow.any() or lacks_backup.any()):
            return
        offsets, rows = list_failures(network, branches, has_trunk_cuts=True)
        failures, channels = np.repeat(np.arange(len(offsets) - 1), np.diff(offsets)), network.state.channels
        counts = np.append(0, np.cumsum(lacks_backup))
        cuts, has_unprotected = (
            failures - len(network.state.nodes),
            counts[rows + branches["size"][rows]] > counts[rows + 1],
        )
        if self._has_trunk_cuts:  # A bypass shares its links with the other repairs of its cut, so all are sized.
            is_slow[cuts[(cuts >= 0) & (has_unprotected | lacks_backup[rows])]] = True
        is_selected = np.where(cuts < 0, has_unprotected, np.append(is_slow, False).take(cuts, mode="clip"))
        order = np.flatnonzero(is_selected)
        order = order[np.lexsort((channels["origin"][branches["channel"][rows[order]]], failures[order]))]
        branches["is_unprotected"] = False
        for step in range(step_count):
            if step:
                yield
            positions = order[failures[order] % step_count == step]
            reserve_backup_links(network)
            state, arcs = network.state, graph.create_graph(np.where(graph.is_avoided, np.inf, graph.prices))
            sites, nodes = np.zeros(arcs.site_count, _SITE_DTYPE), np.zeros(len(state.nodes), _NODE_DTYPE)
            links, touched_links = np.zeros(len(state.links), _LINK_DTYPE), np.empty(len(state.links), np.int32)
            tables = failures[positions], rows[positions], branches, lacks_backup, self._has_trunk_cuts
            _size_bypasses(state, arcs, *tables, sites, nodes, links, touched_links)
            indexes = np.flatnonzero(links["spare_kbps"])
            self._spare_links.append((state.links[indexes], links["spare_kbps"][indexes]))

    def reserve_spare(self) -> bool:
        """Raise `deputy_kbps` to the spare, within what the other headroom leaves. Return whether all of it fits."""
        if not self._spare_links:
            return True
        state, links = self._network.state, self._network.links
        headrooms, added_kbps, shares = state.headrooms[: len(links)], np.zeros(len(links)), np.ones(len(links))
        for rows, spare_kbps in self._spare_links:
            indexes = state.link_indexes[rows["source"], rows["target"]]
            added_kbps[indexes] = np.maximum(added_kbps[indexes], spare_kbps - headrooms["deputy_kbps"][indexes])
        used_kbps = links["required_kbps"] + headrooms["protection_kbps"]
        used_kbps += headrooms["join_kbps"] + headrooms["deputy_kbps"]
        for field, capacities_kbps in (("source", state.nodes["egress_kbps"]), ("hop", state.hops["capacity_kbps"])):
            free_kbps = _MAX_UTILIZATION * capacities_kbps - np.bincount(links[field], used_kbps, len(capacities_kbps))
            requested_kbps = np.bincount(links[field], added_kbps, len(capacities_kbps))
            shares = np.minimum(shares, (free_kbps.clip(0) / requested_kbps.clip(1))[links[field]])
        headrooms["deputy_kbps"] += shares * added_kbps
        return bool((shares[added_kbps > 0] == 1).all())

    def _select_slow_cuts(self) -> NDArray[np.bool_]:
        """Return whether an epoch would repair the cut of each trunk too late."""
        graph, trunks = self._graph, self._network.trunks
        weights_ms = np.where(trunks["is_usable"], trunks["delay_ms"] + _HOP_PENALTY_MS, np.inf)
        if not np.array_equal(weights_ms, self._weights_ms):
            self._weights_ms, site_count = weights_ms, len(self._network.topology.sites)
            matrix_ms = np.full((site_count, site_count), np.inf)
            matrix_ms[graph.sources, graph.targets] = weights_ms
            scratch = np.empty(site_count), np.empty(site_count, np.bool_)
            _find_long_cycles(trunks, np.minimum(matrix_ms, matrix_ms.T), *scratch, self._has_long_cycle)
        is_distant = graph.compute_propagation_ms().max(axis=0, initial=0) > _MAX_REACTIVE_DELAY_MS
        return np.asarray(self._has_long_cycle | is_distant[graph.sources] | is_distant[graph.targets])


@entry_kernel
def _find_long_cycles(
    trunks: Records, weights_ms: Floats, delays_ms: Floats, is_settled: NDArray[np.bool_], results: NDArray[np.bool_]
) -> None:
    """Write whether each trunk is on no cycle within `_MAX_REACTIVE_DELAY_MS`. The search ends at the first one."""
    for index, trunk in enumerate(trunks):
        site, end = to_int(trunk.source_site), to_int(trunk.target_site)
        delays_ms[:], is_settled[:] = math.inf, False
        delays_ms[site] = weights_ms[site, end]
        while site != NO_INDEX and (
            site == trunk.source_site or delays_ms[site] + weights_ms[site, end] > _MAX_REACTIVE_DELAY_MS
        ):
            is_settled[site], next_site, next_delay_ms = True, NO_INDEX, _MAX_REACTIVE_DELAY_MS
            for other in range(len(delays_ms)):
                if other != end and not is_settled[other]:
                    delays_ms[other] = min(delays_ms[other], delays_ms[site] + weights_ms[site, other])
                    if delays_ms[other] < next_delay_ms:
                        next_site, next_delay_ms = other, delays_ms[other]
            site = next_site
        results[index] = site == NO_INDEX and trunk.is_usable


@inline_kernel
def _relax_arc(state: State, graph: Graph, sites: Records, origin: int, failure: int, index: int) -> bool:
    """Make the arc `index` its target's source if it survives `failure` and is faster, and return whether it was."""
    arc, cut = graph.arcs[index], failure - len(state.nodes)
    source = origin if arc.source == state.nodes[origin].site else to_int(state.main_standbys[arc.source])
    arrival_ms = sites[arc.source].arrival_ms + arc.delay_ms
    if arrival_ms >= sites[arc.target].arrival_ms or arc.cost == math.inf or source in (failure, NO_NODE):
        return False
    if cut in (index, to_int(state.hop_indexes[arc.target, arc.source])):
        return False
    sites[arc.target].arrival_ms, sites[arc.target].source = arrival_ms, source
    return True


@inline_kernel
def _build_bypass_tree(state: State, graph: Graph, sites: Records, origin: int, slot: int, failure: int) -> None:
    for site, item in enumerate(sites):
        item.is_intact = site == state.nodes[origin].site
        item.arrival_ms, item.source = (0.0, origin) if item.is_intact else (math.inf, NO_NODE)
    is_changed = True
    while is_changed:
        is_changed = False
        for site, source in enumerate(state.standby_sources[slot]):
            if source != NO_NODE and not sites[site].is_intact:
                index = to_int(state.hop_indexes[state.nodes[source].site, site])
                if index < len(graph.arcs) and _relax_arc(state, graph, sites, origin, failure, index):
                    sites[site].is_intact = is_changed = True
    is_changed = True
    while is_changed:
        is_changed = False
        for site, item in enumerate(sites):
            if not item.is_intact:
                for index in graph.incoming_arcs[graph.incoming_offsets[site] : graph.incoming_offsets[site + 1]]:
                    is_changed |= _relax_arc(state, graph, sites, origin, failure, to_int(index))


@inline_kernel
def _add_path(
    state: State,
    channel_index: int,
    node: int,
    stamp: int,
    sites: Records,
    nodes: Records,
    links: Records,
    touched_links: Indexes,
    touched_count: int,
) -> int:
    """Add the channel to each link from `node` up to a healthy or repaired copy, and return the new `touched_count`."""
    channel, flags = state.channels[channel_index], state.flags[channel_index]
    while node != channel.origin and nodes[node].repair_stamp != stamp:
        source = to_int(state.nodes[node].local_backup)
        source = to_int(sites[state.nodes[node].site].source) if source == INGRESS else source
        if source == NO_NODE or (flags[node] & ACTIVE and nodes[node].stamp != stamp):
            break
        nodes[node].repair_stamp = stamp
        if nodes[node].stamp != stamp or source != state.parents[channel_index, node]:
            touched_links[touched_count] = prepare_link(state, source, node)
            load = links[touched_links[touched_count]]
            touched_count += load.rate_kbps == 0
            load.rate_kbps += channel.rate_kbps
            load.max_rate_kbps = max(load.max_rate_kbps, channel.rate_kbps)
            load.burst_power += channel.burst_power
            load.variance += channel.variance
        node = source
    return touched_count


@inline_kernel
def _size_spare(state: State, links: Records, index: int, is_cut: bool) -> None:
    """The other pairs below a failed edge repair through their backup parents at the same time."""
    link, headroom, load = state.links[index], state.headrooms[index], links[index]
    if is_cut:
        total = link.rate_kbps + load.rate_kbps, link.burst_power + load.burst_power, link.variance + load.variance
        required_kbps = size_link(total[0], total[1], total[2], to_float(link.queue_delay_ms))
    else:
        required_kbps = size_with_failure(link, headroom, load.rate_kbps, load.burst_power, load.variance)
        load.rate_kbps += headroom.worst_rate_kbps
    required_kbps = max(required_kbps, link.rate_kbps + (1 + REPLAY_FRACTION) * load.rate_kbps) + 1
    # A long path has little slack, and on a thin link a keyframe would wait for the tokens that the replay took.
    required_kbps += load.max_rate_kbps / 2
    load.spare_kbps = max(load.spare_kbps, required_kbps - link.required_kbps - headroom.protection_kbps)
    load.rate_kbps = load.max_rate_kbps = load.burst_power = load.variance = 0.0


@entry_kernel
def _size_bypasses(
    state: State,
    graph: Graph,
    failures: Positions,
    top_branches: Indexes,
    branches: Records,
    lacks_backup: NDArray[np.bool_],
    has_trunk_cuts: bool,
    sites: Records,
    nodes: Records,
    links: Records,
    touched_links: Indexes,
) -> None:
    """Write `spare_kbps` of `links`. `failures[i]` interrupts `top_branches[i]`. The order is (failure, origin)."""
    touched_count, tree_origin = 0, NO_NODE
    for position, failure in enumerate(failures):
        first, stamp, is_cut = top_branches[position], position + 1, failure >= len(nodes)
        channel_index, subtree = branches[first].channel, range(first, first + branches[first].size)
        channel = state.channels[channel_index]
        if channel.origin != tree_origin:
            tree_origin = to_int(channel.origin)
            _build_bypass_tree(state, graph, sites, tree_origin, to_int(channel.origin_slot), failure)
        for index in subtree:
            nodes[branches[index].node].stamp = stamp
        for index in subtree:
            node = to_int(branches[index].node)
            if node == failure or not (is_cut or lacks_backup[index]):
                continue
            site = to_int(state.nodes[node].site)
            if sites[site].arrival_ms > channel.delay_bound_ms or state.main_standbys[site] == failure:
                branches[index].is_unprotected |= lacks_backup[index] and (has_trunk_cuts or not is_cut)
                continue
            # The request first climbs the backup path, and each standby on that can find its own bypass.
            for _ in range(len(sites)):
                touched_count = _add_path(
                    state, channel_index, node, stamp, sites, nodes, links, touched_links, touched_count
                )
                node = to_int(state.backup_sources[channel_index, site])
                if sites[site].stamp == stamp or node in (NO_NODE, failure):
                    break
                sites[site].stamp, site = stamp, to_int(state.nodes[node].site)
                if sites[site].is_intact:
                    break
        if position + 1 == len(failures) or failures[position + 1] != failure:
            for index in touched_links[:touched_count]:
                _size_spare(state, links, index, is_cut)
            touched_count, tree_origin = 0, NO_NODE
