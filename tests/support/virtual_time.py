"""Fault tests on virtual time."""

import msgspec

from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.history.manifest import LoadSettings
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


def play_stored_run(scenario_directory, output_directory) -> Report:
    options = (scenario_directory / OPTIONS_FILE_NAME).read_text().split()
    result = run_command("run", scenario_directory, *options, "--output-directory", output_directory)
    print(result.stdout, result.stderr)
    return msgspec.json.decode((output_directory / REPORT_FILE_NAME).read_bytes(), type=Report)
