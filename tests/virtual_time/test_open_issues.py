"""Known issues that depend on timing. Each test tries several phases of its fault, and requires all to pass."""

import asyncio
import itertools
import json
import shutil
import signal
from functools import partial
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.records import RecordKind
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import encode_topology_files
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.emulator.network import NetworkFaults
from tests.end_to_end.test_control_plane_deadlines import measure_adoption_duration_s, wait_for_leader
from tests.support import recorded_load
from tests.support.virtual_time import read_streams, simulate_scenario
from tests.virtual_time.test_origin_switchover import RECOVERY_BOUND_S, create_topology, simulate_change

PHASES_S = (0.0, 0.13, 0.26, 0.39)


def create_scenario(topology, edge_names):
    edges = [index for index, node in enumerate(topology.nodes) if node.name in edge_names]
    rows = [(0, channel, edge, 1) for channel in range(len(topology.channels)) for edge in edges]
    return Scenario(topology, np.array(rows, DEMAND_DTYPE))


async def measure_adoption_during_cuts(run):
    cluster, durations_s = run.cluster, []
    leader = await wait_for_leader(cluster)
    leader_site = cluster.file.get_process(leader).site
    other_sites = sorted({process.site for process in cluster.file.select_processes("planner")} - {leader_site})
    edges = [process.name for process in cluster.file.select_processes("edge")]
    for cut_sites in itertools.combinations(other_sites, 2):
        await asyncio.sleep(3)  # Every frontend connects to the leader.
        await cluster.set_network_faults(NetworkFaults(cut_trunks=tuple((leader_site, site) for site in cut_sites)))
        durations_s.append(await measure_adoption_duration_s(cluster, leader, edges))
        await cluster.set_network_faults(NetworkFaults())
    return durations_s


@pytest.mark.xfail(reason="H7", strict=True, raises=AssertionError)
def test_epoch_that_is_saved_as_the_leaders_site_loses_its_frontends_is_adopted_in_time(tmp_path):
    """The limit is 0.4 s, plus 0.05 s for the requests."""
    sites = [f"s{index}" for index in range(6)]
    trunks = [(*pair, 5, 0.1) for pair in itertools.combinations(["cloud", *sites], 2)]
    scenario = create_scenario(recorded_load.create_topology(dict.fromkeys(sites, 2), trunks, 1), ["s0-0"])
    settings = ClusterSettings(planner_count=5)
    _, durations_s = simulate_scenario(scenario, tmp_path, 1, measure_adoption_during_cuts, cluster=settings)
    assert max(durations_s) < 0.45


async def cut_two_trunks(phase_s, run):
    await run.injector.apply_fault("kill", "frontend:frontend-2", ["frontend-2"])  # No edge then needs a tunnel.
    await asyncio.sleep(4 + phase_s)
    for target in ("trunk:a/x", "trunk:b/x"):
        await run.injector.apply_fault("cut", target)


@pytest.mark.xfail(reason="CJ2", strict=True, raises=AssertionError)
def test_streams_survive_simultaneous_cuts_of_two_of_three_trunks(tmp_path):
    for phase_s, delay_ms in itertools.product(PHASES_S, (70, 45)):
        trunks = [("cloud", site, 8, 0.5) for site in "abc"] + [(*sites, delay_ms, 0.1) for sites in ("ab", "ac", "bc")]
        trunks += [("a", "x", delay_ms, 0.1), ("b", "x", delay_ms, 0.3), ("c", "x", delay_ms, 0.9)]
        topology = recorded_load.create_topology(dict.fromkeys("abcx", 3), trunks, channel_count=2, bitrate_kbps=500)
        scenario, directory = (
            create_scenario(topology, ["a-0", "b-0", "c-0", "x-1"]),
            tmp_path / f"{phase_s}-{delay_ms}",
        )
        simulate_scenario(scenario, directory, 8.5, partial(cut_two_trunks, phase_s))
        assert [stream.request.outcome for stream in read_streams(directory)] == ["closed"] * 8


async def pause_main_origin(phase_s, broadcast):
    await asyncio.sleep(phase_s)
    await broadcast.run.injector.apply_fault("pause", "node:main")
    await asyncio.sleep(RECOVERY_BOUND_S)


@pytest.mark.xfail(reason="CD1", strict=True, raises=AssertionError)
def test_failover_to_a_distant_origin_ends_no_stream(tmp_path):
    topology = create_topology()
    trunks = tuple(replace(trunk, delay_ms=250.0 if trunk.source_site == 1 else 10.0) for trunk in topology.trunks)
    for phase_s in PHASES_S:
        change = partial(pause_main_origin, phase_s)
        for stream in simulate_change(tmp_path / str(phase_s), change, replace(topology, trunks=trunks)):
            assert stream.interruptions == [RecordKind.GAP] and stream.frames[-1].origin == "backup"
            assert np.diff([frame.time_s for frame in stream.frames]).max() < RECOVERY_BOUND_S


async def isolate_backup_during_a_stall(phase_s, broadcast):
    await asyncio.sleep(phase_s)
    broadcast.silent_origins = {"main"}
    await asyncio.sleep(0.5)
    await broadcast.run.injector.apply_fault("isolate", "node:backup")
    await asyncio.sleep(0.4)
    broadcast.silent_origins = set()


@pytest.mark.xfail(reason="B15", strict=True, raises=AssertionError)
def test_stall_causes_no_failover_to_an_origin_that_has_just_become_silent(tmp_path):
    for phase_s in PHASES_S:
        for stream in simulate_change(tmp_path / str(phase_s), partial(isolate_backup_during_a_stall, phase_s)):
            assert not stream.interruptions and {frame.origin for frame in stream.frames} == {"main"}


async def pause_removed_origin(phase_s, broadcast):
    topology, (main_publisher, backup_publisher, *_) = broadcast.cluster.topology, broadcast.tasks
    backup_publisher.cancel()
    broadcast.tasks.remove(backup_publisher)
    channels = tuple(replace(channel, origin=1, backup_origin=None) for channel in topology.channels)
    files = encode_topology_files(replace(topology, channels=channels))
    files["nodes.csv"] = "".join(row for row in files["nodes.csv"].splitlines(True) if not row.startswith("main,"))
    await broadcast.request_admin("PUT", "topology", json=files)
    await asyncio.sleep(phase_s)
    broadcast.silent_origins, fault = {"main"}, await broadcast.run.injector.apply_fault("pause", "node:main")
    await asyncio.sleep(2)
    await broadcast.run.injector.undo_fault(fault)
    broadcast.silent_origins = set()
    await asyncio.sleep(RECOVERY_BOUND_S)
    assert not main_publisher.done()
    broadcast.streams.clear()
    broadcast.tasks.append(asyncio.create_task(broadcast.watch_channel("east-1")))


@pytest.mark.xfail(reason="CC1", strict=True, raises=AssertionError)
def test_pause_of_a_removed_origin_does_not_disconnect_the_only_publisher(tmp_path):
    for phase_s in PHASES_S:
        simulate_change(tmp_path / str(phase_s), partial(pause_removed_origin, phase_s))


async def restart_without_route(cluster, name, unreachable_names):
    """Restart the process `name` with a config.json in which `unreachable_names` have a closed port."""
    directory = shutil.copytree(cluster.state.config_directory, cluster.state.path / f"config-{name}")
    config = json.loads((directory / "config.json").read_text())
    for endpoint in (*config["planners"], *config["frontends"]):
        if endpoint["name"] in unreachable_names:
            endpoint["address"] = endpoint["address"].rpartition(":")[0] + ":1"
    (directory / "config.json").write_text(json.dumps(config))
    cluster.signal_process(name, signal.SIGKILL)
    with mock.patch.object(cluster.state, "config_directory", directory):
        await cluster.start_process(name)


async def pause_last_node_of_leader(phase_s, run):
    """Only a follower reaches the frontend of the origin. Return its roles 2 s and 6 s after the pause."""
    cluster, roles = run.cluster, []
    planners = {process.name for process in cluster.file.select_processes("planner")}
    frontends = {process.name for process in cluster.file.select_processes("frontend")}
    successor = max(planners - {await wait_for_leader(cluster)})
    await restart_without_route(cluster, "far-0", {"frontend-1"})
    await asyncio.sleep(2)
    await restart_without_route(cluster, "frontend-1", planners - {successor})
    await restart_without_route(cluster, "origin", frontends - {"frontend-1"})
    await asyncio.sleep(8 + phase_s)
    cluster.signal_process("far-0", signal.SIGSTOP)
    for delay_s in (0, 2, 4):
        await asyncio.sleep(delay_s)
        roles.append((await cluster.fetch_status(successor))["role"])
    if roles[0] != "follower":
        raise RuntimeError(f"{successor} is {roles[0]} before the pause; expected follower")
    return roles[1:]


@pytest.mark.xfail(reason="DF5", strict=True, raises=AssertionError)
def test_leader_is_replaced_within_2_s_after_its_last_node_goes_silent(tmp_path):
    scenario = create_scenario(recorded_load.create_topology({"far": 1}, [("cloud", "far", 5, 1)], 1), ["far-0"])
    for phase_s in PHASES_S:
        script = partial(pause_last_node_of_leader, 2 * phase_s)
        assert simulate_scenario(scenario, tmp_path / str(phase_s), 1, script)[1] == ["leader", "leader"]
