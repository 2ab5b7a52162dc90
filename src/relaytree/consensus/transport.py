"""The connections between replicas.

Each replica opens two one-way connections to each other: one for entries and snapshots, and one for everything else,
so that a large transfer never delays a heartbeat. A message is dropped if its connection is down.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence

import msgspec
import structlog

from relaytree.consensus.protocol import Append, InstallSnapshot, LogCopy, Message
from relaytree.runtime.config import Endpoint, ProcessOptions, load_planner_address
from relaytree.runtime.messages import MessageConnection, MessageError, MessageProtocol, connect
from relaytree.runtime.tls import Identity, load_credentials

MAX_MESSAGE_BYTES = 1 << 30
MAX_QUEUED_MESSAGE_COUNT = 64
CONNECT_TIMEOUT_S = 2.0
RECONNECT_DELAY_S = 0.1
# After a long partition TCP's retransmission backoff would delay the heal, so a silent peer gets a new connection.
SILENCE_TIMEOUT_S = 3

PROTOCOL: MessageProtocol[Message, None] = MessageProtocol(
    "epoch-log/1",
    frozenset({"planner"}),
    msgspec.msgpack.Decoder(Message),
    msgspec.msgpack.Decoder(None),
    max_client_message_bytes=MAX_MESSAGE_BYTES,
    max_server_message_bytes=1,
)

_logger = structlog.get_logger()


class _Sender:
    """One outgoing connection and its queue, which drops its oldest message when it is full."""

    def __init__(self, max_message_count: int) -> None:
        self.messages: deque[Message] = deque(maxlen=max_message_count)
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
        replicas: Sequence[Endpoint],
        handle_message: Callable[[int, Message], None],
        handle_disconnection: Callable[[int], None],
        handle_reconnection: Callable[[int], None],
    ) -> None:
        self._replicas, self._options = replicas, options
        self._credentials = load_credentials(options.config_directory, options.name)
        self._handle_message = handle_message
        self._handle_disconnection, self._handle_reconnection = handle_disconnection, handle_reconnection
        self._peers = {replica.name: peer for peer, replica in enumerate(replicas) if replica.name != options.name}
        # By peer: the sender of small messages, then that of transfers, of which only the latest is of use.
        self._senders = {peer: (_Sender(MAX_QUEUED_MESSAGE_COUNT), _Sender(1)) for peer in self._peers.values()}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for peer, senders in self._senders.items():
                for sender in senders:
                    tasks.create_task(self._maintain_connection(peer, sender))

    def send_message(self, peer: int, message: Message) -> None:
        sender = self._senders[peer][_is_transfer(message)]
        if sender.connection is None:
            return
        sender.messages.append(message)
        sender.has_messages.set()

    async def handle_connection(self, connection: MessageConnection[Message]) -> None:
        if (peer := self._peers.get(connection.peer.name)) is None:
            raise MessageError(f"{connection.peer.name!r} is not one of the replicas {sorted(self._peers)}")
        connection.set_silence_timeout(SILENCE_TIMEOUT_S)
        while True:
            self._handle_message(peer, await connection.receive())

    async def _maintain_connection(self, peer: int, sender: _Sender) -> None:
        replica = self._replicas[peer]
        identity = Identity("planner", replica.name)
        while True:
            address = load_planner_address(self._options.config_directory, replica)
            try:
                connection = await connect(
                    address, self._credentials, PROTOCOL, identity, self._options.source_host, CONNECT_TIMEOUT_S
                )
            except OSError as error:
                _logger.debug("replica_unreachable", replica=replica.name, error=str(error))
            else:
                await self._use_connection(peer, sender, connection)
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _use_connection(self, peer: int, sender: _Sender, connection: MessageConnection[None]) -> None:
        sender.connection = connection
        connection.set_silence_timeout(SILENCE_TIMEOUT_S)
        self._handle_reconnection(peer)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(sender.send_messages(connection))
                await connection.receive()
                raise MessageError("a replica answered on a one-way connection")
        except* OSError:
            _logger.info("replica_disconnected", replica=self._replicas[peer].name)
            self._handle_disconnection(peer)
        finally:
            sender.connection = None
            sender.messages.clear()
            connection.close()


def _is_transfer(message: Message) -> bool:
    return isinstance(message, Append | InstallSnapshot | LogCopy)
