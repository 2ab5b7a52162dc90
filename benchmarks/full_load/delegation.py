"""Plays a redirected viewer's request on the machine of the edge that it asks.

Real viewers have their own network. A connection between two test machines would instead load the overlay's, with
several times the overlay's own traffic. The viewer's first machine keeps its position, so that the viewer survives the
destruction of the other machine, and resumes at another edge.
"""

import asyncio
import contextlib
import itertools
from urllib.parse import urlsplit

import msgspec

from benchmarks.full_load.recorder import Recorder
from benchmarks.full_load.viewer import SILENCE_TIMEOUT_S, Position, send_request

FIRST_PORT = 6200  # Plus the shard.
_PROGRESS_INTERVAL_S = 0.25
_MAX_MESSAGE_BYTES = 1 << 22


class Request(msgspec.Struct, array_like=True):
    id: int
    url: str = ""
    position: Position | None = None  # None cancels the request.


class Progress(msgspec.Struct, array_like=True):
    id: int
    position: Position
    is_complete: bool = False
    location: str | None = None


def _write_message(writer: asyncio.StreamWriter, message: Request | list[Progress]) -> None:
    if not writer.is_closing():
        writer.write(msgspec.json.encode(message) + b"\n")


class Peer:
    """The connection to the same shard on another machine."""

    def __init__(self, host: str, port: int) -> None:
        self._ids = itertools.count()
        self._requests: dict[int, tuple[Position, asyncio.Future]] = {}
        self._connection = asyncio.create_task(asyncio.open_connection(host, port, limit=_MAX_MESSAGE_BYTES))
        self.task = asyncio.create_task(self._read_progress())

    async def send_request(self, url: str, position: Position) -> str | None:
        await asyncio.wait([self._connection])
        if self._connection.cancelled() or self._connection.exception():
            return None
        writer, request_id, location = self._connection.result()[1], next(self._ids), asyncio.Future()
        self._requests[request_id] = position, location
        try:
            _write_message(writer, Request(request_id, url, position))
            await asyncio.wait([location, self.task], return_when=asyncio.FIRST_COMPLETED)
        finally:
            del self._requests[request_id]
            if not location.done():
                _write_message(writer, Request(request_id))
        return location.result() if location.done() else None

    async def _read_progress(self) -> None:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.wait_for(self._connection, SILENCE_TIMEOUT_S)
            with contextlib.closing(writer):
                while (line := await asyncio.wait_for(reader.readline(), SILENCE_TIMEOUT_S)).endswith(b"\n"):
                    for progress in msgspec.json.decode(line, type=list[Progress]):
                        if progress.id in self._requests:
                            position, location = self._requests[progress.id]
                            for field in Position.__struct_fields__:
                                setattr(position, field, getattr(progress.position, field))
                            if progress.is_complete:
                                location.set_result(progress.location)


class Delegator:
    def __init__(self, recorder: Recorder, shard: int) -> None:
        self._recorder, self._port, self._peers = recorder, FIRST_PORT + shard, {}

    async def send_request(self, url: str, position: Position) -> str | None:
        if (host := urlsplit(url).hostname) == self._recorder.host:
            return await send_request(self._recorder, url, position)
        if host not in self._peers or self._peers[host].task.done():
            self._peers[host] = Peer(host, self._port)
        return await self._peers[host].send_request(url, position)

    async def serve_peers(self) -> None:
        await (await asyncio.start_server(self._serve_peer, self._recorder.host, self._port)).serve_forever()

    async def _serve_peer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def play_request(request: Request) -> None:
            location = await send_request(self._recorder, request.url, request.position)
            del requests[request.id]
            _write_message(writer, [Progress(request.id, request.position, True, location)])

        async def send_progress() -> None:
            while True:
                _write_message(writer, [Progress(key, position) for key, (position, _) in requests.items()])
                await asyncio.sleep(_PROGRESS_INTERVAL_S)

        requests: dict[int, tuple[Position, asyncio.Task]] = {}
        progress_task = asyncio.create_task(send_progress())
        with contextlib.suppress(OSError, asyncio.CancelledError):
            while (line := await reader.readline()).endswith(b"\n"):
                request = msgspec.json.decode(line, type=Request)
                if request.position is not None:
                    requests[request.id] = request.position, asyncio.create_task(play_request(request))
                elif request.id in requests:
                    requests.pop(request.id)[1].cancel()
        for task in [progress_task, *(task for _, task in requests.values())]:
            task.cancel()
