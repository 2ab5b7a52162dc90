"""The processes, addresses and files of a local cluster. The supervisor loads this module, so it imports no numpy."""

from pathlib import Path

import msgspec

from relaytree.model.file_names import encode_file_name
from relaytree.model.json_files import read_json_file
from relaytree.testbed.cluster_file import ProcessRole

# Every process has its own host, so all use the same ports. They are below the range of ephemeral ports.
ADVERTISED_PORT = 27_400  # An emulator listens here.
LISTEN_PORT = 27_401
HTTP_PORT = 27_480


class ProcessLayout(msgspec.Struct, frozen=True):
    name: str
    role: ProcessRole
    host: str
    site: int | None = None  # None for an emulator.
    node: int | None = None  # The index in the topology, for an origin or edge.
    event_log_path: str | None = None
    planner_settings: dict[str, object] = {}  # The fields of a PlannerSettings.

    @property
    def advertised_address(self) -> str:
        return f"{self.host}:{ADVERTISED_PORT}"

    @property
    def listen_address(self) -> str:
        return f"{self.host}:{LISTEN_PORT}"

    @property
    def http_address(self) -> str:
        return f"{self.host}:{HTTP_PORT}"


class ClusterLayout(msgspec.Struct, frozen=True):
    processes: list[ProcessLayout]  # In the order in which they start.
    site_names: list[str]
    delays_ms: list[list[float]]  # One-way, by source site and target site.
    history_directory: str | None = None  # Where the emulators record link bytes.


class StateDirectory:
    """The paths inside the directory that holds cluster.json."""

    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.layout_path = self.path / "layout.json"
        self.config_directory = self.path / "config"
        self.data_root = self.path / "data"
        self.bucket_path = self.data_root / "token-buckets.bin"  # Shared by the emulators.
        self.log_directory = self.path / "logs"

    def get_data_directory(self, planner_name: str) -> Path:
        return self.data_root / planner_name

    def get_log_path(self, process_name: str) -> Path:
        return self.log_directory / f"{encode_file_name(process_name)}.log"

    def read_layout(self) -> ClusterLayout:
        return read_json_file(self.layout_path, ClusterLayout, "cluster up")
