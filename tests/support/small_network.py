"""Deployments of a few nodes, described by the rows of their CSV files."""

import asyncio
import contextlib
import dataclasses
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from relaytree.client import Client, Frame
from relaytree.model.records import Record
from tests.support.operator import Deployment
from tests.support.waiting import wait_until


@dataclasses.dataclass
class SmallNetwork:
    nodes: list[str]
    trunks: list[str]
    channels: list[str]

    def write_scenario_files(self, deployment: Deployment, nodes=None, trunks=None, channels=None) -> Path:
        """Each given list replaces this network's rows."""
        nodes, trunks, channels = nodes or self.nodes, trunks or self.trunks, channels or self.channels
        sites = dict.fromkeys(node.split(",")[1] for node in nodes)
        node_rows = [f"{node},{deployment.host}:{9000 + index}" for index, node in enumerate(nodes)]
        columns = ["channel", "origin", "bitrate_kbps", "fps", "keyframe_interval_s", "keyframe_ratio", "backup_origin"]
        columns += ["priority"]
        files = {
            "sites": ["site,local_delay_ms,local_price_per_mbps", *(f"{site},1,0.01" for site in sites)],
            "nodes": ["node,site,role,egress_mbps,address", *node_rows],
            "trunks": ["source_site,target_site,delay_ms,price_per_mbps,capacity_mbps", *trunks],
            "channels": [",".join(columns[: channels[0].count(",") + 1]), *channels],
        }
        directory = deployment.directory / "scenario"
        directory.mkdir(exist_ok=True)
        for name, lines in files.items():
            (directory / f"{name}.csv").write_text("\n".join(lines) + "\n")
        return directory

    def create_fixture(self):
        @pytest.fixture
        async def deployment(tmp_path: Path) -> AsyncIterator[Deployment]:
            with contextlib.closing(Deployment(tmp_path)) as deployment:
                await deployment.initialize(self.write_scenario_files(deployment), f"--frontend={deployment.host}:7200")
                node_names = [node.split(",")[0] for node in self.nodes]
                for name in deployment.planners:
                    deployment.start_process(name, "--first-start")
                for name in ("frontend-1", *node_names):
                    deployment.start_process(name)
                await deployment.wait_until_ready(*deployment.planners, *node_names)
                yield deployment

        return deployment


@contextlib.asynccontextmanager
async def publish_at_rate(
    deployment: Deployment, channel: str, bitrate_kbps: int, origin: str = "origin"
) -> AsyncIterator[None]:
    """Publish 25 equal keyframes per second."""

    async def generate_frames() -> AsyncIterator[Frame]:
        send_time_s = time.monotonic()
        while True:
            yield Frame(bytes(bitrate_kbps * 125 // 25), is_keyframe=True)
            send_time_s += 1 / 25
            await asyncio.sleep(send_time_s - time.monotonic())

    async with Client(deployment.tokens.publish) as client, asyncio.TaskGroup() as tasks:
        task = tasks.create_task(client.publish(deployment.get_url(origin), channel, generate_frames()))
        await asyncio.sleep(1)
        yield
        task.cancel()


@contextlib.asynccontextmanager
async def record_stream(deployment: Deployment, channel: str, viewer_count: int = 1) -> AsyncIterator[list[Record]]:
    """Yield the growing list of the records of `channel` at far-1, after its first record."""
    records: list[Record] = []

    async def read_records() -> None:
        async with client.subscribe(deployment.get_url("far-1"), channel, viewer_count=viewer_count) as subscription:
            while batch := await subscription.read_records():
                records.extend(batch)

    async with Client(deployment.tokens.view) as client, asyncio.TaskGroup() as tasks:
        task = tasks.create_task(read_records())
        await wait_until(lambda: records)
        yield records
        task.cancel()


async def restore_after_loss_of_all_disks(deployment: Deployment, backup_path: Path) -> None:
    for name in deployment.planners:
        deployment.kill_process(name)
    data_directory = deployment.get_data_directory("planner-1")
    shutil.rmtree(data_directory.parent)
    await deployment.operator.run_command("restore", backup_path, "--data-directory", data_directory)
    for name in deployment.planners:
        deployment.start_process(name)
    await deployment.wait_until_ready(*deployment.planners)
