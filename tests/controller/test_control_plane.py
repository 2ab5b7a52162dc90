"""Real planners with their workers, real frontends and the nodes' real control client, without a data plane."""

import asyncio
import math
import time
from contextlib import suppress

import psutil
import pytest

from relaytree.controller.admin import health
from relaytree.controller.planner import planning_loop
from relaytree.controller.planner.worker import WorkerState
from relaytree.controller.planner.worker_process import WorkerProcess
from relaytree.model.node_plan import NO_NODE
from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.node.ingest.publication import MAX_RECORDS_PER_S
from relaytree.planning.epoch_schedule import PACINGS, Cause
from tests.controller.test_worker import use_cpu
from tests.support.control_plane import START_TIMEOUT_S, ControlPlane, create_control_plane
from tests.support.plans import create_topology
from tests.support.waiting import wait_until

ORIGIN, RELAY, EDGE = 0, 1, 4


@pytest.fixture
async def control_plane(tmp_path):
    async with create_control_plane(tmp_path, create_topology(channel_count=60)) as control_plane:
        for planner, frontend in zip(control_plane.planners, control_plane.frontends, strict=True):
            control_plane.start_planner(planner, is_first_start=True)
            control_plane.start_frontend(frontend)
        for index in range(len(control_plane.topology.nodes)):
            control_plane.start_node(index)
        await control_plane.wait_for_adoption(1, START_TIMEOUT_S)
        yield control_plane


def has_pair_count(pair_count: int):
    return lambda status: (status["statistics"] or {}).get("pair_count") == pair_count


def request_channel(control_plane: ControlPlane, edge: int, channel: int) -> None:
    node = control_plane.nodes[edge]
    node.set_viewer_count(channel, 10)
    node.blocked_channels = [channel]
    node.request_report()


async def restart_node(control_plane: ControlPlane, index: int):
    await control_plane.stop_process(control_plane.topology.nodes[index].name)
    return control_plane.start_node(index)


async def test_demand_and_verdicts_survive_the_loss_of_the_leader_and_a_frontend(control_plane):
    request_channel(control_plane, EDGE, channel=2)
    leader, status = await control_plane.wait_for_leader(has_pair_count(1))
    await control_plane.wait_for_adoption(status["saved_epoch"])
    control_plane.nodes[EDGE].blocked_channels = []
    plan = control_plane.nodes[EDGE].plan
    assert plan.get_parents(2)[0] != NO_NODE
    assert (await control_plane.fetch_json(leader, f"/v1/epochs/{plan.epoch}"))["epoch_hash"] == plan.epoch_hash
    assert (await control_plane.fetch_json(leader, "/v1/epochs/99999"))["reason"] == "unknown_epoch"

    relay_name = control_plane.topology.nodes[RELAY].name
    await asyncio.gather(*map(control_plane.stop_process, (leader.name, "frontend-1", relay_name)))
    request_channel(control_plane, EDGE + 1, channel=3)
    control_plane.nodes[EDGE].suspected_sources = [RELAY]
    _, status = await control_plane.wait_for_leader(lambda status: has_pair_count(2)(status) and status["lost_nodes"])
    assert (status["lost_nodes"], status["lost_trunks"]) == ([relay_name], [])
    await control_plane.wait_for_adoption(status["saved_epoch"])

    control_plane.start_node(RELAY)
    _, status = await control_plane.wait_for_leader(lambda status: not status["lost_nodes"])
    await control_plane.wait_for_adoption(status["saved_epoch"])


async def test_restarted_origin_waits_for_a_majority_and_gets_a_later_start_epoch(control_plane):
    old_origin = control_plane.nodes[ORIGIN]
    assert old_origin.plan.origin_start.incarnation == old_origin.incarnation
    leader, _ = await control_plane.wait_for_leader()
    followers = [planner for planner in control_plane.planners if planner != leader]
    await asyncio.gather(*(control_plane.stop_process(follower.name) for follower in followers))
    origin, edge = await restart_node(control_plane, ORIGIN), await restart_node(control_plane, EDGE)
    await asyncio.sleep(2)
    assert (origin.plan.epoch, edge.plan.epoch) == (None, None)

    for follower in followers:
        control_plane.start_planner(follower)
    await control_plane.wait_for_adoption(old_origin.plan.epoch + 1, timeout_s=60)
    assert origin.plan.origin_start.incarnation == origin.incarnation
    assert origin.plan.origin_start.epoch > old_origin.plan.epoch


async def test_idle_cluster_saves_epochs_so_that_sequence_numbers_never_run_out(control_plane, monkeypatch):
    origin = control_plane.nodes[ORIGIN]
    assert planning_loop.MAX_EPOCH_INTERVAL_S * MAX_RECORDS_PER_S * 2 < 1 << EPOCH_SHIFT
    monkeypatch.setattr(planning_loop, "MAX_EPOCH_INTERVAL_S", 0.2)
    expected_epoch = origin.plan.epoch + 6
    await wait_until(lambda: origin.plan.epoch >= expected_epoch, 30)


async def test_stream_of_blocked_joins_is_served_at_a_bounded_epoch_rate(control_plane):
    node, channel_count = control_plane.nodes[EDGE], len(control_plane.topology.channels)
    await asyncio.sleep(0.5)  # Another frontend's request for the nodes' start may still be waiting for its epoch.
    first_epoch, start_time_s = (await control_plane.wait_for_leader())[1]["saved_epoch"], time.monotonic()
    for channel in range(channel_count):
        request_channel(control_plane, EDGE, channel)
        await asyncio.sleep(0.03)
    _, status = await control_plane.wait_for_leader(has_pair_count(channel_count))
    pacing = PACINGS[Cause.BLOCKED]
    duration_s = time.monotonic() - start_time_s
    max_epoch_count = pacing.burst_count + duration_s / pacing.mean_interval_s + 1
    max_epoch_count += math.ceil(duration_s / health._SAVE_DELAY_S)  # The channels lack publishers, which is saved too.
    assert status["saved_epoch"] - first_epoch <= max_epoch_count
    await control_plane.wait_for_adoption(status["saved_epoch"])
    assert all(node.plan.get_parents(channel)[0] != NO_NODE for channel in range(channel_count))


async def start_endless_planning_step(control_plane: ControlPlane, monkeypatch) -> None:
    call, has_started = WorkerProcess.call, asyncio.Event()

    async def call_after_spinning(worker, function, *arguments):
        if function is WorkerState.run_step and not has_started.is_set():
            has_started.set()
            await call(worker, use_cpu, 600)
        return await call(worker, function, *arguments)

    monkeypatch.setattr(WorkerProcess, "call", call_after_spinning)
    await has_started.wait()
    request_channel(control_plane, EDGE + 1, channel=2)


async def test_edge_starts_twice_during_a_long_planning_step_and_its_last_report_counts(control_plane, monkeypatch):
    await start_endless_planning_step(control_plane, monkeypatch)
    for channels in ([3, 4, 5], [6]):
        node = await restart_node(control_plane, EDGE)
        await wait_until(lambda node=node: node.plan.epoch, 10)
        for channel in channels:
            request_channel(control_plane, EDGE, channel)
            await asyncio.sleep(0.2)
    for worker in find_workers():
        worker.kill()
    await control_plane.wait_for_leader(has_pair_count(2), timeout_s=60)


@pytest.mark.xfail(reason="K11", strict=True, raises=AssertionError)
async def test_origin_starts_during_a_long_planning_step(control_plane, monkeypatch):
    await start_endless_planning_step(control_plane, monkeypatch)
    node = await restart_node(control_plane, ORIGIN)
    await wait_until(lambda: node.plan.epoch, 3)


async def test_worker_that_spins_without_end_is_replaced(control_plane, monkeypatch):
    await start_endless_planning_step(control_plane, monkeypatch)
    monkeypatch.setattr(planning_loop, "WORKER_CPU_LIMIT_S", 2.0, raising=False)
    await control_plane.wait_for_leader(has_pair_count(1), timeout_s=40)


def find_workers() -> list[psutil.Process]:
    workers = []
    for child in psutil.Process().children():
        with suppress(psutil.NoSuchProcess):  # Also raised for a zombie.
            if "relaytree.controller.planner.worker" in " ".join(child.cmdline()):
                workers.append(child)
    return workers


async def test_nodes_start_while_no_worker_is_ready(control_plane):
    old_epoch, old_workers = control_plane.nodes[ORIGIN].plan.epoch, find_workers()
    for worker in old_workers:
        worker.kill()
    workers = set()
    async with asyncio.timeout(20):
        while len(workers) < 3:
            await asyncio.sleep(0.01)
            for worker in set(find_workers()) - workers - set(old_workers):
                worker.suspend()
                workers.add(worker)
    origin, _ = await restart_node(control_plane, ORIGIN), await restart_node(control_plane, EDGE)
    await control_plane.wait_for_adoption(old_epoch + 1)
    assert origin.plan.origin_start.incarnation == origin.incarnation
    assert origin.plan.origin_start.epoch > old_epoch
    assert not (await control_plane.wait_for_leader())[1]["is_worker_ready"]

    for worker in workers:
        worker.resume()
    request_channel(control_plane, EDGE, channel=2)
    await control_plane.wait_for_leader(has_pair_count(1), timeout_s=60)


async def test_killed_workers_are_replaced_and_end_with_their_planner(control_plane):
    workers = find_workers()
    assert len(workers) == 3
    for worker in workers:
        worker.kill()
    request_channel(control_plane, EDGE, channel=2)
    await control_plane.wait_for_leader(has_pair_count(1), timeout_s=60)
    await wait_until(lambda: len(find_workers()) == 3)
    await asyncio.gather(*(control_plane.stop_process(planner.name) for planner in control_plane.planners))
    assert find_workers() == []
