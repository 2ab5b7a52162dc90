"""Start the test bed's cluster with the security defaults of `init`, and run it until the end of the standard input.

`relaytree cluster up` has no HTTPS. This is the only file of the check that imports relaytree.
"""

import asyncio
import sys
from pathlib import Path

import msgspec

from relaytree.runtime.identity import create_cluster_directory
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.cluster import launcher, provisioning
from relaytree.testbed.history.manifest import create_run_directory


def create_https_directory(directory, topology, *arguments, **options):
    nodes = [
        msgspec.structs.replace(node, http_url=node.http_url.replace("http:", "https:")) for node in topology.nodes
    ]
    topology = msgspec.structs.replace(topology, nodes=tuple(nodes))
    return create_cluster_directory(directory, topology, *arguments, **options, http_tls=True)


async def skip_readiness_check(*_):
    """The launcher's check uses plain HTTP, so the caller polls `/readyz` instead."""


async def run_cluster(directory):
    provisioning.create_cluster_directory, launcher.wait_until_ready = create_https_directory, skip_readiness_check
    scenario = load_scenario(str(directory / "network"), 1)
    create_run_directory(directory / "history", scenario)
    settings = provisioning.ClusterSettings(history_directory=directory / "history", data_tls=True)
    async with launcher.start_cluster(scenario.topology, directory / "state", settings):
        print(flush=True)
        await asyncio.to_thread(sys.stdin.read)


asyncio.run(run_cluster(Path(sys.argv[1])))
