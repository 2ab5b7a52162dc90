"""Run random faults for a long time, and fail if the memory, descriptors or disk use of a role keep growing.

    python benchmarks/soak.py OUTPUT_DIRECTORY [--duration 1800] [--seed 1]

The scenario is curlew-24 with sessions of one minute, so that viewers join and leave throughout. Two of its sites
are never killed by name, because a restart would hide a leak.
Each value is the median of one sixth of the run, so that the processes that a fault has just killed do not count.
Disk use is the maximum instead, because it falls at each compaction and each wiped disk.
"""

import argparse
import asyncio
import dataclasses
from pathlib import Path

import numpy as np

from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, generate_scenario
from relaytree.testbed.cluster.resources import read_resource_samples
from relaytree.testbed.faults.random_schedule import generate_faults
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.progress import Progress
from relaytree.testbed.report import create_report
from relaytree.testbed.report_summary import print_summary
from relaytree.testbed.run import RunSettings, record_run
from relaytree.testbed.video.settings import VideoKind

FAULT_INTERVAL_S = 8.0
KEPT_SITES = ("houston", "atlanta")
PERIOD_COUNT = 6
# From the second period, because caches and replay buffers fill in the first, to the last one.
MAX_GROWTH_FACTOR = 1.15
QUANTITIES = {
    "resident_bytes": ("memory, MiB", 1 << 20),
    "max_resident_bytes": ("largest process, MiB", 1 << 20),
    "descriptor_count": ("descriptors", 1),
    "disk_bytes": ("disk, MiB", 1 << 20),
}


def print_resource_use(directory: Path) -> bool:
    """Return whether any quantity keeps growing."""
    samples = read_resource_samples(directory)
    print(f"{(samples[-1].time_s - samples[0].time_s) / 60:.1f} minutes in {PERIOD_COUNT} periods")
    is_growing = False
    for role in samples[0].roles:
        for field, (label, unit) in QUANTITIES.items():
            values = np.array([getattr(sample.roles[role], field) for sample in samples]) / unit
            summarize = np.max if field == "disk_bytes" else np.median
            levels = [summarize(period) for period in np.array_split(values, PERIOD_COUNT)]
            if levels[1]:
                growth_factor = levels[-1] / levels[1]
                is_growing |= growth_factor > MAX_GROWTH_FACTOR
                print(f"{role:9}{label:21}{''.join(f'{level:9.1f}' for level in levels)}   x{growth_factor:.2f}")
    return is_growing


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--duration", type=int, default=1800, help="seconds")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    parameters = dataclasses.replace(
        SCENARIO_PARAMETERS["curlew-24"], duration_s=arguments.duration, mean_session_duration_s=60
    )
    scenario = generate_scenario(parameters, arguments.seed)
    faults = generate_faults(scenario.topology, arguments.duration, arguments.seed, FAULT_INTERVAL_S)
    kept_names = tuple(f"{kind}:{site}" for kind in ("site", "node") for site in KEPT_SITES)
    faults = [each for each in faults if not (each.action.startswith("kill") and each.target.startswith(kept_names))]
    settings = RunSettings(arguments.duration, LoadSettings(kind=VideoKind.VBR, seed=arguments.seed))
    with Progress() as progress:
        scenario = dataclasses.replace(scenario, faults=tuple(faults))
        asyncio.run(record_run(scenario, arguments.output_directory, settings, progress))
    report = create_report(arguments.output_directory)
    print_summary(report)
    is_growing = print_resource_use(arguments.output_directory)
    raise SystemExit(int(is_growing or report.verdict != "passed"))


if __name__ == "__main__":
    main()
