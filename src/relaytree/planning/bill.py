"""The price of overlay links."""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import Table
from relaytree.model.topology import Topology

# The values of LinkPricing.get_categories.
ORIGIN, TRUNK, LOCAL = range(3)


class Bill(msgspec.Struct, frozen=True):
    """Currency per month. `origin` covers links from an origin, `trunk` the other links between sites."""

    total: float
    origin: float
    trunk: float
    local: float


def create_bill(category_costs: NDArray[Any]) -> Bill:
    """Return the bill with these costs, indexed by ORIGIN, TRUNK and LOCAL."""
    return Bill(float(category_costs.sum()), *category_costs.tolist())


class LinkPricing:
    """Prices the links of one topology. `sources` and `targets` are arrays of node indexes."""

    def __init__(self, topology: Topology) -> None:
        self.node_sites = np.array([node.site for node in topology.nodes], np.intp)
        self._is_origin = np.array([node.role == "origin" for node in topology.nodes], np.bool_)
        # [source site, target site]: the local price on the diagonal, and infinity where there is no trunk.
        self.site_prices_per_mbps = np.full((len(topology.sites), len(topology.sites)), np.inf)
        for trunk in topology.trunks:
            self.site_prices_per_mbps[trunk.source_site, trunk.target_site] = trunk.price_per_mbps
        np.fill_diagonal(self.site_prices_per_mbps, [site.local_price_per_mbps for site in topology.sites])

    def get_categories(self, sources: NDArray[Any], targets: NDArray[Any]) -> NDArray[np.intp]:
        is_local = self.node_sites[sources] == self.node_sites[targets]
        return np.where(self._is_origin[sources], ORIGIN, np.where(is_local, LOCAL, TRUNK))

    def compute_costs(self, sources: NDArray[Any], targets: NDArray[Any], rates_kbps: NDArray[Any]) -> NDArray[Any]:
        """Return each link's monthly cost. `rates_kbps` has the links on its last axis.

        A link whose trunk was removed from the topology has no price, so it is free until it is released.
        """
        prices = self.site_prices_per_mbps[self.node_sites[sources], self.node_sites[targets]]
        costs: NDArray[Any] = np.where(np.isfinite(prices), prices, 0.0) * rates_kbps / 1000
        return costs

    def compute_bill(self, sources: NDArray[Any], targets: NDArray[Any], rates_kbps: NDArray[Any]) -> Bill:
        costs = self.compute_costs(sources, targets, rates_kbps)
        return create_bill(np.bincount(self.get_categories(sources, targets), costs, LOCAL + 1).astype(np.float64))


def compute_bill(topology: Topology, links: Table) -> Bill:
    """Return the bill of a table with the fields `source`, `target` and `reserved_kbps`, such as `Plan.links`."""
    return LinkPricing(topology).compute_bill(links["source"], links["target"], links["reserved_kbps"])
