"""Whether an edge is cut off from its site. See journal/bugs/YB6-isolated-edge-keeps-hls-js.md."""

import asyncio
import math
import time
from collections.abc import Callable

from relaytree.node.interface import DataPlane
from relaytree.node.output.steering import PROBE_TIMEOUT_S
from relaytree.runtime.tasks import start_task

_MAX_PROBE_COUNT = 4  # Some of the edges may have failed themselves.
_RESULT_LIFETIME_S = 1.0


class IsolationProbe:
    def __init__(self, data_plane: DataPlane, handle_result: Callable[[], None]) -> None:
        self._data_plane, self._handle_result = data_plane, handle_result
        self._is_isolated = self._is_running = False
        self._expiry_time_s = -math.inf

    def check_isolation(self) -> bool | None:
        """Return whether no other edge of the site answers, or None until `handle_result` is called."""
        if time.monotonic() < self._expiry_time_s:
            return self._is_isolated
        if not self._is_running:
            self._is_running = True
            start_task(self._probe_edges())
        return None

    async def _probe_edges(self) -> None:
        plan = self._data_plane.plan
        edges = [edge for edge in plan.site_edges if edge != plan.index][:_MAX_PROBE_COUNT]
        shares = await asyncio.gather(*(self._data_plane.probe_free_share(edge, PROBE_TIMEOUT_S) for edge in edges))
        # The host of a dead process refuses the connection, which shows that the network works.
        self._is_isolated = all(share is None for share in shares) and not any(
            map(self._data_plane.is_peer_refusing, edges)
        )
        self._is_running = False
        self._expiry_time_s = time.monotonic() + _RESULT_LIFETIME_S
        self._handle_result()
