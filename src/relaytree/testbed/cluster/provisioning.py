"""Choosing a local cluster's processes and addresses, and writing its state directory."""

import errno
import math
import os
import random
import shutil
import socket
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
from scipy.sparse.csgraph import csgraph_from_dense, shortest_path

from relaytree.model.errors import InputError, OperationError
from relaytree.model.topology import Topology
from relaytree.planning.settings import SHARED_HOST_HOP_MARGIN_MS, PlannerSettings
from relaytree.runtime.config import Endpoint
from relaytree.runtime.identity import create_cluster_directory
from relaytree.testbed.cluster_file import ProcessRole
from relaytree.testbed.cluster_layout import ClusterLayout, ProcessLayout, StateDirectory
from relaytree.testbed.history.manifest import get_event_log_path

# A cluster owns 127.BLOCK.0.0/16. Lower blocks are left to programs that choose loopback addresses by hand.
ADDRESS_BLOCKS = range(32, 255)
HOSTS_PER_SUBNET = 250
# On a busy machine each process gets an equal share, and a starved emulator silences all its links at once.
NODES_PER_EMULATOR = 20
# Two sockets for each of a node's overlay links and management connections.
EMULATOR_DESCRIPTORS_PER_NODE = 128
# An HTTP server leaves 512 descriptors to other uses. The common limit of 1,024 must admit a small cluster.
MIN_DESCRIPTOR_LIMIT = 768


@dataclass(frozen=True)
class ClusterSettings:
    planner_count: int = 3
    # The run directory in which processes record their histories. Without one, disk use does not grow with traffic.
    history_directory: Path | None = None
    data_tls: bool = False
    planner: PlannerSettings = field(default_factory=lambda: PlannerSettings(hop_margin_ms=SHARED_HOST_HOP_MARGIN_MS))

    def __post_init__(self) -> None:
        if self.planner_count not in (3, 5):
            raise InputError(f"planner_count is {self.planner_count}; expected 3 or 5")


def reserve_address_block() -> tuple[int, socket.socket]:
    """Return a free address block and the supervisor's listener, whose abstract name is the lock on that block."""
    listener = socket.socket(socket.AF_UNIX)
    for block in random.SystemRandom().sample(ADDRESS_BLOCKS, len(ADDRESS_BLOCKS)):
        try:
            listener.bind(f"\0relaytree-cluster-127.{block}")
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            listener.listen(socket.SOMAXCONN)
            return block, listener
    listener.close()
    raise OperationError(f"all {len(ADDRESS_BLOCKS)} loopback address blocks are in use by other local clusters")


def check_descriptor_limit(limit: int, node_count: int) -> None:
    # A frontend may hold a connection from every node.
    required_limit = MIN_DESCRIPTOR_LIMIT + 2 * node_count
    if limit < required_limit:
        raise OperationError(
            f"the hard limit on open files is {limit}; {node_count} nodes require {required_limit} (see `ulimit -Hn`)"
        )


def create_layout(topology: Topology, settings: ClusterSettings, block: int, descriptor_limit: int) -> ClusterLayout:
    """Put each planner and its frontend in a different site, largest first, so that site faults affect them too."""
    site_nodes = topology.group_nodes_by_site()
    edge_counts = [sum(topology.nodes[node].role == "edge" for node in nodes) for nodes in site_nodes]
    sites = sorted(range(len(edge_counts)), key=lambda site: -edge_counts[site])
    history_directory = str(settings.history_directory.absolute()) if settings.history_directory else None
    processes: list[ProcessLayout] = []

    def add_process(name: str, role: ProcessRole, site: int | None = None, node: int | None = None) -> None:
        subnet, host = divmod(len(processes), HOSTS_PER_SUBNET)
        event_log_path = history_directory and str(get_event_log_path(Path(history_directory), name))
        planner_settings = msgspec.to_builtins(settings.planner) if role == "planner" else {}
        address = f"127.{block}.{subnet}.{host + 1}"
        processes.append(ProcessLayout(name, role, address, site, node, event_log_path, planner_settings))

    for index in range(_compute_emulator_count(len(topology.nodes), descriptor_limit)):
        add_process(f"emulator-{index + 1}", "emulator")
    for index in range(settings.planner_count):
        add_process(f"planner-{index + 1}", "planner", sites[index % len(sites)])
        add_process(f"frontend-{index + 1}", "frontend", sites[index % len(sites)])
    reserved_names = {process.name for process in processes}
    for index, node in enumerate(topology.nodes):
        if node.name in reserved_names:
            raise InputError(f"node name {node.name!r} is reserved for a process of the local cluster")
        add_process(node.name, node.role, node.site, index)
    site_names = [site.name for site in topology.sites]
    return ClusterLayout(processes, site_names, compute_delays_ms(topology), history_directory)


def compute_delays_ms(topology: Topology) -> list[list[float]]:
    """Return the delay of the trunk between two sites, else of the opposite trunk, else of the fastest path."""
    trunk_delays_ms = np.full((len(topology.sites), len(topology.sites)), np.inf)
    for trunk in topology.trunks:
        trunk_delays_ms[trunk.source_site, trunk.target_site] = trunk.delay_ms
    path_delays_ms = shortest_path(csgraph_from_dense(trunk_delays_ms, null_value=np.inf), directed=False)
    # A site without any path still has a management connection.
    path_delays_ms[np.isinf(path_delays_ms)] = path_delays_ms[np.isfinite(path_delays_ms)].max()
    candidates = [trunk_delays_ms, trunk_delays_ms.T]
    delays_ms = np.select(list(np.isfinite(candidates)), candidates, path_delays_ms)
    np.fill_diagonal(delays_ms, [site.local_delay_ms for site in topology.sites])
    return list(delays_ms.tolist())


def write_state_directory(
    state: StateDirectory, topology: Topology, layout: ClusterLayout, settings: ClusterSettings
) -> None:
    """Create a new cluster's identity in `state`, replacing the files of an earlier cluster."""
    subdirectories = (state.config_directory, state.data_root, state.log_directory)
    for directory in subdirectories:
        if directory.exists() and not state.layout_path.exists():
            raise InputError(f"{directory} exists and is not part of a local cluster; choose another directory")
    state.path.mkdir(parents=True, exist_ok=True)
    state.layout_path.write_bytes(msgspec.json.encode(layout))
    for directory in subdirectories:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()

    def list_endpoints(role: ProcessRole) -> list[Endpoint]:
        return [
            Endpoint(process.name, layout.site_names[process.site], process.advertised_address, process.http_address)
            for process in layout.processes
            if process.role == role and process.site is not None
        ]

    node_processes = [process for process in layout.processes if process.node is not None]
    nodes = tuple(
        msgspec.structs.replace(node, address=process.advertised_address, http_url=f"http://{process.http_address}")
        for node, process in zip(topology.nodes, node_processes, strict=True)
    )
    create_cluster_directory(
        state.config_directory,
        msgspec.structs.replace(topology, nodes=nodes),
        list_endpoints("planner"),
        list_endpoints("frontend"),
        data_tls=settings.data_tls,
        node_http_addresses={process.name: process.http_address for process in node_processes},
    )


def _compute_emulator_count(node_count: int, descriptor_limit: int) -> int:
    count_for_throughput = min(math.ceil(node_count / NODES_PER_EMULATOR), len(os.sched_getaffinity(0)) // 2)
    return max(1, count_for_throughput, math.ceil(node_count * EMULATOR_DESCRIPTORS_PER_NODE / descriptor_limit))
