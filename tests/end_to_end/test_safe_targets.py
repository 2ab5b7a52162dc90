"""Every target that `drain` calls safe is stopped at once, and no other edge notices."""

import asyncio
import contextlib
import random
import signal
from collections.abc import AsyncIterator

import pytest

from relaytree.client import Client
from relaytree.model.records import Record, RecordKind
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.cluster import run_command
from tests.support.operator import publish_frames
from tests.support.waiting import wait_until

# The sites of the two origins, the site of each edge, and the trunks, each of which has both directions.
NETWORKS = {
    "ring": ((0, 0), (1, 1, 2, 3, 3, 4, 5, 6), [(0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 6), (6, 1)]),
    "chain": ((0, 0), (1, 1, 2, 2, 3, 3), [(0, 1), (1, 2), (2, 3)]),
    "origins-in-metros": ((0, 1), (0, 0, 1, 2, 3, 3), [(0, 1), (0, 2), (1, 3), (2, 3)]),
}
DRAIN_COUNT = 8


def create_topology(network: str) -> Topology:
    origin_sites, edge_sites, site_pairs = NETWORKS[network]
    nodes = [Node(f"origin-{index}", site, "origin", 100) for index, site in enumerate(origin_sites)]
    nodes += [Node(f"edge-{index}", site, "edge", 100) for index, site in enumerate(edge_sites)]
    return Topology(
        tuple(Site(f"site-{index}", 0.5, 0.01) for index in range(max(edge_sites) + 1)),
        tuple(nodes),
        tuple(Trunk(*sites, 5.0, 0.1, 100) for pair in site_pairs for sites in (pair, pair[::-1])),
        tuple(Channel(f"channel-{index}", index, 200, 25, 1, 2, backup_origin=1 - index) for index in range(2)),
    )


@contextlib.asynccontextmanager
async def watch_every_pair(cluster: LocalCluster) -> AsyncIterator[dict[tuple[str, str], list[Record]]]:
    """Publish each channel at each origin, and yield the records by (edge, channel), without keepalives."""
    records = {}

    async def read_records(edge: str, channel: str) -> None:
        with contextlib.suppress(Exception):  # A stream that stops is noticed by its missing frames.
            async with (
                Client(cluster.tokens["view"]) as client,
                client.subscribe(cluster.urls[edge], channel) as stream,
            ):
                async for record in stream:
                    records[edge, channel] += [record] if record.kind != RecordKind.KEEPALIVE else []

    async def publish_channel(origin: str, channel: str) -> None:
        with contextlib.suppress(ExceptionGroup):  # The origin was killed.
            async with publish_frames(Client(cluster.tokens["publish"]), cluster.urls[origin], channel):
                await asyncio.Event().wait()

    with contextlib.ExitStack() as stack:
        for node in cluster.topology.nodes:
            for channel in (each.name for each in cluster.topology.channels):
                if node.role == "origin":
                    stack.callback(asyncio.create_task(publish_channel(node.name, channel)).cancel)
                else:
                    records[node.name, channel] = []
                    stack.callback(asyncio.create_task(read_records(node.name, channel)).cancel)
        await wait_until(lambda: all(records.values()), 30)
        yield records


async def drain_target(cluster: LocalCluster, target: str) -> bool:
    result = await asyncio.to_thread(run_command, "drain", target, "--state-directory", cluster.state.path)
    print(result.stdout, result.stderr)
    assert "did not yet" not in result.stdout and "Traceback" not in result.stderr
    return result.returncode == 0


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("network", NETWORKS)
async def test_killing_every_safe_target_causes_no_gap_elsewhere(tmp_path, network: str, seed: int) -> None:
    topology = create_topology(network)
    targets = {f"node:{node.name}": [node.name] for node in topology.nodes}
    for site, nodes in zip(topology.sites, topology.group_nodes_by_site(), strict=True):
        targets[f"site:{site.name}"] = [topology.nodes[node].name for node in nodes]
    targets |= {f"trunk:{topology.format_trunk(trunk.sites)}": [] for trunk in topology.trunks[::2]}
    async with start_cluster(topology, tmp_path / "cluster") as cluster, watch_every_pair(cluster) as records:
        drawn_targets = random.Random(seed).sample(sorted(targets), DRAIN_COUNT)
        safe_targets = [target for target in drawn_targets if await drain_target(cluster, target)]
        assert safe_targets
        stopped_nodes = {name for target in safe_targets for name in targets[target]}
        for name in stopped_nodes:
            cluster.signal_process(name, signal.SIGKILL)
        trunks = [tuple(each.removeprefix("trunk:").split("/")) for each in safe_targets if each.startswith("trunk:")]
        await cluster.set_network_faults(NetworkFaults(cut_trunks=tuple(trunks)))
        counts = {pair: len(each) for pair, each in records.items() if pair[0] not in stopped_nodes}

        def have_streams_continued() -> bool:
            for pair in counts:
                assert not [record for record in records[pair] if record.kind != RecordKind.FRAME], (pair, safe_targets)
            return all(len(records[pair]) > count + 100 for pair, count in counts.items())

        assert counts
        await wait_until(have_streams_continued, 30)
