"""A synthetic run history that keeps every promise. Tests change one detail of it and run the checker.

    origin -> east-1 -> east-2 (watching)
    origin -> west-1 (watching)

All times are scenario times. Frame n is sent at `n * FRAME_PERIOD_S - 1`, and arrives `DELAY_S` later.
"""

from dataclasses import astuple, dataclass
from pathlib import Path

import msgspec
import numpy as np

from relaytree.model.json_files import write_json_file
from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.runner import check_run
from relaytree.testbed.history import manifest, tables
from relaytree.testbed.history.clients import (
    GapRecord,
    PublisherConnection,
    ViewerRequest,
    WorkerHistory,
    get_worker_history_path,
)
from relaytree.testbed.history.events import Event
from relaytree.testbed.history.run import read_run_history

START_TIME_S = 1_800_000_000.0
DURATION_S = 20.0
FRAME_PERIOD_S = 0.04
FRAMES_PER_KEYFRAME = 50
DELAY_S = 0.05
RESERVED_KBPS = 2000
NODES = ("origin", "east-1", "east-2", "west-1")
PLANNER_SITES = {"planner-1": None, "planner-2": "east", "planner-3": "west"}
PLANNERS = tuple(PLANNER_SITES)
TREE = (("origin", "east-1"), ("east-1", "east-2"), ("origin", "west-1"))
TOPOLOGY = Topology(
    sites=(Site("source", 0.5, 0.1), Site("east", 0.5, 0.1), Site("west", 0.5, 0.1)),
    nodes=(
        Node("origin", 0, "origin", 100),
        Node("east-1", 1, "edge", 50),
        Node("east-2", 1, "edge", 50),
        Node("west-1", 2, "edge", 50),
    ),
    trunks=(Trunk(0, 1, 10, 1.0, 80), Trunk(0, 2, 10, 2.0, 80), Trunk(1, 2, 10, 1.5, 20), Trunk(2, 1, 10, 1.5, 20)),
    channels=(Channel("news", 0, 1000, 25, 2, 5),),
)


@dataclass
class ReceivedFrame:
    sequence: int
    frame_number: int
    checksum: int
    is_keyframe: bool
    time_s: float


@dataclass
class Viewing:
    request: ViewerRequest
    frames: list[ReceivedFrame]

    def get_index(self, time_s):
        return sum(frame.time_s < time_s for frame in self.frames)

    def hold_frames(self, start_time_s, end_time_s):
        """Deliver the frames of an interval together at its end."""
        for frame in self.frames[self.get_index(start_time_s) : self.get_index(end_time_s)]:
            frame.time_s = end_time_s

    def lose_frames(self, start_time_s, end_time_s):
        """Replace the frames of an interval with a gap marker at its end."""
        start, end = self.get_index(start_time_s), self.get_index(end_time_s)
        sequences = self.frames[start].sequence, self.frames[end].sequence - 1
        self.request.gaps.append(GapRecord(START_TIME_S + end_time_s, start, *sequences, "lost"))
        del self.frames[start:end]

    def skip_to_sequence(self, start_time_s, end_time_s, first_sequence):
        """Lose the frames of an interval, and number the later ones from `first_sequence`."""
        self.lose_frames(start_time_s, end_time_s)
        gap = self.request.gaps[-1] = msgspec.structs.replace(self.request.gaps[-1], last_sequence=first_sequence - 1)
        for index, frame in enumerate(self.frames[gap.frame_count :]):
            frame.sequence = first_sequence + index

    def end(self, last_frame_time_s, end_time_s, outcome="ended"):
        del self.frames[self.get_index(last_frame_time_s) :]
        self.request.end_time_s, self.request.outcome = START_TIME_S + end_time_s, outcome
        self.request.reason, self.request.message = "unreachable", "no parent"


class History:
    def __init__(self, directory: Path) -> None:
        self.directory, self.topology = directory, TOPOLOGY
        self.manifest = manifest.RunManifest(START_TIME_S, START_TIME_S + DURATION_S, PLANNER_SITES)
        self.faults, self.scenario_faults, self.events, self.viewings = [], [], [], []
        self.send_times_s = np.arange(-1, DURATION_S + 1, FRAME_PERIOD_S).tolist()
        self.connections = [PublisherConnection(0, 0, START_TIME_S - 5, START_TIME_S + DURATION_S + 1)]
        self.backup_frame_numbers = ()
        self.has_late_records = False
        self.lag_samples = [(time_s, 0.001) for time_s in np.arange(0, DURATION_S, 0.05)]
        self.link_records = [
            (parent, child, 5000, time_s, time_s + 0.001) for parent, child in TREE for time_s in self.send_times_s
        ]
        for name in NODES:
            self.log("process_started", -6, name)
        self.save_epoch(1, -5, dict.fromkeys(TREE, RESERVED_KBPS))
        for parent, child in TREE:
            self.subscribe(parent, child, -2)
        self.east, self.west = self.watch("east-2", -0.5), self.watch("west-1", -0.5)

    def log(self, event, time_s, process, **fields):
        self.events.append(Event(event, START_TIME_S + time_s, process, **fields))

    def save_epoch(self, epoch, time_s, links=None, replicas=PLANNERS, adopters=NODES, leases=None):
        fields = {"epoch": epoch, "epoch_hash": f"hash-{epoch}"}
        for replica in replicas:
            self.log("epoch_stored", time_s, replica, **fields)
        rows = tuple((*link, reserved_kbps) for link, reserved_kbps in (links or {}).items())
        self.log("epoch_saved", time_s + 0.001, PLANNERS[0], links=rows, leases=leases, moved_branch_count=2, **fields)
        for node in adopters:
            self.adopt_epoch(epoch, time_s + 0.01, node)

    def adopt_epoch(self, epoch, time_s, node):
        self.log("epoch_adopted", time_s, node, epoch=epoch, epoch_hash=f"hash-{epoch}")

    def subscribe(self, parent, child, grant_time_s, close_time_s=None, closer=None, channel="news"):
        fields = {"channel": channel, "parent": parent, "child": child, "subscription": len(self.events)}
        self.log("subscription_granted", grant_time_s, parent, **fields)
        if close_time_s is not None:
            self.log("subscription_closed", close_time_s, closer or child, **fields)

    def add_channel(self, name, **fields):
        """Return the index of a new channel, whose publisher is connected. Its frames are not recorded."""
        channels = self.topology.channels
        channel = msgspec.structs.replace(channels[0], name=name, **fields)
        self.topology = msgspec.structs.replace(self.topology, channels=(*channels, channel))
        self.connections.append(msgspec.structs.replace(self.connections[0], channel=len(channels)))
        return len(channels)

    def add_fault(self, action, target, time_s, duration_s, level=None):
        """A killed node restarts at the end of the fault, and the tree's subscriptions return."""
        kind, name = target.split(":")
        nodes = {"node": (name,), "site": tuple(node for node in NODES if node.startswith(name))}.get(kind, ())
        planners = {"all": PLANNERS, "leader": PLANNERS[:1]}[name] if kind == "planner" else ()
        trunk = tuple(name.split("/")) if kind == "trunk" else None
        times_s = START_TIME_S + time_s, START_TIME_S + time_s + duration_s
        self.faults.append(manifest.AppliedFault(action, target, *times_s, nodes, planners, trunk, level=level))
        self.scenario_faults.append(Fault(time_s, action, target, duration_s, level))
        if action == "kill" and kind == "node":
            self.log("process_started", time_s + duration_s, name)
            self.adopt_epoch(1, time_s + duration_s + 0.01, name)
            for parent, child in TREE:
                if name in (parent, child):
                    self.subscribe(parent, child, time_s + duration_s + 0.02)

    def set_signal_interval(self, process, first_time_s, last_time_s):
        """Record when the last fault signalled `process`."""
        intervals_s = {process: (START_TIME_S + first_time_s, START_TIME_S + last_time_s)}
        self.faults[-1] = msgspec.structs.replace(self.faults[-1], signal_intervals_s=intervals_s)

    def watch(self, edge, start_time_s, after_sequence=None, is_retry=False):
        frames = [
            ReceivedFrame((1 << 26) + number, number, number, number % FRAMES_PER_KEYFRAME == 0, time_s + DELAY_S)
            for number, time_s in enumerate(self.send_times_s)
            if start_time_s <= time_s < DURATION_S - DELAY_S
        ]
        request = ViewerRequest(
            len(self.viewings), 0, NODES.index(edge), START_TIME_S + start_time_s, after_sequence, is_retry, 200
        )
        request.end_time_s = START_TIME_S + DURATION_S
        self.viewings.append(Viewing(request, frames))
        return self.viewings[-1]

    def resume(self, viewing, time_s):
        """Retry after `viewing` ended, and receive a gap marker and then live frames."""
        after_sequence = viewing.frames[-1].sequence
        resumed = self.watch(NODES[viewing.request.edge], time_s, after_sequence, is_retry=True)
        gap = GapRecord(START_TIME_S + time_s + 0.01, 0, after_sequence + 1, resumed.frames[0].sequence - 1, "expired")
        resumed.request.gaps.append(gap)
        return resumed

    def refuse(self, edge, time_s, reason="capacity", message="3 Mbit/s required, 1 available", status=503):
        viewing = self.watch(edge, time_s)
        viewing.end(time_s, time_s + 0.01, "refused")
        viewing.request.status, viewing.request.reason, viewing.request.message = status, reason, message
        return viewing

    def write(self) -> Path:
        directory = self.directory
        demand = np.array([(0, 0, NODES.index(edge), 1) for edge in ("east-2", "west-1")], DEMAND_DTYPE)
        faults = tuple(sorted(self.scenario_faults, key=lambda fault: fault.time_s))
        manifest.create_run_directory(directory, Scenario(self.topology, demand, faults))
        manifest.write_manifest(directory, self.manifest)
        manifest.write_applied_faults(directory, self.faults)
        for process in {event.process for event in self.events}:
            events = sorted((event for event in self.events if event.process == process), key=lambda each: each.time_s)
            manifest.get_event_log_path(directory, process).write_bytes(msgspec.json.Encoder().encode_lines(events))
        worker = WorkerHistory([viewing.request for viewing in self.viewings], self.connections, self.has_late_records)
        write_json_file(get_worker_history_path(directory, "worker"), worker)
        published_rows = [
            (
                0,
                number,
                number,
                (number % FRAMES_PER_KEYFRAME == 0) | tables.BACKUP_FLAG * (number in self.backup_frame_numbers),
                START_TIME_S + time_s,
            )
            for number, time_s in enumerate(self.send_times_s)
        ]
        received_rows = [
            (viewing.request.number, *astuple(frame)[:-1], START_TIME_S + frame.time_s)
            for viewing in self.viewings
            for frame in viewing.frames
        ]
        link_rows = [
            (NODES.index(source), NODES.index(target), byte_count, START_TIME_S + earliest_s, START_TIME_S + read_s)
            for source, target, byte_count, earliest_s, read_s in self.link_records
        ]
        lag_rows = [(START_TIME_S + time_s, lag_s) for time_s, lag_s in self.lag_samples]
        for table, name, rows in (
            (tables.PUBLISHED_FRAMES, "worker", published_rows),
            (tables.RECEIVED_FRAMES, "worker", received_rows),
            (tables.LINK_BYTES, "emulator", link_rows),
            (tables.SCHEDULING_LAG, "worker", lag_rows),
            (tables.SCHEDULING_LAG, "emulator", lag_rows),
        ):
            with table.open_file(directory, name) as file:
                file.writelines(table.pack_row(*row) for row in rows)
        return directory

    def check(self) -> set[str]:
        """Write the history, and return the kinds of its violations."""
        self.write()
        return check_directory(self.directory)


def check_directory(directory: Path) -> set[str]:
    violations = list(check_run(Observations(read_run_history(directory)), lambda pair, samples: None))
    print(*violations, sep="\n")
    return {violation.kind.value for violation in violations}
