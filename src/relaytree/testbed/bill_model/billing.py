"""Time averages of the bill over a sequence of epochs."""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import compute_table_keys, find_keys
from relaytree.planning.bill import LOCAL, Bill, LinkPricing, create_bill
from relaytree.planning.result import RESERVATION_COMPONENTS, PlanResult

# The peak bill charges each link at its largest reservation in each window of this duration.
PEAK_WINDOW_S = 30.0
# The stepped bill rounds the sum of each trunk's reservations up to a multiple of this rate.
TRUNK_STEP_MBPS = 1000
# Indexes of the averaged values.
_COMPONENTS, _UNUSED_COST, _STEPPED_COST, _TRUNK_COUNT = slice(LOCAL + 1, -3), -3, -2, -1


class BillMeter:
    """Call `advance_time` before each `record_epoch`, and before reading an average."""

    def __init__(self, first_result: PlanResult) -> None:
        self._pricing = LinkPricing(first_result.plan.topology)
        self._time_s = self._window_start_s = self._peak_integral = 0.0
        self._integrals = np.zeros(LOCAL + 1 + len(RESERVATION_COMPONENTS) + 3)
        self._peak_keys: NDArray[np.uint32] = np.empty(0, np.uint32)
        self._peak_costs: NDArray[np.float64] = np.empty(0)
        self._links, self._change_count = first_result.plan.links, 0
        self._has_leases = any(trunk.is_leased for trunk in first_result.plan.topology.trunks)
        self._leases, self.lease_change_count = first_result.plan.leases, 0
        self.record_epoch(first_result)

    @property
    def current_total(self) -> float:
        return float(self._link_costs.sum() + self._costs[_UNUSED_COST])

    def record_epoch(self, result: PlanResult) -> None:
        links = result.plan.links
        sources, targets = links["source"].astype(np.intp), links["target"].astype(np.intp)
        costs_per_kbps = self._pricing.compute_costs(sources, targets, np.ones(len(links)))
        self._keys, self._link_costs = compute_table_keys(links), costs_per_kbps * links["reserved_kbps"]
        unused_costs = self._pricing.compute_unused_costs(links, result.plan.leases).sum(axis=0)
        category_costs = self._pricing.sum_by_category(sources, targets, self._link_costs) + unused_costs
        trunk_values = self._compute_stepped_cost(sources, targets, links["reserved_kbps"])
        self._costs: NDArray[np.float64] = np.concatenate(
            [category_costs, costs_per_kbps @ result.link_components_kbps, [unused_costs.sum()], trunk_values]
        )
        changed_leases = set(self._leases.tolist()) ^ set(result.plan.leases.tolist())
        self.lease_change_count += len({lease[:2] for lease in changed_leases})
        self._leases = result.plan.leases
        rows, is_kept = find_keys(compute_table_keys(self._links), self._keys)
        unchanged_count = (self._links["reserved_kbps"][rows[is_kept]] == links["reserved_kbps"][is_kept]).sum()
        self._change_count += int(len(self._links) + len(links) - is_kept.sum() - unchanged_count)
        self._links = links
        rows, is_known = find_keys(self._peak_keys, self._keys)
        np.maximum.at(self._peak_costs, rows[is_known], self._link_costs[is_known])
        self._peak_keys = np.insert(self._peak_keys, rows[~is_known], self._keys[~is_known])
        self._peak_costs = np.insert(self._peak_costs, rows[~is_known], self._link_costs[~is_known])

    def advance_time(self, now_s: float) -> None:
        self._integrals += self._costs * (now_s - self._time_s)
        self._time_s = now_s
        while now_s >= self._window_start_s + PEAK_WINDOW_S:
            self._peak_integral += self._peak_costs.sum() * PEAK_WINDOW_S
            self._window_start_s += PEAK_WINDOW_S
            self._peak_keys, self._peak_costs = self._keys, self._link_costs.copy()

    def compute_average_bill(self) -> Bill:
        return create_bill(self._compute_average_costs()[: LOCAL + 1])

    def compute_average_components(self) -> dict[str, float]:
        costs = self._compute_average_costs()
        components = dict(zip(RESERVATION_COMPONENTS, costs[_COMPONENTS].tolist(), strict=True))
        return components | ({"unused_lease": float(costs[_UNUSED_COST])} if self._has_leases else {})

    def compute_peak_bill(self) -> float:
        integral = self._peak_integral + self._peak_costs.sum() * (self._time_s - self._window_start_s)
        return float((integral + self._integrals[_UNUSED_COST]) / self._time_s) if self._time_s else self.current_total

    def compute_stepped_bill(self) -> float:
        return float(self._compute_average_costs()[_STEPPED_COST])

    def compute_trunk_count(self) -> int:
        """Return the mean number of trunks with a reservation."""
        return round(float(self._compute_average_costs()[_TRUNK_COUNT]))

    def compute_changes_per_minute(self) -> float:
        """Return the rate at which links were created, deleted or given another reservation."""
        return 60 * self._change_count / self._time_s if self._time_s else 0.0

    def _compute_stepped_cost(
        self, sources: NDArray[np.intp], targets: NDArray[np.intp], rates_kbps: NDArray[np.uint32]
    ) -> tuple[float, int]:
        """Return the stepped bill of these links, and the number of their trunks."""
        sites, prices = self._pricing.node_sites, self._pricing.site_prices_per_mbps
        totals_mbps = np.bincount(sites[sources] * len(prices) + sites[targets], rates_kbps, prices.size) / 1000
        hops = np.flatnonzero(totals_mbps)
        totals_mbps, is_trunk = totals_mbps[hops], hops // len(prices) != hops % len(prices)
        totals_mbps[is_trunk] = np.ceil(totals_mbps[is_trunk] / TRUNK_STEP_MBPS) * TRUNK_STEP_MBPS
        return float(totals_mbps @ prices.ravel()[hops]), int(is_trunk.sum())

    def _compute_average_costs(self) -> NDArray[np.float64]:
        return self._integrals / self._time_s if self._time_s else self._costs
