"""Which edge of this site serves a request to /v1/watch. See journal/steering-redirects.md.

The plan says where a channel should be watched, and the edges themselves say whether they are alive and have capacity,
so a redirect needs no planner. Each redirect appends the edge to `via`. No request returns to an edge in `via`.
"""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Sequence

from yarl import URL

from relaytree.model.errors import InputError
from relaytree.model.node_plan import BACKUP_TREE, NO_NODE, NodePlan
from relaytree.model.steering import SMALL_CHANNEL_SHARE, compute_viewer_share, order_overflow_edges
from relaytree.runtime.http import parse_integer
from relaytree.runtime.tasks import start_task

MAX_REDIRECT_COUNT = 3  # ffmpeg follows 8, and VLC 5.
PROBE_TIMEOUT_S = 0.25  # Also how long an answer is reused.
# A join that no link has admitted by then is not about to get its epoch, so another edge may do better.
BLOCKED_TIMEOUT_S = 0.5
_MAX_WAITED_MS = 1000
_REDIRECT_DURATION_MS = 100  # Allowed for the viewer's round trips, which no edge observes.
_PROBE_BATCH_SIZE = 8
# After this long without an answer, all edges of the site are probed, so that the timeouts of silent ones overlap.
_SLOW_PROBE_DURATION_S = PROBE_TIMEOUT_S / 5

# Takes an edge and a timeout. Returns the free share of that edge's viewer capacity, or None if it has failed.
# The share of an overloaded edge is negated.
ProbeEdge = Callable[[int, float], Coroutine[None, None, float | None]]
# Takes an edge, a channel and a timeout. Returns whether that edge holds capacity for a viewer; None if it is silent.
ReserveCapacity = Callable[[int, int, float], Awaitable[bool | None]]


class Router:
    def __init__(
        self,
        plan: NodePlan,
        probe_edge: ProbeEdge,
        get_free_share: Callable[[], float],
        reserve_capacity: ReserveCapacity,
    ) -> None:
        self._reserve_capacity = reserve_capacity
        self.plan, self._probe_edge, self._get_free_share = plan, probe_edge, get_free_share
        self.redirect_count = 0
        self._probes: dict[int, asyncio.Future[float | None]] = {}
        self._redirected_shares: dict[int, float] = {}  # By edge: what this one has sent there since its probe.

    async def select_edge(
        self, channel: int, excluded_edges: Collection[int], is_last_redirect: bool = False
    ) -> int | None:
        """Return the edge that should serve the next viewer of `channel`, or None if none accepts viewers."""
        plan = self.plan
        if channel >= len(plan.directory.channels):
            return None
        nodes, planned_edges = plan.directory.nodes, plan.list_viewer_edges(channel)

        def filter_edges(edges: Sequence[int]) -> list[int]:
            return [
                edge for edge in edges if edge not in excluded_edges and (edge == plan.index or nodes[edge].http_url)
            ]

        edges = filter_edges(random.sample(planned_edges, len(planned_edges)))
        shares: dict[int, float | None] = {}
        if (edge := await self._find_free_edge(channel, edges, SMALL_CHANNEL_SHARE, shares)) is not None:
            return edge
        if channel >= len(plan.directory.channels):  # The index became stale during a probe.
            return None
        nodes = plan.directory.nodes
        standbys, has_failed_edge = plan.list_ingress_nodes(channel, BACKUP_TREE), None in shares.values()
        # The viewers of a failed edge would otherwise take the capacity that the others keep for small channels.
        edges = filter_edges([edge for edge in standbys if has_failed_edge and edge in plan.site_edges])
        overflow_edges = order_overflow_edges(channel, plan.site_edges, planned_edges, standbys, has_failed_edge)
        overflow_edges = filter_edges(overflow_edges)
        if (edge := await self._find_free_edge(channel, edges, SMALL_CHANNEL_SHARE, shares)) is not None:
            return edge
        if edges := [edge for edge, share in shares.items() if self._has_capacity(channel, edge, share)]:
            return max(edges, key=lambda edge: shares[edge] or 0)
        # Two full edges in a row show a burst. All edges would send it to the same next one, which could not redirect.
        if (edge := await self._find_free_edge(channel, overflow_edges, float(is_last_redirect), shares)) is not None:
            return edge
        edges = [edge for edge, share in shares.items() if self._has_capacity(channel, edge, share)]
        edges = edges or [edge for edge, share in shares.items() if self._may_have_capacity(channel, edge, share)]
        # An overloaded edge is the last choice.
        edges = edges or [edge for edge in shares if self._may_have_capacity(channel, edge, -(shares[edge] or 0))]
        return random.choices(edges, [abs(shares[edge] or 0) for edge in edges])[0] if edges else None

    async def confirm_capacity(self, channel: int, edge: int) -> bool:
        """Return whether the selected `edge` has capacity although the site's other edges redirect to it too.

        If it would be full had each of them sent as much as this one, only its next probe can tell.
        """
        probe = self._probes.get(edge)
        share = probe.result() if probe is not None and probe.done() else None
        if self._redirected_shares.get(edge, 0.0) * len(self.plan.site_edges) <= abs(share or 0.0):
            return True
        await asyncio.sleep(PROBE_TIMEOUT_S)
        return await self._find_free_edge(channel, [edge], 0.0, {}) is not None

    async def has_spare_capacity(self, channel: int, edge: int) -> bool:
        """Return False if the selected `edge` is nearly full, and could redirect a request only back to this edge."""
        share = (await asyncio.shield(self._start_probe(edge)) or 0.0) - self._redirected_shares.get(edge, 0.0)
        if self._may_have_capacity(channel, edge, share - SMALL_CHANNEL_SHARE):
            return True
        return await self.select_edge(channel, [self.plan.index, edge]) is not None

    async def reserve_capacity(self, channel: int, edge: int) -> bool:
        """Return False if `edge` answers that one more viewer of `channel` exceeds its limit."""
        return await self._reserve_capacity(edge, channel, PROBE_TIMEOUT_S) is not False

    def subtract_viewer_share(self, channel: int, edge: int) -> None:
        if edge in self._probes:
            rate_kbps, limit_kbps = self._get_rates_kbps(channel, edge)
            self._redirected_shares[edge] = self._redirected_shares.get(edge, 0.0) + rate_kbps / limit_kbps

    async def _find_free_edge(
        self, channel: int, edges: list[int], min_share: float, shares: dict[int, float | None]
    ) -> int | None:
        """Return the first of `edges` with over `min_share` free, and record the answers in `shares`."""
        probes: list[asyncio.Future[float | None]] = []
        for index, edge in enumerate(edges):
            if index == len(probes):
                probes += map(self._start_probe, edges[index : index + _PROBE_BATCH_SIZE])
            probe = probes[index]
            if not probe.done() and (await asyncio.wait([probe], timeout=_SLOW_PROBE_DURATION_S))[1]:
                for site_edge in self.plan.site_edges:
                    self._start_probe(site_edge)
            if (share := await asyncio.shield(probe)) is not None:
                share = math.copysign(max(abs(share) - self._redirected_shares.get(edge, 0.0), 0.0), share)
            shares[edge] = share
            if share is not None and share > min_share and self._has_capacity(channel, edge, share):
                return edge
        return None

    def _may_have_capacity(self, channel: int, edge: int, share: float | None) -> bool:
        """Return whether one viewer of `channel` fits `share`, which `edge` has rounded up. An index may be stale."""
        if not share or channel >= len(self.plan.directory.channels) or edge not in self.plan.site_edges:
            return False
        rate_kbps, limit_kbps = self._get_rates_kbps(channel, edge)
        return share >= rate_kbps / limit_kbps

    def _has_capacity(self, channel: int, edge: int, share: float | None) -> bool:
        """Like `_may_have_capacity`, whatever the rounding has added."""
        if share is None or not self._may_have_capacity(channel, edge, share):
            return False
        rate_kbps, limit_kbps = self._get_rates_kbps(channel, edge)
        return share >= compute_viewer_share(rate_kbps, limit_kbps)

    def _get_rates_kbps(self, channel: int, edge: int) -> tuple[float, float]:
        """Return the rate by which `edge` admits a viewer of `channel`, and its declared limit."""
        limit_kbps = max(1000 * self.plan.directory.nodes[edge].viewer_limit_mbps, 1.0)
        return self.plan.get_descriptor(channel).mean_kbps, limit_kbps

    def _discard_probe(self, edge: int) -> None:
        del self._probes[edge]
        self._redirected_shares.pop(edge, None)

    def _start_probe(self, edge: int) -> asyncio.Future[float | None]:
        loop = asyncio.get_running_loop()
        if edge == self.plan.index:
            (own_share := loop.create_future()).set_result(self._get_free_share())
            return own_share
        if edge not in self._probes:
            self._probes[edge] = probe = start_task(self._probe_edge(edge, PROBE_TIMEOUT_S))
            probe.add_done_callback(lambda _: loop.call_later(PROBE_TIMEOUT_S, self._discard_probe, edge))
        return self._probes[edge]


class SteeredRequest:
    def __init__(self, router: Router, url: URL, channel: int, arrival_time_s: float) -> None:
        self._router, self._url, self._channel = router, url, channel
        self._visited_edges = [parse_integer("via", text, 0, NO_NODE) for text in url.query.getall("via", [])]
        if len(self._visited_edges) > MAX_REDIRECT_COUNT:
            raise InputError(f"via is given {len(self._visited_edges)} times; expected at most {MAX_REDIRECT_COUNT}")
        waited_ms = sum(parse_integer("waited_ms", text) for text in url.query.getall("waited_ms", []))
        waited_ms += len(self._visited_edges) * _REDIRECT_DURATION_MS
        self._arrival_time_s = arrival_time_s
        self.record_redirect: Callable[[int], None] = lambda _edge: None
        self.has_used_all_redirects = len(self._visited_edges) == MAX_REDIRECT_COUNT
        self.has_skipped_target = False  # A preferred edge has capacity for the viewer, but is nearly full.
        # The promised time to an answer counts from the viewer's first request.
        self.start_time_s = self._arrival_time_s - min(waited_ms, _MAX_WAITED_MS) / 1000
        self.redirect_deadline_s = self.start_time_s + _MAX_WAITED_MS / 1000

    async def find_redirect(self, can_serve_here: bool) -> str | None:
        """Return the URL of the request at a better edge, if there is one."""
        router, plan, visited_edges = self._router, self._router.plan, self._visited_edges
        is_late = time.monotonic() > self.redirect_deadline_s
        if is_late or self.has_used_all_redirects or (visited_edges and can_serve_here):
            return None
        full_edges = [] if can_serve_here else [plan.index]
        while (edge := await self._select_target(full_edges)) is not None:
            # The request cannot return, so it would be refused if a burst filled all the other edges.
            if can_serve_here and not await router.has_spare_capacity(self._channel, edge):
                self.has_skipped_target = True
                return None
            if can_serve_here and not await router.confirm_capacity(self._channel, edge):
                return None
            router.subtract_viewer_share(self._channel, edge)
            has_time = time.monotonic() + PROBE_TIMEOUT_S < self.redirect_deadline_s
            http_url = plan.directory.nodes[edge].http_url
            # The last target cannot redirect, and other edges may have filled it since its probe.
            if not (self._is_last_redirect() and has_time) or await router.reserve_capacity(self._channel, edge):
                url, waited_ms = self._url, round((time.monotonic() - self._arrival_time_s) * 1000)
                query = "&".join(filter(None, [url.raw_query_string, f"via={plan.index}", f"waited_ms={waited_ms}"]))
                router.redirect_count += 1
                self.record_redirect(edge)
                return f"{http_url}{url.raw_path}?{query}"
            full_edges.append(edge)
        return None

    def _is_last_redirect(self) -> bool:
        return len(self._visited_edges) == MAX_REDIRECT_COUNT - 1

    async def _select_target(self, full_edges: list[int]) -> int | None:
        router, plan, visited_edges = self._router, self._router.plan, self._visited_edges
        edge = await router.select_edge(self._channel, [*visited_edges, *full_edges], self._is_last_redirect())
        return edge if edge != plan.index and edge in plan.site_edges else None
