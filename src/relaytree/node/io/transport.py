"""The data plane on real sockets: it listens, connects, authenticates, and hands connections to the poller."""

import asyncio
import contextlib
import math
import random
import socket
import time
from array import array
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from typing import TYPE_CHECKING, Any

import structlog

from relaytree.model.addresses import split_address
from relaytree.model.errors import OperationError
from relaytree.model.node_plan import NodeUpdate
from relaytree.model.refusal import Refusal
from relaytree.model.reports import NodeReport
from relaytree.node.core.forwarding_core import ForwardingCore
from relaytree.node.core.links import handshake
from relaytree.node.core.links.handshake import Handshake, Hello
from relaytree.node.core.state import OutgoingLink
from relaytree.node.core.wire import LinkProtocolError
from relaytree.node.interface import Buffer, FrameSource, ViewerLoad
from relaytree.node.io.connections import (
    BBR_CHECK_INTERVAL_S,
    BBR_RESTART_INTERVAL_S,
    PlainConnection,
    avoid_pacing,
    get_full_packet_size,
    is_bbr_limited_below,
    restart_bbr,
    restore_pacing,
)
from relaytree.node.io.poller import Poller
from relaytree.node.timing import MAX_SUSPICION_EXTENSION_S
from relaytree.runtime.acceptor import BudgetedListener
from relaytree.runtime.config import ProcessOptions
from relaytree.runtime.input_limits import CONNECTION_DURATION_S, CpuBudget
from relaytree.runtime.listeners import create_listener
from relaytree.runtime.logs import EventLog
from relaytree.runtime.resolver import get_address_family, is_lookup_unanswered, resolve_host
from relaytree.runtime.tasks import start_task
from relaytree.runtime.tls import Identity

if TYPE_CHECKING:
    from relaytree.node.io.tls.link import LinkCredentials

CONNECT_TIMEOUT_S = 1.0  # In addition to the predicted round trips.
ACCEPT_TIMEOUT_S = 5.0
MAX_PENDING_HANDSHAKE_COUNT = 1024
MIN_HANDSHAKE_WAIT_S = 0.005
_MAX_UNAUTHENTICATED_SHARE = 0.2  # Of the time, for connections that send no valid hello.
_BATCH_CHECK_INTERVAL_S = 0.001  # Within a batch of published frames, for a stall and for an overdue poll.

_logger = structlog.get_logger()


class NetworkNode(ForwardingCore):
    """Implements `interface.DataPlane`, and the core's `Environment`. With `credentials`, links use mutual TLS."""

    def __init__(
        self, options: ProcessOptions, link_secret: bytes, credentials: "LinkCredentials | None", event_log: EventLog
    ) -> None:
        super().__init__(options.name, time.monotonic, self, random.Random())
        self._options, self._link_secret, self._credentials = options, link_secret, credentials
        self._event_log = event_log
        self.serve_management_connection: Callable[[socket.socket, Handshake], Coroutine[Any, Any, None]] | None = None
        self._poller = Poller(self)
        self._tasks: set[asyncio.Task[None]] = set()
        self._pending_handshakes: dict[socket.socket, asyncio.Task[None]] = {}  # Oldest first.
        self._accept_budget = CpuBudget(_MAX_UNAUTHENTICATED_SHARE)
        self._recent_hellos = handshake.RecentHellos()
        self._epoch_adoption = asyncio.Event()
        self._refusing_peers: set[int] = set()
        self._viewer_load: ViewerLoad | None = None
        self._congestion_control: bytes | None = None  # The system's default, unless the listener has it.
        self._paced_sockets: dict[OutgoingLink, socket.socket] = {}  # Those that use it.

    @contextlib.asynccontextmanager
    async def serve_links(self) -> AsyncIterator[None]:
        with _create_listener(self._options.listen_address) as listener:
            self._congestion_control = avoid_pacing(listener)
            acceptor = BudgetedListener(listener, self._accept_budget, self._start_handshake)
            try:
                yield
            finally:
                acceptor.close()
                self._poller.close()
                for task in self._tasks:
                    task.cancel()
                await asyncio.gather(*self._tasks, return_exceptions=True)

    async def probe_peer(self, node: int, timeout_s: float) -> bool | None:
        if await self._send_probe(node, timeout_s, is_padded=True) is not None:
            return True
        if (address := self._get_node_address(node)) is None:
            return False
        return None if is_lookup_unanswered(*split_address(address)) else False

    def is_peer_refusing(self, node: int) -> bool:
        return node in self._refusing_peers

    def apply_update(self, update: NodeUpdate) -> None:
        super().apply_update(update)
        self._epoch_adoption.set()
        self._epoch_adoption.clear()

    def publish_frame(
        self, channel: int, payload: Buffer, flags: int, origin_time_us: int, source: FrameSource | None = None
    ) -> int | Refusal:
        origin, now_s = self._origin, time.monotonic()
        if now_s < origin.batch.check_time_s:
            return origin.publish_frame(channel, payload, flags, origin_time_us, source)
        if origin.batch.is_open:
            origin.batch.check_time_s = now_s + _BATCH_CHECK_INTERVAL_S
        if self._poller.is_interim_flush_due():
            self._origin.batch.forward_frames()
            self.links.flush_links(time.monotonic(), read_time_s=self._poller.poll_time_s)
        return super().publish_frame(channel, payload, flags, origin_time_us, source)

    def watch_publishers(self, descriptor: int, read_publishers: Callable[[], bool]) -> None:
        self._poller.watch_publishers(descriptor, read_publishers)

    def admit_channel(self, channel: int, viewer_count: int) -> Refusal | None:
        self._poller.measure_load(time.monotonic())  # A node without channels has no polls.
        return super().admit_channel(channel, viewer_count)

    def refuse_retry(self, channel: int) -> Refusal | None:
        self._poller.measure_load(time.monotonic())
        return super().refuse_retry(channel)

    def measure_host_delay(self, max_age_s: float) -> float:
        """Implements `sessions.MeasureHostDelay`."""
        cpu, now_s = self.state.overload.cpu, time.monotonic()
        if now_s > cpu.sample_time_s + max_age_s:
            self._poller.measure_load(now_s)
        return min(cpu.host_delay_s, MAX_SUSPICION_EXTENSION_S)

    def record_deferrable_work(self, duration_s: float) -> None:
        self._poller.deferrable_cpu_time_s += duration_s

    def is_forwarding_behind(self) -> bool:
        return self._poller.has_unread_input

    def set_viewer_load(self, load: ViewerLoad) -> None:
        self._viewer_load = load

    def create_report(self, is_snapshot: bool) -> NodeReport:
        report = super().create_report(is_snapshot)
        if self._viewer_load is not None:
            report.steered_percent = round(100 * self._viewer_load.get_steered_share())
        return report

    async def probe_free_share(self, node: int, timeout_s: float) -> float | None:
        answer = await self._send_probe(node, timeout_s)
        return None if answer is None else handshake.decode_probe_answer(answer)

    async def reserve_viewer_capacity(self, node: int, channel: int, timeout_s: float) -> bool | None:
        answer = await self._send_probe(node, timeout_s, channel)
        return None if answer is None else bool(handshake.decode_probe_answer(answer))

    async def _send_probe(
        self, node: int, timeout_s: float, reserved_channel: int = -1, is_padded: bool = False
    ) -> bytes | None:
        if not 0 <= node < len(self.plan.directory.nodes):
            return None
        try:
            async with asyncio.timeout(timeout_s):
                with contextlib.closing(await self._open_connection(node)) as connection:
                    exchange = Handshake(self._link_secret, self.state.get_node_name(node))
                    hello = Hello(True, self.plan.index, reserved_channel + 1, is_management=not is_padded)
                    await _send_hello(connection, exchange, hello, is_padded)
                    if hello.epoch:
                        await _answer_challenge(connection, exchange)
                    answer = exchange.open_message(await connection.read_exactly(handshake.PROBE_ANSWER_SIZE))
            is_refused = False
        except (OSError, LinkProtocolError) as error:
            answer, is_refused = b"", isinstance(error, ConnectionRefusedError | ConnectionResetError)
        (self._refusing_peers.add if is_refused else self._refusing_peers.discard)(node)
        return answer or None

    def connect_to_source(self, source: int, epoch: int) -> None:
        timeout_s = CONNECT_TIMEOUT_S + 2 * self.state.incoming_links[source].answer_delay_s
        timeout_s += self.state.overload.cpu.round_trip_delay_s
        self._start_task(self._connect_link(source, epoch, timeout_s))

    def join_frame(self, header: bytes, payload: Buffer) -> Buffer:
        return self._poller.arena.store_frame(header, payload, time.monotonic())

    def send_writes(self, writes: "array[int]", buffers: Sequence[Buffer], deadline_s: float) -> None:
        self._poller.writer.send_writes(writes, buffers, deadline_s)

    def schedule_processing(self) -> None:
        self._poller.schedule_poll()

    def record_event(self, event: str, **fields: object) -> None:
        self._event_log.record_event(event, **fields)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = start_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)
        return task

    def _get_node_address(self, node: int) -> str | None:
        nodes = self.plan.directory.nodes
        return nodes[node].address if node < len(nodes) else None

    async def _open_connection(self, node: int) -> PlainConnection:
        address = self._get_node_address(node)
        if address is None:
            raise ConnectionError(f"node {self.state.get_node_name(node)!r} has no address")
        errors = []
        for socket_address in sorted(await resolve_host(*split_address(address)), key=get_address_family):
            try:
                return await self._connect_socket(socket_address)
            except OSError as error:
                errors.append(error)
        raise errors[0]  # Of the address on which the peer listens by default.

    async def _connect_socket(self, socket_address: tuple[str, int]) -> PlainConnection:
        connection = PlainConnection(socket.socket(get_address_family(socket_address)))
        with contextlib.ExitStack() as stack:
            stack.callback(connection.close)
            if self._options.source_host is not None:
                connection.socket.bind((self._options.source_host, 0))
            await connection.connect(socket_address)
            stack.pop_all()
        return connection

    async def _connect_link(self, source: int, epoch: int, timeout_s: float) -> None:
        connection = None
        try:
            async with asyncio.timeout(timeout_s):
                connection = await self._run_target_handshake(source, epoch)
        except LinkProtocolError as error:
            _logger.warning("link_handshake_failed", source=self.state.get_node_name(source), error=str(error))
        except OSError:
            pass  # The core retries, and reports the source if a channel requires it.
        link = self.links.incoming.attach_source(source, epoch, connection)
        if link is not None and connection is not None:
            self._poller.register_connection(connection, link)
        self.schedule_processing()

    async def _run_target_handshake(self, source: int, epoch: int) -> PlainConnection:
        connection = await self._open_connection(source)
        with contextlib.ExitStack() as stack:
            stack.callback(connection.close)
            exchange = Handshake(self._link_secret, self.state.get_node_name(source))
            await _send_hello(connection, exchange, Hello(False, self.plan.index, epoch), is_padded=True)
            await _answer_challenge(connection, exchange)
            if self._credentials is not None:
                connection = self._credentials.wrap_socket(connection.socket, is_server=False)
                self._verify_identity(await connection.run_tls_handshake(connection.write_all), source)
            # The planner releases a link that its target has closed, although the source may be paused before a write.
            connection.enable_reset_on_close()
            stack.pop_all()
        return connection

    def _start_handshake(self, tcp_socket: socket.socket) -> None:
        if len(self._pending_handshakes) >= MAX_PENDING_HANDSHAKE_COUNT:  # Silent peers must not exclude others.
            self._pending_handshakes.pop(next(iter(self._pending_handshakes))).cancel()
        self._pending_handshakes[tcp_socket] = self._start_task(self._accept_link(tcp_socket))

    async def _accept_link(self, tcp_socket: socket.socket) -> None:
        with contextlib.ExitStack() as stack:
            stack.enter_context(tcp_socket)
            try:
                async with asyncio.timeout(ACCEPT_TIMEOUT_S):
                    if await self._run_source_handshake(PlainConnection(tcp_socket)):
                        stack.pop_all()
            except LinkProtocolError as error:
                _logger.warning("link_handshake_failed", error=str(error))
                self._accept_budget.record_work(CONNECTION_DURATION_S)
            except OSError:
                pass  # The target retries.
            finally:
                self._pending_handshakes.pop(tcp_socket, None)

    async def _run_source_handshake(self, connection: PlainConnection) -> bool:
        """Return whether the connection now belongs to a link or to `serve_management_connection`."""
        exchange = Handshake(self._link_secret, self.plan.name)
        hello = exchange.verify_hello(message := await connection.read_exactly(handshake.HELLO_SIZE))
        self._recent_hellos.add_hello(message)
        self._accept_budget.record_work(-CONNECTION_DURATION_S)
        if hello.is_management and not hello.is_probe:
            if self.serve_management_connection is not None:
                self._start_task(self.serve_management_connection(connection.socket, exchange))
            return self.serve_management_connection is not None
        await connection.read_exactly(len(hello.padding))
        if hello.is_probe:
            if hello.epoch:
                await connection.write_all(exchange.create_challenge())
                exchange.verify_proof(await connection.read_exactly(handshake.PROOF_SIZE))
            free_share = 0 if self._viewer_load is None else self._viewer_load.get_signed_share()
            if hello.epoch and self._viewer_load and not self._viewer_load.reserve_capacity(hello.epoch - 1):
                free_share = 0
            answer = handshake.encode_probe_answer(free_share if self.is_ready() else None)
            await connection.write_all(hello.padding + exchange.seal_message(answer))
            return False

        async def write_within_reservation(data: bytes) -> None:
            while wait_s := self.links.outgoing.reserve_handshake_bytes(hello.target, hello.epoch, len(data)):
                await self._wait_for_epoch(wait_s)
            await connection.write_all(data)

        while not self.links.outgoing.can_accept_target(hello.target, hello.epoch):
            await self._wait_for_epoch(ACCEPT_TIMEOUT_S)
            with contextlib.suppress(BlockingIOError):
                connection.socket.recv(1)
                return False  # The target has timed out, and its next attempt needs the link's tokens.
        await write_within_reservation(hello.padding + exchange.create_challenge())
        exchange.verify_proof(await connection.read_exactly(handshake.PROOF_SIZE))
        if self._credentials is not None:
            connection = self._credentials.wrap_socket(connection.socket, is_server=True)
            self._verify_identity(await connection.run_tls_handshake(write_within_reservation), hello.target)
        is_paced = self._congestion_control is not None and restore_pacing(connection.socket, self._congestion_control)
        link = self.links.outgoing.attach_target(hello.target, hello.epoch, connection)
        if link is not None:
            self._poller.register_connection(connection, link)
            self.schedule_processing()
        if link is not None and is_paced:
            if not self._paced_sockets:
                self._start_task(self._keep_bbr_in_startup())
            self._paced_sockets[link] = connection.socket
        return link is not None

    async def _wait_for_epoch(self, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(max(timeout_s, MIN_HANDSHAKE_WAIT_S), ACCEPT_TIMEOUT_S)):
                await self._epoch_adoption.wait()

    async def _keep_bbr_in_startup(self) -> None:
        """A link's reservation, and no estimate below it, limits how quickly its rate can rise."""
        restart_time_s = time.monotonic() + BBR_RESTART_INTERVAL_S
        while self._paced_sockets:
            await asyncio.sleep(BBR_CHECK_INTERVAL_S)
            if is_restart_due := time.monotonic() >= restart_time_s:
                restart_time_s = time.monotonic() + BBR_RESTART_INTERVAL_S
            for link, tcp_socket in list(self._paced_sockets.items()):
                if tcp_socket.fileno() < 0:
                    del self._paced_sockets[link]
                elif is_restart_due or (link.downstreams and is_bbr_limited_below(tcp_socket, link.shaper.rate_kbps)):
                    restart_bbr(tcp_socket)

    def _verify_identity(self, identity: Identity, node: int) -> None:
        name, expected_name = identity.name, self.state.get_node_name(node)
        if name != expected_name:
            raise LinkProtocolError(f"the peer's certificate names {name!r}; expected {expected_name!r}")


async def _send_hello(connection: PlainConnection, exchange: Handshake, hello: Hello, is_padded: bool) -> None:
    """With `is_padded`, return once a full packet has crossed the path in each direction."""
    padding_size = get_full_packet_size(connection.socket) if is_padded else 0
    hello = hello._replace(padding_unit_count=math.ceil(padding_size / handshake.PADDING_UNIT_BYTES))
    await connection.write_all(exchange.create_hello(hello) + hello.padding)
    await connection.read_exactly(len(hello.padding))


async def _answer_challenge(connection: PlainConnection, exchange: Handshake) -> None:
    exchange.verify_proof(await connection.read_exactly(handshake.CHALLENGE_SIZE))
    await connection.write_all(exchange.create_confirmation())


def _create_listener(address: str) -> socket.socket:
    try:
        return create_listener(address, socket.SOMAXCONN)
    except OSError as error:
        raise OperationError(f"cannot listen on {address}: {error}") from error
