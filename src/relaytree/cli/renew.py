"""`relaytree renew`."""

import io
import sys
import zipfile
from pathlib import Path
from typing import get_args

import msgspec

from relaytree.cli.admin_client import AdminClient, JsonFlag
from relaytree.cli.admin_output import print_json
from relaytree.cli.process_options import ConfigDirectory
from relaytree.controller.admin.topology_changes import FileName
from relaytree.model.errors import InputError, OperationError
from relaytree.model.topology import Topology
from relaytree.runtime.config import (
    CA_CERTIFICATE_FILE,
    IDENTITY_FILE,
    TOPOLOGY_FILE,
    ClusterConfig,
    ProcessConfig,
    ProcessRole,
    get_process_directory,
    load_config,
    load_initial_topology,
)
from relaytree.runtime.identity import create_node_directories, create_process_directory, renew_certificates


def command(config_directory: ConfigDirectory, is_json: JsonFlag = False) -> None:
    """Issue a new key and certificate for every process. Old and new ones accept each other until the old expire."""
    config = load_config(config_directory)
    is_incomplete = _create_endpoint_directories(config_directory, config) or _is_initial_node_missing(config_directory)
    try:
        _create_missing_node_directories(config_directory)
    except (InputError, OperationError) as error:  # Expired certificates prevent an election.
        message = f"no node that processes/ lacks; `relaytree apply` issues those once a planner leads: {error}"
        if is_incomplete:
            process_count = renew_certificates(config_directory)[0]
            raise OperationError(f"renewed {process_count} processes, but {message}") from error
        print(f"warning: renewing {message}", file=sys.stderr)
    process_count, expiry_time = renew_certificates(config_directory)
    if is_json:
        print_json({"process_count": process_count, "expiry_time": expiry_time})
        return
    print(f"Renewed the certificates of the authority and of {process_count} processes until {expiry_time:%Y-%m-%d}.")
    print(f"1. Copy {CA_CERTIFICATE_FILE} and processes/NAME/{IDENTITY_FILE} to the machine of each process.")
    print(f"2. Restart the processes one at a time, and give {CA_CERTIFICATE_FILE} to HTTPS clients.")


def _is_missing(directory: Path, name: str) -> bool:
    """The operator may have moved processes/NAME/ to its machine."""
    return not (get_process_directory(directory, name) / IDENTITY_FILE).exists()


def _create_endpoint_directories(directory: Path, config: ClusterConfig) -> bool:
    """Return whether the directory of any planner or frontend was missing."""
    endpoints = [each for each in (*config.planners, *config.frontends) if _is_missing(directory, each.name)]
    for endpoint in endpoints:
        role: ProcessRole = "planner" if endpoint in config.planners else "frontend"
        create_process_directory(directory, endpoint.name, ProcessConfig(role, endpoint.address, endpoint.http_address))
    return bool(endpoints)


def _is_initial_node_missing(directory: Path) -> bool:
    if not (directory / TOPOLOGY_FILE).exists():
        return True
    return any(_is_missing(directory, node.name) for node in load_initial_topology(directory).nodes)


def _create_missing_node_directories(directory: Path) -> None:
    """Only the planners know the nodes that `apply` has added."""
    topology = _fetch_topology(directory)
    names = {node.name for node in topology.nodes if not node.is_removed and _is_missing(directory, node.name)}
    create_node_directories(directory, topology, names)


def _fetch_topology(directory: Path) -> Topology:
    """Return the topology with the cluster's indexes, which an export lacks."""
    client = AdminClient(directory, None)
    with zipfile.ZipFile(io.BytesIO(client.call_leader("GET", "export"))) as archive:
        files = {name: archive.read(name).decode() for name in get_args(FileName)}
    result = client.fetch_json("PUT", "topology", query={"dry_run": "true"}, body=files)
    return msgspec.convert(result["topology"], Topology)
