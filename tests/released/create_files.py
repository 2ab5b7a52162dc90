"""Writes an archive of the files that a release stores. Run it in a checkout of that release, with its environment:

    PYTHONPATH=. python PATH/create_files.py ARCHIVE.tar.xz

version-1.tar.xz is from commit 37c27de, and version-2.tar.xz from 679ea37. Their keys and tokens belong to a loopback
cluster that exists only in tests.
"""

import asyncio
import contextlib
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from relaytree.client import Client, Frame
from relaytree.model.plan_delta import ENTRY_VERSION
from relaytree.model.scenario_files import write_scenario
from tests.end_to_end.test_deployment import NODES, write_scenario_files
from tests.support.cluster import create_scenario, run_command
from tests.support.operator import Deployment

HOST = f"127.0.37.{ENTRY_VERSION}"  # The archives' clusters can run at the same time.


async def publish_variable_stream(deployment: Deployment) -> None:
    async def generate_frames():
        for index in range(150):
            yield Frame(bytes(4000 if index % 25 == 0 else 900 + 100 * (index % 7)), is_keyframe=index % 25 == 0)
            await asyncio.sleep(0.04)

    async with Client(deployment.tokens.publish, deployment.ssl_context) as client:
        await client.publish(deployment.get_url("origin"), "news", generate_frames())


async def record_cluster(directory: Path) -> None:
    """Leave a log with a measured stream, a drain, an event and the retained demand of a lost edge."""
    with contextlib.closing(Deployment(directory)) as deployment:
        deployment.host, operator = HOST, deployment.operator
        write_scenario_files(directory / "scenario", HOST)
        await deployment.initialize(directory / "scenario", f"--frontend={HOST}:7200", "--data-tls", "--http-tls")
        for name in deployment.planners:
            deployment.start_process(name, "--first-start")
        for name in ("frontend-1", *NODES):
            deployment.start_process(name)
        await deployment.wait_until_ready(*deployment.planners, *NODES)
        period = "--viewers", 1000, "--start", "2099-01-01T00:00Z", "--duration-s", 600
        await operator.run_command("event", "add", "final", "--channel", "news", *period)
        await operator.run_command("drain", "node:hub-1")
        expected = {"host": HOST}
        if ENTRY_VERSION >= 2:  # Version 1 stores no credentials.
            for kind in ("admin", "view", "key"):
                await operator.run_command("token", "rotate", kind, "--overlap-s", 0)
            deployment.load_configuration()
            expected["credentials"] = (await operator.fetch_json("token", "list"))["credentials"]
        publisher = asyncio.create_task(publish_variable_stream(deployment))
        await asyncio.sleep(0.5)
        async with (
            Client(deployment.tokens.view, deployment.ssl_context) as client,
            client.subscribe(deployment.get_url("hub-2"), "news"),
            client.subscribe(deployment.get_url("far-1"), "news"),
        ):
            await asyncio.sleep(2)
            deployment.kill_process("far-1")
            await publisher
            backup = await operator.fetch_json("backup", directory / "backup")
            deployment.close()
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
    with tempfile.TemporaryDirectory() as directory_name, tarfile.open(sys.argv[1], "w:xz") as archive:
        asyncio.run(record_cluster(Path(directory_name)))
        record_run(Path(directory_name))
        for member_name in ("config", "data", "backup", "expected.json", "run"):
            archive.add(Path(directory_name, member_name), member_name)
