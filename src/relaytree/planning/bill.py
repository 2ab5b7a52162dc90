"""The price of overlay links and of leases. A leased trunk costs its reservations plus the unused rest of its lease."""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import LEASE_DTYPE, Plan, Table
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
        return create_bill(self.sum_by_category(sources, targets, costs))

    def sum_by_category(self, sources: NDArray[Any], targets: NDArray[Any], costs: NDArray[Any]) -> NDArray[np.float64]:
        return np.bincount(self.get_categories(sources, targets), costs, LOCAL + 1).astype(np.float64)

    def sum_by_lease(self, links: Table, leases: Table, link_values: NDArray[Any]) -> NDArray[np.float64]:
        site_count = len(self.site_prices_per_mbps)
        cells = self.node_sites[links["source"]] * site_count + self.node_sites[links["target"]]
        sums = np.bincount(cells, link_values, site_count**2).reshape(site_count, site_count)
        return np.asarray(sums[leases["source_site"], leases["target_site"]], np.float64)

    def compute_unused_costs(self, links: Table, leases: Table) -> NDArray[np.float64]:
        """Return [lease, category]: the cost of what `links` leave unused, in the shares of their own categories.

        A lease without a reservation is `ORIGIN` if its source site has origins only.
        """
        costs = np.zeros((len(leases), LOCAL + 1))
        if len(leases) == 0:
            return costs
        reserved_kbps = self.sum_by_lease(links, leases, links["reserved_kbps"])
        origin_kbps = self.sum_by_lease(links, leases, links["reserved_kbps"] * self._is_origin[links["source"]])
        has_origins_only = ~np.isin(leases["source_site"], self.node_sites[~self._is_origin])
        origin_shares = np.where(reserved_kbps > 0, origin_kbps / reserved_kbps.clip(1), has_origins_only)
        prices = self.site_prices_per_mbps[leases["source_site"], leases["target_site"]]
        unused_costs = np.nan_to_num(prices, posinf=0) * (leases["leased_kbps"] - reserved_kbps).clip(0) / 1000
        costs[:, ORIGIN], costs[:, TRUNK] = unused_costs * origin_shares, unused_costs * (1 - origin_shares)
        return costs


class LeaseUse(msgspec.Struct, frozen=True):
    source_site: str
    target_site: str
    leased_mbps: float  # At least `committed_mbps`.
    committed_mbps: float
    reserved_mbps: float
    monthly_cost: float
    term_end_time_s: float | None  # The Unix time before which the lease cannot fall.


def compute_bill(topology: Topology, links: Table, leases: Table | None = None) -> Bill:
    """Return the bill of `Plan.links`, and of what they leave unused of `Plan.leases`."""
    pricing, sources, targets = LinkPricing(topology), links["source"], links["target"]
    costs = pricing.sum_by_category(sources, targets, pricing.compute_costs(sources, targets, links["reserved_kbps"]))
    return create_bill(costs if leases is None else costs + pricing.compute_unused_costs(links, leases).sum(axis=0))


def compute_plan_bill(plan: Plan) -> Bill:
    return compute_bill(plan.topology, plan.links, plan.leases)


def sum_by_trunk(plan: Plan) -> NDArray[np.float64]:
    """Return the reservations of each trunk of the plan's topology."""
    trunks = np.array([(*trunk.sites, 0, 0) for trunk in plan.topology.trunks], LEASE_DTYPE)
    return LinkPricing(plan.topology).sum_by_lease(plan.links, trunks, plan.links["reserved_kbps"])


def list_leases(plan: Plan) -> list[LeaseUse]:
    """Return the leases in descending order of cost."""
    if len(plan.leases) == 0:
        return []
    topology, trunks, leases = plan.topology, {trunk.sites: trunk for trunk in plan.topology.trunks}, []
    rates_kbps = LinkPricing(topology).sum_by_lease(plan.links, plan.leases, plan.links["reserved_kbps"]).tolist()
    for (source, target, leased_kbps, end_time_s), reserved_kbps in zip(plan.leases.tolist(), rates_kbps, strict=True):
        trunk, names = trunks[source, target], (topology.sites[source].name, topology.sites[target].name)
        rates_mbps = leased_kbps / 1000, trunk.committed_mbps, reserved_kbps / 1000
        cost = trunk.price_per_mbps * max(leased_kbps, reserved_kbps) / 1000
        leases.append(LeaseUse(*names, *rates_mbps, cost, end_time_s or None))
    return sorted(leases, key=lambda lease: -lease.monthly_cost)


def format_leases(leases: list[LeaseUse]) -> str:
    leased_mbps = sum(lease.leased_mbps for lease in leases)
    used_mbps = sum(min(lease.reserved_mbps, lease.leased_mbps) for lease in leases)
    return f"{len(leases):,} trunks lease {leased_mbps:,.0f} Mbit/s, of which {used_mbps:,.0f} are reserved"
