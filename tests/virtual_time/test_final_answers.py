"""A process answers 401 or 404 only by an epoch that a leader has confirmed since the request."""

import asyncio
import signal
from functools import partial

import aiohttp
import pytest

from relaytree.runtime.config import hash_token
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.cluster import create_scenario
from tests.support.virtual_time import simulate_scenario

PLANNERS = ["planner-1", "planner-2", "planner-3"]


def list_nodes(cluster, role):
    return [node.name for node in cluster.topology.nodes if node.role == role]


async def rotate_token(cluster, kind, token, planners=PLANNERS):
    statuses, rotation = [], {"value": hash_token(token), "overlap_s": 3600}
    for name in planners:
        url = f"{cluster.urls[name]}/v1/credentials/{kind}"
        async with cluster.session.put(url, json=rotation, allow_redirects=False) as response:
            if response.ok:
                return
            statuses.append(response.status)
    raise AssertionError(f"no planner saved the rotation: {statuses}")


async def fetch_status_code(cluster, token, channel=None, delay_s=0.0):
    await asyncio.sleep(delay_s)
    url, channel = cluster.urls[list_nodes(cluster, "edge")[0]], channel or cluster.topology.channels[0].name
    async with aiohttp.request("GET", f"{url}/v1/channels/{channel}/frames?token={token}") as response:
        return response.status


async def request_around_isolation(is_origin_isolated, run):
    cluster = run.cluster
    names = [list_nodes(cluster, "edge")[0], *list_nodes(cluster, "origin") * is_origin_isolated]
    await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset(names),)))
    await rotate_token(cluster, "view", "new")
    isolated_codes = await asyncio.gather(*(fetch_status_code(cluster, "new", None, index / 10) for index in range(20)))
    await asyncio.sleep(3)
    await cluster.set_network_faults(NetworkFaults())
    healed_codes = await asyncio.gather(*(fetch_status_code(cluster, "new", None, index / 10) for index in range(50)))
    return set(isolated_codes), healed_codes, await fetch_status_code(cluster, "unknown")


@pytest.mark.parametrize("is_origin_isolated", [False, True])
def test_edge_that_missed_a_rotation_never_rejects_the_new_token(tmp_path, is_origin_isolated):
    """DC6 and DD3."""
    script = partial(request_around_isolation, is_origin_isolated)
    _, (isolated_codes, healed_codes, unknown_code) = simulate_scenario(
        create_scenario(edge_count=6), tmp_path, 13, script
    )
    assert isolated_codes == {503}
    assert set(healed_codes) <= {200, 503} and healed_codes[-1] == 200
    assert unknown_code == 401


async def request_after_each_rotation(run):
    status_codes = []
    for index in range(5):
        await rotate_token(run.cluster, "view", f"token-{index}")
        status_codes.append(await fetch_status_code(run.cluster, f"token-{index}"))
    return status_codes


def test_new_token_is_served_as_soon_as_its_rotation_is_saved(tmp_path):
    _, status_codes = simulate_scenario(create_scenario(edge_count=6), tmp_path, 3, request_after_each_rotation)
    assert status_codes == [200] * 5


async def request_around_planner_outage(run):
    cluster, results = run.cluster, []
    requests = [("",), ("unknown",), (cluster.tokens["view"], "unknown")]
    for signal_number, delay_s in ((signal.SIGSTOP, 0), (signal.SIGCONT, 4)):
        for name in PLANNERS[:2]:
            cluster.signal_process(name, signal_number)
        await asyncio.sleep(delay_s)
        results.append(await asyncio.gather(*(fetch_status_code(cluster, *request) for request in requests)))
    return results


def test_unknown_token_or_channel_gets_503_only_while_no_majority_answers(tmp_path):
    _, results = simulate_scenario(create_scenario(edge_count=6), tmp_path, 6, request_around_planner_outage)
    assert results == [[401, 503, 503], [401, 401, 404]]


async def fetch_admin_status_code(cluster, name, token, delay_s=0.0):
    await asyncio.sleep(delay_s)
    async with aiohttp.request("GET", f"{cluster.urls[name]}/v1/status?token={token}") as response:
        return response.status


async def request_around_controller_isolation(role, run):
    async def poll_with_new_token(count):
        requests = (fetch_admin_status_code(cluster, name, "new", index / 10) for index in range(count))
        return await asyncio.gather(*requests)

    cluster = run.cluster
    name = {(await cluster.fetch_status(name))["role"]: name for name in (*PLANNERS, "frontend-1")}[role]
    await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset({name}),)))
    await asyncio.sleep(3 if role == "leader" else 0)
    await rotate_token(cluster, "admin", "new", [planner for planner in PLANNERS if planner != name])
    isolated_codes = await poll_with_new_token(20)
    known_code = await fetch_admin_status_code(cluster, name, cluster.tokens["admin"])
    await cluster.set_network_faults(NetworkFaults())
    return set(isolated_codes), known_code, await poll_with_new_token(60)


@pytest.mark.parametrize("role", ["leader", "follower", "frontend"])
def test_controller_that_missed_a_rotation_never_rejects_the_new_token(tmp_path, role):
    script = partial(request_around_controller_isolation, role)
    _, (isolated_codes, known_code, healed_codes) = simulate_scenario(
        create_scenario(edge_count=6), tmp_path, 15, script
    )
    assert (isolated_codes, known_code) == ({503}, 200)
    assert set(healed_codes) <= {200, 503} and healed_codes[-1] == 200


async def request_at_each_controller(run):
    results = []
    for name in (*PLANNERS, "frontend-1"):
        await rotate_token(run.cluster, "admin", f"token-{name}")
        async with asyncio.timeout(0.3):
            requests = (fetch_admin_status_code(run.cluster, name, token) for token in (f"token-{name}", "unknown"))
            results.append(await asyncio.gather(*requests))
    return results


def test_controllers_of_a_working_cluster_accept_a_new_token_and_reject_an_unknown_one_promptly(tmp_path):
    _, results = simulate_scenario(create_scenario(edge_count=6), tmp_path, 4, request_at_each_controller)
    assert results == [[200, 401]] * 4
