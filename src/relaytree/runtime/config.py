"""Reading a cluster's configuration directory, which `identity.create_cluster_directory` writes.

config.json, ca.pem    no secrets; on every machine
topology.json          the initial topology; on planners
processes/NAME/        one process's key, certificate and addresses; on its machine only
operator/              the tokens and the key of the certificate authority; on the operator's machine only
"""

import hashlib
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from relaytree.model.credentials import Credential, TokenRole
from relaytree.model.errors import InputError
from relaytree.model.file_names import encode_file_name
from relaytree.model.json_files import read_json_file
from relaytree.model.neighbors import Neighbor
from relaytree.model.topology import Topology

FORMAT_VERSION = 1  # Of the whole directory; config.json holds it.
CONFIG_FILE = "config.json"
TOPOLOGY_FILE = "topology.json"
CA_CERTIFICATE_FILE = "ca.pem"
CA_KEY_FILE = "operator/ca.key"
TOKENS_FILE = "operator/tokens.json"
SIGNING_KEY_FILE = "operator/signing.key"
PROCESSES_DIRECTORY = "processes"
PROCESS_FILE = "process.json"
IDENTITY_FILE = "identity.pem"
HTTPS_IDENTITY_FILE = "https.pem"  # Optional: the operator's own key and certificate chain.
RESTORED_CREDENTIALS_FILE = "credentials.json"  # In a planner's data directory.
LOOPBACK_HOST = "127.0.0.1"
FIRST_NODE_PORT = 10_000

ProcessRole = Literal["planner", "frontend", "origin", "edge"]


class Endpoint(msgspec.Struct, frozen=True):
    """A planner or frontend. Both addresses are the host:port at which others reach it."""

    name: str
    site: str
    address: str
    http_address: str


class Tokens(msgspec.Struct, frozen=True):
    admin: str
    publish: str
    view: str


class ClusterConfig(msgspec.Struct, frozen=True):
    cluster_id: str
    planners: list[Endpoint]
    frontends: list[Endpoint]
    token_roles: dict[str, TokenRole]  # By `hash_token`, so no process holds a token. Epochs can replace them.
    data_tls: bool = False
    http_tls: bool = False
    format_version: int = FORMAT_VERSION
    credentials: tuple[Credential, ...] = ()  # As of the latest `token rotate`, in case that its epoch gets lost.
    creation_time_s: float | None = None  # The Unix time of `init`, which version 0.1.0 did not record.

    def get_http_url(self, endpoint: Endpoint) -> str:
        return f"{'https' if self.http_tls else 'http'}://{endpoint.http_address}"

    def get_dashboard_url(self, planner: Endpoint) -> str:
        return f"{self.get_http_url(planner)}/dashboard"


class ProcessConfig(msgspec.Struct, frozen=True):
    role: ProcessRole
    address: str
    http_address: str
    link_secret: bytes = b""  # Nodes only: the key that authenticates data links.
    site: str = ""  # Nodes only: it decides which frontends the node prefers.
    http_url: str | None = None  # Nodes only: the certificate also names its host.
    neighbors: tuple[Neighbor, ...] = ()  # Nodes only: for a tunnel to a frontend before the first epoch.


@dataclass(frozen=True)
class ProcessOptions:
    """A process listens on `listen_address` and `http_address`, and binds outgoing connections to `source_host`."""

    config_directory: Path
    name: str
    listen_address: str
    http_address: str
    source_host: str | None = None
    event_log_path: Path | None = None
    max_viewer_worker_count: int | None = None  # Edges only. None: one for each CPU but the first.


def hash_token(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def assign_node_addresses(topology: Topology) -> Topology:
    """Give each node without an address one on the loopback interface."""
    nodes = tuple(
        msgspec.structs.replace(node, address=node.address or f"{LOOPBACK_HOST}:{FIRST_NODE_PORT + index}")
        for index, node in enumerate(topology.nodes)
    )
    return msgspec.structs.replace(topology, nodes=nodes)


def get_process_directory(config_directory: Path, name: str) -> Path:
    return config_directory / PROCESSES_DIRECTORY / encode_file_name(name)


def load_config(config_directory: Path) -> ClusterConfig:
    return read_json_file(config_directory / CONFIG_FILE, ClusterConfig, "init", FORMAT_VERSION)


def load_current_endpoint(config_directory: Path, endpoint: Endpoint) -> Endpoint:
    """Return `endpoint` as config.json has it now, so that a replaced process is found without a restart."""
    try:
        config = load_config(config_directory)
    except InputError:  # The file is being replaced.
        return endpoint
    return next((each for each in (*config.planners, *config.frontends) if each.name == endpoint.name), endpoint)


def load_planner_address(config_directory: Path, planner: Endpoint) -> str:
    return load_current_endpoint(config_directory, planner).address


def load_process_config(config_directory: Path, name: str) -> ProcessConfig:
    return read_json_file(get_process_directory(config_directory, name) / PROCESS_FILE, ProcessConfig, "init")


def load_tokens(config_directory: Path) -> Tokens:
    return read_json_file(config_directory / TOKENS_FILE, Tokens, "init")


def load_restored_credentials(data_directory: Path) -> tuple[Credential, ...]:
    """Return those of the config.json that `restore` used, which can be newer than the planner's own."""
    path = data_directory / RESTORED_CREDENTIALS_FILE
    return read_json_file(path, tuple[Credential, ...], "restore") if os.path.exists(path) else ()


def load_initial_topology(config_directory: Path) -> Topology:
    return read_json_file(config_directory / TOPOLOGY_FILE, Topology, "init")
