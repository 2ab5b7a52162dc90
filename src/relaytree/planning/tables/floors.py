"""The rate that floors add to links counts as used, so that new pairs cannot make correlated channels late."""

import numpy as np

from relaytree.planning.tables.network import Network


def release_floors(network: Network) -> None:
    """Let admitted pairs, which would otherwise end, take the floors' capacity until the next `hold_floors`."""
    for resources in (network.state.nodes, network.state.hops):
        resources["used_kbps"] -= resources["floor_kbps"]
        resources["floor_kbps"] = 0


def hold_floors(network: Network) -> None:
    """Add the floors of the last epoch to each resource's `used_kbps`, as far as it has free capacity."""
    release_floors(network)
    state, rows = network.state, np.flatnonzero(network.state.ledger["floor_kbps"][: network.link_count])
    for resources, column, field in ((state.nodes, "source", "egress_kbps"), (state.hops, "hop", "capacity_kbps")):
        floors_kbps = np.bincount(state.links[column][rows], state.ledger["floor_kbps"][rows], len(resources))
        resources["floor_kbps"] = np.minimum(floors_kbps, (resources[field] - resources["used_kbps"]).clip(0))
        resources["used_kbps"] += resources["floor_kbps"]
