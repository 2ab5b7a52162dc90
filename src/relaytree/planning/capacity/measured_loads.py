"""Lets routing see the rates that nodes measure. Otherwise a floor that does not fit would stay unmet for good.

See journal/measured-loads.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.capacity.reservations import ReportedRates, tabulate_rates
from relaytree.planning.routing.site_graph import SiteGraph
from relaytree.planning.tables.network import Network

_UPDATE_INTERVAL_S = 0.5
# A request for a backlog says that a link's rate is too low, but not by how much. It counts up to this multiple.
_MAX_REQUEST_FACTOR = 1.2
_TARGET_UTILIZATION = 0.9
_MOVE_INTERVAL_S = 2.5  # For the moves off one trunk to finish, and for its links to be measured again.


class MeasuredLoads:
    def __init__(self, network: Network, graph: SiteGraph) -> None:
        self._network, self._graph = network, graph
        self.floor_factor = 1.0  # All links' requirements with their floors, divided by those without.
        self._update_time_s = -math.inf
        self._move_times_s = np.full(len(network.trunks), -np.inf)
        self._was_full = np.zeros(len(network.trunks), np.bool_)
        self._rng = np.random.default_rng(0)

    def update_loads(self, floor_kbps: ReportedRates, request_kbps: ReportedRates, now_s: float) -> NDArray[np.intp]:
        """Return the channels that should leave the trunks that were too full for a backlog twice in a row."""
        channels = [np.empty(0, np.intp)]
        if now_s < self._update_time_s + _UPDATE_INTERVAL_S:
            return channels[0]
        network, self._update_time_s = self._network, now_s
        required_kbps, trunks = network.links["required_kbps"], network.trunks
        floors_kbps, requests_kbps = (
            (tabulate_rates(network, rates_kbps)[: len(required_kbps)] - required_kbps).clip(0) * (required_kbps > 0)
            for rates_kbps in (floor_kbps, request_kbps)
        )
        self.floor_factor = 1 + float(floors_kbps.sum() / max(required_kbps.sum(), 1))
        excess_kbps = np.maximum(floors_kbps, np.minimum(requests_kbps, (_MAX_REQUEST_FACTOR - 1) * required_kbps))
        hops = network.links["hop"]
        rule_kbps, trunk_kbps = (
            np.bincount(hops, each, len(trunks))[: len(trunks)] for each in (required_kbps, excess_kbps)
        )
        self._graph.trunk_load_factors = ((rule_kbps + trunk_kbps) / trunks["used_kbps"].clip(1)).clip(1)
        utilizations = (rule_kbps + trunk_kbps) / trunks["capacity_kbps"].clip(1)
        limits_kbps = network.state.ledger["limit_kbps"][: len(hops)]
        is_starved = (requests_kbps > 0) & (required_kbps + requests_kbps > _MAX_REQUEST_FACTOR * limits_kbps)
        is_full = (utilizations > 1) & np.isin(np.arange(len(trunks)), hops[is_starved])
        for trunk in np.flatnonzero(is_full & self._was_full & (now_s >= self._move_times_s + _MOVE_INTERVAL_S)):
            users = network.find_channels_on(np.empty(0, np.intp), np.array([trunk]))
            count = math.ceil(len(users) * (1 - _TARGET_UTILIZATION / utilizations[trunk]))
            channels.append(self._rng.permutation(users)[:count])
            self._move_times_s[trunk] = now_s
        self._was_full = is_full
        return np.unique(np.concatenate(channels))
