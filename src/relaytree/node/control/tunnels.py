"""A control connection through a neighbor. See journal/control-tunnels.md.

node -> neighbor  TunnelRequest
neighbor -> node  an offer, once a frontend that is in contact with the leader has answered the neighbor itself
node -> neighbor  an acceptance, to the first neighbor only; then a TLS session between the node and that frontend

The request names no address, so a neighbor connects only to a frontend that it uses, and it cannot read the session.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence, Set

import msgspec

from relaytree.model.control_messages import MessageToNode
from relaytree.model.neighbors import Neighbor
from relaytree.node.control.peers import PeerConnection, PeerService, PingRequest, TunnelRequest
from relaytree.node.control.sessions import LONG_TIMEOUT_S, RESPONSE_CHECK_INTERVAL_S, SHORT_CONNECT_TIMEOUT_S, Route
from relaytree.runtime.config import Endpoint
from relaytree.runtime.control_protocols import NODE_PROTOCOL
from relaytree.runtime.messages import MessageConnection, start_client_session
from relaytree.runtime.streams import Streams, forward_streams, open_streams
from relaytree.runtime.tls import Credentials, Identity

MAX_HOP_COUNT = 32  # A path within the default delay bound has no more.
MAX_SERVED_TUNNEL_COUNT = 256
NEIGHBOR_BATCH_SIZE = 6  # This many more neighbors are asked in each RESPONSE_CHECK_INTERVAL_S.
_EXTRA_PINGED_SITE_COUNT = 2

_empty_decoder = msgspec.msgpack.Decoder(None)


class Tunnels:
    def __init__(self, peers: PeerService, credentials: Credentials, site: str, frontends: list[Endpoint]) -> None:
        self.neighbors: tuple[Neighbor, ...] = ()
        self._peers, self._credentials, self._site = peers, credentials, site
        self._frontend_identities = {Identity("frontend", frontend.name) for frontend in frontends}
        self._frontend_sites = {frontend.name: frontend.site for frontend in frontends}
        self._served_count = 0

    def get_frontend_site(self, name: str) -> str:
        return self._frontend_sites[name]

    def select_pinged_sites(self, frontend_sites: Set[str]) -> set[str]:
        """Return the adjacent ones of `frontend_sites`, and the nearest others, whose answers show a working uplink."""
        sites = dict.fromkeys(neighbor.site for neighbor in self.neighbors if not self.is_local_neighbor(neighbor))
        other_sites = [site for site in sites if site not in frontend_sites]
        return sites.keys() - other_sites[_EXTRA_PINGED_SITE_COUNT:]

    def is_local_neighbor(self, neighbor: Neighbor) -> bool:
        return neighbor.site == self._site

    async def open_tunnel(
        self, timeout_s: float, is_cut_off: bool = True, host_delay_s: float = 0.0
    ) -> tuple[MessageConnection[MessageToNode], Neighbor]:
        """Connect through the neighbor that offers first. `timeout_s` limits the TLS handshake.

        A node that is not cut off asks one neighbor only. Probably no planner leads, and all nodes are asking.
        On a saturated host they are too, so the neighbors are asked one by one.
        """
        remote_neighbors = [neighbor for neighbor in self.neighbors if not self.is_local_neighbor(neighbor)]
        neighbors = self.neighbors if is_cut_off else remote_neighbors[:1]
        connection, neighbor = await self._wait_for_first_offer(neighbors, host_delay_s)
        with contextlib.ExitStack() as stack:
            stack.callback(connection.close)
            connection.send_message(None)
            async with asyncio.timeout(timeout_s):
                session = await start_client_session(
                    connection.streams, self._credentials, NODE_PROTOCOL, self._frontend_identities
                )
            stack.pop_all()
        return session, neighbor

    async def find_silent_sites(self, sites: Set[str], timeout_s: float) -> set[str]:
        """Return those of `sites` that have neighbors, of which none answers within `timeout_s`."""
        neighbors = [neighbor for neighbor in self.neighbors if neighbor.site in sites - {self._site}]
        silent_sites = {neighbor.site for neighbor in neighbors}

        async def ping_neighbor(neighbor: Neighbor) -> None:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(timeout_s):
                    (await self._wait_for_answer(neighbor, PingRequest())).close()
                silent_sites.discard(neighbor.site)

        await asyncio.gather(*map(ping_neighbor, neighbors))
        return silent_sites

    async def serve_tunnel(
        self, find_route: Callable[[str], Awaitable[Route]], connection: PeerConnection, request: TunnelRequest
    ) -> None:
        if request.hop_count >= MAX_HOP_COUNT or self._served_count >= MAX_SERVED_TUNNEL_COUNT:
            return
        self._served_count += 1
        try:
            async with asyncio.timeout(LONG_TIMEOUT_S):
                route = await find_route(request.site)
            async with asyncio.timeout(LONG_TIMEOUT_S):
                connection.send_message(None)
                await connection.receive_message(_empty_decoder)
                streams = await self._open_route(route, request)
            await forward_streams(connection.streams, streams, idle_timeout_s=LONG_TIMEOUT_S)
        finally:
            self._served_count -= 1

    async def _open_route(self, route: Route, request: TunnelRequest) -> Streams:
        if isinstance(route, Endpoint):
            return await open_streams(route.address, self._peers.source_host)
        connection = await self._wait_for_answer(route, TunnelRequest(request.site, request.hop_count + 1))
        connection.send_message(None)
        return connection.streams

    async def _wait_for_answer(self, neighbor: Neighbor, request: TunnelRequest | PingRequest) -> PeerConnection:
        connection = await self._peers.send_request(neighbor.name, neighbor.address, request)
        with contextlib.ExitStack() as stack:
            stack.callback(connection.close)
            await connection.receive_message(_empty_decoder)
            stack.pop_all()
        return connection

    async def _wait_for_first_offer(
        self, neighbors: Sequence[Neighbor], host_delay_s: float
    ) -> tuple[PeerConnection, Neighbor]:
        offers: list[tuple[PeerConnection, Neighbor]] = []
        loop, spacing_s = asyncio.get_running_loop(), max(0.0, host_delay_s - RESPONSE_CHECK_INTERVAL_S / 2)

        async def ask_neighbor(rank: int, neighbor: Neighbor) -> None:
            await asyncio.sleep(rank // NEIGHBOR_BATCH_SIZE * RESPONSE_CHECK_INTERVAL_S + rank * spacing_s)
            timeout_s = SHORT_CONNECT_TIMEOUT_S + 2 * host_delay_s
            while True:
                deadline_s, timeout_s = loop.time() + timeout_s, min(2 * timeout_s, LONG_TIMEOUT_S)
                with contextlib.suppress(OSError):
                    async with asyncio.timeout_at(deadline_s):
                        offers.append((await self._wait_for_answer(neighbor, TunnelRequest(self._site, 0)), neighbor))
                    break
                await asyncio.sleep(deadline_s - loop.time())
            for task in tasks:
                task.cancel()

        try:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(ask_neighbor(*each)) for each in enumerate(neighbors)]
            if not offers:
                raise ConnectionError("the node has no neighbor")
            return offers.pop()
        finally:
            for connection, _ in offers:
                connection.close()
