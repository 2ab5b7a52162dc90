"""Which waits for a CPU stop joins, and how joins resume."""

import itertools
import math
import random

import pytest

from relaytree.node.core.check_schedule import CheckSchedule
from relaytree.node.core.links.cpu_pressure import SAMPLE_INTERVAL_S, CpuPressure, CpuTimes
from relaytree.node.core.links.join_limiter import REFUSAL_RETENTION_S, JoinLimiter
from relaytree.node.io.tick import MIN_TICK_S, compute_min_ticks
from relaytree.node.timing import CHECK_INTERVAL_S, SUSPICION_TIMEOUT_S
from tests.support.forwarding.convergence import start_cluster
from tests.support.planning import create_topology, create_trunk

SLICE_COUNT, CHANNEL_COUNT = 20, 10


class Host:
    def __init__(self):
        self.pressure, self.now_s, self._times = CpuPressure("edge"), 0.0, CpuTimes(0.0, 0.0, 0)
        self.joins, self._channels = JoinLimiter(self.pressure, random.Random(1)), itertools.count()
        self.channel_count = CHANNEL_COUNT
        self.add_samples(1, 0.0)

    def add_samples(self, count, wait_s, delay_share=0.2, utilization=0.05, idle_share=0.0, runnable_count=1.0):
        for _ in range(count):
            changes = utilization * SAMPLE_INTERVAL_S, wait_s * SLICE_COUNT, SLICE_COUNT, idle_share * SAMPLE_INTERVAL_S
            self._times = CpuTimes(*map(sum, zip(self._times, changes, strict=False)), runnable_count)
            self.now_s += SAMPLE_INTERVAL_S
            self.pressure.record_sample(self._times, lambda: delay_share, self.now_s)
            self.joins.update_tokens(self.channel_count, self.now_s)

    def admit_join(self, channel, viewer_count=1):
        return self.joins.admit_join(channel, viewer_count, self.now_s) is None

    def count_admitted_joins(self):
        return sum(self.admit_join(next(self._channels)) for _ in range(100))


@pytest.mark.parametrize(
    ("sample_count", "wait_s", "delay_share", "utilization", "idle_share", "expected_count"),
    [
        (9, 0.001, 0.9, 0.8, 0.0, 100),  # A long path, on a host with time.
        (9, 0.006, 0.3, 0.1, 0.0, 100),  # Other programs keep the host busy, and frames have slack.
        (1, 0.020, 2.0, 0.1, 0.0, 100),
        (9, 0.030, 0.7, 0.1, 0.1, 100),  # Bursts on a host with idle time.
        (9, 0.030, 1.2, 0.1, 0.5, 0),  # A quota.
        (4, 0.010, 0.7, 0.1, 0.0, 0),
        (9, 0.012, 0.3, 0.1, 0.0, 0),
        (2, 0.040, 0.0, 0.1, 0.0, 0),
        (2, 0.000, 0.2, 0.95, 0.9, 0),
    ],
)
def test_only_a_lasting_and_harmful_shortage_stops_joins(
    sample_count, wait_s, delay_share, utilization, idle_share, expected_count
):
    host = Host()
    host.add_samples(sample_count, wait_s, delay_share, utilization, idle_share)
    assert host.count_admitted_joins() == expected_count


@pytest.mark.parametrize(("idle_share", "expected_count"), [(0.01, 0), (0.06, 100)])
def test_node_with_short_waits_notices_the_run_queue_of_its_host(idle_share, expected_count):
    host = Host()
    host.add_samples(4, 0.002, idle_share=idle_share, runnable_count=14.0)
    assert host.count_admitted_joins() == expected_count


def test_run_queue_of_other_cpus_is_no_shortage():
    host = Host()
    host.add_samples(10, 0.0002, runnable_count=14.0)
    assert (host.count_admitted_joins(), host.pressure.host_delay_s) == (100, 0)


@pytest.mark.parametrize(
    ("idle_share", "runnable_count", "is_crowded"), [(0.1, 4.0, True), (0.25, 4.0, False), (0.1, 1.5, False)]
)
def test_long_run_queue_and_little_idle_time_lengthen_ticks_and_checks(idle_share, runnable_count, is_crowded):
    host, checks = Host(), CheckSchedule()
    host.add_samples(12, 0.002, idle_share=idle_share, runnable_count=runnable_count)
    checks.set_crowding_delay(host.pressure.crowding_delay_s)
    checks.set_deadline(0.0, 0.0)
    assert (checks.deadline_s > CHECK_INTERVAL_S) == is_crowded
    assert (min(compute_min_ticks(host.pressure.crowding_delay_s)) > MIN_TICK_S) == is_crowded
    assert (host.pressure.host_delay_s > 0) == is_crowded


@pytest.mark.parametrize(
    ("runnable_count", "delay_share", "expected_count"), [(8.0, 0.3, 100), (8.0, 0.6, 0), (4.0, 0.9, 100)]
)
def test_long_run_queue_stops_joins_once_frames_have_little_slack(runnable_count, delay_share, expected_count):
    host = Host()
    host.add_samples(12, 0.002, delay_share, idle_share=0.1, runnable_count=runnable_count)
    assert host.count_admitted_joins() == expected_count


@pytest.mark.parametrize("wait_s", [0.0, 0.0002, 0.002])
def test_process_with_few_competitors_has_no_host_delay(wait_s):
    host = Host()
    host.add_samples(20, wait_s)
    assert host.pressure.host_delay_s == 0


def test_host_delay_follows_a_saturation_and_its_end():
    host = Host()
    host.add_samples(10, 0.0)
    host.add_samples(4, 0.008)
    assert host.pressure.host_delay_s > SUSPICION_TIMEOUT_S
    host.add_samples(10, 0.0)
    assert host.pressure.host_delay_s == 0


def test_one_wait_of_an_idle_process_causes_no_host_delay():
    pressure = CpuPressure("edge")
    for index, wait_s in enumerate([0.0] * 10 + [0.005]):
        pressure.record_sample(CpuTimes(0.0001 * index, wait_s, index), lambda: 0.0, index * SAMPLE_INTERVAL_S)
    assert pressure.host_delay_s == 0


def test_saturation_without_a_refusal_leaves_no_limit():
    host = Host()
    host.add_samples(6, 0.1)
    host.add_samples(1, 0.0)
    assert host.count_admitted_joins() == 100


@pytest.mark.parametrize(
    ("wait_s", "idle_share", "min_count", "max_count"),
    [
        (0.004, 0.0, 0, 2),
        (0.002, 0.07, 0, 0),
        (0.004, 0.19, 6, 100),  # Lasting room raises the rate, also far below half of the host's time.
        (0.001, 0.6, 100, 1400),
        (0.0001, 0.0, 100, 1400),
    ],
)
def test_joins_resume_in_proportion_to_the_idle_time(wait_s, idle_share, min_count, max_count):
    host, counts = Host(), []
    host.add_samples(2, 0.1)
    assert host.count_admitted_joins() == 0
    for _ in range(18):
        host.add_samples(1, wait_s, idle_share=idle_share)
        counts.append(host.count_admitted_joins())
    assert sum(counts[:2]) <= 2
    assert min_count <= sum(counts) <= max_count


def test_most_watched_channel_gets_the_first_token():
    host, admitted_channels = Host(), []
    host.add_samples(2, 0.1)
    while len(admitted_channels) < 3 and host.now_s < 60:
        channels = [channel for channel in range(1, 9) if channel not in admitted_channels]
        admitted_channels += [channel for channel in channels if host.admit_join(channel, viewer_count=channel)]
        host.add_samples(1, 0.004, idle_share=0.19)
    assert admitted_channels == [8, 7, 6]


def test_retry_is_refused_only_while_its_refusal_is_recent():
    host = Host()
    host.add_samples(2, 0.1)
    assert host.joins.refuse_retry(5, host.now_s) is None
    assert not host.admit_join(5)
    assert "CPU of the host of edge" in host.joins.refuse_retry(5, host.now_s).message
    host.add_samples(round(REFUSAL_RETENTION_S / SAMPLE_INTERVAL_S) + 2, 0.004)
    assert host.joins.refuse_retry(5, host.now_s) is None
    assert host.count_admitted_joins() == 100


def test_one_slow_poll_of_an_idle_edge_is_no_full_core():
    cluster = start_cluster(create_topology([1], [create_trunk(0, 1)]))
    network = cluster.network
    network.run_for(5)
    core = network.processes[1].core
    deadline_s = core._shedder.check_load(0.2, network.now_s)
    core.state.checks.set_deadline(deadline_s, network.now_s)
    network.processes[1].schedule_processing()
    for _ in range(3):
        core.record_cpu_times(CpuTimes(0.0, 0.0, 0), network.now_s)
        network.run_for(0.3)
    assert core.get_present_overload() is None


def simulate_full_core(host, requested_count, channel_cost, sample_count):
    """Return the channels and the shed ones of each sample, at an edge whose refused channels keep retrying."""
    channel_count, samples = host.channel_count, []
    for _ in range(sample_count):
        channel_count += sum(host.admit_join(channel) for channel in range(channel_count, requested_count))
        was_late, load = host.pressure.is_forwarding_late(host.now_s), channel_count * channel_cost
        host.add_samples(1, 0.0, delay_share=2.0 if load > 0.9 else 0.2, utilization=min(load, 1.0), idle_share=0.5)
        shed_count = math.ceil(0.05 * channel_count) * (was_late and host.pressure.is_forwarding_late(host.now_s))
        channel_count -= shed_count
        host.channel_count = channel_count
        samples.append((channel_count, shed_count))
    return samples


@pytest.mark.xfail(reason="FE1", strict=True, raises=AssertionError)
def test_edge_that_has_shed_channels_for_its_core_admits_only_those_that_fit():
    channel_counts, shed_counts = zip(*simulate_full_core(Host(), 128, 0.01, 80)[20:], strict=True)
    assert sum(shed_counts) == 0
    assert min(channel_counts) >= 80


@pytest.mark.xfail(reason="FE1", strict=True, raises=AssertionError)
def test_first_burst_beyond_the_core_sheds_no_channel():
    host = Host()
    simulate_full_core(host, 70, 0.01, 10)
    assert not any(shed_count for _, shed_count in simulate_full_core(host, 128, 0.01, 10))
