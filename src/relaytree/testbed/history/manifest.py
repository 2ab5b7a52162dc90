"""The description of a run: its settings, its scenario and the faults as they were applied."""

import math
import shutil
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.errors import InputError
from relaytree.model.file_names import encode_file_name
from relaytree.model.json_files import read_json_file, write_json_file
from relaytree.model.scenario import FaultAction, OperationAction, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Channel
from relaytree.testbed.video.settings import VideoSettings

FORMAT_VERSION = 1
DEFAULT_WARM_UP_S = 3.0
CPU_WAIT_WINDOW_S = 2.0
_SUBDIRECTORY_NAMES = ("scenario", "events", "load", "links", "lag")


class LoadSettings(VideoSettings, frozen=True, kw_only=True):
    """The defaults play the scenario unchanged. Reducing the load does not change the declared bitrates."""

    frame_rate_scale: float = 1.0
    frame_size_scale: float = 1.0
    channel_share: float = 1.0  # The other channels have no publisher and no viewer.
    hls_share: float = 0.0  # Of the played channels. They are published as MPEG-TS, and watched as HLS.
    is_steered: bool = False  # Viewers ask at /v1/watch, and retry at the next edge of their site.
    warm_up_s: float = DEFAULT_WARM_UP_S  # The demand of time 0 is requested during this period before time 0.

    def __post_init__(self) -> None:
        for name in ("frame_rate_scale", "frame_size_scale", "channel_share"):
            if not 0 < getattr(self, name) <= 1:
                raise InputError(f"{name} is {getattr(self, name)}; expected a value above 0 and at most 1")
        if not 0 <= self.hls_share < 1:
            raise InputError(f"hls_share is {self.hls_share}; expected at least 0 and below 1")
        if not self.warm_up_s >= 0:
            raise InputError(f"warm_up_s is {self.warm_up_s}; expected 0 or more")

    def is_channel_played(self, channel: int, is_hls: bool = False) -> bool:
        """Select `channel_share` of the channels, evenly spaced and beginning with channel 0, which has records."""
        rank = math.ceil(round(channel * self.channel_share, 9))
        has_hls = math.floor(round((rank + 1) * self.hls_share, 9)) > math.floor(round(rank * self.hls_share, 9))
        return math.ceil(round((channel + 1) * self.channel_share, 9)) > rank and has_hls == is_hls

    def select_played_demand(self, scenario: Scenario, is_hls: bool = False) -> NDArray[Any]:
        channels = [index for index in range(len(scenario.topology.channels)) if self.is_channel_played(index, is_hls)]
        return scenario.demand[np.isin(scenario.demand["channel"], channels)]

    def get_frame_period_s(self, channel: Channel) -> float:
        return 1 / (channel.fps * self.frame_rate_scale)


class CpuWait(msgspec.Struct, frozen=True):
    """The share of the CPU_WAIT_WINDOW_S after `start_time_s` in which the mean node waited for a CPU."""

    share: float = 0.0
    start_time_s: float = 0.0
    cpu_time_ratio: float = 1.0  # The nodes' CPU time in that window, divided by the median of all windows.


class ReportedBill(msgspec.Struct, frozen=True):
    epoch: int
    total: float


class AppliedOperation(msgspec.Struct):
    action: OperationAction
    target: str  # As in operations.csv.
    start_time_s: float  # Taken before the first request or signal.
    end_time_s: float | None = None  # Taken after it was undone; None if it never was.


class RunManifest(msgspec.Struct, frozen=True):
    start_time_s: float  # Time 0 of the scenario.
    end_time_s: float  # The load stops at this time.
    planners: dict[str, str | None]  # The site of each planner replica, by name; None if it is in no site.
    load: LoadSettings = LoadSettings()
    has_link_records: bool = True  # False only if no emulator carried the links.
    clock_offset_s: float = 0.0  # The largest difference between the clocks of two machines.
    unexpected_exits: tuple[str, ...] = ()  # A description of each process exit that no fault caused.
    cpu_time_s_by_role: dict[str, float] = {}  # Used by the cluster's processes while the load ran.
    peak_cpu_wait: CpuWait = CpuWait()  # Measured only in a local cluster.
    reported_bills: tuple[ReportedBill, ...] = ()  # From each planner that led at the end of the run.
    operations: tuple[AppliedOperation, ...] = ()
    scenario_name: str = ""
    format_version: int = FORMAT_VERSION


class AppliedFault(msgspec.Struct, frozen=True):
    action: FaultAction
    target: str  # As in faults.csv.
    start_time_s: float  # Taken immediately before the fault was applied.
    end_time_s: float | None  # Taken immediately after it was undone; None if it never was.
    nodes: tuple[str, ...] = ()  # The origins and edges to which `target` resolved.
    planners: tuple[str, ...] = ()  # The planner replicas to which it resolved, also as part of a site.
    trunk: tuple[str, str] | None = None  # The two site names of a `trunk:` target.
    # By process: the times before and after its SIGKILL or SIGSTOP. Without an entry, both are `start_time_s`.
    signal_intervals_s: dict[str, tuple[float, float]] = {}
    level: float | None = None  # As in faults.csv.
    is_planned: bool = False  # A `kill` by SIGTERM. Its signal interval ends when the process has exited.

    def describe_action(self) -> str:
        return "terminate" if self.is_planned else self.action

    def get_signal_interval_s(self, process: str) -> tuple[float, float]:
        return self.signal_intervals_s.get(process, (self.start_time_s, self.start_time_s))


def create_run_directory(directory: Path, scenario: Scenario) -> None:
    """Store `scenario` in `directory`, and delete the history of an earlier run that is there."""
    is_earlier_run = (directory / "faults.json").exists()
    for name in _SUBDIRECTORY_NAMES:
        if is_earlier_run:
            shutil.rmtree(directory / name, ignore_errors=True)
        elif (directory / name).exists():
            raise InputError(f"{directory / name} exists and is not part of a run; choose another output directory")
    for name in _SUBDIRECTORY_NAMES:
        (directory / name).mkdir(parents=True)
    for name in ("run.json", "report.json"):
        (directory / name).unlink(missing_ok=True)
    write_applied_faults(directory, [])
    write_scenario(scenario, directory / "scenario")


def get_event_log_path(directory: Path, process_name: str) -> Path:
    """Return the file to which all incarnations of the process append."""
    return directory / "events" / f"{encode_file_name(process_name)}.jsonl"


def write_manifest(directory: Path, manifest: RunManifest) -> None:
    write_json_file(directory / "run.json", manifest)


def read_manifest(directory: Path) -> RunManifest:
    return read_json_file(directory / "run.json", RunManifest, "run", FORMAT_VERSION)


def write_applied_faults(directory: Path, faults: list[AppliedFault]) -> None:
    write_json_file(directory / "faults.json", faults)


def read_applied_faults(directory: Path) -> list[AppliedFault]:
    return read_json_file(directory / "faults.json", list[AppliedFault], "run")
