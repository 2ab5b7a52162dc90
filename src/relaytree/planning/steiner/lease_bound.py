"""A lower bound on the bill of any plan that serves a demand on leased trunks. See journal/leases.md.

A trunk is billed for at least its commitment, and for at least its traffic. The trunks into a set of sites, a *cut*,
are together billed for at least the mean rate that must enter it, rounded up to a rate that their leases can sum to.
Each trunk's price is divided among these constraints. The bound is the sum of their shares times their rates, plus
`lower_bound` at the remaining prices. A term only raises the bill, so the bound holds for every term.
"""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.topology import Topology
from relaytree.planning.steiner.graph import TOLERANCE, Floats
from relaytree.planning.steiner.lower_bound import LowerBound
from relaytree.planning.tariffs import Tariffs

# Trees may cross a cut several times, so a cut whose rate rounds up by little can lower the bound. Each of these
# factors gives one bound, from the cuts that round up by more.
_MIN_ROUNDING_FACTORS = (1.0, 1.15)
_MAX_UNIT_COUNT = 100_000
_COMMITTED_PRICE_SHARES = (0.0, 0.5, 1.0)


class _Cut(NamedTuple):
    trunks: NDArray[np.intp]
    price: float
    rate_kbps: float
    leased_kbps: float


class LeaseBound:
    def __init__(self, topology: Topology) -> None:
        self._topology, self._tariffs, self._bound = topology, Tariffs(topology.trunks), LowerBound(topology)
        self._sources, self._targets = np.array([trunk.sites for trunk in topology.trunks], np.intp).reshape(-1, 2).T
        self._prices = np.array([trunk.price_per_mbps for trunk in topology.trunks])
        self._local_prices = np.array([site.local_price_per_mbps for site in topology.sites])
        self._roots = np.array([topology.nodes[channel.origin].site for channel in topology.channels], np.intp)
        self._rates_kbps = np.array([channel.bitrate_kbps for channel in topology.channels])

    def compute_bound(self, watching_edge_counts: NDArray[Any]) -> float | None:
        """Return the bound for the argument of `LowerBound.compute_bound`, or None if no trunk is leased."""
        if not self._tariffs.has_leases:
            return None
        tariffs, counts = self._tariffs, watching_edge_counts * self._bound.is_reachable
        is_committed, bounds = tariffs.committed_kbps > 0, [self._bound.compute_bound(counts)]
        # An edge could receive its copy over a trunk, so a price below the local one lowers the bound of the further
        # edges of a site. It gains at most the part of the site's leases that their first copies leave free.
        further_kbps, first_kbps = self._rates_kbps @ (counts - 1).clip(0), self._rates_kbps @ (counts > 0)
        free_kbps = tariffs.round_up(first_kbps[self._targets]) - first_kbps[self._targets]
        is_kept = further_kbps[self._targets] > free_kbps
        min_prices = np.minimum(self._local_prices[self._targets] * is_kept, self._prices)
        for share in _COMMITTED_PRICE_SHARES if is_committed.any() else (0.0,):
            committed_prices = share * (self._prices - min_prices) * is_committed
            cuts = list(self._iterate_cuts(counts > 0, self._prices - min_prices - committed_prices))
            for factor in _MIN_ROUNDING_FACTORS if cuts else (1.0,):
                prices, cost = self._prices - committed_prices, float(committed_prices @ tariffs.committed_kbps)
                for cut in cuts:
                    if cut.leased_kbps > factor * cut.rate_kbps:
                        prices[cut.trunks] -= cut.price
                        cost += cut.price * cut.leased_kbps
                if cost:
                    bounds.append(cost / 1000 + LowerBound(self._topology, prices.clip(0)).compute_bound(counts))
        if is_committed.any():
            cost = float(self._prices @ tariffs.committed_kbps) / 1000
            bounds.append(cost + LowerBound(self._topology, self._prices * ~is_committed).compute_bound(counts))
        return max(bounds)

    def _iterate_cuts(self, is_terminal: NDArray[np.bool_], prices: Floats) -> Iterator[_Cut]:
        """Divide `prices` by dual ascent: first among the cuts around the origins, then among those of the sites."""
        sources, targets, site_count = self._sources, self._targets, len(self._local_prices)
        is_terminal = is_terminal & (np.arange(site_count) != self._roots[:, None])

        def raise_cut(is_inside: NDArray[np.bool_]) -> _Cut | None:
            trunks = np.flatnonzero(is_inside[targets] & ~is_inside[sources])
            rate_kbps = float(self._rates_kbps @ (is_terminal[:, is_inside].any(axis=1) & ~is_inside[self._roots]))
            if rate_kbps == 0 or len(trunks) == 0:
                return None
            prices[trunks] -= (price := float(prices[trunks].min()))
            return _Cut(trunks, price, rate_kbps, self._round_up_sum(trunks, rate_kbps))

        if not self._tariffs.has_sizes.any():
            return
        for root in np.unique(self._roots):
            if (cut := raise_cut(np.arange(site_count) != root)) is not None:
                yield cut
        # [site, other site]: the other one reaches the site over trunks whose price is used up.
        is_reached, is_active = np.eye(site_count, dtype=np.bool_), np.any(is_terminal, axis=0)
        is_added = np.zeros(len(prices), np.bool_)
        while is_active.any():
            for trunk in np.flatnonzero((prices <= TOLERANCE) & ~is_added):
                is_reached[is_reached[:, targets[trunk]]] |= is_reached[sources[trunk]]
                is_added[trunk] = True
            site = np.where(is_active, is_reached.sum(axis=1), site_count + 1).argmin()
            cut = raise_cut(is_reached[site]) if np.count_nonzero(is_reached[site] & is_active) == 1 else None
            if cut is None:
                is_active[site] = False
            else:
                yield cut

    def _round_up_sum(self, trunks: NDArray[np.intp], rate_kbps: float) -> float:
        """Return at most the least sum of billed rates of `trunks` that covers `rate_kbps`."""
        tariffs = self._tariffs
        levels_kbps = np.append(tariffs.sizes_kbps[trunks], tariffs.committed_kbps[trunks])
        if not tariffs.has_sizes[trunks].all():
            return rate_kbps
        levels_kbps = np.unique(levels_kbps[levels_kbps > 0])
        if (levels_kbps % 1).any():
            return float(max(rate_kbps, levels_kbps[0]))
        unit_kbps = int(np.gcd.reduce(levels_kbps.astype(np.int64)))
        unit_count = math.ceil(rate_kbps / unit_kbps - TOLERANCE)
        max_count = unit_count + int(levels_kbps[0]) // unit_kbps
        if max_count > _MAX_UNIT_COUNT:
            return float(max(unit_count * unit_kbps, levels_kbps[0]))
        sums = 1  # Bit i is set if some levels sum to i units.
        for shift in (levels_kbps // unit_kbps).astype(np.int64).tolist():
            while shift <= max_count:
                sums, shift = (sums | sums << shift) & ((2 << max_count) - 1), 2 * shift
        sums >>= unit_count
        return float(unit_kbps * (unit_count + (sums & -sums).bit_length() - 1))
