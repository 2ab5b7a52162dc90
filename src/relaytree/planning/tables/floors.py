"""The rate that floors add to links counts as used, so that new pairs cannot make correlated channels late."""

import numpy as np

from relaytree.planning.tables.network import Network


def release_floors(network: Network) -> None:
    """Let admitted pairs, which would otherwise end, take the floors' capacity until the next `hold_floors`."""
    for resources in (network.state.nodes, network.state.hops):
        resources["used_kbps"] -= resources["floor_kbps"]
        resources["floor_kbps"] = 0


def hold_floors(network: Network) -> None:
    """If `are_floors_held`, add `Network.floor_kbps` to each resource's `used_kbps`, as far as it has free capacity."""
    release_floors(network)
    state, sums_kbps = network.state, np.split(network.floor_kbps.round(), [len(network.state.nodes)])
    for resources, field, sum_kbps in zip(
        (state.nodes, state.hops), ("egress_kbps", "capacity_kbps"), sums_kbps, strict=True
    ):
        floors_kbps = sum_kbps * network.are_floors_held
        resources["floor_kbps"] = np.minimum(floors_kbps, (resources[field] - resources["used_kbps"]).clip(0))
        resources["used_kbps"] += resources["floor_kbps"]
