"""Spare for the failure of a standby, which relays the joins that no epoch has routed yet.

A node whose backup parent has failed asks the sources of its other links with failure spare. Each link with join
headroom therefore has a copy with that much spare, in which a *deputy* takes the standby's part. Where channels
follow lanes, the deputies are the relays of `DEPUTY_LANE`, whose links are wide already. See journal/standby-plane.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.planning.protection.failure_spare import REPLAY_FRACTION, clear_headroom, prepare_link
from relaytree.planning.protection.joins import bound_total, tabulate_worst_joins
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    DEPUTY_LANE,
    RESERVE_RELAY,
    STANDBY,
    UNUSABLE,
    Positions,
    Records,
    State,
    entry_kernel,
    size_link,
    to_float,
)

_WATCHED_CHANNEL_COUNT = _FLOOR_CHANNEL_COUNT = 2
# A link that carries only such repairs is thin, so it queues for all of the slack of which a standby's link takes 60%.
_SPARE_QUEUE_FACTOR = 1 / 0.6


def _select_deputies(state: State) -> NDArray[np.int64]:
    """Return each edge's deputy in its site: INGRESS for that of the main standby, and NO_NODE if there is none."""
    if state.channels["follows_lane"].any():
        return np.asarray(state.lane_parents[DEPUTY_LANE], np.int64)
    nodes, deputies = state.nodes, np.full(len(state.nodes), NO_NODE)
    for site, edges in enumerate(np.split(state.site_edges, state.site_offsets[1:-1])):
        main_standby, backups = state.main_standbys[site], nodes["local_backup"][edges]
        standbys = [main_standby, *sorted(set(backups.tolist()) - {main_standby, INGRESS, NO_NODE})]
        candidates = edges[(nodes["rank"][edges] <= RESERVE_RELAY) & (edges != main_standby)]
        # A reserve relay has its whole egress free.
        candidates = candidates[np.lexsort((-nodes["egress_kbps"][candidates], -nodes["rank"][candidates]))]
        if len(candidates):
            deputies[edges] = candidates[0]
            for standby in standbys[1:]:
                # The main standby outlives the failure of a further one, and has passed it most of its joins.
                for deputy in candidates[1:][nodes["local_backup"][candidates[1:]] == standby][:1]:
                    deputies[edges[backups == standby]], deputies[deputy] = deputy, main_standby
            deputies[candidates[0]] = INGRESS
    return deputies


def _list_spare_links(network: Network, branches: Records) -> tuple[NDArray[Any], ...]:
    """Return the sources, targets, mean rates and least spare of the copies. A link can occur several times."""
    state, deputies, sites = network.state, _select_deputies(network.state), network.state.nodes["site"]
    # The only edge of a site is its own deputy.
    main_deputies = state.main_standbys.astype(np.int64)
    main_deputies[sites[deputies == INGRESS]] = np.flatnonzero(deputies == INGRESS)
    links, is_standby = network.links, state.main_standbys[sites] == np.arange(len(sites))
    headrooms = state.headrooms[: len(links)]
    # The joins on a lane's link have their spare on the standby's link.
    rates_kbps = (headrooms["join_rate_kbps"] * (headrooms["join_total_kbps"] > 0)).astype(np.float64)
    # Edges also join the channels that a standby receives for its own viewers, of which its deputy may have some.
    branches = branches[is_standby[branches["node"]]]
    branches = branches[state.flags[branches["channel"], main_deputies[sites[branches["node"]]]] & ACTIVE == 0]
    watched_kbps = np.bincount(branches["link"], state.channels["rate_kbps"][branches["channel"]], len(links))
    max_kbps = _WATCHED_CHANNEL_COUNT * state.channels["rate_kbps"].max(initial=0) * rates_kbps.any()
    rates_kbps = np.maximum(rates_kbps, (rates_kbps + watched_kbps).clip(0, max_kbps))
    rows = np.flatnonzero(rates_kbps)
    sources, targets, rates_kbps = links["source"][rows], links["target"][rows], rates_kbps[rows]
    is_feed, is_trunk = targets == state.main_standbys[sites[targets]], sites[sources] != sites[targets]
    # A main standby needs its deputy only if the standby of another site fails.
    edge_kbps = np.bincount(targets, rates_kbps * (is_trunk | ~is_feed), len(sites))
    edges = np.flatnonzero(deputies < INGRESS)
    group_kbps = np.bincount(deputies[edges], edge_kbps[edges], len(sites)) * (state.nodes["rank"] != STANDBY)
    site_kbps = np.bincount(sites[targets], rates_kbps * is_feed, len(main_deputies))
    edge_kbps = np.maximum(edge_kbps, np.minimum(edge_kbps + group_kbps, site_kbps[sites]))
    # A standby joins over its trunk if a local link is full, but its deputy asks the local relay first. Channels do not
    # divide evenly, so one more must fit there for the remainder to fit the copy of the trunk.
    other_kbps = state.headrooms["join_total_kbps"][rows] - state.headrooms["join_rate_kbps"][rows]
    rates_kbps = rates_kbps + other_kbps.clip(0, state.headrooms["join_max_rate_kbps"][rows]) * ~is_trunk
    sources = np.where(sources == state.main_standbys[sites[sources]], main_deputies[sites[sources]], sources)
    sources = np.append(sources[is_feed], deputies[edges])
    targets = np.append(main_deputies[sites[targets[is_feed]]], edges)
    rates_kbps, is_usable = np.append(rates_kbps[is_feed], edge_kbps[edges]), state.nodes["rank"] < UNUSABLE
    is_copy = (sources != targets) & ~((is_standby | ~state.nodes["is_edge"])[sources] & is_standby[targets])
    is_copy &= (rates_kbps > 0) & is_usable[sources] & is_usable[targets]
    # On a link without spare, smooth channels can fill the burst headroom of its joins too.
    min_kbps = state.headrooms["join_kbps"][rows] * (state.headrooms["protection_kbps"][rows] == 0)
    min_kbps = np.append(min_kbps[is_feed], np.bincount(links["target"][rows], min_kbps * ~is_feed, len(sites))[edges])
    return sources[is_copy], targets[is_copy], rates_kbps[is_copy], min_kbps[is_copy]


@entry_kernel
def _size_spare(
    state: State, sources: Positions, targets: Positions, rates_kbps: Floats, worst_joins: Records, floor_kbps: float
) -> None:
    """A rate above `floor_kbps` is a forecast with a margin, which leaves rate for replay."""
    for row, rate_kbps in enumerate(rates_kbps):
        index = prepare_link(state, sources[row], targets[row])
        link, headroom = state.links[index], state.headrooms[index]
        if link.branch_count == 0 and headroom.protection_kbps + headroom.join_kbps == 0:
            link.queue_delay_ms = np.rint(_SPARE_QUEUE_FACTOR * state.hops[link.hop].standby_queue_ms)
        burst_power = link.burst_power + bound_total(worst_joins[0], rate_kbps, np.inf)
        variance = link.variance + bound_total(worst_joins[1], rate_kbps, np.inf)
        required_kbps = size_link(link.rate_kbps + rate_kbps, burst_power, variance, to_float(link.queue_delay_ms))
        required_kbps = (
            max(required_kbps, link.rate_kbps + rate_kbps + REPLAY_FRACTION * min(rate_kbps, floor_kbps)) + 1
        )
        # `join_kbps` counts on the replay rate of the link's other spare, which this spare would count on again.
        required_with_joins_kbps = size_link(
            link.rate_kbps + rate_kbps + headroom.join_rate_kbps,
            burst_power + headroom.join_burst_power,
            variance + headroom.join_load_variance,
            to_float(link.queue_delay_ms),
        )
        if headroom.join_rate_kbps > 0:
            required_kbps = max(required_kbps, required_with_joins_kbps + 1 - headroom.join_kbps)
        headroom.deputy_kbps = max(headroom.deputy_kbps, required_kbps - link.required_kbps - headroom.protection_kbps)


def size_deputy_spare(network: Network, branches: Records, is_pinned: NDArray[np.bool_]) -> None:
    """Write `deputy_kbps`, after the other spare and the join headroom.

    The traffic into `is_pinned` nodes is unknown, so those links only keep their previous limits.
    """
    sources, targets, rates_kbps, min_kbps = _list_spare_links(network, branches)
    rows, worst_joins = ~is_pinned[targets], tabulate_worst_joins(network.state.channels)
    floor_kbps = _FLOOR_CHANNEL_COUNT * network.state.channels["rate_kbps"].max(initial=0)
    clear_headroom(network, ("deputy_kbps",))
    network.reserve_rows(len(sources))
    _size_spare(network.state, sources[rows], targets[rows], rates_kbps[rows], worst_joins, floor_kbps)
    link_indexes = network.state.link_indexes[sources[rows], targets[rows]]
    np.maximum.at(network.state.headrooms["deputy_kbps"], link_indexes, min_kbps[rows])
