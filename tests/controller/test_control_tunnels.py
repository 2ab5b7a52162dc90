"""Control connections through neighbors, on loopback sockets, to a frontend that only acknowledges."""

import asyncio
from contextlib import AsyncExitStack
from functools import partial

import pytest

from relaytree.model.control_messages import Acknowledgement
from relaytree.model.neighbors import Neighbor, NeighborTable
from relaytree.model.node_plan import NodePlan
from relaytree.node.control.client import ControlClient, open_frontend_connection
from relaytree.node.control.peers import PeerService, TunnelRequest
from relaytree.node.control.sessions import SessionPool
from relaytree.node.control.tunnels import Tunnels
from relaytree.runtime import messages
from relaytree.runtime.config import Endpoint, assign_node_addresses
from relaytree.runtime.control_protocols import NODE_PROTOCOL
from relaytree.runtime.identity import create_cluster_directory
from relaytree.runtime.tls import load_credentials
from tests.support.addresses import allocate_addresses
from tests.support.forwarding.sockets import LINK_SECRET, create_node
from tests.support.plans import create_topology
from tests.support.simulated_node import SimulatedNode
from tests.support.waiting import wait_until

TOPOLOGY = create_topology((1, 1, 1))
NAMES = [node.name for node in TOPOLOGY.nodes]


class Network:
    """Each node's only neighbor is the previous one. At first only node 0 reaches the frontend."""

    def __init__(self, directory, stack: AsyncExitStack) -> None:
        *self.addresses, frontend_address, planner_address = allocate_addresses(len(NAMES) + 2)
        self.frontend = Endpoint("frontend", "center", frontend_address, "127.0.0.1:1")
        self.planner = Endpoint("planner", "center", planner_address, "127.0.0.1:2")
        create_cluster_directory(directory, TOPOLOGY, [self.planner], [self.frontend])
        self._directory, self._stack = directory, stack
        self.has_leader, self.direct_nodes = True, {0}
        self.connected_names: list[str] = []
        self.connection_count = 0
        self.clients: list[ControlClient] = []
        self.cut_off_names: set[str] = set()  # Their first connection acts as a frontend that cannot reach the leader.

    async def start_server(self, endpoint: Endpoint) -> None:
        credentials, handlers = load_credentials(self._directory, endpoint.name), {NODE_PROTOCOL: self._acknowledge}
        self._stack.callback((await messages.serve(endpoint.address, credentials, handlers)).close)

    async def create_tunnels(self, index: int, secret: bytes = LINK_SECRET) -> tuple[Tunnels, PeerService]:
        peers, data_plane = PeerService(secret, None), create_node(index, self.addresses)
        data_plane.serve_management_connection = peers.serve_connection
        await self._stack.enter_async_context(data_plane.serve_links())
        tunnels = Tunnels(peers, load_credentials(self._directory, NAMES[index]), f"site-{index}", [self.frontend])
        tunnels.neighbors = (
            (Neighbor(f"node-{index - 1}", f"site-{index - 1}", self.addresses[index - 1]),) if index else ()
        )
        return tunnels, peers

    async def start_node(self, index: int) -> None:
        async def connect_frontend(frontend: Endpoint, timeout_s: float):
            if index not in self.direct_nodes:
                raise TimeoutError
            return await open_frontend_connection(credentials, None, frontend, timeout_s)

        tunnels, peers = await self.create_tunnels(index)
        node, credentials = SimulatedNode(NodePlan(NAMES[index])), load_credentials(self._directory, NAMES[index])
        client = ControlClient(node, f"site-{index}", [self.frontend], connect_frontend, tunnels=tunnels)
        peers.handlers[TunnelRequest] = partial(tunnels.serve_tunnel, client.find_route)
        self.clients.append(client)
        self._stack.callback(asyncio.create_task(client.run()).cancel)

    async def _acknowledge(self, connection) -> None:
        is_cut_off = connection.peer.name in self.cut_off_names - set(self.connected_names)
        self.connected_names.append(connection.peer.name)
        self.connection_count += 1
        try:
            while True:
                await connection.receive()
                connection.send(Acknowledgement(self.has_leader and not is_cut_off, is_cut_off))
        finally:
            self.connected_names.remove(connection.peer.name)


@pytest.fixture
async def network(tmp_path):
    async with AsyncExitStack() as stack:
        network = Network(tmp_path, stack)
        await network.start_server(network.frontend)
        yield network


async def test_frontend_authenticates_nodes_behind_one_and_two_neighbors_until_they_connect_directly(network):
    for index in range(3):
        await network.start_node(index)
    await wait_until(lambda: network.connected_names == NAMES)
    connection_count, network.direct_nodes = network.connection_count, {0, 1, 2}
    await wait_until(lambda: network.connection_count >= connection_count + 2)
    await wait_until(lambda: sorted(network.connected_names) == sorted(NAMES))


async def test_node_opens_a_tunnel_if_its_frontend_is_cut_off_from_the_leader(network):
    network.direct_nodes, network.cut_off_names = {0, 1}, {NAMES[1]}
    for index in range(2):
        await network.start_node(index)
    await wait_until(lambda: network.connected_names.count(NAMES[1]) == 2)


@pytest.mark.parametrize(("has_leader", "secret"), [(False, LINK_SECRET), (True, b"another cluster's secret")])
async def test_neighbor_offers_no_tunnel_without_a_leader_or_to_another_cluster(network, has_leader, secret):
    network.has_leader = has_leader
    await network.start_node(0)
    await wait_until(lambda: network.connected_names)
    tunnels, _ = await network.create_tunnels(1, secret)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(tunnels.open_tunnel(5), 1)
    assert network.connection_count == 1


async def test_tunnel_that_does_not_end_at_a_frontend_is_rejected(network):
    async def find_route(_excluded_site: str) -> Endpoint:
        return network.planner

    await network.start_server(network.planner)
    neighbor_tunnels, peers = await network.create_tunnels(0)
    peers.handlers[TunnelRequest] = partial(neighbor_tunnels.serve_tunnel, find_route)
    tunnels, _ = await network.create_tunnels(1)
    with pytest.raises(messages.MessageError, match=r"role='planner'.*expected.*role='frontend'"):
        await tunnels.open_tunnel(5)


def test_nodes_of_a_site_have_different_neighbors_in_every_adjacent_site():
    topology = assign_node_addresses(create_topology((1, 3, 3)))
    table, sites = NeighborTable(topology), {node.name: node.site for node in topology.nodes}
    selections = [[each.name for each in table.select_neighbors(node)] for node in (1, 2, 3)]
    for node, names in enumerate(selections, 1):
        assert {sites[name] for name in names} == {0, 1, 2} and sites[names[0]] == 1
        assert topology.nodes[node].name not in names
    assert len({names[-1] for names in selections}) == 3


@pytest.mark.parametrize("is_neighbor_local", [False, True])
async def test_node_reports_cut_trunks_only_through_a_neighbor_in_another_site(network, monkeypatch, is_neighbor_local):
    """A neighbor in the node's own site may still use those trunks."""
    create_tunnels = network.create_tunnels

    async def create_tunnels_with_silent_site(index):
        tunnels, peers = await create_tunnels(index)
        if index:
            neighbor = Neighbor("node-0", "site-1" if is_neighbor_local else "site-0", network.addresses[0])
            tunnels.neighbors = neighbor, Neighbor("node-2", "center", network.addresses[2])
        return tunnels, peers

    monkeypatch.setattr(SessionPool, "get_silent_sites", lambda _pool: {"center"})
    monkeypatch.setattr(network, "create_tunnels", create_tunnels_with_silent_site)
    for index in range(2):
        await network.start_node(index)
    await wait_until(lambda: NAMES[1] in network.connected_names)
    if is_neighbor_local:
        await asyncio.sleep(1.0)
        assert not network.clients[1]._cut_sites
    else:
        await wait_until(lambda: network.clients[1]._cut_sites == ("center",))


@pytest.mark.parametrize(
    ("silent_site", "has_uplink", "expected"), [("cut", True, ("cut",)), ("cut", False, ()), ("center", True, ())]
)
async def test_node_behind_a_local_neighbor_reports_cut_trunks_if_its_uplink_works(
    network, monkeypatch, silent_site, has_uplink, expected
):
    """The neighbor reaches the frontend in `center`, so that trunk works."""
    create_tunnels, open_tunnel = network.create_tunnels, ControlClient._open_tunnel

    async def create_tunnels_with_silent_site(index):
        tunnels, peers = await create_tunnels(index)
        if index:
            tunnels.neighbors = (
                Neighbor("node-0", "site-1", network.addresses[0]),
                Neighbor("node-2", "site-2", network.addresses[2]),
                Neighbor("silent", silent_site, network.planner.address),
            )
        return tunnels, peers

    def open_tunnel_with_silent_frontend(client, tunnels, frontend_sites, *arguments):
        return open_tunnel(client, tunnels, frontend_sites | {silent_site}, *arguments)

    monkeypatch.setattr(SessionPool, "get_silent_sites", lambda _pool: {silent_site})
    monkeypatch.setattr(ControlClient, "_open_tunnel", open_tunnel_with_silent_frontend)
    monkeypatch.setattr(network, "create_tunnels", create_tunnels_with_silent_site)
    if has_uplink:
        await create_tunnels(2)  # It answers pings, and offers no tunnel.
    for index in range(2):
        await network.start_node(index)
    await wait_until(lambda: NAMES[1] in network.connected_names)
    if expected:
        await wait_until(lambda: network.clients[1]._cut_sites == expected)
    else:
        await asyncio.sleep(1.0)
        assert not network.clients[1]._cut_sites
