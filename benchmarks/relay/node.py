"""Starting `relaytree node`, and playing its frontend, parents, children and viewers over the real protocols.

Node 0 is the origin, which is never contacted. Node 1 is measured. Its parents and then its children follow.
"""

import asyncio
import fcntl
import itertools
import math
import os
import socket
import struct
import sys
import termios
import time
from array import array
from collections import Counter
from collections.abc import Coroutine, Sequence
from typing import Any

from connection import Connection
from load import HOST, Protocol, Run, Subscriber

from relaytree.model.admission import NO_LOAD, add_load
from relaytree.model.control_messages import Acknowledgement, NodeMessage, ReportRequest
from relaytree.model.node_plan import (
    INGRESS,
    LINK_FORMAT,
    NO_NODE,
    Directory,
    NodeUpdate,
    SiteUpdate,
    encode_directory,
)
from relaytree.model.sizing import compute_channel_load, compute_declared_descriptor, compute_required_kbps
from relaytree.model.topology import Node, Site, Topology
from relaytree.node.core import wire
from relaytree.node.core.links import handshake
from relaytree.node.core.links.handshake import Handshake, Hello
from relaytree.runtime import config, messages, tls
from relaytree.runtime.control_protocols import NODE_PROTOCOL
from relaytree.runtime.identity import create_cluster_directory, create_endpoint

RELAY, FIRST_PARENT = 1, 2
LAST_SEQUENCE = 1 << 26  # As in load_generator.c, whose watermarks exceed those of this module.
EPOCH_INTERVAL_S = 1.0
HOP_DELAY_MS = 50.0
KEEPALIVE_INTERVAL_S = 0.1
VIEWER_BATCH_SIZE = 10  # More requests at once would delay the parents' keepalives.
TCP_INFO_BYTES_RECEIVED = struct.Struct("=128xQ")


class NodeEnvironment:
    def __init__(self, run: Run) -> None:
        self._run, self._profile = run, run.profile
        self._first_child = FIRST_PARENT + run.profile.parent_count
        node_count = self._first_child + len(run.profile.children)
        self._listeners = [run.resources.enter_context(socket.create_server((HOST, 0))) for _ in range(node_count)]
        self._link_port, self._http_port = self._listeners[RELAY].getsockname()[1], run.reserve_port()
        nodes = tuple(
            Node(f"node-{index}", index, "edge" if index else "origin", 1e6, f"{HOST}:{listener.getsockname()[1]}")
            for index, listener in enumerate(self._listeners)
        )
        channels = tuple(map(run.profile.create_channel, range(run.profile.channel_count)))
        self._topology = Topology(tuple(Site(node.name, 0, 0) for node in nodes), nodes, (), channels)
        self._frontend = create_endpoint("frontend", "frontend", f"{HOST}:{run.reserve_port()}")
        self._listeners[RELAY].close()
        create_cluster_directory(
            run.directory, self._topology, [], [self._frontend], data_tls=run.uses_tls, http_tls=run.uses_tls
        )
        self._secret = config.load_process_config(run.directory, nodes[RELAY].name).link_secret
        self._watermarks = itertools.count(LAST_SEQUENCE + 1)

    async def prepare(self, source_directory: str | None) -> None:
        run, profile = self._run, self._profile
        credentials = tls.load_credentials(run.directory, self._frontend.name)
        server = await messages.serve(self._frontend.address, credentials, {NODE_PROTOCOL: self._serve_control})
        run.resources.push_async_callback(asyncio.sleep, 0.05)  # Lets the handler see its closed connection.
        run.resources.callback(server.close)
        command = [sys.executable, "-m", "relaytree", "node", f"node-{RELAY}", "--config-directory", run.directory]
        environment = os.environ | ({"PYTHONPATH": source_directory} if source_directory else {})
        log_file = run.resources.enter_context((run.directory / "node.log").open("w"))
        start_time_s = time.monotonic()
        run.start_relay([*command, "--http-address", f"{HOST}:{self._http_port}"], env=environment, stderr=log_file)
        parents = await asyncio.gather(*map(self._accept_parent_link, range(FIRST_PARENT, self._first_child)))
        children = await asyncio.gather(*map(self._open_child_link, range(self._first_child, len(self._listeners))))
        run.idle_rss_mib = run.get_rss_mib()
        run.probes, self._http_context = (
            (self._send_probe, self._get_health),
            tls.create_http_client_context(run.directory),
        )
        run.publishers = [parents[profile.get_parent(channel)] for channel in range(profile.channel_count)]
        is_loaded = asyncio.Event()
        for connection in parents:
            self._start_task(self._serve_parent_link(connection, is_loaded))
        run.subscribers = await asyncio.gather(*map(self._subscribe_child, children, profile.children))
        run.start_s = time.monotonic() - start_time_s
        channels = range(profile.viewer_count)
        for start in channels[::VIEWER_BATCH_SIZE]:
            run.subscribers += await asyncio.gather(*map(self._add_viewer, channels[start : start + VIEWER_BATCH_SIZE]))
        is_loaded.set()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._run.resources.push_async_callback(asyncio.wait, [task])
        self._run.resources.callback(task.cancel)

    def _load_credentials(self, node: int) -> tls.Credentials:
        return tls.load_credentials(self._run.directory, f"node-{node}")

    # The frontend.

    def _encode_links(self, epoch: int) -> bytes:
        """Every reservation changes in every epoch."""
        profile, rows = self._profile, []
        channel_load = compute_channel_load(compute_declared_descriptor(profile.create_channel(0)))
        channel_counts = Counter(map(profile.get_parent, range(profile.channel_count)))
        links = [(FIRST_PARENT + parent, RELAY, count) for parent, count in sorted(channel_counts.items())]
        links += [(RELAY, child, len(channels)) for child, channels in enumerate(profile.children, self._first_child)]
        for source, target, channel_count in links:
            required_kbps = compute_required_kbps(*add_load(NO_LOAD, channel_load, channel_count), 0.0)
            limit_kbps = math.ceil(required_kbps * profile.reservation_factor) + epoch
            rows.append(LINK_FORMAT.pack(source, target, limit_kbps, limit_kbps, limit_kbps, 0.0, HOP_DELAY_MS))
        return b"".join(rows)

    async def _serve_control(self, connection: messages.MessageConnection[NodeMessage]) -> None:
        await connection.receive()
        routes = array("H")
        for channel in range(self._profile.channel_count):
            routes.extend((0, FIRST_PARENT + self._profile.get_parent(channel), NO_NODE, NO_NODE))
        site = SiteUpdate(None, routes.tobytes(), array("H", [INGRESS]).tobytes())
        directory = encode_directory(Directory(self._topology.nodes, self._topology.channels))
        connection.send(NodeUpdate(1, "1", None, directory, site, self._encode_links(1)))
        connection.send(ReportRequest())
        self._start_task(self._send_epochs(connection))
        while True:
            connection.send(Acknowledgement(has_leader=True))  # The first one answers the hello.
            await connection.receive()

    async def _send_epochs(self, connection: messages.MessageConnection[NodeMessage]) -> None:
        for epoch in itertools.count(2):
            await asyncio.sleep(EPOCH_INTERVAL_S)
            connection.send(NodeUpdate(epoch, str(epoch), epoch - 1, links=self._encode_links(epoch)))

    # Parents.

    async def _accept_parent_link(self, parent: int) -> Connection:
        self._listeners[parent].setblocking(False)
        tcp_socket, _ = await asyncio.get_running_loop().sock_accept(self._listeners[parent])
        connection = self._run.adopt_connection(tcp_socket)
        exchange = Handshake(self._secret, f"node-{parent}")
        exchange.verify_hello(await connection.read_exactly(handshake.HELLO_SIZE))
        await connection.write_all(exchange.create_challenge())
        exchange.verify_proof(await connection.read_exactly(handshake.PROOF_SIZE))
        await self._run.start_tls(connection, self._load_credentials(parent).server_context)
        return connection

    async def _serve_parent_link(self, connection: Connection, is_loaded: asyncio.Event) -> None:
        """Grant each request. Once `is_loaded` is set, only the load generator may write to `connection`."""
        channels: list[int] = []

        async def send_keepalives() -> None:
            while not is_loaded.is_set():
                await connection.write_all(b"".join(map(wire.encode_message, map(self._create_keepalive, channels))))
                await asyncio.sleep(KEEPALIVE_INTERVAL_S)

        self._start_task(send_keepalives())
        while True:
            message = wire.decode_child_message(await _read_control_message(connection))
            if isinstance(message, wire.Subscribe) and not is_loaded.is_set():
                channels.append(message.channel)
                grant = wire.Grant(
                    message.channel, message.subscription_id, self._create_keepalive(message.channel), None, 0, 0
                )
                await connection.write_all(wire.encode_message(grant))

    def _create_keepalive(self, channel: int) -> wire.Keepalive:
        watermark = next(self._watermarks)
        return wire.Keepalive(
            channel, watermark, watermark, LAST_SEQUENCE, True, LAST_SEQUENCE, send_time_ms=int(1000 * time.monotonic())
        )

    # Children and viewers.

    async def _open_child_link(self, child: int) -> Connection:
        connection, exchange = await self._run.connect(self._link_port), Handshake(self._secret, f"node-{RELAY}")
        await connection.write_all(exchange.create_hello(Hello(False, child, 1)))
        exchange.verify_proof(await connection.read_exactly(handshake.CHALLENGE_SIZE))
        await connection.write_all(exchange.create_confirmation())
        await self._run.start_tls(connection, self._load_credentials(child).client_context)
        return connection

    async def _send_probe(self) -> None:
        """Ask as a peer does that suspects the node."""
        reader, writer = await asyncio.open_connection(HOST, self._link_port)
        writer.write(Handshake(self._secret, f"node-{RELAY}").create_hello(Hello(True, FIRST_PARENT, 0)))
        await reader.readexactly(1)
        writer.close()

    async def _get_health(self) -> None:
        """Ask as a load balancer does, on a new connection."""
        context = self._http_context if self._run.uses_tls else None
        reader, writer = await asyncio.open_connection(HOST, self._http_port, ssl=context)
        writer.write(f"GET /healthz HTTP/1.1\r\nHost: {HOST}\r\n\r\n".encode())
        status_line = await reader.readline()
        writer.close()
        if not status_line.startswith(b"HTTP/1.1 200"):
            raise ConnectionError(f"/healthz has answered {status_line!r}; expected status 200")

    async def _subscribe_child(self, connection: Connection, channels: Sequence[int]) -> Subscriber:
        fields = {"hop_count": 0, "is_backup": False, "has_alternative": False, "watermark": 0, "viewer_count": 1}
        requests = [wire.Subscribe(channel, channel, kind=wire.RequestKind.JOIN, **fields) for channel in channels]
        await connection.write_all(b"".join(map(wire.encode_message, requests)))
        self._start_task(_send_pings(connection))
        missing_count = len(channels)
        while missing_count:
            message = wire.decode_parent_message(await _read_control_message(connection))
            if isinstance(message, wire.Refuse):
                raise ConnectionRefusedError(message.refusal.message)
            missing_count -= isinstance(message, wire.Grant)
        return Subscriber(connection, Protocol.LINK, channels)

    async def _add_viewer(self, channel: int) -> Subscriber:
        while True:
            try:
                return await self._request_frames(await self._run.connect(self._http_port), channel)
            except ConnectionRefusedError as error:
                print(f"Retrying a viewer after {error}")
                await asyncio.sleep(1)

    async def _request_frames(self, connection: Connection, channel: int) -> Subscriber:
        await self._run.start_tls(connection, self._http_context)
        token = config.load_tokens(self._run.directory).view
        request = f"GET /v1/channels/channel-{channel}/frames HTTP/1.1\r\nHost: {HOST}\r\nAuthorization: Bearer {token}"
        await connection.write_all(f"{request}\r\n\r\n".encode())
        headers = await connection.read_until(b"\r\n\r\n")
        if not headers.startswith(b"HTTP/1.1 200"):
            raise ConnectionRefusedError(await connection.read_until(b"}"))
        return Subscriber(connection, Protocol.HTTP, [channel])


async def _read_control_message(connection: Connection) -> bytes:
    header = await connection.read_exactly(wire.MESSAGE_HEADER.size)
    return header + await connection.read_exactly(wire.compute_message_size(header) - len(header))


async def _send_pings(connection: Connection) -> None:
    while True:
        ping = wire.Ping(int(time.monotonic() * 1000), _get_received_size(connection))
        await connection.write_all(wire.encode_message(ping))
        await asyncio.sleep(1.0)


def _get_received_size(connection: Connection) -> int:
    """Return a lower bound of the bytes that the load generator and this process have read since the handshake."""
    if connection.receiving_key is not None:  # The node splices no encrypted byte, so it requires no confirmation.
        return 0
    (arrived_size,) = TCP_INFO_BYTES_RECEIVED.unpack(
        connection.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_BYTES_RECEIVED.size)
    )
    unread_size = int.from_bytes(fcntl.ioctl(connection.socket, termios.FIONREAD, bytes(4)), sys.byteorder)
    return max(0, int(arrived_size) - unread_size - handshake.CHALLENGE_SIZE)


async def prepare_node(run: Run, source_directory: str | None = None) -> None:
    await NodeEnvironment(run).prepare(source_directory)
