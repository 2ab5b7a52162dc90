"""Kills, pauses, isolates or drains a whole origin site of a local cluster with VBR video and backup origins.

python -m benchmarks.origin_changes OUTPUT_DIRECTORY drain --channel-count 64
"""

import asyncio
import dataclasses
from pathlib import Path

import typer
from msgspec.structs import replace

from relaytree.model.scenario import Scenario
from relaytree.testbed.builtin_scenarios import generate_scenario
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.load.timing import sleep_until
from relaytree.testbed.run import ActiveRun
from relaytree.testbed.scenarios.parameters import SCENARIO_PARAMETERS
from relaytree.testbed.video.settings import VideoKind
from tests.support.cluster import run_scenario
from tests.support.operator import Operator

CHANGE_TIME_S, FAULT_DURATION_S, DURATION_S = 5, 4, 14


def main(output_directory: Path, action: str, channel_count: int = 64, edge_count: int = 12, seed: int = 1) -> None:
    sizes = {"channel_count": channel_count, "edge_count": edge_count, "viewer_count": 2 * channel_count}
    parameters = dataclasses.replace(SCENARIO_PARAMETERS["curlew-24"], origins_per_site=2, zipf_exponent=0.3, **sizes)
    scenario = generate_scenario(parameters, seed)
    nodes, demand = scenario.topology.nodes, scenario.get_demand_at(0)
    origins = [index for index, node in enumerate(nodes) if node.role == "origin"]
    backups = {origin: origins[index - len(origins) // 2] for index, origin in enumerate(origins)}
    channels = tuple(replace(channel, backup_origin=backups[channel.origin]) for channel in scenario.topology.channels)
    site = nodes[origins[0]].site

    async def change_origins(run: ActiveRun) -> None:
        await sleep_until(run.start_time_s + CHANGE_TIME_S)
        target = f"site:{scenario.topology.sites[site].name}"
        if action == "drain":
            await Operator("--state-directory", run.cluster.state.path).run_command("drain", target)
        else:
            fault = await run.injector.apply_fault(action, target)
            await asyncio.sleep(FAULT_DURATION_S)
            await run.injector.undo_fault(fault)

    scenario, load = Scenario(replace(scenario.topology, channels=channels), demand), LoadSettings(kind=VideoKind.VBR)
    report = asyncio.run(run_scenario(scenario, output_directory, DURATION_S, change_origins, load))
    moved_count = sum(nodes[channel.origin].site == site for channel in channels)
    print(
        f"{action} of {moved_count} channels, {len(demand)} pairs in all: {report.verdict} {report.violation_counts}, "
        f"stall {report.max_stall_ms:.0f} ms, {report.gap_frame_count} frames lost, {report.retry_count} retries"
    )


if __name__ == "__main__":
    typer.run(main)
