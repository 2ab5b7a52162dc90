"""Fault tests on virtual time."""

from collections import defaultdict

import msgspec
import numpy as np

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.streams import Stream, read_pairs
from relaytree.testbed.checker.violations import SAFETY_KINDS
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.report import REPORT_FILE_NAME, Report
from relaytree.testbed.run import RunSettings
from relaytree.testbed.search.storage import OPTIONS_FILE_NAME
from relaytree.testbed.virtual_time.conditions import Conditions
from relaytree.testbed.virtual_time.launcher import RunResult, VirtualRun, run_on_virtual_time
from tests.support.cluster import run_command


def simulate_scenario(scenario, directory, duration_s, script=None, load=None, cluster=None, **conditions) -> RunResult:
    """Like `tests.support.cluster.run_scenario`, but return the report and the result of `script(run)`.

    `script` runs in another interpreter, so it is a module-level function or a `functools.partial` of one.
    """
    settings = RunSettings(duration_s, load or LoadSettings(warm_up_s=1), cluster or ClusterSettings())
    return run_on_virtual_time(VirtualRun(scenario, settings, Conditions(**conditions), script), directory)


def simulate_viewers(directory, topology, demand, duration_s, script=None, seed=1):
    """Return the requests by (channel, edge). `demand` has the rows of demand.csv. Only safety rules are checked."""
    scenario, requests = Scenario(topology, np.array(sorted(demand), DEMAND_DTYPE)), defaultdict(list)
    report, _ = simulate_scenario(scenario, directory, duration_s, script, LoadSettings(warm_up_s=0, seed=seed))
    assert not SAFETY_KINDS.intersection(report.violation_counts), report.violations
    for stream in read_streams(directory):
        requests[stream.pair.channel, stream.pair.edge].append(stream)
    return requests


def convert_to_scenario_time_s(stream, unix_time_s):
    return unix_time_s - stream.pair.observations.manifest.start_time_s


def list_late_times_s(streams, bound_s=0.4):
    """Return the scenario times at which frames arrived after over `bound_s`, except for the cached ones of a start."""
    return [
        convert_to_scenario_time_s(stream, time_s)
        for stream in streams
        for time_s in stream.receive_times_s[stream.delays_s > bound_s]
        if time_s > stream.first_frame_time_s
    ]


async def pause_planners(run):
    for planner in run.cluster.file.select_processes("planner"):
        await run.injector.apply_fault("pause", "planner:leader", [planner.name])


def play_stored_run(scenario_directory, output_directory) -> Report:
    options = (scenario_directory / OPTIONS_FILE_NAME).read_text().split()
    result = run_command("run", scenario_directory, *options, "--output-directory", output_directory)
    print(result.stdout, result.stderr)
    return msgspec.json.decode((output_directory / REPORT_FILE_NAME).read_bytes(), type=Report)


def read_streams(directory) -> list[Stream]:
    """Return every viewer request of a run, with its frames."""
    return [stream for pair in read_pairs(Observations(read_run_history(directory))) for stream in pair.streams]


def assert_live_after(stream, time_s):
    """From the scenario time `time_s` until the end of the run, the stream has every frame within the delay bound."""
    manifest, request = stream.pair.observations.manifest, stream.request
    deadline_s = manifest.start_time_s + time_s
    assert request.outcome == "closed", request
    assert stream.first_frame_time_s <= deadline_s, request
    assert stream.receive_times_s[-1] >= manifest.end_time_s - stream.pair.delay_bound_s, request
    assert all(gap.time_s <= deadline_s for gap in request.gaps), request
    assert stream.is_live[stream.receive_times_s > deadline_s].all(), request
