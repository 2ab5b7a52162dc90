"""Writes an archive of the files that a release stores. Run it in a checkout of that release, with its environment:

    PYTHONPATH=. python PATH/create_files.py NUMBER

That writes version-NUMBER.tar.xz beside this file. Numbers 1, 2 and 3 are from commits 37c27de, 679ea37 and 5a5796e;
the first two by this file as of 5a5796e. Their keys and tokens belong to a loopback cluster that exists only in tests.
"""

import asyncio
import contextlib
import itertools
import json
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec

from relaytree.client import Client, Frame
from relaytree.consensus.protocol import Write
from relaytree.consensus.storage import Storage
from relaytree.model.plan_delta import decode_delta
from relaytree.model.scenario_files import write_scenario
from tests.end_to_end.test_deployment import NODES, edit_file, write_scenario_files
from tests.support.cluster import create_scenario, run_command
from tests.support.operator import Deployment


async def publish_variable_stream(deployment: Deployment, origin: str) -> None:
    async def generate_frames():
        for index in itertools.count():
            yield Frame(bytes(4000 if index % 25 == 0 else 900 + 100 * (index % 7)), is_keyframe=index % 25 == 0)
            await asyncio.sleep(0.04)

    async with Client(deployment.tokens.publish, deployment.ssl_context) as client:
        await client.publish(deployment.get_url(origin), "news", generate_frames())


def write_scenario_with_backup_origin(directory: Path, host: str) -> None:
    """The channel `news` starts at `origin-2`, and `origin` is its backup."""
    write_scenario_files(directory, host)
    edit_file(directory / "nodes.csv", "hub-1,", f"origin-2,studio,origin,100,{host}:9010\nhub-1,")
    edit_file(directory / "trunks.csv", "hub,far,", "studio,far,5,9,2\nhub,far,")
    edit_file(directory / "channels.csv", "keyframe_ratio", "keyframe_ratio,backup_origin")
    edit_file(directory / "channels.csv", "news,origin,200,25,1,2", "news,origin-2,200,25,1,2,origin")
    edit_file(directory / "channels.csv", "5000,25,1,2", "5000,25,1,2,")


def truncate_log_during_handover(data_directory: Path, cluster_id: str) -> None:
    """Leave the log as a power failure after the first epoch of the handover would."""
    with contextlib.closing(Storage(data_directory, cluster_id)) as storage:
        state = storage.open()
        last = next(
            entry
            for entry in state.log.entries
            if (payload := entry.payload and msgspec.msgpack.decode(entry.payload)[0])
            and any(assignment.handover_epoch for assignment in decode_delta(payload).origin_assignments.values())
        )
        ballots = {"promised_ballot": state.promised_ballot, "accepted_ballot": state.accepted_ballot}
        storage.store_writes(
            [Write(**ballots, snapshot=None, previous_epoch=last.epoch, entries=[], last_hash=last.epoch_hash)]
        )


async def record_cluster(directory: Path, host: str) -> None:
    """Leave a log with a measured stream, drains, an event, rotated tokens, a lost edge and a running handover."""
    with contextlib.closing(Deployment(directory)) as deployment:
        deployment.host, operator, nodes = host, deployment.operator, (*NODES, "origin-2")
        write_scenario_with_backup_origin(directory / "scenario", host)
        await deployment.initialize(directory / "scenario", f"--frontend={host}:7200", "--data-tls", "--http-tls")
        for name in deployment.planners:
            deployment.start_process(name, "--first-start")
        for name in ("frontend-1", *nodes):
            deployment.start_process(name)
        await deployment.wait_until_ready(*deployment.planners, *nodes)
        period = "--viewers", 1000, "--start", "2099-01-01T00:00Z", "--duration-s", 600
        await operator.run_command("event", "add", "final", "--channel", "news", *period)
        for target in ("node:hub-1", "trunk:studio/far"):
            await operator.run_command("drain", target)
        previous_publish_token = deployment.tokens.publish
        for kind, overlap_s in (("admin", 0), ("view", 0), ("key", 0), ("publish", 365 * 86_400)):
            await operator.run_command("token", "rotate", kind, "--overlap-s", overlap_s)
        deployment.load_configuration()
        expected = {"host": host, "nodes": nodes, "previous_publish_token": previous_publish_token}
        expected["credentials"] = (await operator.fetch_json("token", "list"))["credentials"]
        publishers = [asyncio.create_task(publish_variable_stream(deployment, "origin-2"))]
        await asyncio.sleep(0.5)
        async with (
            Client(deployment.tokens.view, deployment.ssl_context) as client,
            client.subscribe(deployment.get_url("hub-2"), "news"),
            client.subscribe(deployment.get_url("far-1"), "news"),
        ):
            await asyncio.sleep(2)
            deployment.kill_process("far-1")
            await operator.run_command("drain", "node:origin-2", "--timeout-s", 3, expected_status=1)
            await asyncio.sleep(3)
            status = await operator.fetch_json("status")
            expected["drains"] = {key: status[key] for key in ("drained_nodes", "drained_trunks")}
            backup = await operator.fetch_json("backup", directory / "backup")
            publishers.append(asyncio.create_task(publish_variable_stream(deployment, "origin")))
            await asyncio.sleep(6)
            for publisher in publishers:
                publisher.cancel()
            deployment.close()
        for name in deployment.planners:
            truncate_log_during_handover(deployment.get_data_directory(name), deployment.config.cluster_id)
        bills = {
            grouping: await operator.fetch_json("bill", "--by", grouping, "--backup", directory / "backup")
            for grouping in ("link", "trunk", "channel", "interval")
        }
        (directory / "expected.json").write_text(json.dumps(expected | {"backup": backup, "bills": bills}))


def record_run(directory: Path) -> None:
    scenario_directory = directory / "run-scenario"
    write_scenario(create_scenario(), scenario_directory)
    (scenario_directory / "faults.csv").write_text("time_s,action,target,duration_s\n2,kill,relay:busiest,1\n")
    run_command("run", scenario_directory, "--duration", 7, "--output-directory", directory / "run").check_returncode()


if __name__ == "__main__":
    archive_path = Path(__file__).with_name(f"version-{sys.argv[1]}.tar.xz")
    with tempfile.TemporaryDirectory() as directory_name, tarfile.open(archive_path, "w:xz") as archive:
        # Each archive has its own address, so that their clusters can run at the same time.
        asyncio.run(record_cluster(Path(directory_name), f"127.0.37.{sys.argv[1]}"))
        record_run(Path(directory_name))
        for member_name in ("config", "data", "backup", "expected.json", "run"):
            archive.add(Path(directory_name, member_name), member_name)
