"""Whether viewers reach an edge at its `http_url`. See journal/unreachable-edges.md.

Each edge tells the targets of its redirects how many viewers it has sent. A target at which none arrives reports that,
and offers the other edges no capacity. It offers it again after `RETRY_INTERVAL_S`, until the next redirect.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter

from relaytree.model.node_plan import NodePlan
from relaytree.node.control.peers import PeerConnection, PeerService, RedirectNotice
from relaytree.node.timing import RECOVERY_BOUND_S

MIN_MISSING_COUNT = 5  # A single client may not follow its redirect.
ARRIVAL_TIMEOUT_S = RECOVERY_BOUND_S
RETRY_INTERVAL_S = 15.0
EVIDENCE_LIFETIME_S = 8 * RETRY_INTERVAL_S  # Without further redirects.
_NOTICE_INTERVAL_S = ARRIVAL_TIMEOUT_S / 2


class ArrivalMonitor:
    """The target's side."""

    def __init__(self) -> None:
        self._missing_count = 0  # The redirects since the latest arrival.
        self._arrival_time_s = self._notice_time_s = -math.inf
        self._deadline_s = math.inf  # For an arrival, once enough viewers are missing.

    def record_arrival(self, now_s: float) -> None:
        self._missing_count, self._deadline_s, self._arrival_time_s = 0, math.inf, now_s

    def record_redirects(self, redirect_count: int, now_s: float) -> None:
        if now_s < self._arrival_time_s + ARRIVAL_TIMEOUT_S:  # Viewers are faster than their notice.
            return
        if now_s > self._notice_time_s + EVIDENCE_LIFETIME_S:
            self._missing_count, self._deadline_s = 0, math.inf
        self._missing_count, self._notice_time_s = self._missing_count + redirect_count, now_s
        if self._missing_count >= MIN_MISSING_COUNT:
            self._deadline_s = min(self._deadline_s, now_s + ARRIVAL_TIMEOUT_S)

    def is_unreachable(self, now_s: float) -> bool:
        return self._deadline_s <= now_s < self._notice_time_s + EVIDENCE_LIFETIME_S

    def is_avoided(self, now_s: float) -> bool:
        return self._deadline_s <= now_s < self._notice_time_s + RETRY_INTERVAL_S


class RedirectNotices:
    def __init__(self, plan: NodePlan, monitor: ArrivalMonitor) -> None:
        self._plan, self._monitor = plan, monitor
        self._redirect_counts: Counter[int] = Counter()  # By target, since its previous notice.
        self._has_redirects = asyncio.Event()

    def record_redirect(self, edge: int) -> None:
        self._redirect_counts[edge] += 1
        self._has_redirects.set()

    async def exchange_notices(self, peers: PeerService) -> None:
        """Run until cancelled."""
        peers.handlers[RedirectNotice] = self._receive_notice
        async with asyncio.TaskGroup() as tasks:
            while await self._has_redirects.wait():
                for edge, redirect_count in self._redirect_counts.items():
                    tasks.create_task(self._send_notice(peers, edge, RedirectNotice(redirect_count)))
                self._redirect_counts.clear()
                self._has_redirects.clear()
                await asyncio.sleep(_NOTICE_INTERVAL_S)

    async def _send_notice(self, peers: PeerService, edge: int, notice: RedirectNotice) -> None:
        if edge in self._plan.site_edges and (node := self._plan.directory.nodes[edge]).address is not None:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(_NOTICE_INTERVAL_S):  # A later notice could miss its arrivals.
                    (await peers.send_request(node.name, node.address, notice)).streams.writer.close()

    async def _receive_notice(self, _connection: PeerConnection, notice: RedirectNotice) -> None:
        self._monitor.record_redirects(notice.redirect_count, time.monotonic())
