"""Each simulated condition has its effect on the product."""

import time

import numpy as np
import pytest

from relaytree.client import Client
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.virtual_time.congestion import INITIAL_WINDOW_BYTES, CongestionWindow
from relaytree.testbed.virtual_time.scheduler import UNIX_TIME_OFFSET_S
from tests.support.cluster import assert_passed, run_command
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import simulate_scenario

DELAY_MS = 40


@pytest.fixture
def scenario():
    topology = create_topology([1], [create_trunk(0, 1, delay_ms=DELAY_MS)], [create_channel(bitrate_kbps=4000)])
    return Scenario(topology, np.array([(0, 0, 1, 1)], DEMAND_DTYPE))


async def measure_apparent_delay_s(run):
    """Return a frame's delay by its origin's wall clock, and the error of that clock."""
    origin, edge = (node.name for node in run.cluster.topology.nodes)
    async with (
        Client(run.cluster.tokens["view"]) as client,
        client.subscribe(run.cluster.urls[edge], run.cluster.topology.channels[0].name) as subscription,
    ):
        record = (await subscription.read_records())[-1]
        return time.time() - record.origin_time_us / 1e6, run.cluster.machines[
            origin
        ].wall_offset_s - UNIX_TIME_OFFSET_S


@pytest.mark.parametrize(
    ("conditions", "min_increase_ms"),
    [({"jitter_ms": 50}, 20), ({"cpu_time_scale": 50}, 5)],
    ids=["jitter", "CPU time"],
)
def test_condition_delays_frames(scenario, tmp_path, conditions, min_increase_ms):
    baseline = simulate_scenario(scenario, tmp_path, 3).report
    assert_passed(baseline)
    assert DELAY_MS < baseline.worst_p99_delay_ms < 2 * DELAY_MS
    report = simulate_scenario(scenario, tmp_path, 3, **conditions).report
    assert report.worst_p99_delay_ms > baseline.worst_p99_delay_ms + min_increase_ms


def test_slow_start_delays_frames_on_a_link_that_is_too_short_for_a_warm_up(tmp_path):
    delay_ms = 10
    topology = create_topology([1], [create_trunk(0, 1, delay_ms=delay_ms)], [create_channel(bitrate_kbps=4000)])
    scenario = Scenario(topology, np.array([(0, 0, 1, 1)], DEMAND_DTYPE))
    baseline = simulate_scenario(scenario, tmp_path, 3).report
    assert_passed(baseline)
    report = simulate_scenario(scenario, tmp_path, 3, has_slow_start=True).report
    assert report.worst_p99_delay_ms > baseline.worst_p99_delay_ms + delay_ms


def test_frames_carry_the_wrong_time_of_their_origin(scenario, tmp_path):
    report, (delay_s, error_s) = simulate_scenario(
        scenario, tmp_path, 2, measure_apparent_delay_s, clock_offset_ms=9000
    )
    assert_passed(report)
    assert abs(error_s) > 0.2
    assert delay_s + error_s == pytest.approx(DELAY_MS / 1000, abs=0.05)


def test_congestion_window_doubles_in_each_round_trip_and_restarts_after_an_idle_period():
    window, sizes = CongestionWindow(round_trip_s=0.125), []
    for time_s in (0, 0.125, 0.25, 0.375, 5):
        sizes.append(size := window.count_free_bytes(time_s))
        window.record_send(size, time_s)
        window.add_acknowledgement(size, time_s + 0.125)
        assert window.count_free_bytes(time_s + 0.1) == 0
    assert sizes == [factor * INITIAL_WINDOW_BYTES for factor in (1, 2, 4, 8, 1)]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--jitter-ms", 5], "require --virtual-time"),
        (["--virtual-time", "--jitter-ms", "nan"], "jitter_ms is nan"),
        (["--virtual-time", "--cpu-time-scale", 0], "cpu_time_scale is 0"),
        (["--virtual-time", "--data-tls"], "--data-tls requires real processes"),
    ],
)
def test_invalid_conditions_are_rejected(tmp_path, options, message):
    result = run_command("run", "curlew-24", "--output-directory", tmp_path, *options)
    assert result.returncode == 2 and message in result.stderr
