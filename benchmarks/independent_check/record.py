"""What a run observed. All times are Unix times."""

import json
import pickle
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from .network import Network, read_network

FRAME, GAP, END, KEEPALIVE = range(4)
SLOWDOWN_ACTIONS = ("slow", "throttle")
# `number` is the publisher's frame number for a frame, and the last missing sequence number for a gap.
RECEIVED_ROW = np.dtype(
    [("time_s", "<f8"), ("kind", "u1"), ("flags", "u1"), ("sequence", "<i8"), ("number", "<i8"), ("checksum", "<u4")]
)
SENT_ROW = np.dtype([("time_s", "<f8"), ("flags", "u1"), ("checksum", "<u4"), ("connection", "<i4")])
LINK_ROW = np.dtype([("link", "<u4"), ("byte_count", "<u4"), ("earliest_time_s", "<f8"), ("latest_time_s", "<f8")])
LAG_ROW = np.dtype([("time_s", "<f8"), ("lag_s", "<f4")])


@dataclass
class Request:
    channel: str
    edge: str
    behavior: str
    after: int | None
    is_keyframe_start: bool
    start_time_s: float
    close_time_s: float = 0.0
    previous_close_time_s: float | None = None  # Of the refusal, end or broken connection that this request retries.
    status: int | None = None
    outcome: str = "left"  # left (the client closed), refused, redirected, ended or broken
    error: dict = field(default_factory=dict)  # The body of the refusal or of the end record.
    rows: np.ndarray = field(default_factory=lambda: np.empty(0, RECEIVED_ROW))
    steered_viewer: int | None = None  # Equal for all requests of one viewer that asks at /v1/watch.
    redirect_duration_s: float = 0.0  # From the request that was first redirected to this one.
    is_retry: bool = False  # Whether the viewer asks again after a refusal, `end` or a broken connection.


@dataclass
class PublisherConnection:
    start_time_s: float
    close_time_s: float = 0.0
    error: str | None = None  # None if the client ended the connection.
    is_backup: bool = False


@dataclass
class Publication:
    channel: str
    connections: list[PublisherConnection]
    rows: np.ndarray  # Indexed by frame number.


@dataclass(eq=False)
class Fault:
    action: str
    target: str
    processes: list[str]
    trunk: tuple[str, str] | None
    start_time_s: float
    end_time_s: float = float("inf")
    level: float = 1.0  # Of SLOWDOWN_ACTIONS.
    period_s: float = 0.0  # Of the duty cycle of `slow`.
    planned_time_s: float = 0.0  # Identifies the fault on all hosts.


@dataclass
class CpuSample:
    time_s: float
    duration_s: float
    idle_core_count: float
    usage: dict[str, tuple[float, float, int]]  # By process: seconds on a CPU, seconds in a run queue, time slices.
    stolen_core_count: float = 0.0


@dataclass
class Observations:
    start_time_s: float = 0.0
    end_time_s: float = 0.0
    requests: list[Request] = field(default_factory=list)
    publications: list[Publication] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    lags: dict[str, np.ndarray] = field(default_factory=dict)  # LAG_ROW arrays of the clients and the emulators.
    core_count: int = 0
    cpu_samples: list[CpuSample] = field(default_factory=list)
    polled_epochs: list[tuple[float, str, int, str]] = field(default_factory=list)  # time, process, epoch, hash
    final_hashes: dict[int, str | None] = field(default_factory=dict)  # GET /v1/epochs/N after the last fault.
    final_cluster_status: dict | None = None  # GET /v1/cluster after the last fault; empty if the request failed.
    unready_processes: list[str] = field(default_factory=list)  # At the end of the run.
    clock_offset_s: float = 0.0  # The largest between two hosts. 0 for a local cluster, which also has link records.


@dataclass
class Record:
    network: Network
    observations: Observations
    events: list[dict]  # The event logs of all processes, by time.
    link_rows: np.ndarray


@dataclass(frozen=True)
class Violation:
    kind: str
    time_s: float
    message: str


def write_observations(observations: Observations, path: Path) -> None:
    path.write_bytes(pickle.dumps(observations))


def read_observations(directory: Path) -> Observations:
    """Merge the observations of all hosts. Each has recorded its own part of a fault that spans several."""
    observations, *parts = (pickle.loads(path.read_bytes()) for path in sorted(directory.glob("observations*.pickle")))
    for part in parts:
        for name in ("requests", "publications", "cpu_samples", "polled_epochs", "unready_processes"):
            getattr(observations, name).extend(getattr(part, name))
        observations.lags |= part.lags
        observations.final_hashes |= part.final_hashes
        faults = {fault.planned_time_s: fault for fault in observations.faults}
        for fault in part.faults:
            if (merged := faults.setdefault(fault.planned_time_s, fault)) is not fault:
                merged.processes += fault.processes
                merged.start_time_s = min(merged.start_time_s, fault.start_time_s)
                merged.end_time_s = max(merged.end_time_s, fault.end_time_s)
        observations.faults = sorted(faults.values(), key=lambda fault: fault.start_time_s)
    return observations


def read_record(directory: Path) -> Record:
    observations = read_observations(directory)
    history = directory / "history"
    events = [json.loads(line) for path in history.glob("events/*.jsonl") for line in path.read_text().splitlines()]
    events.sort(key=lambda event: event["time_s"])
    observations.lags |= {path.stem: np.fromfile(path, LAG_ROW) for path in history.glob("lag/*.bin")}
    start_time_s, end_time_s = observations.start_time_s, observations.end_time_s
    for name, rows in observations.lags.items():
        observations.lags[name] = rows[(rows["time_s"] > start_time_s) & (rows["time_s"] - rows["lag_s"] < end_time_s)]
    observations.cpu_samples = [each for each in observations.cpu_samples if start_time_s < each.time_s < end_time_s]
    link_paths = history.glob("links/*.bin")
    link_rows = np.concatenate([np.empty(0, LINK_ROW), *(np.fromfile(path, LINK_ROW) for path in link_paths)])
    return Record(read_network(directory / "scenario"), observations, events, link_rows)
