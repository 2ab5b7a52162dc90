"""Epochs a second with steady demand and real video on a local cluster: python -m benchmarks.epoch_rate OUTPUT."""

import asyncio
from collections import Counter
from pathlib import Path

import typer

from relaytree.model.scenario import Scenario
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.progress import Progress
from relaytree.testbed.report import create_report
from relaytree.testbed.run import RunSettings, record_run
from relaytree.testbed.video.settings import VideoKind

INTERVAL_S = 20


def main(
    output_directory: Path, scenario_name: str = "curlew-24", duration_s: int = 100, frame_traces: Path | None = None
) -> None:
    scenario = load_scenario(scenario_name)
    load = LoadSettings(kind=VideoKind.VBR, trace_directory=frame_traces and str(frame_traces))
    steady_scenario = Scenario(scenario.topology, scenario.get_demand_at(0))
    with Progress() as progress:
        asyncio.run(record_run(steady_scenario, output_directory, RunSettings(duration_s, load), progress))
    history = read_run_history(output_directory)
    epochs = {event.epoch: event for event in history.select_events("epoch_saved")}.values()
    for start_s in range(0, duration_s, INTERVAL_S):
        selected = [each for each in epochs if 0 <= each.time_s - history.manifest.start_time_s - start_s < INTERVAL_S]
        causes = Counter(cause for each in selected for cause in each.causes)
        print(f"from {start_s} s: {len(selected) / INTERVAL_S:.2f} epochs a second, {dict(causes.most_common())}")
    print(f"verdict: {create_report(output_directory).verdict}")


if __name__ == "__main__":
    typer.run(main)
