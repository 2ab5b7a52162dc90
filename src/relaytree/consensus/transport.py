"""The connections between replicas.

Each replica opens two one-way connections to each other: one for entries and snapshots, and one for everything else,
so that a large transfer never delays a heartbeat. A message is dropped if its connection is down.

It opens the same pair through frontends of third sites. The receiver sends only keepalives, and the sender uses the
first route whose keepalives still arrive. So a cut trunk between two replicas does not separate them.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from functools import partial

import msgspec
import structlog

from relaytree.consensus.protocol import Append, InstallSnapshot, LogCopy, ServiceMessage
from relaytree.consensus.timing import (
    CONNECT_TIMEOUT_S,
    FIRST_RETRANSMISSION_TIMEOUT_S,
    KEEPALIVE_INTERVAL_S,
    MAX_ROUTE_LAG_S,
    RECONNECT_DELAY_S,
    SILENCE_TIMEOUT_S,
)
from relaytree.consensus.tunnel import TUNNEL_PROTOCOL, select_tunnel_frontends
from relaytree.runtime.config import (
    ClusterConfig,
    Endpoint,
    ProcessOptions,
    load_current_endpoint,
    load_planner_address,
)
from relaytree.runtime.messages import MessageConnection, MessageError, MessageProtocol, connect, connect_with_retries
from relaytree.runtime.tls import Identity, load_credentials

MAX_MESSAGE_BYTES = 1 << 30
MAX_QUEUED_MESSAGE_COUNT = 64

PROTOCOL: MessageProtocol[ServiceMessage, None] = MessageProtocol(
    "epoch-log/4",
    frozenset({"planner"}),
    msgspec.msgpack.Decoder(ServiceMessage),
    msgspec.msgpack.Decoder(None),
    max_client_message_bytes=MAX_MESSAGE_BYTES,
    max_server_message_bytes=1,
)

_logger = structlog.get_logger()


class _Sender:
    """One outgoing connection and its queue, which drops its oldest message when it is full."""

    def __init__(self, max_message_count: int, frontend: Endpoint | None) -> None:
        self.frontend = frontend  # None: the connection is direct.
        self.keepalive_time_s = -math.inf
        self.messages: deque[ServiceMessage] = deque(maxlen=max_message_count)
        self.has_messages = asyncio.Event()
        self.connection: MessageConnection[None] | None = None

    async def send_messages(self, connection: MessageConnection[None]) -> None:
        while await self.has_messages.wait():
            self.has_messages.clear()
            while self.messages:
                await connection.send_in_slices(self.messages.popleft())


class Transport:
    def __init__(
        self,
        options: ProcessOptions,
        config: ClusterConfig,
        handle_message: Callable[[int, ServiceMessage], None],
        handle_disconnection: Callable[[int], None],
        handle_reconnection: Callable[[int], None],
    ) -> None:
        replicas = config.planners
        self._replicas, self._options = replicas, options
        self._credentials = load_credentials(options.config_directory, options.name)
        self._handle_message = handle_message
        self._handle_disconnection, self._handle_reconnection = handle_disconnection, handle_reconnection
        self._peers = {replica.name: peer for peer, replica in enumerate(replicas) if replica.name != options.name}
        own_endpoint = next(replica for replica in replicas if replica.name == options.name)
        # By peer, then by route: the sender of small messages, then that of transfers, of which only the latest counts.
        self._routes = {
            peer: [
                (_Sender(MAX_QUEUED_MESSAGE_COUNT, frontend), _Sender(1, frontend))
                for frontend in (None, *select_tunnel_frontends(config, own_endpoint, replicas[peer]))
            ]
            for peer in self._peers.values()
        }

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for peer, routes in self._routes.items():
                for sender in (sender for route in routes for sender in route):
                    tasks.create_task(self._maintain_connection(peer, sender))

    def list_silent_peers(self, timeout_s: float) -> list[str]:
        """Return the replicas from which no open connection has had a keepalive within `timeout_s`."""
        earliest_time_s = time.monotonic() - timeout_s
        return [name for name, peer in self._peers.items() if self._get_keepalive_time_s(peer) < earliest_time_s]

    def send_message(self, peer: int, message: ServiceMessage) -> None:
        sender = self._select_route(peer)[_is_transfer(message)]
        if sender.connection is None:
            return
        sender.messages.append(message)
        sender.has_messages.set()

    async def handle_connection(self, connection: MessageConnection[ServiceMessage]) -> None:
        if (peer := self._peers.get(connection.peer.name)) is None:
            raise MessageError(f"{connection.peer.name!r} is not one of the replicas {sorted(self._peers)}")
        connection.set_silence_timeout(SILENCE_TIMEOUT_S)
        keepalive_task = asyncio.create_task(_send_keepalives(connection))
        try:
            while True:
                self._handle_message(peer, await connection.receive())
        finally:
            keepalive_task.cancel()

    def _get_keepalive_time_s(self, peer: int) -> float:
        return max(sender.keepalive_time_s for sender, _ in self._routes[peer])

    def _select_route(self, peer: int) -> tuple[_Sender, _Sender]:
        earliest_time_s = self._get_keepalive_time_s(peer) - MAX_ROUTE_LAG_S
        return next(route for route in self._routes[peer] if route[0].keepalive_time_s >= earliest_time_s)

    async def _maintain_connection(self, peer: int, sender: _Sender) -> None:
        replica, task = self._replicas[peer], asyncio.current_task()
        assert task is not None
        while not task.cancelling():  # A `TaskGroup` that raises a connection's error drops a concurrent cancellation.
            endpoints = self._load_route_endpoints(peer, sender)
            try:
                async with asyncio.timeout(None if sender.frontend is None else CONNECT_TIMEOUT_S):
                    connection = await self._open_connection(replica, sender.frontend)
            except OSError as error:
                _logger.debug("replica_unreachable", replica=replica.name, error=str(error))
            else:
                await self._use_connection(peer, sender, connection, endpoints)
            await asyncio.sleep(RECONNECT_DELAY_S if sender.frontend is None else FIRST_RETRANSMISSION_TIMEOUT_S)

    async def _open_connection(self, replica: Endpoint, frontend: Endpoint | None) -> MessageConnection[None]:
        identity, source_host = Identity("planner", replica.name), self._options.source_host
        if frontend is None:
            get_address = partial(load_planner_address, self._options.config_directory, replica)
            return await connect_with_retries(
                get_address, self._credentials, PROTOCOL, identity, source_host, CONNECT_TIMEOUT_S
            )
        frontend = load_current_endpoint(self._options.config_directory, frontend)
        frontend_identity = Identity("frontend", frontend.name)
        tunnel = await connect(frontend.address, self._credentials, TUNNEL_PROTOCOL, frontend_identity, source_host)
        try:
            tunnel.send(replica.name)
            return await tunnel.open_nested_connection(self._credentials, PROTOCOL, identity)
        except BaseException:
            tunnel.close()
            raise

    def _load_route_endpoints(self, peer: int, sender: _Sender) -> list[Endpoint]:
        endpoints = (self._replicas[peer], sender.frontend)
        return [load_current_endpoint(self._options.config_directory, each) for each in endpoints if each is not None]

    async def _detect_replacement(self, peer: int, sender: _Sender, endpoints: list[Endpoint]) -> None:
        """Raise once one of the silent `endpoints` has a new address. A hung process's kernel keeps TCP open."""
        while True:
            await asyncio.sleep(CONNECT_TIMEOUT_S)
            is_silent = time.monotonic() - sender.keepalive_time_s > CONNECT_TIMEOUT_S
            if is_silent and self._load_route_endpoints(peer, sender) != endpoints:
                raise ConnectionAbortedError(f"the route to {self._replicas[peer].name} has a new address")

    async def _use_connection(
        self, peer: int, sender: _Sender, connection: MessageConnection[None], endpoints: list[Endpoint]
    ) -> None:
        sender.connection = connection
        connection.set_silence_timeout(SILENCE_TIMEOUT_S)
        if sender in self._select_route(peer):
            self._handle_reconnection(peer)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(sender.send_messages(connection))
                tasks.create_task(self._detect_replacement(peer, sender, endpoints))
                while True:
                    await connection.receive()
                    sender.keepalive_time_s = time.monotonic()
        except* OSError:
            if sender in self._select_route(peer):
                _logger.info("replica_disconnected", replica=self._replicas[peer].name)
                self._handle_disconnection(peer)
        finally:
            sender.connection, sender.keepalive_time_s = None, -math.inf
            sender.messages.clear()
            connection.close()


async def _send_keepalives(connection: MessageConnection[ServiceMessage]) -> None:
    while True:
        if not connection.backlog_bytes:
            connection.send(None)
        await asyncio.sleep(KEEPALIVE_INTERVAL_S)


def _is_transfer(message: ServiceMessage) -> bool:
    return isinstance(message, Append | InstallSnapshot | LogCopy)
