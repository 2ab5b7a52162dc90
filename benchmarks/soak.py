"""Print the memory, descriptors and disk use of each role over a run, and fail if any of them keeps growing.

    relaytree run SCENARIO --duration 1800 --random-faults 1 --output-directory DIRECTORY
    python benchmarks/soak.py DIRECTORY

Each value is the median of one sixth of the run, so that the processes that a fault has just killed do not count.
"""

import argparse
from pathlib import Path

import numpy as np

from relaytree.testbed.cluster.resources import read_resource_samples

PERIOD_COUNT = 6
# From the second period, because caches and replay buffers fill in the first, to the last one.
MAX_GROWTH_FACTOR = 1.15
QUANTITIES = {
    "resident_bytes": ("memory, MiB", 1 << 20),
    "max_resident_bytes": ("largest process, MiB", 1 << 20),
    "descriptor_count": ("descriptors", 1),
    "disk_bytes": ("disk, MiB", 1 << 20),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path, help="the output directory of `relaytree run`")
    samples = read_resource_samples(parser.parse_args().directory)
    print(f"{(samples[-1].time_s - samples[0].time_s) / 60:.1f} minutes in {PERIOD_COUNT} periods")
    is_growing = False
    for role in samples[0].roles:
        for field, (label, unit) in QUANTITIES.items():
            values = np.array([getattr(sample.roles[role], field) for sample in samples]) / unit
            medians = [np.median(period) for period in np.array_split(values, PERIOD_COUNT)]
            if medians[1]:
                growth_factor = medians[-1] / medians[1]
                is_growing |= growth_factor > MAX_GROWTH_FACTOR
                print(f"{role:9}{label:21}{''.join(f'{median:9.1f}' for median in medians)}   x{growth_factor:.2f}")
    raise SystemExit(int(is_growing))


if __name__ == "__main__":
    main()
