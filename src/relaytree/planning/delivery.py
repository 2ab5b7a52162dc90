"""The nodes of a large network that must get an epoch, or confirm it, without delay. See journal/epoch-delivery.md."""

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.capacity.link_rates import MIN_FULL_UTILIZATION
from relaytree.planning.tables.network import Network


def list_path_nodes(network: Network, channels: NDArray[np.intp], edges: NDArray[np.intp]) -> tuple[int, ...]:
    """Return the nodes of the planned paths to the (channel, edge) pairs, with the edges themselves."""
    parents, nodes = network.state.parents, edges
    is_on_path = np.zeros(len(network.state.nodes), np.bool_)
    while len(nodes):
        is_on_path[nodes] = True
        nodes = parents[channels, nodes].astype(np.intp)
        has_parent = nodes < len(is_on_path)
        channels, nodes = channels[has_parent], nodes[has_parent]
    return tuple(np.flatnonzero(is_on_path).tolist())


def list_confirming_nodes(network: Network, is_raise_waiting: bool, is_move_awaited: bool) -> tuple[int, ...]:
    """Return the nodes whose reports can release what a raise, or the successor of a move, waits for."""
    state, links = network.state, network.links
    is_confirming = np.zeros(len(state.nodes), np.bool_)
    if is_move_awaited:
        is_confirming[links["target"][network.overlaps["link"]]] = True
    if is_raise_waiting:
        ledger = state.ledger[: len(links)]
        rates_kbps = np.maximum(ledger["reserved_kbps"], links["required_kbps"]) / MIN_FULL_UTILIZATION
        is_node_full = np.bincount(links["source"], rates_kbps, len(state.nodes)) >= state.nodes["egress_kbps"]
        is_hop_full = np.bincount(links["hop"], rates_kbps, len(state.hops)) >= state.hops["capacity_kbps"]
        is_hop_full[: len(network.trunks)] |= network.tariffs.has_history  # A lease may be the limit.
        is_awaited = is_node_full[links["source"]] | is_hop_full[links["hop"]]
        is_awaited &= ledger["reserved_kbps"] > ledger["limit_kbps"]
        is_confirming[links["source"][is_awaited]] = True
        is_confirming[links["target"][is_awaited & (ledger["limit_kbps"] == 0)]] = True
    return tuple(np.flatnonzero(is_confirming).tolist())
