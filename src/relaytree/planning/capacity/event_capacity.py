"""Keeps the capacity of confirmed audience events from viewers who join before they start.

A viewer may stay indefinitely, and an event never ends one. So as soon as joins could take what the events require,
their reservations begin *early*, before the lead time. See journal/bugs/D13-joins-take-event-capacity.md.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.directives import AudienceEvent
from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Table
from relaytree.model.sizing import BURST_DURATION_S
from relaytree.planning.availability.event_substitutes import EventSubstitutes
from relaytree.planning.demand.demand import Demand
from relaytree.planning.demand.reported_routes import remove_broken_paths
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, EXPECTED, PINNED, WATCHED

_COPY_COUNT = 2  # A tree can branch if each trunk and egress holds this many copies of its channel.
_QUEUE_DELAY_S = 0.1  # Assumed for the rate of a copy.


class EventCapacity:
    def __init__(
        self, network: Network, demand: Demand, editor: TreeEditor, router: Router, substitutes: EventSubstitutes
    ) -> None:
        self._substitutes = substitutes
        self._network, self._demand, self._editor, self._router = network, demand, editor, router
        self._events: tuple[AudienceEvent, ...] = ()  # Those that have not ended, by start time.
        self._pending_events: tuple[AudienceEvent, ...] = ()  # The same without substitute edges.
        self._served_events: tuple[AudienceEvent, ...] = ()
        self._lost_pairs: set[tuple[int, int]] = set()  # As of the last `_serve_events`.
        self._time_s, self.is_early = 0.0, False

    def update_events(self, events: tuple[AudienceEvent, ...], time_s: float) -> float:
        """Flag the events that have a reservation at the Unix time `time_s`, and return the time of the next change."""
        pending_events = (event for event in events if time_s < event.end_time_s)
        self._pending_events = tuple(sorted(pending_events, key=lambda event: event.start_time_s))
        self._events, self._time_s = self._substitutes.add_substitute_edges(self._pending_events), time_s
        self.is_early = bool(self._events) and bool(self._select_scarce_links().any())
        return self._demand.update_events(self._events, time_s, self.is_early)

    def serve_after_events(self, channels: NDArray[Any], serve_channels: Callable[[], None]) -> None:
        """Serve the events, and then call `serve_channels`, which changes the routes of `channels`."""
        network, editor = self._network, self._editor
        if (events := self._substitutes.add_substitute_edges(self._pending_events)) != self._events:
            self._events = events
            self._demand.update_events(events, self._time_s, self.is_early)
        is_changed = self._demand.active_events != self._served_events
        self._serve_events()
        if is_changed and self._events != self._demand.active_events and self._select_scarce_links().any():
            self._serve_pending_events()
        if len(channels) and self._events != self._demand.active_events:
            snapshot, moved_counts = network.create_snapshot(channels), (editor.moved_count, editor.moved_trunk_count)
            serve_channels()
            if not self._select_scarce_links().any():
                return
            network.restore_snapshot(snapshot)
            editor.moved_count, editor.moved_trunk_count = moved_counts
            self._serve_pending_events()
        serve_channels()

    def lower_join_limits(self, links: Table) -> None:
        """Deduct the events' branches without a viewer from the join limits of `links` on scarce resources."""
        if not self._demand.active_events:
            return
        network, state = self._network, self._network.state
        channels = np.unique([event.channel for event in self._demand.active_events])
        routes = network.copy_active_routes(channels)
        is_watched = state.flags[channels, : len(state.nodes)] & (WATCHED | PINNED) != 0
        watched_routes = remove_broken_paths(routes, state.channels["origin"][channels], is_watched)
        rows, nodes = np.nonzero((routes != NO_NODE) & (watched_routes == NO_NODE))
        idle_links = state.link_indexes[routes[rows, nodes], nodes]
        idle_kbps = np.bincount(idle_links, state.channels["rate_kbps"][channels[rows]], network.link_count)
        indexes = state.link_indexes[links["source"], links["target"]]
        rows = np.flatnonzero((idle_kbps * self._select_scarce_links())[indexes])
        records, idle_kbps = state.links[indexes[rows]], idle_kbps[indexes[rows]]
        old_limits_kbps = links["join_limit_kbps"][rows]
        limits_kbps = old_limits_kbps - records["required_kbps"] * idle_kbps / records["rate_kbps"]
        min_limits_kbps = np.ceil(records["rate_kbps"] - idle_kbps).clip(0)
        links["join_limit_kbps"][rows] = limits_kbps.clip(min_limits_kbps, old_limits_kbps)

    def _serve_pending_events(self) -> None:
        self.is_early = True
        self._demand.update_events(self._events, self._time_s, is_early=True)
        self._serve_events()

    def _serve_events(self) -> None:
        """After a change of the flagged events or the return of an edge, give them capacity before other requests.

        Confirmed edges precede unconfirmed ones, and within each kind the earliest event is first.
        """
        events, state = self._demand.active_events, self._network.state
        old_lost_pairs, self._lost_pairs = self._lost_pairs, self._substitutes.lost_pairs
        if events == self._served_events and old_lost_pairs <= self._lost_pairs:
            return
        old_channels = np.array([event.channel for event in self._served_events], np.int32)
        channels, self._served_events = np.array([*dict.fromkeys(each.channel for each in events)], np.int32), events
        self._editor.admit_channels(np.setdiff1d(old_channels, channels))
        self._router.serve_channels(channels)
        expected_flags = state.flags[channels] & EXPECTED
        if len(events) > 1 and expected_flags[state.flags[channels] & ACTIVE == 0].any():
            flags_by_channel = dict(zip(channels.tolist(), expected_flags, strict=True))
            state.flags[channels] ^= expected_flags
            self._editor.admit_channels(channels)
            requests = [(event.channel, event.list_confirmed_edges()) for event in events]
            requests += [(event.channel, list(event.edges)) for event in events if event.unconfirmed_edges]
            for channel, edges in requests:
                state.flags[channel, edges] |= flags_by_channel[channel][edges]
                self._router.serve_channels(np.array([channel]))

    def _select_scarce_links(self) -> NDArray[np.bool_]:
        """Return, by link, whether its sender or hop may not hold the events after the joins that nodes can admit."""
        state, links = self._network.state, self._network.links
        records = state.channels[list({event.channel for event in self._events})]
        event_kbps = (records["rate_kbps"] + records["burst_kbit"] / (BURST_DURATION_S + _QUEUE_DELAY_S)).sum()
        joinable_kbps = (state.ledger["lease_kbps"] - state.headrooms["protection_kbps"])[: len(links)]
        loads_kbps, is_scarce = np.maximum(links["required_kbps"], joinable_kbps), np.zeros(len(links), np.bool_)
        for column, capacities_kbps in (
            ("source", state.nodes["egress_kbps"] - state.nodes["floor_kbps"]),
            ("hop", state.hops["capacity_kbps"] - state.hops["floor_kbps"]),
        ):
            free_kbps = capacities_kbps - np.bincount(links[column], loads_kbps, len(capacities_kbps))
            is_scarce |= free_kbps[links[column]] < _COPY_COUNT * event_kbps
        return np.asarray(is_scarce & (loads_kbps > 0))
