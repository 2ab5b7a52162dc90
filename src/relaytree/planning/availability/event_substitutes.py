"""While a confirmed edge of an event cannot be served, a *substitute* edge on its last path keeps that capacity."""

import numpy as np
from msgspec.structs import replace

from relaytree.model.directives import AudienceEvent
from relaytree.model.node_plan import NO_NODE
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import DRAINED, UNUSABLE

SourceSites = dict[int, dict[int, int]]  # By channel, then by site: the site from which its last route came.


class EventSubstitutes:
    def __init__(self, network: Network, graph: SiteGraph, saved_source_sites: SourceSites) -> None:
        self._network, self._graph = network, graph
        self._source_sites, self._restored_sites = saved_source_sites, dict(saved_source_sites)
        self.saved_source_sites = saved_source_sites  # Those that lead to the current substitutes.
        self.lost_pairs: set[tuple[int, int]] = set()  # The (channel, confirmed edge) pairs without a path.

    def record_routes(self, events: tuple[AudienceEvent, ...]) -> None:
        """Call this before a change of availability removes routes."""
        self._source_sites = {
            channel: self._merge_source_sites(channel) for channel in {each.channel for each in events}
        }

    def add_substitute_edges(self, events: tuple[AudienceEvent, ...]) -> tuple[AudienceEvent, ...]:
        self.saved_source_sites, self.lost_pairs = {}, set()
        return tuple(map(self._extend_event, events))

    def _merge_source_sites(self, channel: int) -> dict[int, int]:
        state = self._network.state
        sites, parents = state.nodes["site"], state.parents[channel, : len(state.nodes)]
        source_sites = sites.take(parents, mode="clip")
        has_path = np.isfinite(self._graph.fastest_ms[state.channels["origin_slot"][channel], sites])
        is_relay = (parents != NO_NODE) & (source_sites != sites) & has_path
        routes = zip(sites[is_relay].tolist(), source_sites[is_relay].tolist(), strict=True)
        # A new planner knows no losses yet, and the routes of a lost site are only defaults.
        return self._source_sites.get(channel, {}) | dict(routes) | self._restored_sites.pop(channel, {})

    def _extend_event(self, event: AudienceEvent) -> AudienceEvent:
        state, edges = self._network.state, np.array(event.list_confirmed_edges(), np.intp)
        nodes, sites, edges = state.nodes, state.nodes["site"], edges[~self._network.is_node_removed[edges]]
        has_path = np.isfinite(self._graph.fastest_ms[state.channels["origin_slot"][event.channel], sites])
        if not (is_lost := (nodes["rank"][edges] == UNUSABLE) | ~has_path[edges]).any():
            return event
        self.lost_pairs.update((event.channel, edge) for edge in edges[is_lost].tolist())
        candidates = np.append(
            np.flatnonzero(nodes["is_edge"] & (nodes["rank"] < DRAINED) & has_path)[::-1], edges[~is_lost]
        )
        site_edges = dict(zip(sites[candidates].tolist(), candidates.tolist(), strict=True))  # The last one wins.
        substitutes = [
            self._find_substitute(event.channel, site, site_edges) for site in np.unique(sites[edges[is_lost]]).tolist()
        ]
        all_edges = dict.fromkeys((*event.edges, *(edge for edge in substitutes if edge is not None)))
        unconfirmed_edges = tuple(edge for edge in event.unconfirmed_edges if edge not in substitutes)
        return replace(event, edges=tuple(all_edges), unconfirmed_edges=unconfirmed_edges)

    def _find_substitute(self, channel: int, site: int, site_edges: dict[int, int]) -> int | None:
        """Return the first of `site_edges` on the last path from `site` back to the origin."""
        source_sites = dict(self._source_sites.get(channel, {}))
        while site not in site_edges and (source_site := source_sites.pop(site, None)) is not None:
            self.saved_source_sites.setdefault(channel, {})[site] = source_site
            site = source_site
        return site_edges.get(site)
