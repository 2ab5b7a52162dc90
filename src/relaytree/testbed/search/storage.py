"""A stored run: a scenario directory with the options of `relaytree run` that play it."""

from pathlib import Path

from relaytree.model.scenario_files import write_scenario
from relaytree.testbed.virtual_time.launcher import VirtualRun

OPTIONS_FILE_NAME = "options.txt"


def store_run(run: VirtualRun, directory: Path) -> None:
    """The first line of the options suits real processes. The second adds virtual time and its conditions."""
    load, conditions = run.settings.load, run.conditions
    options = f"--duration {run.settings.duration_s} --seed {load.seed} --video {load.kind}"
    options += " --steering" * load.is_steered + "\n--virtual-time" + " --slow-start" * conditions.has_slow_start
    options += f" --jitter-ms {conditions.jitter_ms:g}" * (conditions.jitter_ms > 0)
    options += f" --clock-offset-ms {conditions.clock_offset_ms:g}" * (conditions.clock_offset_ms > 0)
    options += f" --cpu-time-scale {conditions.cpu_time_scale:g}" * (conditions.cpu_time_scale != 1)
    write_scenario(run.scenario, directory, is_compressed=False)
    (directory / OPTIONS_FILE_NAME).write_text(options + "\n", encoding="utf-8")
