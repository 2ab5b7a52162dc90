"""Faults on a network that leases only the trunks that it needs."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Fault, Operation, Scenario
from relaytree.testbed.history.events import read_event_logs
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.load.timing import sleep_until
from tests.bill_model.test_leased_scenarios import lease_trunks
from tests.support.cluster import assert_passed, create_scenario
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import assert_live_after, list_late_times_s, read_streams, simulate_scenario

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


def simulate_trunk(directory, sizes_mbps, term_s=86400, channel_count=1, **events):
    """One edge watches every channel, each of 4 Mbit/s. Return the highest lease in Mbit/s."""
    trunk = replace(create_trunk(0, 1, capacity_mbps=10_000), lease_sizes_mbps=sizes_mbps, min_term_s=term_s)
    channels = [create_channel(index, 4000) for index in range(channel_count)]
    demand = np.array([(0, index, 1, 1) for index in range(channel_count)], DEMAND_DTYPE)
    simulate_scenario(Scenario(create_topology([1], [trunk], channels), demand, **events), directory, 30)
    return max(kbps for leases in read_leases(directory) for _, _, kbps in leases) / 1000


def simulate_stall(directory, sizes_mbps, stall_s, **arguments):
    """Stall the publisher of the first channel."""
    stall = Operation(5.1, "stall", "channel:channel-0", stall_s)
    return simulate_trunk(directory, sizes_mbps, operations=(stall,), **arguments)


@pytest.mark.parametrize("stall_s", [2.5, 4.0])
@pytest.mark.parametrize(("sizes_mbps", "max_lease_mbps"), [((100, 1000), 100), ((15, 1000), 15), ((), 17)])
def test_backlog_of_a_stall_passes_within_the_lease(tmp_path, sizes_mbps, max_lease_mbps, stall_s):
    assert simulate_stall(tmp_path, sizes_mbps, stall_s) <= max_lease_mbps
    (stream,) = read_streams(tmp_path)
    assert (stream.request.outcome, stream.request.gaps) == ("closed", [])
    assert bool(stream.request.late_records) or stream.delays_s.max() < stream.pair.delay_bound_s
    assert stream.delays_s[-1] < stream.pair.delay_bound_s


def test_stall_raises_no_nearly_full_lease_and_its_viewer_is_told(tmp_path):
    """The joins of the start do not raise it either, although their paths get headroom for a fifth channel."""
    assert simulate_stall(tmp_path, (17, 1000), 4.0, channel_count=4) == 17
    streams = sorted(read_streams(tmp_path), key=lambda stream: (stream.pair.channel, stream.request.number))
    assert streams[0].request.late_records[0].is_late
    assert (streams[-4].pair.channel, streams[-4].request.outcome) == (0, "closed")
    assert streams[-4].delays_s[-1] < streams[-4].pair.delay_bound_s
    for stream in streams[-3:]:
        assert_live_after(stream, 0)


OPEN_WITH_TERM = pytest.mark.xfail(reason="RC3", strict=True, raises=AssertionError)


@pytest.mark.parametrize(
    ("size_mbps", "stall_s", "term_s"),
    [
        (100, 12.0, 86400),
        (5, 4.0, 0),
        (7, 12.0, 0),
        pytest.param(5, 4.0, 86400, marks=OPEN_WITH_TERM),
        pytest.param(7, 12.0, 86400, marks=OPEN_WITH_TERM),
    ],
)
def test_stream_survives_a_backlog_behind_a_nearly_full_lease(tmp_path, size_mbps, stall_s, term_s):
    simulate_stall(tmp_path, (size_mbps, 1000), stall_s, term_s=term_s)
    assert [stream.request.outcome for stream in read_streams(tmp_path)] == ["closed"], read_leases(tmp_path)


@pytest.mark.parametrize(("size_mbps", "term_s"), [(100, 86400), (5, 0), pytest.param(5, 86400, marks=OPEN_WITH_TERM)])
def test_resume_is_served_behind_a_nearly_full_lease(tmp_path, size_mbps, term_s):
    simulate_trunk(tmp_path, (size_mbps, 1000), term_s, faults=(Fault(5.0, "kill", "node:node-1", 0.5),))
    requests = [stream.request for stream in read_streams(tmp_path)]
    assert [request.message for request in requests if request.reason == "capacity"] == []
    assert (requests[-1].outcome, requests[-1].after_sequence is not None, requests[-1].gaps) == ("closed", True, [])


@pytest.mark.parametrize("action", ["terminate", "drain", "kill", "pause"])
def test_outages_of_the_edges_raise_no_nearly_full_lease(tmp_path, action):
    trunk = replace(create_trunk(0, 1), lease_sizes_mbps=(1000,), min_term_s=86400, committed_mbps=25)
    topology = create_topology([3], [trunk], [create_channel(index, 2000) for index in range(6)])
    demand = np.array([(0, channel, edge, 1) for channel in range(6) for edge in (1, 2, 3)], DEMAND_DTYPE)
    field, event_type = ("faults", Fault) if action in ("kill", "pause") else ("operations", Operation)
    events = tuple(event_type(7.0 * edge, action, f"node:node-{edge}", 2.0) for edge in (1, 2, 3))
    report, _ = simulate_scenario(Scenario(topology, demand, **{field: events}), tmp_path, 28, load=LoadSettings())
    assert_passed(report)
    assert {kbps for leases in read_leases(tmp_path) for _, _, kbps in leases} == {25_000}


@pytest.mark.parametrize(
    "start_s", [67, pytest.param(10, marks=pytest.mark.xfail(reason="XF4", strict=True, raises=AssertionError))]
)
def test_publisher_that_writes_every_three_seconds_is_on_time_behind_a_lease(tmp_path, start_s):
    trunk = replace(create_trunk(0, 1, delay_ms=8), lease_sizes_mbps=(10, 100, 1000), min_term_s=86400)
    topology, demand = create_topology([1], [trunk], [create_channel(0, 3000)]), np.array([(0, 0, 1, 1)], DEMAND_DTYPE)
    stalls = tuple(Operation(float(time_s), "stall", "channel:channel-0", 2.99) for time_s in range(1, start_s + 6, 3))
    simulate_scenario(Scenario(topology, demand, operations=stalls), tmp_path, start_s + 7)
    (stream,) = read_streams(tmp_path)
    assert [time_s for time_s in list_late_times_s([stream]) if time_s > start_s] == []
