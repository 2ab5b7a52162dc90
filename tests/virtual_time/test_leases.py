"""Faults on a network that leases only the trunks that it needs."""

import math
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Operation, Scenario
from relaytree.testbed.history.events import read_event_logs
from relaytree.testbed.load.timing import sleep_until
from tests.bill_model.test_leased_scenarios import lease_trunks
from tests.support.cluster import assert_passed, create_scenario
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import read_streams, simulate_scenario

SIZE_MBPS = 200.0


def read_leases(directory):
    """Return the successive tables of leases."""
    events = read_event_logs(directory)["planner-1"]
    return [event.leases for event in events if event.leases is not None]


async def cut_leased_origin_trunk(directory, run):
    await sleep_until(run.start_time_s + 1)
    source, target, _ = next(lease for lease in read_leases(directory)[-1] if lease[0].startswith("origin"))
    await run.injector.apply_fault("cut", f"trunk:{source}/{target}")


async def kill_relay_and_leader(_directory, run):
    await sleep_until(run.start_time_s + 1)
    await run.injector.apply_fault("kill", "planner:leader")
    await run.injector.apply_fault("kill", "relay:busiest")


@pytest.mark.parametrize("script", [cut_leased_origin_trunk, kill_relay_and_leader])
def test_promises_hold_and_the_report_charges_the_leases(tmp_path, script):
    scenario = lease_trunks(create_scenario(), lease_sizes_mbps=(SIZE_MBPS,))
    report, _ = simulate_scenario(scenario, tmp_path, 6, partial(script, tmp_path))
    assert_passed(report)
    topology = scenario.topology
    prices = {topology.format_trunk(trunk.sites): trunk.price_per_mbps for trunk in topology.trunks}
    costs = [
        sum(prices[f"{source}/{target}"] * kbps / 1000 for source, target, kbps in leases)
        for leases in read_leases(tmp_path)
    ]
    assert min(costs) - 1e-6 <= report.bill.origin + report.bill.trunk <= max(costs) + 1e-6


def simulate_stall(directory, sizes_mbps, stall_s):
    """Stall the publisher of the only channel. Return the highest lease in Mbit/s."""
    trunk = replace(create_trunk(0, 1, capacity_mbps=10_000), lease_sizes_mbps=sizes_mbps, min_term_s=86400)
    demand, stall = np.array([(0, 0, 1, 1)], DEMAND_DTYPE), Operation(5.1, "stall", "channel:channel-0", stall_s)
    scenario = Scenario(create_topology([1], [trunk], [create_channel(0, 4000)]), demand, operations=(stall,))
    simulate_scenario(scenario, directory, 30)
    return max(kbps for leases in read_leases(directory) for _, _, kbps in leases) / 1000


@pytest.mark.parametrize("stall_s", [2.5, 4.0])
@pytest.mark.parametrize(("sizes_mbps", "max_lease_mbps"), [((100, 1000), 100), ((15, 1000), 15), ((), math.inf)])
def test_backlog_of_a_stall_passes_within_the_lease(tmp_path, sizes_mbps, max_lease_mbps, stall_s):
    """The next test bounds the lease without sizes."""
    assert simulate_stall(tmp_path, sizes_mbps, stall_s) <= max_lease_mbps
    (stream,) = read_streams(tmp_path)
    assert (stream.request.outcome, stream.request.gaps) == ("closed", [])
    assert bool(stream.request.late_records) or stream.delays_s.max() < stream.pair.delay_bound_s
    assert stream.delays_s[-1] < stream.pair.delay_bound_s


@pytest.mark.xfail(reason="OF1", strict=True, raises=AssertionError)
def test_stall_does_not_raise_a_lease_without_sizes(tmp_path):
    """Whether one backlog leaves a floor depends on the phase of the link's measurement."""
    for stall_s in (4.0, 2.5):
        assert simulate_stall(tmp_path / str(stall_s), (), stall_s) <= 17


@pytest.mark.parametrize(
    ("size_mbps", "stalls_s"),
    [
        (5, [4.0]),
        (100, [12.0]),
        pytest.param(7, [12.0, 9.0, 8.0], marks=pytest.mark.xfail(reason="RC3", strict=True, raises=AssertionError)),
    ],
)
def test_stream_survives_a_backlog_behind_a_nearly_full_lease(tmp_path, size_mbps, stalls_s):
    """A floor raises the lease in some runs, so the open defect has several."""
    for stall_s in stalls_s:
        simulate_stall(directory := tmp_path / str(stall_s), (size_mbps, 1000), stall_s)
        assert [stream.request.outcome for stream in read_streams(directory)] == ["closed"], read_leases(directory)
