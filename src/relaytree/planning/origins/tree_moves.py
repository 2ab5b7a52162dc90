"""Moves the trees of channels to other origins, and tries out whom such a move would serve."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.planning.planner import Planner
from relaytree.planning.routing.trials import UndoLog
from relaytree.planning.tables.links import compute_hop_delay_ms
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, NO_INDEX, REQUESTED, STALE

# Receives a channel, and by node whether it is served before and after the move. Returns whether the channel may move.
MoveCondition = Callable[[int, NDArray[np.bool_], NDArray[np.bool_]], bool]

# A channel that stays keeps its capacity, so the others are tried again without it.
_MAX_TRIAL_COUNT = 4
# A stream ends once it has been late for 10 s. The other half covers the free capacity that a replay does not get.
_MAX_DRAIN_DURATION_S = 5.0


def is_lossless(_channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
    return not (was_served & ~is_served).any()


def set_active_origins(network: Network, origins: Mapping[int, int]) -> None:
    """Set the origins of channels that have no active branch. `origins` is by channel."""
    channels, nodes = list(origins), list(origins.values())
    network.state.channels["origin"][channels] = nodes
    network.state.channels["origin_slot"][channels] = np.searchsorted(network.origins, nodes)
    network.set_descriptors({})  # It divides each origin's egress among its channels.


def move_channels(planner: Planner, origins: Mapping[int, int]) -> None:
    """Delete the trees of the channels whose origin changes, so that the next pass builds them from the new one.

    The old branches need no overlap, because no node receives a channel from two origins at once.
    """
    network = planner.network
    origins = {channel: node for channel, node in origins.items() if node != network.state.channels["origin"][channel]}
    channels = np.array(list(origins), np.int32)
    planner.router.former_trees |= planner.router.copy_scarce_trees(channels)
    planner.router.former_trees |= planner.precedence.get_former_trees()
    planner.editor.admit_channels(channels, mask=0)
    set_active_origins(network, origins)
    state = network.state
    state.parents[channels], state.route_states[channels], state.heal_offsets[channels] = NO_NODE, STALE, NO_INDEX
    planner.demand.is_changed[channels] = True


def try_moves(
    planner: Planner, origins: Mapping[int, int], condition: MoveCondition, is_kept: bool, can_preempt: bool = False
) -> set[int]:
    """Return channels of `origins` that can move together and meet `condition`. With `is_kept`, they have moved.

    Their admitted pairs precede all waiting ones. With `can_preempt`, they also end streams of lower priorities.
    """
    network, demand, router = planner.network, planner.demand, planner.router
    for _ in range(_MAX_TRIAL_COUNT):
        if not origins:
            break
        channels, undo_log = np.array(list(origins), np.int32), UndoLog(network, planner.editor)
        undo_log.save_channels(channels)
        arrays = network.state.heal_offsets, demand.is_changed, demand.is_off_air, router.is_surging
        old_rows, was_served = [array[channels] for array in arrays], _find_served_edges(network, channels)
        move_channels(planner, origins)
        demand.is_off_air[channels] = False
        router.serve_channels(channels)
        planner.precedence.enforce_order(undo_log, channels)
        planner.preemption.preempt_for_channels(channels, can_preempt, undo_log)
        results = zip(origins, was_served, _find_served_edges(network, channels), strict=True)
        origins = {channel: origins[channel] for channel, before, after in results if condition(channel, before, after)}
        is_complete = len(origins) == len(channels)
        if not (is_complete and is_kept):
            undo_log.undo_changes()
            for array, rows in zip(arrays, old_rows, strict=True):
                array[channels] = rows
        if is_complete:
            return set(origins)
    return set()


def compute_tree_delay_ms(network: Network, channel: int) -> float:
    """Return the delay of the slowest path of `channel`, without its queues."""
    state = network.state
    nodes = _find_active_edges(network, channel)
    parents, delays_ms = state.parents[channel, nodes], np.zeros(len(state.nodes))
    links = state.links[state.link_indexes[parents, nodes]]
    hop_delays_ms = compute_hop_delay_ms(state.nodes, state.hops, links, 0.0)
    while not np.array_equal(new_delays_ms := delays_ms[parents] + hop_delays_ms, delays_ms[nodes]):
        delays_ms[nodes] = new_delays_ms
    return float(delays_ms.max())


def compute_replay_limits_ms(network: Network, channels: Sequence[int]) -> dict[int, int]:
    """Return `OriginAssignment.max_replay_ms` of those of `channels` that have one, if all replay a GOP at once."""
    links, state = network.links, network.state
    rates_kbps = state.channels["rate_kbps"][list(channels)]
    capacities_kbps = np.concatenate((state.hops["capacity_kbps"], state.nodes["egress_kbps"]))
    resources = np.stack((links["hop"], len(state.hops) + links["source"]))  # A link uses its hop and an egress.

    def sum_by_resource(links_kbps: NDArray[np.float64]) -> NDArray[Any]:
        return np.bincount(resources.ravel(), np.tile(links_kbps, 2), len(capacities_kbps))

    loads_kbps = sum_by_resource(links["rate_kbps"])
    drainable_kbit = (capacities_kbps - loads_kbps).clip(0) * _MAX_DRAIN_DURATION_S
    if (drainable_kbit >= sum_by_resource(links["rate_kbps"].clip(0, rates_kbps.sum())) * REPLAY_DURATION_S).all():
        return {}
    trees, moved_kbps = [find_tree_links(network, channel) for channel in channels], np.zeros(len(links))
    for tree, rate_kbps in zip(trees, rates_kbps, strict=True):
        moved_kbps[tree] += rate_kbps
    link_limits_s = (drainable_kbit / sum_by_resource(moved_kbps).clip(1))[resources].min(axis=0)
    limits_s = (link_limits_s[tree].min(initial=REPLAY_DURATION_S) for tree in trees)
    pairs = zip(channels, limits_s, strict=True)
    return {channel: int(1000 * limit_s) for channel, limit_s in pairs if limit_s < REPLAY_DURATION_S}


def find_tree_links(network: Network, channel: int) -> NDArray[np.int32]:
    """Return the link indexes of the active branches of `channel`."""
    state, nodes = network.state, _find_active_edges(network, channel)
    return np.asarray(state.link_indexes[state.parents[channel, nodes], nodes])


def find_tree_trunks(network: Network, channel: int) -> set[tuple[int, int]]:
    """Return the source and target sites of the active branches of `channel` that cross a trunk."""
    state, sites = network.state, network.state.nodes["site"]
    nodes = _find_active_edges(network, channel)
    sources, targets = sites[state.parents[channel, nodes]], sites[nodes]
    return set(zip(sources[sources != targets].tolist(), targets[sources != targets].tolist(), strict=True))


def find_long_links(network: Network, channel: int, min_delay_ms: float) -> set[tuple[int, int]]:
    """Return the source and target nodes of the active branches of `channel` whose hop has at least `min_delay_ms`."""
    links = network.links[find_tree_links(network, channel)]
    links = links[network.state.hops["delay_ms"][links["hop"]] >= min_delay_ms]
    return set(zip(links["source"].tolist(), links["target"].tolist(), strict=True))


def _find_active_edges(network: Network, channel: int) -> NDArray[np.intp]:
    state = network.state
    return np.flatnonzero((state.flags[channel, : len(state.nodes)] & ACTIVE != 0) & state.nodes["is_edge"])


def _find_served_edges(network: Network, channels: NDArray[Any]) -> NDArray[np.bool_]:
    flags = network.state.flags[channels, : len(network.state.nodes)]
    return np.asarray((flags & ACTIVE != 0) & (flags & REQUESTED != 0))
