"""Time averages of the bill over a sequence of epochs."""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import compute_table_keys, find_keys
from relaytree.planning.bill import LOCAL, Bill, LinkPricing, create_bill
from relaytree.planning.result import RESERVATION_COMPONENTS, PlanResult

# The peak bill charges each link at its largest reservation in each window of this duration.
PEAK_WINDOW_S = 30.0


class BillMeter:
    """Call `advance_time` before each `record_epoch`, and before reading an average."""

    def __init__(self, first_result: PlanResult) -> None:
        self._pricing = LinkPricing(first_result.plan.topology)
        self._time_s = self._window_start_s = self._peak_integral = 0.0
        self._integrals = np.zeros(LOCAL + 1 + len(RESERVATION_COMPONENTS))
        self._peak_keys: NDArray[np.uint32] = np.empty(0, np.uint32)
        self._peak_costs: NDArray[np.float64] = np.empty(0)
        self.record_epoch(first_result)

    @property
    def current_total(self) -> float:
        return float(self._link_costs.sum())

    def record_epoch(self, result: PlanResult) -> None:
        links = result.plan.links
        sources, targets = links["source"].astype(np.intp), links["target"].astype(np.intp)
        costs_per_kbps = self._pricing.compute_costs(sources, targets, np.ones(len(links)))
        self._keys, self._link_costs = compute_table_keys(links), costs_per_kbps * links["reserved_kbps"]
        category_costs = np.bincount(self._pricing.get_categories(sources, targets), self._link_costs, LOCAL + 1)
        self._costs: NDArray[np.float64] = np.concatenate(
            [category_costs, costs_per_kbps @ result.link_components_kbps]
        )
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
        return dict(zip(RESERVATION_COMPONENTS, self._compute_average_costs()[LOCAL + 1 :].tolist(), strict=True))

    def compute_peak_bill(self) -> float:
        integral = self._peak_integral + self._peak_costs.sum() * (self._time_s - self._window_start_s)
        return float(integral / self._time_s) if self._time_s else self.current_total

    def _compute_average_costs(self) -> NDArray[np.float64]:
        return self._integrals / self._time_s if self._time_s else self._costs
