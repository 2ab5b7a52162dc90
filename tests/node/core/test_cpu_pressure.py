"""Which waits for a CPU stop joins, and how joins resume."""

import random

import pytest

from relaytree.node.core.links.cpu_pressure import SAMPLE_INTERVAL_S, CpuPressure, CpuTimes

SLICE_COUNT = 20


class Host:
    def __init__(self):
        self.pressure, self.now_s, self._times = CpuPressure("edge", random.Random(1)), 0.0, CpuTimes(0.0, 0.0, 0)

    def add_samples(self, count, wait_s, delay_share=0.2, utilization=0.05):
        for _ in range(count):
            changes = utilization * SAMPLE_INTERVAL_S, wait_s * SLICE_COUNT, SLICE_COUNT
            self._times = CpuTimes(*map(sum, zip(self._times, changes, strict=True)))
            self.now_s += SAMPLE_INTERVAL_S
            self.pressure.record_sample(self._times, lambda: delay_share, 10, self.now_s)

    def count_admitted_joins(self):
        return sum(self.pressure.admit_join(self.now_s) is None for _ in range(100))


@pytest.mark.parametrize(
    ("sample_count", "wait_s", "delay_share", "utilization", "expected_count"),
    [
        (9, 0.001, 0.9, 0.8, 100),  # A long path, on a host with time.
        (9, 0.006, 0.3, 0.1, 100),  # Other programs keep the host busy, and frames have slack.
        (1, 0.020, 2.0, 0.1, 100),
        (4, 0.010, 0.7, 0.1, 0),
        (9, 0.012, 0.3, 0.1, 0),
        (2, 0.040, 0.0, 0.1, 0),
        (2, 0.000, 0.2, 0.95, 0),
    ],
)
def test_only_a_lasting_and_harmful_shortage_stops_joins(
    sample_count, wait_s, delay_share, utilization, expected_count
):
    host = Host()
    host.add_samples(sample_count, wait_s, delay_share, utilization)
    assert host.count_admitted_joins() == expected_count


def test_saturation_without_a_refusal_leaves_no_limit():
    host = Host()
    host.add_samples(6, 0.1)
    host.add_samples(1, 0.0)
    assert host.count_admitted_joins() == 100


@pytest.mark.parametrize(("wait_s", "min_count", "max_count"), [(0.004, 0, 2), (0.001, 100, 1000)])
def test_joins_resume_slowly_until_the_host_is_no_longer_contended(wait_s, min_count, max_count):
    host, counts = Host(), []
    host.add_samples(2, 0.1)
    assert host.count_admitted_joins() == 0
    for _ in range(14):
        host.add_samples(1, wait_s)
        counts.append(host.count_admitted_joins())
    assert sum(counts[:2]) <= 2
    assert min_count <= sum(counts) <= max_count
