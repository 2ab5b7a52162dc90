"""Planned changes of origin in the whole system. The checker judges loops, epochs and reservations."""

import asyncio
import contextlib
import itertools
import signal
import struct
import time
from functools import partial
from typing import NamedTuple

import aiohttp
import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.client import Client, Frame, RequestError
from relaytree.consensus.service import ReplicaService
from relaytree.model.records import RecordKind
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.node.control.switchover_requests import SwitchoverRequests
from relaytree.node.core.origin.origin_switchover import OriginSwitchovers
from relaytree.testbed.faults.targets import find_planner
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.load.timing import sleep_until
from tests.support.virtual_time import simulate_scenario
from tests.support.waiting import wait_until

CHANNEL = Channel("news-0", 0, bitrate_kbps=1000, fps=25, keyframe_interval_s=2, keyframe_ratio=6, backup_origin=1)
LOAD_CHANNEL = Channel("load", 0, 10, 5, 1, 1, backup_origin=1)  # The only one that the load of the run plays.
ORIGINS, EDGES = ("main", "backup"), ("west-1", "west-2", "east-1", "east-2")
PLANNERS = ("planner-1", "planner-2", "planner-3")
PAYLOAD_HEADER = struct.Struct("!Bd")  # The origin's index and the send time.
REGULAR_KEYFRAMES = range(0, 10_000, CHANNEL.frames_per_keyframe)
DELAY_BOUND_S, MAX_PAUSE_S, RECOVERY_BOUND_S = 0.4, 0.8, 2.0


def create_topology(channel_count=1):
    """The sites form the path main, west, east, backup, so a switchover reverses the trunk between the edges."""
    sites = tuple(Site(name, 0.5, 0.01) for name in (*ORIGINS, "west", "east"))
    nodes = [Node(name, site, "origin", 1000) for site, name in enumerate(ORIGINS)]
    nodes += [Node(name, 2 + index // 2, "edge", 1000) for index, name in enumerate(EDGES)]
    trunks = tuple(Trunk(source, target, 20.0, 0.1, 1000) for source, target in ((0, 2), (2, 3), (3, 2), (1, 3)))
    channels = tuple(replace(CHANNEL, name=f"news-{index}") for index in range(channel_count))
    return Topology(sites, tuple(nodes), trunks, (LOAD_CHANNEL, *channels))


class ReceivedFrame(NamedTuple):
    time_s: float
    delay_s: float
    sequence: int
    origin: str
    is_keyframe: bool


class Stream(NamedTuple):
    frames: list[ReceivedFrame]
    interruptions: list[RecordKind]
    late_records: list[bytes]


class Broadcast:
    """A publisher of each channel at each origin, and its viewers."""

    def __init__(self, run, keyframe_indexes):
        self.run, self.cluster, self._keyframe_indexes = run, run.cluster, keyframe_indexes
        self.streams, self.tasks, self.silent_origins, self.has_scene_cut = [], [], set(), False

    async def publish_frames(self, origin, channel, start_delay_s):
        async def generate_frames():
            start_time_s = time.monotonic()
            for index in itertools.count():
                await asyncio.sleep(start_time_s + index / CHANNEL.fps - time.monotonic())
                is_keyframe = index in self._keyframe_indexes
                if origin == "backup" and self.has_scene_cut:
                    is_keyframe, self.has_scene_cut = True, False
                size_bytes = int(CHANNEL.keyframe_size_bytes if is_keyframe else CHANNEL.frame_size_bytes)
                if origin not in self.silent_origins:
                    header = PAYLOAD_HEADER.pack(ORIGINS.index(origin), time.monotonic())
                    yield Frame(header.ljust(size_bytes), is_keyframe)

        await asyncio.sleep(start_delay_s)
        async with Client(self.cluster.tokens["publish"]) as client:
            with contextlib.suppress(RequestError, aiohttp.ClientError):
                await client.publish(self.cluster.urls[origin], channel, generate_frames())

    async def watch_channel(self, edge, channel=CHANNEL.name):
        self.streams.append(stream := Stream([], [], []))
        async with (
            Client(self.cluster.tokens["view"]) as client,
            client.subscribe(self.cluster.urls[edge], channel) as subscription,
        ):
            async for record in subscription:
                if record.kind == RecordKind.FRAME:
                    (origin, send_time_s), now_s = PAYLOAD_HEADER.unpack_from(record.payload), time.monotonic()
                    fields = record.sequence, ORIGINS[origin], record.is_keyframe
                    stream.frames.append(ReceivedFrame(now_s, now_s - send_time_s, *fields))
                elif record.kind == RecordKind.LATE:
                    stream.late_records.append(record.payload)
                elif record.kind in (RecordKind.GAP, RecordKind.END):
                    stream.interruptions.append(RecordKind(record.kind))

    async def request_admin(self, method, path, **arguments):
        url = self.cluster.urls[await wait_until(partial(find_planner, self.cluster, "leader"))]
        async with self.cluster.session.request(method, f"{url}/v1/{path}", **arguments) as response:
            assert response.ok, await response.text()
            return await response.json()

    async def drain_origin(self):
        await self.request_admin("PUT", "drains/node:main")

    async def terminate_origin(self):
        await self.run.injector.apply_fault("kill", "node:main", kill_signal=signal.SIGTERM)

    async def apply_new_origin(self):
        topology, directory = self.cluster.topology, self.cluster.state.path / "applied"
        topology = replace(topology, channels=(LOAD_CHANNEL, replace(CHANNEL, origin=1, backup_origin=None)))
        write_scenario(Scenario(topology, np.zeros(0, DEMAND_DTYPE)), directory)
        names = (f"{table}.csv" for table in ("sites", "nodes", "trunks", "channels"))
        await self.request_admin("PUT", "topology", json={name: (directory / name).read_text() for name in names})

    async def wait_for_first_epoch(self):
        async def fetch_links():
            return (await self.cluster.fetch_status("backup"))["links"]

        await wait_until(fetch_links, 20)

    async def wait_for_stop(self, timeout_s=20):
        async def has_stopped():
            return not (await self.cluster.fetch_status("main"))["publishers"][CHANNEL.name]["is_active"]

        await wait_until(has_stopped, timeout_s)

    async def wait_for_origin(self, origin):
        await wait_until(lambda: all(stream.frames[-1].origin == origin for stream in self.streams), 30)

    async def wait_for_exit(self):
        """Assert that the main origin exits when its last frame has expired."""
        await wait_until(lambda: not self.cluster.is_process_running("main"), REPLAY_DURATION_S)
        send_times_s = [frame.time_s - frame.delay_s for frame in self.streams[0].frames if frame.origin == "main"]
        assert REPLAY_DURATION_S <= time.monotonic() - send_times_s[-1] < REPLAY_DURATION_S + 0.5

    async def pause_planners(self):
        for name in PLANNERS:
            await self.run.injector.apply_fault("pause", "planner:leader", [name])


async def record_broadcast(change, keyframe_indexes, edges, run):
    broadcast = Broadcast(run, keyframe_indexes)
    channels = [channel.name for channel in run.cluster.topology.channels[1:]]
    for index, (origin, channel) in enumerate(itertools.product(ORIGINS, channels)):
        broadcast.tasks.append(asyncio.create_task(broadcast.publish_frames(origin, channel, 0.13 * index)))
    await asyncio.sleep(1.5)
    broadcast.tasks += [
        asyncio.create_task(broadcast.watch_channel(*pair)) for pair in itertools.product(edges, channels)
    ]
    await asyncio.sleep(2)
    await change(broadcast)
    await asyncio.sleep(3)
    for task in broadcast.tasks:
        if not task.cancel():
            task.result()
    for stream in broadcast.streams:
        assert stream.frames[-1].time_s > time.monotonic() - DELAY_BOUND_S, stream.interruptions
    return broadcast.streams


def simulate_change(directory, change, topology=None, keyframe_indexes=REGULAR_KEYFRAMES, edges=EDGES, **conditions):
    """Return the streams of a run in which `change(broadcast)` happens. They are live at its end."""
    scenario = Scenario(topology or create_topology(), np.array([(0, 0, len(ORIGINS), 1)], DEMAND_DTYPE))
    script = partial(record_broadcast, change, keyframe_indexes, edges)
    report, streams = simulate_scenario(
        scenario, directory, 15, script, LoadSettings(channel_share=0.01, warm_up_s=0), **conditions
    )
    assert not report.violations
    return streams


def assert_seamless(streams, expected_origins=ORIGINS, max_pause_s=MAX_PAUSE_S, max_delay_s=DELAY_BOUND_S):
    for frames, interruptions, late_records in streams:
        assert not interruptions and set(np.diff([frame.sequence for frame in frames])) == {1}
        first_frames = [next(group) for _, group in itertools.groupby(frames, lambda frame: frame.origin)]
        assert tuple(frame.origin for frame in first_frames) == expected_origins
        assert all(frame.is_keyframe for frame in first_frames[1:])
        pause_s, delay_s = np.diff([frame.time_s for frame in frames]).max(), max(frame.delay_s for frame in frames)
        print(f"pause {pause_s:.2f} s, delay {delay_s:.2f} s")
        assert pause_s < max_pause_s and delay_s < max_delay_s
        assert not late_records or delay_s > DELAY_BOUND_S


def delay_epochs(delay_s):
    """Affects only the interpreter of the run."""
    propose = ReplicaService.propose

    async def propose_late(service, epoch, payload):
        await asyncio.sleep(delay_s)
        return await propose(service, epoch, payload)

    ReplicaService.propose = propose_late


async def change_origin(operation, planners, broadcast):
    if planners == "slow":
        delay_epochs(1.5)
    broadcast.tasks.append(request := asyncio.create_task(operation(broadcast)))
    await broadcast.wait_for_first_epoch()
    if planners == "absent":
        await request
        await broadcast.pause_planners()
    elif planners == "slow after the first epoch":
        delay_epochs(3)
    await broadcast.wait_for_origin("backup")
    if operation is Broadcast.terminate_origin:
        await broadcast.wait_for_exit()


@pytest.mark.parametrize("planners", ["working", "slow", "slow after the first epoch", "absent"])
@pytest.mark.parametrize("operation", [Broadcast.drain_origin, Broadcast.terminate_origin, Broadcast.apply_new_origin])
def test_planned_change_has_no_gap_no_late_frame_and_a_short_pause(tmp_path, operation, planners):
    """K24, B5, DA3 and DF6."""
    assert_seamless(simulate_change(tmp_path, partial(change_origin, operation, planners)))


async def lose_majority_after_stop(delay_s, broadcast):
    await broadcast.drain_origin()
    leader = await find_planner(broadcast.cluster, "leader")
    await broadcast.wait_for_stop()
    await asyncio.sleep(delay_s)
    fault = await broadcast.run.injector.apply_fault("pause", "planner:follower", sorted({*PLANNERS} - {leader}))
    await asyncio.sleep(4)
    await broadcast.run.injector.undo_fault(fault)


@pytest.mark.parametrize("delay_s", [0, 0.05])
def test_loss_of_the_majority_during_the_last_epoch_gives_no_gap(tmp_path, delay_s):
    """B5."""
    assert_seamless(simulate_change(tmp_path, partial(lose_majority_after_stop, delay_s)))


async def cut_scene_after_stop(delay_s, broadcast):
    await broadcast.drain_origin()
    await broadcast.wait_for_stop()
    await asyncio.sleep(delay_s)
    broadcast.has_scene_cut = True


@pytest.mark.parametrize("delay_s", [0, 0.2])
def test_scene_cut_inside_the_pause_is_on_time(tmp_path, delay_s):
    """K24."""
    assert_seamless(simulate_change(tmp_path, partial(cut_scene_after_stop, delay_s)))


@pytest.mark.parametrize("keyframe_indexes", [range(0, 10_000, 10), range(0, 10_000, 175)], ids=["0.4 s", "7 s"])
def test_keyframe_interval_that_differs_from_the_declared_one(tmp_path, keyframe_indexes):
    change = partial(change_origin, Broadcast.drain_origin, "working")
    assert_seamless(simulate_change(tmp_path, change, keyframe_indexes=keyframe_indexes))


async def restart_both_origins(broadcast):
    for origin in ORIGINS:
        fault = await broadcast.run.injector.apply_fault("kill", f"node:{origin}", kill_signal=signal.SIGTERM)
        await wait_until(lambda origin=origin: not broadcast.cluster.is_process_running(origin))
        await broadcast.run.injector.undo_fault(fault)
        await asyncio.sleep(1)
        broadcast.tasks.append(asyncio.create_task(broadcast.publish_frames(origin, CHANNEL.name, 0)))
        await asyncio.sleep(0.5)


def test_rolling_restart_of_both_origins_gives_no_gap(tmp_path):
    assert_seamless(simulate_change(tmp_path, restart_both_origins), (*ORIGINS, "main"))


async def terminate_origin_early_in_a_gop(broadcast):
    await asyncio.sleep(24)
    await broadcast.terminate_origin()
    await broadcast.wait_for_origin("backup")
    await broadcast.wait_for_exit()


def test_stopping_origin_waits_for_a_keyframe_that_is_over_20_s_away(tmp_path):
    """TC2."""
    keyframe_indexes = range(0, 10_000, 26 * round(CHANNEL.fps))
    assert_seamless(simulate_change(tmp_path, terminate_origin_early_in_a_gop, keyframe_indexes=keyframe_indexes))


async def terminate_origin_during_a_shared_stall(broadcast):
    broadcast.silent_origins = set(ORIGINS)
    await asyncio.sleep(0.9)
    await broadcast.terminate_origin()
    await asyncio.sleep(0.4)
    broadcast.silent_origins = set()
    await broadcast.wait_for_stop(8)
    await broadcast.wait_for_origin("backup")
    await broadcast.wait_for_exit()


def test_stopping_origin_waits_for_the_end_of_a_short_shared_stall(tmp_path):
    """XE4. `LOAD_CHANNEL` is at the other origin, because its switchover would delay the exit."""
    channels = replace(LOAD_CHANNEL, origin=1, backup_origin=None), CHANNEL
    topology = replace(create_topology(), channels=channels)
    assert_seamless(simulate_change(tmp_path, terminate_origin_during_a_shared_stall, topology), max_pause_s=1.5)


async def terminate_origin_beside_a_narrow_trunk(is_drained_first, broadcast):
    if is_drained_first:
        await broadcast.drain_origin()
        await asyncio.sleep(3)
        assert {stream.frames[-1].origin for stream in broadcast.streams} == {"main"}
    await broadcast.terminate_origin()
    await wait_until(lambda: not broadcast.cluster.is_process_running("main"), 8)
    await asyncio.sleep(RECOVERY_BOUND_S)
    assert broadcast.streams.pop(0).interruptions == [RecordKind.END]


@pytest.mark.parametrize("is_drained_first", [False, True])
def test_stopping_origin_gives_no_gap_to_the_viewers_that_its_successor_can_serve(tmp_path, is_drained_first):
    """FA9. The backup origin has capacity for the channel in the east, but not in the west."""
    topology = create_topology()
    trunks = tuple(replace(each, capacity_mbps=0.5) if each.source_site == 3 else each for each in topology.trunks)
    change = partial(terminate_origin_beside_a_narrow_trunk, is_drained_first)
    assert_seamless(simulate_change(tmp_path, change, replace(topology, trunks=trunks), edges=("west-1", "east-1")))


async def join_around_the_switchover(broadcast):
    await broadcast.drain_origin()
    await broadcast.wait_for_first_epoch()
    await broadcast.pause_planners()
    for edge in ("east-1", "east-2"):
        broadcast.tasks.append(asyncio.create_task(broadcast.watch_channel(edge)))
        await asyncio.sleep(RECOVERY_BOUND_S)
        assert broadcast.streams[-1].frames
        await broadcast.wait_for_origin("backup")


def test_viewers_join_before_and_after_the_end_mark_without_planners(tmp_path):
    streams = simulate_change(tmp_path, join_around_the_switchover, edges=EDGES[:1])
    assert_seamless(streams[:1])
    assert not any(stream.interruptions for stream in streams)


async def fail_before_stop(action, origin, broadcast):
    await broadcast.drain_origin()
    await broadcast.wait_for_first_epoch()
    if action == "silence":
        broadcast.silent_origins.add(origin)
    else:
        fault = await broadcast.run.injector.apply_fault("kill" if action == "restart" else action, f"node:{origin}")
        if action == "restart":
            await broadcast.run.injector.undo_fault(fault)
    await asyncio.sleep(4)


@pytest.mark.parametrize("action", ["kill", "pause", "isolate", "restart", "silence"])
def test_failure_of_the_successor_before_the_stop_gives_no_gap(tmp_path, action):
    assert_seamless(simulate_change(tmp_path, partial(fail_before_stop, action, "backup")), ("main",))


@pytest.mark.parametrize("action", ["kill", "pause", "isolate", "restart"])
def test_failure_of_the_predecessor_before_its_stop_is_a_failover(tmp_path, action):
    for frames, interruptions, _ in simulate_change(tmp_path, partial(fail_before_stop, action, "main")):
        assert interruptions == [RecordKind.GAP] and np.diff([frame.sequence for frame in frames]).min() == 1
        assert np.diff([frame.time_s for frame in frames]).max() < RECOVERY_BOUND_S


async def lose_messages(lost_message, broadcast):
    if lost_message == "request":
        SwitchoverRequests._keep_connection = lambda *_: asyncio.Event().wait()
    else:
        OriginSwitchovers.continue_channel = lambda *_: None
    await change_origin(Broadcast.drain_origin, "working", broadcast)


@pytest.mark.parametrize(("lost_message", "max_delay_s"), [("request", RECOVERY_BOUND_S), ("answer", DELAY_BOUND_S)])
def test_planner_passes_on_the_final_sequence_number_of_separated_origins(tmp_path, lost_message, max_delay_s):
    assert_seamless(simulate_change(tmp_path, partial(lose_messages, lost_message)), max_delay_s=max_delay_s)


@pytest.mark.parametrize("capacity_mbps", [6.9, 9, 12])
def test_origins_behind_one_trunk_that_cannot_hold_both_trees(tmp_path, capacity_mbps):
    topology = create_topology(channel_count=6)
    nodes = (topology.nodes[0], replace(topology.nodes[1], site=0), *topology.nodes[2:])
    trunks = (replace(topology.trunks[0], capacity_mbps=capacity_mbps), *topology.trunks[1:3])
    change = partial(change_origin, Broadcast.drain_origin, "working")
    streams = simulate_change(tmp_path, change, replace(topology, nodes=nodes, trunks=trunks), edges=EDGES[:1])
    assert_seamless(streams, max_pause_s=1.0)  # The pause may have to include the release of a reservation.


async def fail_beside_a_safe_origin(action, broadcast):
    async def is_safe_to_stop():
        return (await broadcast.request_admin("PUT", "drains/node:main"))["is_safe_to_stop"]

    await wait_until(is_safe_to_stop)
    await sleep_until(broadcast.run.end_time_s)  # The checker does not know of this drain.
    if action == "silence":
        broadcast.silent_origins.add("backup")
    else:
        await broadcast.run.injector.apply_fault(action, "node:backup")
    await asyncio.sleep(4)
    assert {stream.frames[-1].origin for stream in broadcast.streams} == {"backup"}
    await broadcast.request_admin("DELETE", "drains/node:main")
    await asyncio.sleep(1)
    broadcast.streams.clear()
    broadcast.tasks.append(asyncio.create_task(broadcast.watch_channel(EDGES[0])))


@pytest.mark.parametrize("action", ["silence", "kill"])
def test_origin_that_is_safe_to_stop_takes_over_only_after_undrain(tmp_path, action):
    """CC3."""
    assert_seamless(simulate_change(tmp_path, partial(fail_beside_a_safe_origin, action)), ("main",))


async def cut_trunk_between_the_metros(broadcast):
    await asyncio.sleep(0.5)  # The verdict then falls into the middle of the successor's GOP.
    await broadcast.run.injector.apply_fault("cut", "trunk:west/east")


@pytest.mark.parametrize(
    "max_delay_s",
    [
        RECOVERY_BOUND_S,
        pytest.param(DELAY_BOUND_S, marks=pytest.mark.xfail(reason="SW2", strict=True, raises=AssertionError)),
    ],
)
def test_fault_that_requires_the_other_origin_gives_no_gap_upstream_of_it(tmp_path, max_delay_s):
    topology = create_topology()
    topology = replace(topology, trunks=(*topology.trunks, Trunk(1, 2, 20.0, 0.1, 1000)))
    west, east = simulate_change(tmp_path, cut_trunk_between_the_metros, topology, edges=("west-1", "east-1"))
    assert_seamless([west], max_delay_s=max_delay_s)
    assert east.interruptions in ([], [RecordKind.GAP])
    assert np.diff([frame.time_s for frame in east.frames]).max() < RECOVERY_BOUND_S


async def cut_trunk_and_outlast_the_lateness_timeout(delay_s, broadcast):
    await asyncio.sleep(delay_s)
    await broadcast.run.injector.apply_fault("cut", "trunk:west/east")
    await asyncio.sleep(9)


@pytest.mark.parametrize("delay_s", [0.6, 1.0])
def test_forced_switchover_replays_no_gop_that_a_full_trunk_cannot_drain(tmp_path, delay_s):
    """VT3. The fault does not reach the viewer in the west, whose trunk from the backup origin is nearly full."""
    topology = create_topology()
    topology = replace(topology, trunks=(*topology.trunks, Trunk(1, 2, 20.0, 0.1, 1.08)))
    change = partial(cut_trunk_and_outlast_the_lateness_timeout, delay_s)
    west, east = simulate_change(tmp_path, change, topology, edges=("west-1", "east-1"))
    assert_seamless([west], max_pause_s=RECOVERY_BOUND_S)
    assert east.interruptions in ([], [RecordKind.GAP])


async def kill_relay_of_the_former_tree(has_planners, broadcast):
    (relay,) = (await broadcast.cluster.fetch_status("main"))["channels"][CHANNEL.name]["children"]
    await broadcast.drain_origin()
    await broadcast.wait_for_first_epoch()
    if not has_planners:
        await broadcast.pause_planners()
    await broadcast.run.injector.apply_fault("kill", f"node:{relay}")
    await broadcast.wait_for_origin("backup")


@pytest.mark.parametrize("has_planners", [True, False])
def test_former_tree_is_repaired_during_the_switchover(tmp_path, has_planners):
    assert_seamless(simulate_change(tmp_path, partial(kill_relay_of_the_former_tree, has_planners), edges=EDGES[2:]))


async def kill_origin_after_pauses(paused_node, broadcast):
    for signal_number in (signal.SIGSTOP, signal.SIGCONT) * 2:
        broadcast.cluster.signal_process(paused_node, signal_number)
        await asyncio.sleep(0.3)
    await broadcast.run.injector.apply_fault("kill", "node:main")


def test_failover_through_a_relay_that_has_just_stalled_ends_no_stream(tmp_path):
    topology = create_topology()
    topology = replace(topology, nodes=topology.nodes[:-1])
    (stream,) = simulate_change(tmp_path, partial(kill_origin_after_pauses, "east-1"), topology, edges=EDGES[:1])
    assert stream.interruptions == [RecordKind.GAP]


@pytest.mark.parametrize("has_slow_start", [False, True])
def test_first_keyframe_on_long_new_links_is_on_time(tmp_path, has_slow_start):
    topology = create_topology()
    topology = replace(topology, trunks=tuple(replace(trunk, delay_ms=90.0) for trunk in topology.trunks))
    change = partial(change_origin, Broadcast.drain_origin, "working")
    streams = simulate_change(tmp_path, change, topology, has_slow_start=has_slow_start)
    assert_seamless(streams, max_pause_s=RECOVERY_BOUND_S)
