"""Ends the publishers and streams whose credential an epoch revokes. See journal/revocation.md."""

import asyncio
import time
from collections.abc import Callable

from relaytree.model.credentials import InvalidTokenError
from relaytree.model.node_plan import NodePlan
from relaytree.model.refusal import Refusal
from relaytree.node.workers.handle import WorkerTransport
from relaytree.node.workers.pool import WorkerPool
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.confirmations import EpochConfirmations
from relaytree.runtime.http import HttpError

_REFUSAL = Refusal("unauthorized", "the token has been revoked")


class Revocations:
    def __init__(
        self, plan: NodePlan, authorizer: Authorizer, confirmations: EpochConfirmations, pool: WorkerPool
    ) -> None:
        self._authorizer, self._confirmations, self._pool = authorizer, confirmations, pool
        # The credential id and the abort function, by the task that the end of the request cancels.
        self._publishers: dict[asyncio.Task[None], tuple[bytes, Callable[[HttpError], None]]] = {}
        plan.credential_callbacks.append(self._end_revoked_requests)

    async def watch_publisher(self, token: str, abort_request: Callable[[HttpError], None]) -> None:
        """Implements `publishing.CheckToken`. The publisher starts at once, because it must not need a planner."""
        request_time_s = time.time()
        try:
            credential_id = self._authorizer.verify_token(token).credential_id
        except InvalidTokenError as error:  # An epoch has arrived since the first check.
            abort_request(HttpError(401, _REFUSAL.reason, str(error)))
            return
        task = asyncio.current_task()
        assert task is not None
        self._publishers[task] = credential_id, abort_request
        try:
            await self._confirmations.wait_until_current()
            if self._authorizer.was_token_revoked(token, request_time_s):
                abort_request(HttpError(401, _REFUSAL.reason, "the token was revoked before the request began"))
            await asyncio.Future()
        finally:
            del self._publishers[task]

    def watch_stream(self, transport: WorkerTransport, credential_id: bytes) -> None:
        """Call this after a viewer's admission, during which the credential may have been revoked."""
        transport.credential_id = credential_id
        self._end_stream_if_revoked(transport)

    def _end_stream_if_revoked(self, transport: WorkerTransport) -> None:
        if transport.handle_stream_failure is not None and self._authorizer.is_revoked(transport.credential_id):
            transport.handle_stream_failure(_REFUSAL)

    def _end_revoked_requests(self) -> None:
        for task, (credential_id, abort_request) in self._publishers.items():
            if not task.cancelling() and self._authorizer.is_revoked(credential_id):
                abort_request(HttpError(401, _REFUSAL.reason, _REFUSAL.message))
        for worker in self._pool.list_workers():
            for transport in list(worker.transports.values()):
                self._end_stream_if_revoked(transport)
