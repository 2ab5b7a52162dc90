"""The current demand, and the arrivals that it predicts."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.directives import EVENT_LEAD_TIME_S, AudienceEvent
from relaytree.model.node_plan import INGRESS
from relaytree.planning.demand.forecast import Forecast
from relaytree.planning.demand.growth import Growth
from relaytree.planning.demand.viewer_edges import ViewerEdges
from relaytree.planning.jit.prefetch import prefetch
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ADMITTED,
    EXPECTED,
    PINNED,
    REQUESTED,
    STANDBY,
    TOGGLED,
    WAITING,
    WATCHED,
    Indexes,
    Rates,
    entry_kernel,
)

# A site that has had no viewer for this long loses its join headroom, so its first join waits for an epoch.
SITE_IDLE_TIMEOUT_S = 3600.0
# With short sessions, the join horizon shrinks so that its headroom stays below this share of the audience. It
# always covers the time in which a join is reported, planned and moved to its primary parent.
_MAX_TURNOVER = 0.35
_MIN_HORIZON_S = 2.0
# In a site with this many pairs, of which this share is steered, no viewer is forecast at an edge that steering omits.
_MIN_STEERED_PAIR_COUNT, _MIN_STEERED_SHARE = 200, 0.999
_ROWS_PER_BATCH = 100_000  # The temporary arrays of a batch stay in the cache.
_PREFETCH_DISTANCE = 8
_MAX_VIEWER_COUNT = np.iinfo(np.uint16).max


@entry_kernel
def _set_viewer_counts(
    viewer_counts: NDArray[np.uint16],
    flags: NDArray[np.uint8],
    site_viewers: Indexes,
    node_sites: Indexes,
    has_toggled_pairs: NDArray[np.bool_],
    channels: Indexes,
    edges: Indexes,
    new_counts: Indexes,
    old_counts: Indexes,
) -> int:
    """Apply the rows in order, write `old_counts`, and return the number of pairs that started or ended."""
    changed_count = 0
    for row in range(len(channels)):
        channel, edge, later_row = channels[row], edges[row], min(row + _PREFETCH_DISTANCE, len(channels) - 1)
        prefetch(viewer_counts[channels[later_row]], edges[later_row])
        prefetch(flags[channels[later_row]], edges[later_row])
        prefetch(site_viewers[channels[later_row]], node_sites[edges[later_row]])
        old_counts[row], viewer_counts[channel, edge] = viewer_counts[channel, edge], new_counts[row]
        site_viewers[channel, node_sites[edge]] += new_counts[row] - old_counts[row]
        if (new_counts[row] > 0) != (old_counts[row] > 0):
            flags[channel, edge] = (flags[channel, edge] ^ WATCHED) & ~ADMITTED | TOGGLED
            if not flags[channel, edge] & (EXPECTED | PINNED):
                flags[channel, edge] = flags[channel, edge] & ~WAITING | WAITING * (new_counts[row] > 0)
            has_toggled_pairs[channel] = True
            changed_count += 1
    return changed_count


class Demand:
    """Writes the `WATCHED` and `EXPECTED` flags, and remembers which channels' requested edges changed."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._node_sites = network.state.nodes["site"].copy()
        channel_count, site_count = network.state.backup_sources.shape
        self._is_out_of_service = network.is_node_removed | [node.is_retiring for node in network.topology.nodes]
        self._forecast = Forecast(self._node_sites, channel_count)
        self.priorities = np.array([channel.priority for channel in network.topology.channels], np.int64)
        self.is_off_air = np.zeros(channel_count, np.bool_)  # The active origin is lost, or has no publisher.
        self._excess_counts: dict[tuple[int, int], int] = {}  # By (channel, edge): viewers above _MAX_VIEWER_COUNT.
        self.growth = Growth()
        self.viewer_edges = ViewerEdges(network)
        self.active_events: tuple[AudienceEvent, ...] = ()
        self.site_viewers = np.zeros((channel_count, site_count), np.int32)
        self.is_changed = np.zeros(channel_count, np.bool_)  # The channel's whole tree must be admitted again.
        self.has_toggled_pairs = np.zeros(channel_count, np.bool_)
        self._deferral_counts = np.zeros(channel_count, np.int64)
        self.pair_count = self.changed_pair_count = 0
        self.last_viewer_times_s = np.full(site_count, -np.inf)

    def set_viewer_counts(self, channels: NDArray[Any], edges: NDArray[Any], viewer_counts: NDArray[Any]) -> None:
        """Set viewer counts. Rows for a removed or unknown channel, or for a node that is no edge, are ignored."""
        for start in range(0, len(channels), _ROWS_PER_BATCH):
            rows = slice(start, start + _ROWS_PER_BATCH)
            self._update_batch(channels[rows], edges[rows], viewer_counts[rows])

    def _update_batch(self, channels: NDArray[Any], edges: NDArray[Any], viewer_counts: NDArray[Any]) -> None:
        state = self._network.state
        is_valid = (channels >= 0) & (channels < len(state.channels)) & (edges >= 0) & (edges < len(state.nodes))
        is_valid[is_valid] = (
            state.nodes["is_edge"][edges[is_valid]] & ~self._network.is_channel_removed[channels[is_valid]]
        )
        is_valid[is_valid] = ~self._is_out_of_service[edges[is_valid]]
        channels, edges = channels[is_valid].astype(np.int32), edges[is_valid].astype(np.int32)
        counts = viewer_counts[is_valid].astype(np.int64)
        new_counts = counts.clip(0, _MAX_VIEWER_COUNT).astype(np.int32)
        old_counts = np.empty_like(new_counts)
        tables = (state.viewer_counts, state.flags, self.site_viewers, self._node_sites, self.has_toggled_pairs)
        self.changed_pair_count += _set_viewer_counts(*tables, channels, edges, new_counts, old_counts)
        self.pair_count += int(np.count_nonzero(new_counts) - np.count_nonzero(old_counts))
        self._forecast.record_changes(channels, edges, old_counts, new_counts)
        for row in np.flatnonzero(np.maximum(old_counts, new_counts) == _MAX_VIEWER_COUNT).tolist():
            pair = int(channels[row]), int(edges[row])
            self._excess_counts.pop(pair, None)
            if counts[row] > _MAX_VIEWER_COUNT:
                self._excess_counts[pair] = int(counts[row]) - _MAX_VIEWER_COUNT

    def count_viewers(self, channels: NDArray[Any], edges: NDArray[Any]) -> NDArray[np.int64]:
        """Return the viewers of these pairs. Unlike `State.viewer_counts`, the result does not saturate."""
        counts: NDArray[np.int64] = self._network.state.viewer_counts[channels, edges].astype(np.int64)
        for row in np.flatnonzero(counts == _MAX_VIEWER_COUNT).tolist():
            counts[row] += self._excess_counts.get((int(channels[row]), int(edges[row])), 0)
        return counts

    def count_audiences(self, channels: NDArray[Any]) -> NDArray[np.int64]:
        """Return the viewers of each of `channels` at all edges."""
        counts: NDArray[np.int64] = self.site_viewers[channels].sum(axis=1)
        for (channel, _), count in self._excess_counts.items():
            counts[channels == channel] += count
        return counts

    @property
    def session_duration_s(self) -> float:
        return self._forecast.session_duration_s

    def sort_by_value(self, channels: NDArray[Any]) -> NDArray[Any]:
        """Return `channels` in the order in which they get scarce capacity: by priority, then viewers per kbit/s."""
        values = self.count_audiences(channels) / self._network.state.channels["rate_kbps"][channels]
        sorted_channels: NDArray[Any] = channels[np.lexsort((-values, -self.priorities[channels]))]
        return sorted_channels

    def check_pending(self, channels: Any) -> NDArray[np.bool_]:
        """Return whether each of `channels` has changed since it was last planned."""
        return np.asarray(self.is_changed[channels] | self.has_toggled_pairs[channels])

    def pop_changed_channels(self, max_count: int | None = None) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
        """Return the pending channels, and by channel, whether only its `TOGGLED` pairs require admission.

        Of the channels that have only such pairs and no refusal, at most `max_count` are returned. They take turns.
        """
        records, is_popped = self._network.state.channels, self.is_changed | self.has_toggled_pairs
        optional_channels = np.flatnonzero(is_popped & ~self.is_changed & (records["unserved_count"] == 0))
        if max_count is not None and len(optional_channels) > max_count:
            keys = -self._deferral_counts[optional_channels], -self.priorities[optional_channels]
            is_popped[optional_channels[np.lexsort(keys)[max_count:]]] = False
        is_incremental = ~self.is_changed & (records["branch_count"] > 0) & (records["unserved_count"] == 0)
        self.is_changed[:], self.has_toggled_pairs[is_popped] = False, False
        self._deferral_counts = (self._deferral_counts + 1) * self.has_toggled_pairs
        return np.flatnonzero(is_popped), is_incremental

    def update_events(self, events: tuple[AudienceEvent, ...], now_s: float, is_early: bool) -> float:
        """Flag the events in their lead time, or with `is_early` all of them. Returns the next change's time."""
        state = self._network.state
        periods_s = [(event.start_time_s - EVENT_LEAD_TIME_S, event.end_time_s) for event in events]
        active_events = tuple(
            event
            for event, (start_s, end_s) in zip(events, periods_s, strict=True)
            if (is_early or start_s <= now_s) and now_s < end_s
        )
        if active_events != self.active_events:
            for event in self.active_events:
                state.flags[event.channel] &= ~np.uint8(EXPECTED | ADMITTED)
                self.is_changed[event.channel] = True
            for event in active_events:
                if not self._network.is_channel_removed[event.channel]:
                    state.flags[event.channel, [edge for edge in event.edges if state.nodes["is_edge"][edge]]] |= (
                        EXPECTED
                    )
                    self.is_changed[event.channel] = True
            self.changed_pair_count += sum(len(event.edges) for event in {*active_events} ^ {*self.active_events})
            self.active_events = active_events
        return min((time_s for period_s in periods_s for time_s in period_s if time_s > now_s), default=np.inf)

    def record_growth(self, now_s: float) -> None:
        if self.growth.is_sample_due(now_s):
            pair_counts = self._network.sum_by_site(self._forecast.edge_pair_counts)
            self.growth.record_sample(self.site_viewers, pair_counts, now_s)

    def _select_edges_without_role(self) -> NDArray[np.bool_]:
        """Return whether each node is neither a standby nor a home edge. Without lanes, any edge can be a home edge.

        Where most edges have a role, a large audience fills the home edges too, so their viewers overflow to the rest.
        """
        state = self._network.state
        has_role = (state.lane_parents == INGRESS).any(axis=0) | (state.nodes["rank"] >= STANDBY)
        is_majority = self._network.sum_by_site(~has_role) > self._network.sum_by_site(has_role)
        return np.asarray(~has_role & is_majority[state.nodes["site"]] & state.channels["follows_lane"].any())

    def _find_idle_channels(self) -> NDArray[np.bool_]:
        """Return whether each channel is off the air and has viewers, all of whom wait for a publisher."""
        is_idle = self.is_off_air & self.site_viewers.any(axis=1)
        flags = self._network.state.flags[is_idle] & (REQUESTED | WAITING)
        is_idle[is_idle] = ((flags & REQUESTED == 0) | (flags == WATCHED | WAITING)).all(axis=1)
        return np.asarray(is_idle)

    def forecast_arrivals(self, horizon_s: float, now_s: float) -> tuple[Rates, Rates | None]:
        """Return the argument of `iterate_join_headroom`, and write each node's `arrival_share`.

        The second result is the same without the growth. It is None unless there is growth, and a trunk has a term.
        """
        nodes, site_viewers = self._network.state.nodes, self.site_viewers
        if self._network.tariffs.has_terms and self.is_off_air.any():  # Such requests must not raise a lease.
            site_viewers = site_viewers * ~self._find_idle_channels()[:, None]
            self._forecast.discard_departures(self.is_off_air)
        rates = self._forecast.compute_arrival_rates(site_viewers, now_s)
        horizon_s = min(horizon_s, max(_MAX_TURNOVER * self._forecast.session_duration_s, _MIN_HORIZON_S))
        # A steered viewer goes to an edge that has its channel, or to one that `viewer_edges` has reserved.
        pair_counts, sum_by_site = self._forecast.edge_pair_counts, self._network.sum_by_site
        steered_shares = sum_by_site(self.viewer_edges.steered_shares * pair_counts) / sum_by_site(pair_counts).clip(1)
        horizons_s = (horizon_s * (1 - steered_shares)).astype(np.float32)
        arrivals: NDArray[np.float32] = np.multiply(rates, horizons_s, out=rates)
        start_rates = self._forecast.compute_start_rates(site_viewers)
        arrivals += np.multiply(start_rates, np.float32(horizon_s), out=start_rates)
        edge_counts = sum_by_site(nodes["is_edge"] & ~self._network.is_node_removed)
        steady_arrivals = arrivals.copy() if self._network.tariffs.has_terms else None
        self.growth.add_arrivals(arrivals, site_viewers, edge_counts, self.session_duration_s, horizon_s, now_s)
        self.last_viewer_times_s[site_viewers.any(axis=0)] = now_s
        arrivals[:, self.last_viewer_times_s < now_s - SITE_IDLE_TIMEOUT_S] = -1
        arrivals[self._network.is_channel_removed | (horizon_s == 0)] = -1
        is_steered = (steered_shares >= _MIN_STEERED_SHARE) & (sum_by_site(pair_counts) >= _MIN_STEERED_PAIR_COUNT)
        is_bypassed = is_steered[nodes["site"]] & self._select_edges_without_role()
        shares = self._forecast.get_edge_shares(nodes["is_edge"] & ~self._network.is_node_removed & ~is_bypassed)
        nodes["arrival_share"] = np.where(is_bypassed, -1, shares)
        if steady_arrivals is None or not (arrivals > steady_arrivals).any():
            return arrivals, None
        return arrivals, np.minimum(steady_arrivals, arrivals)
