"""What an entry of the timeline means for one channel, site or node."""

from dataclasses import dataclass

import numpy as np

from relaytree.controller.admin.names import format_name_list
from relaytree.controller.admin.problems import ProblemKind
from relaytree.controller.admin.timeline.entry import COUNT_DTYPE, Breakdown, TimelineEntry
from relaytree.model.topology import Topology

# Their details name edges.
_PAIR_KINDS = frozenset({ProblemKind.DELAY, ProblemKind.UNSERVED_PAIRS, ProblemKind.REFUSED_PAIRS})
# These are effects at the nodes of their scope. Any other kind can be the cause of an effect at any edge of its sites.
_LOCAL_KINDS = _PAIR_KINDS | {ProblemKind.FULL_EDGES, ProblemKind.REFUSED_REQUESTS, ProblemKind.UNREACHABLE_EDGES}
_NO_BREAKDOWN = Breakdown(None, None, None)


@dataclass(frozen=True)
class Selection:
    """None selects all."""

    topology: Topology
    channel: int | None
    site: int | None
    node: int | None

    def matches_entry(self, entry: TimelineEntry) -> bool:
        scope = entry.scope
        if None not in (self.channel, scope.channel) and self.channel != scope.channel:
            return False
        if self.site is not None and scope.sites is not None and self.site not in scope.sites:
            return False
        if self.node is None or self.node in scope.nodes:
            return True
        node = self.topology.nodes[self.node]
        if scope.nodes and (entry.kind in _LOCAL_KINDS or node.role == "origin"):
            return False
        return scope.sites is None or node.site in scope.sites

    def describe_entry(self, entry: TimelineEntry) -> tuple[str, int | None]:
        """Return the detail and the viewers of the selection. A count that includes others is only in the detail."""
        edge = self.node if self.node is not None and self.topology.nodes[self.node].role == "edge" else None
        site = self.site if edge is None else self.topology.nodes[edge].site
        detail, count, extent = entry.detail, entry.viewer_count, ""
        if site is not None and entry.kind in _PAIR_KINDS:
            detail = self._describe_edges(entry, site, edge)
        if count and self.channel is not None and entry.scope.channel is None:
            extent = "of all channels"
        elif count and site is not None:
            count, extent = self._count_viewers(entry, count, site, edge)
        return ("; ".join(filter(None, (detail, f"{count:,} viewers {extent}"))), None) if extent else (detail, count)

    def _describe_edges(self, entry: TimelineEntry, site: int, edge: int | None) -> str:
        nodes = self.topology.nodes
        edges = [each for each in entry.scope.nodes if nodes[each].site == site and edge in (None, each)]
        if not edges:
            return f"in {self.topology.sites[site].name}"
        delays_ms = [value for each, value in (entry.breakdown or _NO_BREAKDOWN).edge_delays_ms or () if each in edges]
        return (
            f"{f'{max(delays_ms)} ms ' if delays_ms else ''}at {format_name_list(nodes[each].name for each in edges)}"
        )

    def _count_viewers(self, entry: TimelineEntry, total: int, site: int, edge: int | None) -> tuple[int, str]:
        """Return the narrowest count that is known, and its extent if that exceeds the selection."""
        breakdown, scope = entry.breakdown or _NO_BREAKDOWN, entry.scope
        site_extent = "" if edge is None else f"in {self.topology.sites[site].name}"
        if edge is not None and breakdown.edge_viewer_counts is not None:
            return dict(breakdown.edge_viewer_counts).get(edge, 0), ""
        if breakdown.site_viewer_counts is not None:
            count = int(np.frombuffer(breakdown.site_viewer_counts, COUNT_DTYPE)[site : site + 1].sum())
            return count, site_extent if count else ""
        nodes = [self.topology.nodes[each] for each in scope.nodes]  # Those that are edges have the counted viewers.
        if scope.nodes == {edge}:
            return total, ""
        if (
            all((node.site, node.role) == (site, "edge") for node in nodes)
            if nodes
            else scope.sites == frozenset({site})
        ):
            return total, site_extent
        return total, "in total"
