"""Turns the nodes' measurements of slow links into delays that the plan allows for, and resources that it avoids."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_LINK

# Paths leave more than this unallocated, so a smaller excess cannot make a frame late.
MIN_EXCESS_MS = 50.0
# A link must be reported for this long, which is more than a replay or a busy moment lasts.
CONFIRMATION_TIME_S = 3.0
# A link that the plan allows for is no longer reported, so its delay is forgotten after this time and measured again.
RETENTION_TIME_S = 120.0
# If more than this share and this number of links are slow, the hosts are overloaded and moves cannot help.
_MAX_SLOW_FRACTION, _MIN_OVERLOAD_COUNT = 0.25, 8
# A relay or a trunk is slow if this share of its busy links is.
_MAJORITY = 0.5


class Slowness(NamedTuple):
    nodes: frozenset[int] = frozenset()
    trunks: frozenset[tuple[int, int]] = frozenset()  # (source_site, target_site)


class SlowLinks:
    """Writes `extra_delay_ms` of the links and `delay_ms` of the trunks. Times start at the next `update_delays`."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._trunk_delays_ms = network.trunks["delay_ms"].copy()
        self._reports: dict[int, dict[int, float]] = {}  # By target, then by source: the excess in ms.
        self._first_times_s: dict[tuple[int, int], float] = {}
        # The values are the extra delay and its expiry time.
        self._slow_links: dict[tuple[int, int], tuple[float, float]] = {}
        self._slow_trunks: dict[int, tuple[float, float]] = {}
        self._slow_nodes: dict[int, float] = {}
        self.slowness = Slowness()
        self.deadline_s = math.inf

    def record_report(self, target: int, delays_ms: dict[int, float]) -> bool:
        """Record `NodeReport.slow_sources_ms`, and return whether it names a new slow link."""
        state, excesses_ms = self._network.state, {}
        for source, delay_ms in delays_ms.items():
            index = state.link_indexes[source, target] if 0 <= source < len(state.nodes) else NO_LINK
            excess_ms = delay_ms - self._network.compute_hop_delays_ms(state.links[index : index + 1])[0]
            if index != NO_LINK and MIN_EXCESS_MS < excess_ms < math.inf:
                excesses_ms[source] = float(excess_ms)
        old_excesses_ms = self._reports.pop(target, {})
        for source in old_excesses_ms.keys() - excesses_ms:
            self._first_times_s.pop((source, target), None)
        if excesses_ms:
            self._reports[target] = excesses_ms
        return bool(excesses_ms.keys() - old_excesses_ms)

    def update_delays(self, now_s: float) -> NDArray[np.intp] | None:
        """Return the channels whose links became slower or faster, or None if no delay changed."""
        old_links, old_trunks, old_nodes = self._slow_links, self._slow_trunks, self._slow_nodes
        self._slow_links = {key: value for key, value in old_links.items() if value[1] > now_s}
        self._slow_trunks = {key: value for key, value in old_trunks.items() if value[1] > now_s}
        self._slow_nodes = {node: expiry_s for node, expiry_s in old_nodes.items() if expiry_s > now_s}
        keys = [(source, target) for target, excesses_ms in self._reports.items() for source in excesses_ms]
        confirmed_keys = [
            key for key in keys if self._first_times_s.setdefault(key, now_s) + CONFIRMATION_TIME_S <= now_s
        ]
        if confirmed_keys:
            self._attribute_delays(keys, now_s + RETENTION_TIME_S)
            self._reports, self._first_times_s = {}, {}
        times_s = [time_s + CONFIRMATION_TIME_S for time_s in self._first_times_s.values()]
        times_s += [expiry_s for _, expiry_s in (*self._slow_links.values(), *self._slow_trunks.values())]
        self.deadline_s = min(times_s, default=math.inf)
        if (old_links, old_trunks, old_nodes) == (self._slow_links, self._slow_trunks, self._slow_nodes):
            return None
        return self._write_delays(
            [key[0] for key in {*old_links, *self._slow_links}], [*old_trunks, *self._slow_trunks]
        )

    def _attribute_delays(self, keys: list[tuple[int, int]], expiry_s: float) -> None:
        """Blame each slow link on its sender, its trunk or itself."""
        state, links = self._network.state, self._network.links
        busy_links = links[links["branch_count"] > 0]
        if len(keys) > max(_MAX_SLOW_FRACTION * len(busy_links), _MIN_OVERLOAD_COUNT):
            return
        slow_links = links[state.link_indexes[tuple(np.array(keys).T)]]
        excesses_ms = np.array([self._reports[target][source] for source, target in keys])

        def has_majority(field: str, count: int) -> NDArray[np.bool_]:
            slow_counts, busy_counts = (np.bincount(rows[field], minlength=count) for rows in (slow_links, busy_links))
            return np.asarray((slow_counts >= _MAJORITY * busy_counts)[slow_links[field]])

        is_sender_slow = has_majority("source", len(state.nodes))
        is_sender_slow &= np.bincount(slow_links["source"])[slow_links["source"]] > 1
        is_trunk_slow = has_majority("hop", len(state.hops)) & (slow_links["hop"] < len(self._trunk_delays_ms))
        is_trunk_slow &= ~(is_sender_slow & state.nodes["is_edge"][slow_links["source"]])
        self._slow_nodes |= dict.fromkeys(slow_links["source"][is_sender_slow].tolist(), expiry_s)
        for trunk in np.unique(slow_links["hop"][is_trunk_slow]).tolist():
            excess_ms = float(np.median(excesses_ms[is_trunk_slow & (slow_links["hop"] == trunk)]))
            self._slow_trunks[trunk] = (self._slow_trunks.get(trunk, (0.0,))[0] + excess_ms, expiry_s)
        for row in np.flatnonzero(~is_trunk_slow):
            self._slow_links[keys[row]] = (float(slow_links["extra_delay_ms"][row] + excesses_ms[row]), expiry_s)

    def _write_delays(self, sources: list[int], trunk_indexes: list[int]) -> NDArray[np.intp]:
        network, links, trunks = self._network, self._network.links, self._network.trunks
        links["extra_delay_ms"], trunks["delay_ms"] = 0, self._trunk_delays_ms
        for key, (delay_ms, _) in self._slow_links.items():
            links["extra_delay_ms"][network.state.link_indexes[key]] = delay_ms
        links["extra_delay_ms"][NO_LINK] = 0
        network.state.nodes["has_slow_link"] = False
        network.state.nodes["has_slow_link"][[source for source, _ in self._slow_links]] = True
        for trunk, (delay_ms, _) in self._slow_trunks.items():
            trunks["delay_ms"][trunk] += delay_ms
        site_pairs = trunks[list(self._slow_trunks)][["source_site", "target_site"]].tolist()
        self.slowness = Slowness(frozenset(self._slow_nodes), frozenset(site_pairs))
        return network.find_channels_on(np.array(sources, np.intp), np.array(trunk_indexes, np.intp))
