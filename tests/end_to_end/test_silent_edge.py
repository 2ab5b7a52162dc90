"""`follow_channel` at an edge that stops without closing its connections, as a destroyed machine does."""

import asyncio
import signal
import time
from contextlib import ExitStack, aclosing

from relaytree.client import DEFAULT_SILENCE_TIMEOUT_S, Client
from relaytree.model.records import RecordKind
from tests.end_to_end.test_clients_of_isolated_edge import METRO_EDGES
from tests.end_to_end.test_viewer_api import run_publisher


async def test_client_resumes_without_loss_before_its_silence_timeout(cluster) -> None:
    channel, names = cluster.topology.channels[0], {url: name for name, url in cluster.urls.items()}
    urls = [cluster.urls[edge] for edge in METRO_EDGES]
    async with (
        run_publisher(cluster, channel),
        Client(cluster.tokens["view"]) as client,
        aclosing(client.follow_channel(urls, channel.name, is_steered=True)) as stream,
        asyncio.timeout(60),
    ):
        records = [await anext(stream) for _ in range(round(4 * channel.fps))]
        async with client.subscribe(urls[0], channel.name, is_steered=True) as subscription:
            home_edge = names[subscription.edge_url]
        with ExitStack() as stack:
            cluster.signal_process(home_edge, signal.SIGSTOP)
            stack.callback(cluster.signal_process, home_edge, signal.SIGCONT)
            fault_time_s = time.time()
            while records[-1].origin_time_us / 1e6 < fault_time_s + 0.5:
                records.append(await anext(stream))
            stall_s = time.time() - fault_time_s
    print(f"the stream continued after {stall_s:.2f} s")
    assert {record.kind for record in records} == {RecordKind.FRAME}
    assert stall_s < DEFAULT_SILENCE_TIMEOUT_S
