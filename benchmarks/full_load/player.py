"""One load process: a share of the publishers and viewers of some nodes, and samples of those nodes' bill and CPU."""

import asyncio
import contextlib
import functools
import gc
import itertools
import math
import os
import random
import re
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlsplit

import aiohttp
import numpy as np
import uvloop

from benchmarks.full_load.delegation import Delegator
from benchmarks.full_load.recorder import Recorder
from benchmarks.full_load.viewer import HEADER, SEND_TIME, Position, RequestSender, follow_channel, send_request
from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.model.scenario import Scenario
from relaytree.testbed.video.streams import Stream

SAMPLE_INTERVAL_S = 5
# A process that waited in epoll instead would make the edge pay for a wake-up with each frame.
_POLL_INTERVAL_S = 0.002
_FILLER = memoryview(bytes(MAX_FRAME_SIZE_BYTES))


@dataclass
class Job:
    scenario: Scenario
    streams: list[Stream]
    urls: list[str]  # By node.
    tokens: dict[str, str]
    nodes: list[int]
    start_time_s: float
    duration_s: int
    warm_up_s: int
    is_steered: bool = False
    # Real connections for each viewer of the scenario, in equal periods of the run. Empty: one for each pair.
    connection_factors: tuple[float, ...] = ()
    host: str = ""  # Empty if all nodes are on this machine.


def play_shard(job: Job, shard: int, shard_count: int, output_directory: Path) -> None:
    async def play_load() -> None:
        channels = job.scenario.topology.channels
        own_channels = [index for index, channel in enumerate(channels) if channel.origin in job.nodes]
        coroutines = [recorder.measure_lag("client_lag"), _pace_polls()]
        sender: RequestSender = functools.partial(send_request, recorder)
        if job.is_steered and job.host:
            delegator = Delegator(recorder, shard)
            sender = delegator.send_request
            coroutines.append(delegator.serve_peers())
        coroutines.append(_play_demand(job, recorder, sender, shard, shard_count))
        coroutines += [_publish_channel(job, recorder, channel) for channel in own_channels[shard::shard_count]]
        coroutines += [_sample_node(job, recorder, node) for node in job.nodes[shard::shard_count]]
        load = asyncio.gather(*coroutines)
        await asyncio.wait([load], timeout=job.duration_s - recorder.get_time_s())
        if load.done():
            load.result()
        recorder.write_record(output_directory, str(shard))
        os._exit(0)  # Closing thousands of connections one by one can take seconds.

    recorder = Recorder(job.start_time_s, job.host)
    gc.disable()
    with contextlib.suppress(PermissionError):  # Otherwise an overloaded edge also delays the clients that measure it.
        os.nice(-10)
    uvloop.run(play_load())


async def _pace_polls() -> None:
    while True:
        start_time_s = time.monotonic()
        await asyncio.sleep(0)
        time.sleep(max(start_time_s + _POLL_INTERVAL_S - time.monotonic(), 0))


async def _publish_channel(job: Job, recorder: Recorder, index: int) -> None:
    channel, stream = job.scenario.topology.channels[index], job.streams[index]
    url = urlsplit(job.urls[channel.origin])
    head = f"PUT /v1/channels/{quote(channel.name, safe='')}/frames?token={job.tokens['publish']} HTTP/1.1\r\n"
    await recorder.sleep_until(-job.warm_up_s - 2 - random.random())
    while True:
        with contextlib.suppress(OSError):
            _, writer = await asyncio.open_connection(url.hostname, url.port)
            writer.write(f"{head}Host: {url.netloc}\r\nTransfer-Encoding: chunked\r\n\r\n".encode())
            for frame_index in itertools.count(stream.get_next_index(recorder.get_time_s())):
                await recorder.sleep_until(stream.get_time_s(frame_index))
                if writer.is_closing():
                    break
                size_bytes, is_keyframe = stream.get_frame(frame_index)
                filler = _FILLER[SEND_TIME.size : size_bytes]
                prefix = HEADER.pack(0, is_keyframe, SEND_TIME.size + len(filler), 0, 0)
                prefix += SEND_TIME.pack(recorder.get_time_s())
                writer.write(b"%x\r\n%b%b\r\n" % (len(prefix) + len(filler), prefix, filler))
        recorder.add_count("publisher_disconnection", message=channel.name)
        await asyncio.sleep(1)


async def _play_demand(job: Job, recorder: Recorder, sender: RequestSender, shard: int, shard_count: int) -> None:
    def update_connections(channel: int, edge: int) -> None:
        count, query, viewers = counts[channel, edge], f"token={job.tokens['view']}", connections[channel, edge]
        if job.connection_factors:
            count = math.ceil(count * factor)
        else:
            count, query = min(count, 1), f"{query}&viewers={count}"
        own_count = len(range((shard + channel + edge) % shard_count, count, shard_count))
        while len(viewers) > own_count:
            viewers.pop(random.randrange(len(viewers))).cancel()
        while len(viewers) < own_count:
            edges = [edge, *site_nodes[topology.nodes[edge].site]] if job.is_steered else [edge]
            name = quote(topology.channels[channel].name, safe="")
            path = f"/v1/{'watch' if job.is_steered else 'channels'}/{name}/frames?{query}"
            viewer = follow_channel(sender, [job.urls[node] for node in edges], path, Position(recorder.get_time_s()))
            viewers.append(asyncio.create_task(viewer))

    topology, demand = job.scenario.topology, job.scenario.demand
    site_nodes, counts, connections = topology.group_nodes_by_site(), {}, defaultdict(list)
    factors, rows = job.connection_factors or (1,), demand[np.isin(demand["edge"], job.nodes)].tolist()
    rows = [(time_s or -random.uniform(2, job.warm_up_s), *fields) for time_s, *fields in rows]
    step_s, pairs = job.duration_s / len(factors), {row[1:3] for row in rows}
    rows += [((step + random.random() / 2) * step_s, *pair, None) for step in range(1, len(factors)) for pair in pairs]
    for time_s, channel, edge, count in sorted(rows, key=lambda row: row[0]):
        await recorder.sleep_until(time_s)
        factor = factors[min(max(int(time_s / step_s), 0), len(factors) - 1)]
        counts[channel, edge] = counts.get((channel, edge), 0) if count is None else count
        update_connections(channel, edge)


async def _sample_node(job: Job, recorder: Recorder, node: int) -> None:
    topology = job.scenario.topology
    sites, site = {each.name: each.site for each in topology.nodes}, topology.nodes[node].site
    prices = {trunk.target_site: trunk.price_per_mbps for trunk in topology.trunks if trunk.source_site == site}
    prices[site] = topology.sites[site].local_price_per_mbps
    previous_totals: dict[str, float] = {}
    async with aiohttp.ClientSession(job.urls[node], timeout=aiohttp.ClientTimeout(SAMPLE_INTERVAL_S / 2)) as session:
        for time_s in range(1 - 2 * SAMPLE_INTERVAL_S, job.duration_s, SAMPLE_INTERVAL_S):
            await recorder.sleep_until(time_s + random.random())
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                status = await (await session.get(f"/v1/status?token={job.tokens['admin']}")).json()
                bill = sum(link["reserved_mbps"] * prices[sites[link["target"]]] for link in status["links"])
                recorder.add_count("bill", bill * SAMPLE_INTERVAL_S)
                metrics = dict(re.findall(r"^(\w+) (\S+)$", await (await session.get("/metrics")).text(), re.M))
                sent_bytes = sum(link["sent_bytes"] for link in status["links"])
                totals = {
                    "cores": float(metrics["process_cpu_seconds_total"]),
                    f"{topology.nodes[node].role}_output_gbps": (
                        sent_bytes + float(metrics["relaytree_viewer_bytes_total"])
                    )
                    * 8e-9,
                    "epochs_per_s": (status["epoch"] or 0) / len(topology.nodes),
                }
                for name, total in previous_totals.items():
                    recorder.add_count(name, max(totals[name] - total, 0))
                previous_totals = totals
