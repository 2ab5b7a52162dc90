"""Whether an epoch is current. Only a leader can tell, by asking a majority. See journal/confirmed-epochs.md."""

import asyncio
import secrets
from collections.abc import Callable
from dataclasses import dataclass, field

from relaytree.model.confirmation_messages import Confirmation, ConfirmationRequest
from relaytree.model.credentials import UnknownTokenError
from relaytree.runtime.http import HttpError

CONFIRMATION_TIMEOUT_S = 1.0  # The rest of a join's 2 s remains for the client's request to another node.
_RETRY_INTERVAL_S = CONFIRMATION_TIMEOUT_S / 4  # Frontends and planners keep no request that they cannot answer.


@dataclass(eq=False, slots=True)
class _Waiter:
    min_request_id: int
    epoch: int | None = None  # From the first answer to a request that was sent after the wait began.
    is_done: asyncio.Event = field(default_factory=asyncio.Event)


class EpochConfirmations:
    """The waits that begin while a request is unanswered share the next one."""

    def __init__(self, get_epoch: Callable[[], int | None]) -> None:
        self.send_request: Callable[[ConfirmationRequest], None] = lambda _request: None
        self._get_epoch = get_epoch
        self._request_id = 1 << 62 | secrets.randbits(61)  # An answer to an earlier process must match no request.
        self._waiters: dict[_Waiter, None] = {}
        self._retry_timer: asyncio.TimerHandle | None = None

    async def wait_until_current(self) -> None:
        """Return once the process has adopted every epoch that was saved before this call."""
        waiter = _Waiter(self._request_id + 1)
        self._waiters[waiter] = None
        try:
            if self._retry_timer is None:
                self._send_next_request()
            await waiter.is_done.wait()
        finally:
            del self._waiters[waiter]

    async def confirm_token_error(self, process_name: str, error: HttpError) -> bool:
        """Implements `HttpServer.confirm_error`."""
        return not isinstance(error.__cause__, UnknownTokenError) or await self.confirm_absence(process_name, "token")

    async def confirm_absence(self, process_name: str, subject: str) -> bool:
        """Return whether the epoch that lacks `subject` is current. Raise a 503 after `CONFIRMATION_TIMEOUT_S`."""
        epoch = self._get_epoch()
        try:
            async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
                await self.wait_until_current()
        except TimeoutError:
            message = f"the {subject} is unknown in epoch {epoch} of {process_name}"
            raise HttpError(503, "unreachable", f"{message}, which no leading planner has confirmed") from None
        return self._get_epoch() == epoch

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
            if waiter.epoch is not None and waiter.epoch <= (self._get_epoch() or 0):
                waiter.is_done.set()

    def _send_next_request(self) -> None:
        self._retry_timer = None
        if any(waiter.epoch is None for waiter in self._waiters):
            self._request_id += 1
            self._retry_timer = asyncio.get_running_loop().call_later(_RETRY_INTERVAL_S, self._send_next_request)
            self.send_request(ConfirmationRequest(self._request_id))
