"""cluster.json, which describes the processes of a local cluster to its clients."""

from pathlib import Path
from typing import Literal

import msgspec

from relaytree.model.errors import InputError
from relaytree.model.json_files import read_json_file, write_json_file

CLUSTER_FILE_NAME = "cluster.json"

ProcessRole = Literal["origin", "edge", "planner", "frontend", "emulator"]


class ProcessRecord(msgspec.Struct):
    name: str
    role: ProcessRole
    pid: int  # Also the process group ID. It is kept after the process exits.
    http_url: str
    data_directory: str | None
    site: str | None  # None for an emulator.


class ClusterFile(msgspec.Struct):
    tokens: dict[str, str]  # By role: admin, publish and view.
    processes: list[ProcessRecord]
    supervisor_pid: int = 0
    supervisor_socket: str = ""  # An abstract Unix socket name.

    def get_process(self, name: str) -> ProcessRecord:
        for process in self.processes:
            if process.name == name:
                return process
        raise InputError(f"the cluster has no process named {name!r}")

    def select_processes(self, *roles: ProcessRole) -> list[ProcessRecord]:
        return [process for process in self.processes if process.role in roles]


def read_cluster_file(state_directory: Path) -> ClusterFile:
    return read_json_file(state_directory / CLUSTER_FILE_NAME, ClusterFile, "cluster up")


def write_cluster_file(cluster: ClusterFile, state_directory: Path) -> None:
    """Replace cluster.json atomically. It contains the tokens, so its mode is 0600."""
    temporary_path = state_directory / f"{CLUSTER_FILE_NAME}.tmp"
    temporary_path.touch(mode=0o600)
    write_json_file(temporary_path, cluster)
    temporary_path.replace(state_directory / CLUSTER_FILE_NAME)
