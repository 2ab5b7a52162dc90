"""The rates at which trunks can be leased."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.topology import Trunk

_Floats = NDArray[np.float64]


class Tariffs:
    """Every array is by trunk, and rates are in kbit/s. A trunk without sizes can be leased at any rate."""

    def __init__(self, trunks: Sequence[Trunk]) -> None:
        leased_trunks = {index: trunk for index, trunk in enumerate(trunks) if trunk.is_leased}
        self.has_leases, rows = bool(leased_trunks), list(leased_trunks)
        self.committed_kbps, self.terms_s = np.zeros((2, len(trunks)))
        self.committed_kbps[rows] = [round(1000 * trunk.committed_mbps, 6) for trunk in leased_trunks.values()]
        self.terms_s[rows] = [trunk.min_term_s for trunk in leased_trunks.values()]
        size_count = max((len(trunk.lease_sizes_mbps) for trunk in leased_trunks.values()), default=0)
        self.sizes_kbps = np.zeros((len(trunks), size_count))  # A shorter row is padded with zeros.
        for index, trunk in leased_trunks.items():
            self.sizes_kbps[index, : len(trunk.lease_sizes_mbps)] = trunk.lease_sizes_mbps
        self.sizes_kbps = (1000 * self.sizes_kbps).round(6)
        self.has_sizes: NDArray[np.bool_] = np.any(self.sizes_kbps > 0, axis=1)
        # These trunks' leases outlast their reservations.
        self.has_history: NDArray[np.bool_] = self.has_sizes | (self.terms_s > 0)
        self.has_terms = bool(self.terms_s.any())
        self._steps_kbps = np.where(self.has_sizes, self.sizes_kbps.max(axis=1, initial=0), 1.0)

    def round_up(self, rates_kbps: _Floats, trunks: Any = slice(None)) -> _Floats:
        """Return the least billed rate that covers each of `rates_kbps`, which are those of `trunks`."""
        sizes_kbps, steps_kbps = self.sizes_kbps[trunks], self._steps_kbps[trunks]
        leased_kbps = np.minimum(
            np.where(sizes_kbps >= rates_kbps[..., None], sizes_kbps, np.inf).min(axis=-1, initial=np.inf),
            np.ceil(rates_kbps / steps_kbps) * steps_kbps,
        )
        committed_kbps = self.committed_kbps[trunks]
        return np.asarray(np.where(rates_kbps <= committed_kbps, committed_kbps, leased_kbps))

    def find_lower_leases(self, leased_kbps: _Floats) -> _Floats:
        """Return the next billed rate below each of `leased_kbps`, or the commitment, which is the lowest."""
        sizes_kbps = np.where(self.sizes_kbps < leased_kbps[:, None], self.sizes_kbps, 0).max(axis=1, initial=0)
        multiples_kbps = (np.ceil(leased_kbps / self._steps_kbps) - 1) * self._steps_kbps
        return np.asarray(np.maximum(np.maximum(sizes_kbps, multiples_kbps) * self.has_sizes, self.committed_kbps))
