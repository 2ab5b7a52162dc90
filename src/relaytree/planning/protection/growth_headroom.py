"""The headroom that `demand.growth` adds on trunks with a term. See journal/bugs/OF6-cold-start-raises-leases.md.

Every growth ends, and a term outlasts it. So the links of those trunks have the headroom for the steady forecast in
`State.headrooms`, which a lease must cover. The rest is kept here, and gets only the free part of the lease.
"""

from collections import deque
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.protection.joins import iterate_join_headroom
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_LINK, Rates, Records

_FIELDS = ("join_kbps", "deputy_kbps", "join_rate_kbps")  # The first two are reserved.


class GrowthHeadroom:
    """A sizing with growth calls `iterate_steady_sizing` before its join headroom, and `separate_growth` after it."""

    def __init__(self, network: Network) -> None:
        self._network = network
        # Links are identified by their ends, because the rows of the link table move.
        self._steady_links = self._links = network.links[:0].copy()
        self._steady_kbps = self._added_kbps = np.zeros((len(_FIELDS), 0))

    def iterate_steady_sizing(
        self, steady_arrivals: Rates | None, step_count: int, size_spare: Callable[[], object]
    ) -> Iterator[None]:
        """Record the headroom for `steady_arrivals`, which is None without growth. `size_spare` sizes the deputies'."""
        network = self._network
        self._steady_links = network.links[:0].copy()
        if steady_arrivals is None:
            return
        steps = iterate_join_headroom(network, steady_arrivals, step_count)
        for _ in range(step_count):
            yield next(steps)
        old_headrooms = network.state.headrooms[: network.link_count].copy()
        deque(steps, maxlen=0)
        size_spare()
        headrooms, rows = network.state.headrooms, self._list_term_links()
        self._steady_links, self._steady_kbps = (
            network.links[rows],
            np.array([headrooms[each][rows] for each in _FIELDS]),
        )
        headrooms[: network.link_count] = 0
        headrooms[: len(old_headrooms)] = old_headrooms

    def separate_growth(self) -> None:
        """Move what exceeds the steady sizing out of `State.headrooms`."""
        network, rows = self._network, self._list_term_links()
        headrooms, steady_kbps = network.state.headrooms, np.zeros((len(_FIELDS), network.link_count))
        if len(self._steady_links) == 0:
            rows = rows[:0]
        else:
            steady_kbps[:, self._find_rows(self._steady_links)] = self._steady_kbps
        added_kbps = (np.array([headrooms[each][rows] for each in _FIELDS]) - steady_kbps[:, rows]).clip(0)
        for field, rates_kbps in zip(_FIELDS, added_kbps, strict=True):
            headrooms[field][rows] -= rates_kbps
        is_added = added_kbps.any(axis=0)
        self._links, self._added_kbps = network.links[rows[is_added]], added_kbps[:, is_added]

    def add_growth(self, free_kbps: Floats) -> Records:
        """Return `State.headrooms` with as much of the growth as fits `free_kbps`, which is by trunk."""
        network, rows = self._network, self._find_rows(self._links)
        if len(rows) == 0:
            return network.state.headrooms
        added_kbps, trunks = self._added_kbps * (rows != NO_LINK), self._links["hop"]
        shares = free_kbps.clip(0) / np.bincount(trunks, added_kbps[:2].sum(axis=0), len(free_kbps)).clip(1)
        headrooms = network.state.headrooms[: network.link_count].copy()
        for field, rates_kbps in zip(_FIELDS, added_kbps, strict=True):
            headrooms[field][rows] += np.floor(rates_kbps * shares.clip(max=1)[trunks])
        return headrooms

    def _list_term_links(self) -> NDArray[np.intp]:
        has_term = np.zeros(len(self._network.state.hops), np.bool_)
        has_term[: len(self._network.trunks)] = self._network.tariffs.terms_s > 0
        return np.flatnonzero(has_term[self._network.links["hop"]])

    def _find_rows(self, links: Records) -> NDArray[np.intp]:
        return np.asarray(self._network.state.link_indexes[links["source"], links["target"]], np.intp)
