"""One sender's stream as a publisher. The listener pushes its chunks, as an HTTP connection does."""

import asyncio
from collections import deque
from collections.abc import Callable

import structlog

from relaytree.node.ingest.channel_input import Role
from relaytree.node.ingest.publishing import PublishingService, Sender
from relaytree.runtime.http import HANDLER_ERRORS, HttpError, describe_error
from relaytree.runtime.tasks import escalate_core_error, report_client_error, start_task

_logger = structlog.get_logger()


class Session:
    """`task` ends when the publisher is rejected or replaced, or after `end_stream`."""

    def __init__(self, publishing: PublishingService, channel_name: str, role: Role, sender: Sender) -> None:
        self._chunks, self._source = deque[tuple[bytes, float]](), sender.source
        self._is_ended = False
        self._receiver: tuple[Callable[[bytes], bool], asyncio.Future[bool]] | None = None
        self.task = start_task(self._publish_stream(publishing, channel_name, role, sender))

    def push_chunk(self, chunk: bytes, drained_time_s: float) -> None:
        """`drained_time_s` is the latest earlier poll that has left no input of the sender unread."""
        self._chunks.append((chunk, drained_time_s))
        self._deliver_chunks()

    def end_stream(self) -> None:
        self._is_ended = True
        self._deliver_chunks()

    def _deliver_chunks(self) -> None:
        if self._receiver is None or self._receiver[1].done():
            return
        receive_chunk, result = self._receiver
        try:
            while self._chunks:
                chunk, self._source.drained_time_s = self._chunks.popleft()
                if not receive_chunk(chunk):
                    result.set_result(True)
                    return
        except Exception as error:  # The task raises it.
            escalate_core_error(error)
            result.set_exception(error)
        else:
            if self._is_ended:
                result.set_result(False)

    async def _feed_body(self, receive_chunk: Callable[[bytes], bool]) -> bool:
        self._receiver = _, result = receive_chunk, asyncio.get_running_loop().create_future()
        self._deliver_chunks()
        is_unfinished: bool = await result
        return is_unfinished

    async def _publish_stream(self, publishing: PublishingService, name: str, role: Role, sender: Sender) -> None:
        _logger.info("publisher_connected", channel=name, peer=sender.address, protocol=sender.protocol)
        try:
            await publishing.serve_listener_stream(name, role, sender, self._feed_body)
        except HANDLER_ERRORS as error:
            log_rejection(name, sender.address, HttpError(*describe_error(error)))
        except Exception as error:
            report_client_error("publisher_failed", error)


def log_rejection(channel_name: str, address: str | None, error: HttpError) -> None:
    fields = {"status": error.status, "reason": error.reason, "error": error.message}
    _logger.warning("publisher_rejected", channel=channel_name, peer=address, **fields)
