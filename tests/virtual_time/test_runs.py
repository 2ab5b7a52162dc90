"""Runs on virtual time."""

from functools import partial

import pytest

from relaytree.testbed.load.timing import sleep_until
from tests.support.cluster import assert_passed, create_scenario
from tests.support.virtual_time import simulate_scenario


async def kill_busiest_relay(time_s, run):
    await sleep_until(run.start_time_s + time_s)
    fault = await run.injector.apply_fault("kill", "relay:busiest")
    await sleep_until(run.start_time_s + time_s + 2)
    return fault.names, (await run.cluster.fetch_status("planner-1"))["lost_nodes"]


async def fail_assertion(run):
    raise AssertionError("from the script")


def test_script_injects_a_fault_and_returns_its_observations(tmp_path):
    script = partial(kill_busiest_relay, 0.5)
    report, (killed_names, lost_names) = simulate_scenario(create_scenario(edge_count=6), tmp_path, 3, script)
    assert_passed(report)
    assert lost_names == killed_names != []


def test_exception_of_a_script_reaches_the_test(tmp_path):
    with pytest.raises(AssertionError, match="from the script"):
        simulate_scenario(create_scenario(edge_count=6), tmp_path, 1, fail_assertion)
