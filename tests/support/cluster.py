"""Helpers for tests on a local cluster of real processes."""

import dataclasses
import subprocess
import sys
from pathlib import Path

from relaytree.model.scenario import Scenario
from relaytree.testbed.builtin_scenarios import ScenarioParameters, generate_scenario
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.progress import Progress
from relaytree.testbed.report import Report, create_report
from relaytree.testbed.run import RunScript, RunSettings, record_run

RELAYTREE_COMMAND = (sys.executable, "-m", "relaytree")
# chicago-001 to -005, dallas-001 to -004 and houston-001 to -003, with planner-1, -2 and -3 in those sites.
SMALL_PARAMETERS = ScenarioParameters(
    metro_count=3,
    edge_count=12,
    origin_site_count=2,
    origins_per_site=1,
    channel_count=4,
    viewer_count=60,
    duration_s=60,
    bitrate_scale=0.15,
    edge_egress_mbps=200,
    origin_egress_mbps=400,
    trunk_capacities_mbps=(100, 200, 400),
    flash_start_s=1,
    flash_ramp_s=4,
    flash_initial_viewers=4,
    flash_peak_viewers=200,
    flash_edge_count=10,
)


def create_scenario(seed: int = 1, **changes) -> Scenario:
    """Return the small scenario, with `changes` to its `ScenarioParameters`, such as `faults`."""
    return generate_scenario(dataclasses.replace(SMALL_PARAMETERS, **changes), seed)


async def run_scenario(
    scenario: Scenario,
    directory: Path,
    duration_s: float,
    script: RunScript | None = None,
    load: LoadSettings | None = None,
    cluster: ClusterSettings | None = None,
) -> Report:
    """Do what `relaytree run` does. `script(run)` begins at time 0, and may use `run.cluster` and `run.injector`."""
    settings = RunSettings(duration_s, load or LoadSettings(warm_up_s=1), cluster or ClusterSettings())
    await record_run(scenario, directory, settings, Progress(), script)
    return create_report(directory)


def assert_passed(report: Report) -> None:
    messages = [f"t={each.time_s} s {each.kind}: {each.message}" for each in report.violations[:20]]
    assert report.verdict == "passed" and not report.violations, "\n".join([str(report.violation_counts), *messages])
    assert report.frame_count > 0


def run_command(*arguments: object, timeout_s: float = 300) -> subprocess.CompletedProcess[str]:
    command = [*RELAYTREE_COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
