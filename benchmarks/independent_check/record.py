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


def write_observations(observations: Observations, directory: Path) -> None:
    (directory / "observations.pickle").write_bytes(pickle.dumps(observations))


def read_record(directory: Path) -> Record:
    observations = pickle.loads((directory / "observations.pickle").read_bytes())
    history = directory / "history"
    events = [json.loads(line) for path in history.glob("events/*.jsonl") for line in path.read_text().splitlines()]
    events.sort(key=lambda event: event["time_s"])
    observations.lags |= {path.stem: np.fromfile(path, LAG_ROW) for path in history.glob("lag/*.bin")}
    start_time_s, end_time_s = observations.start_time_s, observations.end_time_s
    for name, rows in observations.lags.items():
        observations.lags[name] = rows[(rows["time_s"] > start_time_s) & (rows["time_s"] - rows["lag_s"] < end_time_s)]
    observations.cpu_samples = [each for each in observations.cpu_samples if start_time_s < each.time_s < end_time_s]
    link_rows = np.concatenate([np.fromfile(path, LINK_ROW) for path in history.glob("links/*.bin")])
    return Record(read_network(directory / "scenario"), observations, events, link_rows)
