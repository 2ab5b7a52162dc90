"""A *transfer* moves channels across a trunk or an egress that cannot hold both copies.

state      the epoch                                                 ends when
reserved   has the new routes without overlaps, and frees the spare  every new link has a limit
switching  lets the new links admit the channels above their limits  the nodes have left the old parents
switched   gives the new links what the old senders have released    no raise and no backlog waits

The children switch at the sequence number of their grants. Until the raise, frames wait for tokens at the new parent.
"""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.sizing import BURST_SIZE_BYTES, KBIT_PER_BYTE
from relaytree.planning.capacity.reservations import ReportedRates, tabulate_rates
from relaytree.planning.moves.overlaps import MOVE_TIMEOUT_S, Branches, Moves
from relaytree.planning.tables.network import Network

FULL_RATE_FACTOR = 2  # A resource with less than this multiple of a channel's mean rate free may not hold its bursts.
_SWITCH_TIMEOUT_S = 2.0  # Then the plan returns to the real routes.
_ELECTION_DURATION_S, _MAX_WAIT_S = 3.0, 0.3


class Transfer:
    def __init__(
        self, network: Network, channels: NDArray[np.intp], old_routes: NDArray[np.uint16], now_s: float
    ) -> None:
        """`network` has the new routes of `channels`."""
        self._network, self._channels, self._start_time_s = network, channels, now_s
        self._epoch: int | None = None  # The first one of the state `switching`.
        routes = network.copy_active_routes(channels)
        self._old_branches = self._list_branches(old_routes, old_routes != routes)
        self._branches = self._list_branches(routes, routes != NO_NODE)
        self.deadline_s = now_s + _SWITCH_TIMEOUT_S

    def list_switching_channels(self, epoch: int) -> tuple[int, ...]:
        """Return `Directives.transferred_channels` of `epoch`, whose limits have been issued."""
        if self._epoch is None and self._network.state.ledger["limit_kbps"][self._find_links()].all():
            self._epoch = epoch
        return () if self._epoch is None else tuple(self._channels.tolist())

    def is_complete(self, moves: Moves, backlog_limits_kbps: ReportedRates) -> bool:
        network, rows = self._network, self._find_links()
        is_waiting = network.state.ledger["limit_kbps"][rows] < network.links["required_kbps"][rows]
        is_waiting |= tabulate_rates(network, backlog_limits_kbps)[rows] > 0
        return not is_waiting.any() and self._has_switched(moves)

    def check_timeout(self, moves: Moves, now_s: float) -> bool:
        """Return whether the transfer has timed out. Once the nodes have switched, its backlog has longer."""
        if self._has_switched(moves):
            self.deadline_s = self._start_time_s + MOVE_TIMEOUT_S
        return now_s >= self.deadline_s

    def _has_switched(self, moves: Moves) -> bool:
        if self._epoch is None:
            return False
        return not moves.select_used_branches(self._network, self._old_branches, self._epoch).any()

    def assign_spare(self) -> None:
        """Give the channels' links the spare of their full trunks and senders."""
        state, links, rows = self._network.state, self._network.links, self._find_links()
        rates_kbps, is_full = state.channels["rate_kbps"][self._branches[0]], self._select_full_links()
        state.headrooms["protection_kbps"][: len(links)][is_full] = np.bincount(rows, rates_kbps, len(links))[is_full]

    def can_outlast_election(self) -> bool:
        """Return whether the links' buckets and queues hold the missing rate until a new leader raises their limits."""
        rows = self._find_links()[self._select_full_links()[self._find_links()]]
        reserved_kbps = self._network.state.ledger["reserved_kbps"][rows]
        missing_kbit = (self._network.links["required_kbps"][rows] - reserved_kbps) * _ELECTION_DURATION_S
        return bool((missing_kbit <= BURST_SIZE_BYTES * KBIT_PER_BYTE + reserved_kbps * _MAX_WAIT_S).all())

    def _select_full_links(self) -> NDArray[np.bool_]:
        """Return whether each link shares a full trunk or egress with the channels."""
        state, links, rows = self._network.state, self._network.links, self._find_links()
        is_full, min_kbps = (
            np.zeros(len(links), np.bool_),
            FULL_RATE_FACTOR * state.channels["rate_kbps"][self._channels].sum(),
        )
        for column, free_kbps in (
            ("hop", state.hops["capacity_kbps"] - state.hops["used_kbps"]),
            ("source", state.nodes["egress_kbps"] - state.nodes["used_kbps"]),
        ):
            is_full |= (free_kbps[links[column]] < min_kbps) & np.isin(links[column], links[column][rows])
        return is_full

    def _find_links(self) -> NDArray[np.int32]:
        """A full plan changes the indexes of links."""
        _, targets, sources = self._branches
        return np.asarray(self._network.state.link_indexes[sources, targets])

    def _list_branches(self, routes: NDArray[np.uint16], is_selected: NDArray[np.bool_]) -> Branches:
        rows, nodes = np.nonzero(is_selected & (routes != NO_NODE))
        return self._channels[rows], nodes, routes[rows, nodes]
