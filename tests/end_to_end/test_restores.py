"""Backups, topology changes, failovers, rotations and restores in a seeded order, while every edge serves viewers."""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
from collections import Counter

import aiohttp
import pytest

from relaytree.client import Client, Frame, RequestError, decode_gap
from relaytree.model.records import RecordKind
from relaytree.runtime.config import load_tokens
from tests.support.operator import FRAME_INTERVAL_S, Deployment
from tests.support.waiting import wait_until

TIMEOUT_S = 60
RETRY_DELAY_S = 0.2
MAIN_ORIGINS = ("origin-1", "origin-2")
FRONTENDS = ("frontend-1", "frontend-2")


class RecoveryRun:
    """Each payload names its channel. Publishers and viewers retry, and viewers resume with `after`."""

    def __init__(self, deployment, tasks, generator):
        self.deployment, self.operator, self.generator = deployment, deployment.operator, generator
        self.nodes = dict.fromkeys(MAIN_ORIGINS, "studio") | {"hub-1": "hub", "hub-2": "hub", "far-1": "far"}
        self.channels = {"main": MAIN_ORIGINS}
        self.backups = []  # Each is its path, its edges and its channels.
        self.frame_counts = Counter()  # By (edge, channel).
        self.revoked_tokens, self.stopped_nodes = [], set()
        self.interruptions = []  # The viewers' gap and end records.
        self.errors = {}  # By (node, channel): the latest one of its viewer or publisher.
        self._tasks, self._clients = tasks, {}

    async def start_cluster(self):
        deployment = self.deployment
        options = [f"--frontend={deployment.host}:{7200 + index}" for index in range(len(FRONTENDS))]
        await deployment.initialize(self.write_scenario(), *options)
        for name in deployment.planners:
            deployment.start_process(name, "--first-start")
        for name in (*FRONTENDS, *self.nodes):
            deployment.start_process(name)
        await deployment.wait_until_ready(*deployment.planners, *self.nodes)
        await self.start_clients()

    def write_scenario(self):
        """The order of the rows changes, so that a repeated `apply` gives lost indexes to other names."""
        node_rows = [
            f"{name},{site},{'origin' if site == 'studio' else 'edge'},1000,{self.deployment.host}:{9000 + index}"
            for index, (name, site) in enumerate(self.nodes.items())
        ]
        channel_rows = [f"{name},200,25,0.04,1,{each[0]},{''.join(each[1:])}" for name, each in self.channels.items()]
        files = {
            "sites": ["site,local_delay_ms,local_price_per_mbps", "studio,1,0.01", "hub,1,0.01", "far,1,0.01"],
            "nodes": ["node,site,role,egress_mbps,address", *reversed(node_rows)],
            "trunks": [
                "source_site,target_site,delay_ms,price_per_mbps,capacity_mbps",
                "studio,hub,5,1,500",
                "hub,far,5,1,500",
            ],
            "channels": [
                "channel,bitrate_kbps,fps,keyframe_interval_s,keyframe_ratio,origin,backup_origin",
                *reversed(channel_rows),
            ],
        }
        directory = self.deployment.directory / "scenario"
        directory.mkdir(exist_ok=True)
        for name, lines in files.items():
            (directory / f"{name}.csv").write_text("\n".join(lines) + "\n")
        return directory

    def list_edges(self):
        return [name for name, site in self.nodes.items() if site != "studio"]

    async def start_clients(self):
        for channel, origins in self.channels.items():
            for node in (*origins, *self.list_edges()):
                if (node, channel) not in self._clients:
                    self._clients[node, channel] = self._tasks.create_task(self._run_client(node, channel))
        await self.wait_for_frames(self.list_edges(), self.channels)

    def stop_clients(self):
        for task in self._clients.values():
            task.cancel()

    async def wait_for_frames(self, edges, channels):
        counts = {(edge, channel): self.frame_counts[edge, channel] for edge in edges for channel in channels}
        try:
            await wait_until(
                lambda: all(self.frame_counts[pair] > count + 10 for pair, count in counts.items()), TIMEOUT_S
            )
        except AssertionError as error:
            error.add_note(
                str({pair: self.errors.get(pair) for pair in counts if self.frame_counts[pair] <= counts[pair] + 10})
            )
            raise

    async def create_backup(self):
        path = self.deployment.directory / f"backup-{len(self.backups)}"
        await self.operator.run_command("backup", path)
        self.backups.append((path, self.list_edges(), list(self.channels)))

    async def add_edge(self):
        await self._add_node(f"edge-{len(self.nodes)}", self.generator.choice(["hub", "far"]))

    async def add_origin(self):
        name = f"origin-{len(self.nodes)}"
        self.channels[f"channel-{len(self.channels)}"] = (name,)
        await self._add_node(name, "studio")

    async def add_channel(self):
        self.channels[f"channel-{len(self.channels)}"] = (self.generator.choice(MAIN_ORIGINS),)
        await self.apply_scenario()

    async def apply_scenario(self):
        await self.operator.run_command("apply", self.write_scenario())
        await self.start_clients()

    async def get_active_origin(self):
        return (await self.operator.fetch_json("status"))["backup_origin_channels"].get("main", MAIN_ORIGINS[0])

    async def restart_active_origin(self):
        origin = await self.get_active_origin()
        (standby,) = set(MAIN_ORIGINS) - {origin}

        async def has_failed_over():
            return await self.get_active_origin() == standby

        self.deployment.kill_process(origin)
        await wait_until(has_failed_over, TIMEOUT_S)
        self.deployment.start_process(origin)
        await self.deployment.wait_until_ready(origin)
        await self.start_clients()

    async def rotate_token(self):
        await self.operator.run_command("token", "rotate", self.generator.choice(["view", "publish"]))
        self.revoked_tokens.append(self.deployment.tokens.admin)
        await self.operator.run_command("token", "rotate", "admin", "--overlap-s", 0)
        self.deployment.tokens = load_tokens(self.deployment.config_directory)

    async def verify_revocations(self):
        async with aiohttp.ClientSession() as session:
            for name, token in itertools.product((*self.deployment.planners, *self.nodes), self.revoked_tokens):
                async with session.get(f"{self.deployment.get_url(name)}/v1/status?token={token}") as response:
                    assert not response.ok, name

    async def restore_backup(self, backup, restarted_frontends=(), paused_edges=()):
        """Restore, verify what the backup has and lacks, and repeat the lost changes. Without a path, start anew."""
        deployment, (path, edges, channels) = self.deployment, backup
        for name in paused_edges:
            os.kill(deployment.get_pid(name), signal.SIGSTOP)
        for name in (*deployment.planners, *restarted_frontends):
            deployment.kill_process(name)
        shutil.rmtree(deployment.directory / "data")
        if path is not None:
            data_directory = deployment.get_data_directory(self.generator.choice(deployment.planners))
            await self.operator.run_command("restore", path, "--data-directory", data_directory)
        self.errors.clear()
        for name in deployment.planners:
            deployment.start_process(name, *["--first-start"] * (path is None))
        for name in restarted_frontends:
            deployment.start_process(name)
        await deployment.wait_until_ready(*deployment.planners)
        lost_pairs = [pair for pair in self._clients if pair[1] not in channels and pair[0] not in paused_edges]
        await wait_until(lambda: all(pair in self.errors for pair in lost_pairs), TIMEOUT_S)
        await self.wait_for_frames(set(edges) - set(paused_edges), channels)
        await self.operator.run_command("apply", self.write_scenario())
        for name in paused_edges:
            os.kill(deployment.get_pid(name), signal.SIGCONT)
        await self.start_clients()
        await deployment.wait_until_ready(*FRONTENDS, *self.nodes.keys() - self.stopped_nodes)  # None has exited.
        await self.verify_revocations()

    async def _add_node(self, name, site):
        self.nodes[name] = site
        await self.operator.run_command("apply", self.write_scenario())
        self.deployment.start_process(name)
        await self.start_clients()

    async def _run_client(self, node, channel):
        tokens, url, payload = self.deployment.tokens, self.deployment.get_url(node), channel.encode().ljust(1000)
        last_sequence = None

        async def generate_frames():
            while True:
                yield Frame(payload, is_keyframe=True)
                await asyncio.sleep(FRAME_INTERVAL_S)

        is_origin = self.nodes[node] == "studio"
        async with Client(tokens.publish if is_origin else tokens.view) as client:
            while True:
                try:
                    if is_origin:
                        await client.publish(url, channel, generate_frames())
                        continue
                    async with client.subscribe(url, channel, after=last_sequence) as subscription:
                        async for record in subscription:
                            if record.kind in (RecordKind.FRAME, RecordKind.GAP):
                                assert last_sequence in (None, record.sequence - 1), (node, channel)
                            if record.kind in (RecordKind.GAP, RecordKind.END):
                                self.interruptions.append((node, channel, record))
                            if record.kind == RecordKind.GAP:
                                last_sequence = decode_gap(record).last_sequence
                            elif record.kind == RecordKind.FRAME:
                                assert bytes(record.payload).rstrip() == channel.encode(), node
                                last_sequence = record.sequence
                                self.frame_counts[node, channel] += 1
                except RequestError as error:
                    self.errors[node, channel] = str(error)
                except (aiohttp.ClientError, TimeoutError):
                    pass
                await asyncio.sleep(RETRY_DELAY_S)


@contextlib.asynccontextmanager
async def start_run(directory, seed):
    with contextlib.closing(Deployment(directory)) as deployment:
        async with asyncio.TaskGroup() as tasks:
            run = RecoveryRun(deployment, tasks, random.Random(seed))
            await run.start_cluster()
            yield run
            run.stop_clients()
    assert not [path.name for path in directory.glob("*.log") if "Traceback" in path.read_text()]


@pytest.mark.parametrize("seed", [1])
async def test_each_viewer_gets_only_its_channel_through_changes_and_restores(tmp_path, seed):
    async with start_run(tmp_path, seed) as run:
        generator = run.generator
        for round_index in range(2):
            await run.create_backup()
            steps = [run.add_channel, run.restart_active_origin, run.rotate_token]
            steps += [run.add_edge, run.add_origin] * (round_index == 0)
            for step in generator.sample(steps, len(steps)):
                await step()
                if generator.random() < 0.3:
                    await run.create_backup()
            await run.restore_backup(
                generator.choice(run.backups) if round_index else run.backups[0],
                restarted_frontends=generator.sample(FRONTENDS, generator.randint(0, 2)),
                paused_edges=generator.sample(run.list_edges(), generator.randint(0, 1)),
            )
            assert "lost epochs" in await run.operator.run_command("status")
        await run.restart_active_origin()
        await run.restart_active_origin()


async def test_first_start_beside_running_processes_continues_above_their_epoch(tmp_path):
    async with start_run(tmp_path, 0) as run:
        initial_state = None, run.list_edges(), list(run.channels)
        await run.add_channel()
        status = await run.operator.fetch_json("status")
        assert status["lost_epochs"] is None
        await run.restore_backup(initial_state)
        assert (await run.operator.fetch_json("status"))["lost_epochs"]["last_epoch"] >= status["saved_epoch"]
        await run.create_backup()
        assert (await run.operator.fetch_json("bill", "--backup", run.backups[0][0]))["total"] > 0


async def test_recoveries_without_a_running_frontend_or_node_continue_above_every_used_epoch(tmp_path):
    with contextlib.closing(Deployment(tmp_path)) as deployment:
        operator, epochs = deployment.operator, []
        await deployment.initialize(RecoveryRun(deployment, None, None).write_scenario())
        for backup_name in (None, "earlier", "later", None):
            if backup_name is not None:
                data_directory = deployment.get_data_directory("planner-1")
                await operator.run_command("restore", tmp_path / backup_name, "--data-directory", data_directory)
            for name in deployment.planners:
                deployment.start_process(name, *["--first-start"] * (backup_name is None))
            await deployment.wait_until_ready(*deployment.planners)
            if not epochs:
                await operator.run_command("backup", tmp_path / "earlier")
                await asyncio.sleep(15)  # Longer than a recovery, so the earlier backup's skip is the higher one.
                await operator.run_command("undrain", "node:hub-1")
                await operator.run_command("backup", tmp_path / "later")
            epochs.append((await operator.fetch_json("status"))["saved_epoch"])
            deployment.close()
            shutil.rmtree(tmp_path / "data")
        assert epochs == sorted(set(epochs))


@pytest.mark.parametrize("restarted_frontends", [(), FRONTENDS], ids=["running frontends", "restarted frontends"])
async def test_viewers_that_joined_after_the_backup_lose_no_frame(tmp_path, restarted_frontends):
    async with start_run(tmp_path, 0) as run:
        run.channels |= {f"channel-{index}": MAIN_ORIGINS[:1] for index in range(12)}
        await run.operator.run_command("apply", run.write_scenario())
        await run.create_backup()
        await run.start_clients()
        await run.restore_backup(run.backups[0], restarted_frontends)
        assert run.interruptions == []


async def test_streams_continue_if_the_active_origin_of_the_backup_has_stopped(tmp_path):
    async with start_run(tmp_path, 0) as run:
        await run.create_backup()
        origin = await run.get_active_origin()
        run.deployment.kill_process(origin)
        run.stopped_nodes.add(origin)
        await run.start_clients()
        await run.start_clients()
        run.interruptions.clear()
        await run.restore_backup(run.backups[0])
        assert [each for each in run.interruptions if each[2].kind == RecordKind.END] == []
        print(run.interruptions)
