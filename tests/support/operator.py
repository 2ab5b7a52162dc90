"""Running operator commands, and clusters that are deployed with the manual's commands and no test bed."""

import asyncio
import contextlib
import json
import os
import random
import signal
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp

from relaytree.client import Client, Frame
from relaytree.model.records import RecordKind
from relaytree.planning.engine import compile_kernels
from relaytree.runtime.config import load_config, load_process_config, load_tokens
from relaytree.runtime.tls import create_http_client_context
from tests.support.cluster import RELAYTREE_COMMAND, run_command
from tests.support.waiting import wait_until

READINESS_TIMEOUT_S = 90
FRAME_INTERVAL_S = 0.04


@contextlib.asynccontextmanager
async def publish_frames(client: Client, url: str, channel: str) -> AsyncIterator[None]:
    async def generate_frames() -> AsyncIterator[Frame]:
        while True:
            yield Frame(bytes(200), is_keyframe=True)
            await asyncio.sleep(FRAME_INTERVAL_S)

    async with client, asyncio.TaskGroup() as tasks:
        task = tasks.create_task(client.publish(url, channel, generate_frames()))
        await asyncio.sleep(10 * FRAME_INTERVAL_S)
        yield
        task.cancel()


class Operator:
    """Appends `options`, which locate the cluster, to each command."""

    def __init__(self, *options: object) -> None:
        self._options = options

    async def run_command(self, *arguments: object, expected_status: int = 0) -> str:
        """Return standard output and standard error."""
        result = await asyncio.to_thread(run_command, *arguments, *self._options)
        assert result.returncode == expected_status, result.stdout + result.stderr
        assert "Traceback" not in result.stderr, result.stderr
        return result.stdout + result.stderr

    async def fetch_json(self, *arguments: object, expected_status: int = 0) -> Any:
        return json.loads(await self.run_command(*arguments, "--json", expected_status=expected_status))


class Deployment:
    """Every process is a `relaytree` command of its own, on a loopback address that this instance chose."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.config_directory = directory, directory / "config"
        self.host = f"127.{random.randrange(1, 32)}.{random.randrange(256)}.{random.randrange(1, 255)}"
        self.operator = Operator("--config-directory", self.config_directory)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    async def initialize(self, scenario_directory: Path, *options: str) -> None:
        """Links and HTTP are plain, unless `options` has `--data-tls` or `--http-tls`."""
        options = "--no-data-tls", "--no-http-tls", *options
        planners = [f"--planner={self.host}:{7000 + index}" for index in range(3)]
        await self.operator.run_command("init", scenario_directory, *planners, *options)
        self.load_configuration()

    def load_configuration(self) -> None:
        self.config, self.tokens = load_config(self.config_directory), load_tokens(self.config_directory)
        self.planners = [planner.name for planner in self.config.planners]
        self.ssl_context = create_http_client_context(self.config_directory)
        compile_kernels()

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def get_pid(self, name: str) -> int:
        return self._processes[name].pid

    def get_url(self, name: str) -> str:
        port = load_process_config(self.config_directory, name).http_address.rpartition(":")[2]
        return f"{'https' if self.config.http_tls else 'http'}://{self.host}:{port}"

    def start_process(self, name: str, *options: str) -> None:
        role = load_process_config(self.config_directory, name).role
        arguments = [role if role in ("planner", "frontend") else "node", name, *options]
        arguments += ["--config-directory", self.config_directory, "--http-address", self.get_url(name).split("//")[1]]
        arguments += ["--data-directory", self.get_data_directory(name)] if role == "planner" else []
        with (self.directory / f"{name}.log").open("a") as log_file:
            self._processes[name] = subprocess.Popen([*RELAYTREE_COMMAND, *arguments], stderr=log_file, process_group=0)

    def kill_process(self, name: str) -> None:
        process = self._processes.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def close(self) -> None:
        for name in list(self._processes):
            self.kill_process(name)

    async def fetch_document(self, name: str, path: str) -> dict[str, Any] | None:
        """Return the JSON body of a successful response."""
        assert self._processes[name].poll() is None, f"{name} exited; the logs are in {self.directory}"
        headers = {"Authorization": f"Bearer {self.tokens.admin}"}
        with contextlib.suppress(aiohttp.ClientError):
            async with (
                aiohttp.ClientSession(headers=headers) as session,
                session.get(self.get_url(name) + path, ssl=self.ssl_context) as response,
            ):
                return await response.json() if response.ok else None
        return None

    async def wait_until_ready(self, *names: str) -> None:
        for name in names:
            await wait_until(lambda name=name: self.fetch_document(name, "/readyz"), READINESS_TIMEOUT_S)

    def publish_frames(self, origin: str, channel: str) -> contextlib.AbstractAsyncContextManager[None]:
        return publish_frames(Client(self.tokens.publish, self.ssl_context), self.get_url(origin), channel)

    @contextlib.asynccontextmanager
    async def watch_without_gaps(self, edge: str, channel: str) -> AsyncIterator[None]:
        """Require frames before and after the block, and that all those between them are consecutive."""
        sequences: list[int] = []

        async def read_frames() -> None:
            async with client.subscribe(self.get_url(edge), channel) as subscription:
                async for record in subscription:
                    assert record.kind in (RecordKind.FRAME, RecordKind.KEEPALIVE), record
                    sequences.extend([record.sequence] if record.kind == RecordKind.FRAME else [])

        async with Client(self.tokens.view, self.ssl_context) as client, asyncio.TaskGroup() as tasks:
            task = tasks.create_task(read_frames())
            await wait_until(lambda: sequences)
            yield
            frame_count = len(sequences)
            await wait_until(lambda: len(sequences) > frame_count + 10)
            task.cancel()
        assert sequences == list(range(sequences[0], sequences[-1] + 1))
