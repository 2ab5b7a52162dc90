"""A viewer behind nginx with its default settings, which buffer a response unless the edge turns that off."""

import asyncio
import shutil
from collections.abc import AsyncIterator

import pytest

from relaytree.client import Client, Frame
from relaytree.model.records import RecordKind
from tests.support.addresses import allocate_addresses
from tests.support.waiting import wait_until

NGINX_PATH = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")
CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
    access_log off;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    server {{ listen {address}; location / {{ proxy_pass {edge_url}; {directive} }} }}
}}
"""
FRAME_COUNT = 10


@pytest.mark.skipif(NGINX_PATH is None, reason="nginx is not installed")
@pytest.mark.parametrize(
    ("directive", "expected_frame_count"),
    [("", FRAME_COUNT), ("proxy_ignore_headers X-Accel-Buffering;", 0)],
    ids=["default", "header ignored"],
)
async def test_nginx_passes_each_frame_before_the_next_is_published(cluster, tmp_path, directive, expected_frame_count):
    (address,), channel = allocate_addresses(1), cluster.topology.channels[0]
    origin, edge = cluster.topology.nodes[channel.origin].name, "chicago-001"
    frames, payloads = asyncio.Queue(), []

    async def generate_frames() -> AsyncIterator[Frame]:
        yield Frame(b"before the request", True)
        while True:
            yield await frames.get()

    async def is_channel_in(name: str, field: str) -> bool:
        return channel.name in (await cluster.fetch_status(name, 5))[field]

    async def receive_frames() -> None:
        async with viewer.subscribe(f"http://{address}", channel.name) as subscription:
            frames.put_nowait(Frame(b"0", True))
            async for record in subscription:
                if record.kind == RecordKind.FRAME and record.payload.isdigit():
                    payloads.append(int(record.payload))
                    frames.put_nowait(Frame(b"%d" % len(payloads), False))
                if len(payloads) == FRAME_COUNT:
                    return

    path = tmp_path / "nginx.conf"
    path.write_text(CONFIGURATION.format(address=address, edge_url=cluster.urls[edge], directive=directive))
    nginx = await asyncio.create_subprocess_exec(NGINX_PATH, "-e", "stderr", "-p", tmp_path, "-c", path)
    async with Client(cluster.tokens["publish"]) as publisher, Client(cluster.tokens["view"]) as viewer:
        tasks = [asyncio.create_task(publisher.publish(cluster.urls[origin], channel.name, generate_frames()))]
        try:
            await wait_until((tmp_path / "nginx.pid").exists)
            await wait_until(lambda: is_channel_in(origin, "publishers"))
            tasks.append(asyncio.create_task(receive_frames()))
            await asyncio.wait(tasks[1:], timeout=8)
        finally:
            for task in tasks:
                task.cancel()
            nginx.kill()
            print(await asyncio.gather(nginx.wait(), *tasks, return_exceptions=True))
    assert payloads == list(range(expected_frame_count))
