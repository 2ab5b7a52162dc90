"""Whether a node's epoch is current. Only a leader can tell, by asking a majority. See journal/confirmed-epochs.md."""

import asyncio
import secrets
from collections.abc import Callable
from dataclasses import dataclass, field

from relaytree.model.control_messages import REPORT_INTERVAL_S, Confirmation, ConfirmationRequest
from relaytree.model.node_plan import NodePlan

_RETRY_INTERVAL_S = REPORT_INTERVAL_S / 4  # Frontends and planners keep no request that they cannot answer.


@dataclass(eq=False, slots=True)
class _Waiter:
    min_request_id: int
    epoch: int | None = None  # From the first answer to a request that was sent after the wait began.
    is_done: asyncio.Event = field(default_factory=asyncio.Event)


class EpochConfirmations:
    """The waits that begin while a request is unanswered share the next one."""

    def __init__(self, plan: NodePlan) -> None:
        self.send_request: Callable[[ConfirmationRequest], None] = lambda _request: None
        self._plan = plan
        self._request_id = 1 << 62 | secrets.randbits(61)  # An answer to an earlier process must match no request.
        self._waiters: dict[_Waiter, None] = {}
        self._retry_timer: asyncio.TimerHandle | None = None

    async def wait_until_current(self) -> None:
        """Return once the node has adopted every epoch that was saved before this call."""
        waiter = _Waiter(self._request_id + 1)
        self._waiters[waiter] = None
        try:
            if self._retry_timer is None:
                self._send_next_request()
            await waiter.is_done.wait()
        finally:
            del self._waiters[waiter]

    def handle_confirmation(self, confirmation: Confirmation) -> None:
        for waiter in self._waiters:
            if waiter.epoch is None and waiter.min_request_id <= confirmation.request_id <= self._request_id:
                waiter.epoch = confirmation.epoch
        self.handle_epoch()
        if confirmation.request_id == self._request_id and self._retry_timer is not None:
            self._retry_timer.cancel()
            self._send_next_request()

    def handle_epoch(self) -> None:
        for waiter in self._waiters:
            if waiter.epoch is not None and waiter.epoch <= (self._plan.epoch or 0):
                waiter.is_done.set()

    def _send_next_request(self) -> None:
        self._retry_timer = None
        if any(waiter.epoch is None for waiter in self._waiters):
            self._request_id += 1
            self._retry_timer = asyncio.get_running_loop().call_later(_RETRY_INTERVAL_S, self._send_next_request)
            self.send_request(ConfirmationRequest(self._request_id))
