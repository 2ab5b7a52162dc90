"""The procedure of docs/histories.md for several machines, with two `relaytree load` processes as the machines."""

import asyncio
import shutil
import time

from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.history.manifest import create_run_directory
from relaytree.testbed.report import create_report
from tests.support.cluster import assert_passed, run_command

START_DELAY_S = 10


async def test_merged_histories_of_two_machines_pass_and_one_alone_fails(scenario, tmp_path):
    cluster_history = tmp_path / "cluster-history"
    create_run_directory(cluster_history, scenario)
    settings = ClusterSettings(history_directory=cluster_history)
    async with start_cluster(scenario.topology, tmp_path / "cluster", settings) as cluster:
        options = ["--config-directory", tmp_path / "cluster/config", "--start-time", time.time() + START_DELAY_S]
        options += ["--duration", 3, "--warm-up", 1, "--clock-offset-ms", 5]

        def run_load(index):
            nodes = [f"--node={node.name}={cluster.urls[node.name]}" for node in scenario.topology.nodes[index::2]]
            output_option = f"--output-directory={tmp_path / f'part-{index}'}"
            return run_command("load", cluster_history / "scenario", output_option, *options, *nodes)

        for result in await asyncio.gather(*(asyncio.to_thread(run_load, index) for index in range(2))):
            assert result.returncode == 0, result.stderr

    merged_directory = tmp_path / "part-0"
    shutil.copytree(cluster_history / "events", merged_directory / "events", dirs_exist_ok=True)
    assert "missing_evidence" in create_report(merged_directory).violation_counts
    shutil.copytree(tmp_path / "part-1", merged_directory, dirs_exist_ok=True)
    assert_passed(create_report(merged_directory))
