"""Scenario directories; docs/scenarios.md defines the format."""

import csv
import gzip
import math
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, get_args

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.typing import NDArray

from relaytree.model.addresses import is_valid_address, is_valid_http_url
from relaytree.model.csv_table import CsvTable, escape_cell
from relaytree.model.errors import InputError
from relaytree.model.input_urls import InputUrl, parse_input_url
from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.model.scenario import (
    DEMAND_DTYPE,
    SLOWDOWN_ACTIONS,
    Fault,
    FaultAction,
    Operation,
    OperationAction,
    Scenario,
)
from relaytree.model.topology import (
    DEFAULT_DELAY_BOUND_MS,
    MAX_CHANNEL_COUNT,
    MAX_NODE_COUNT,
    MAX_SITE_COUNT,
    Channel,
    Node,
    NodeRole,
    Site,
    Topology,
    Trunk,
)

# The required and the optional columns of each file.
_COLUMNS = {
    "sites": (("site", "local_delay_ms", "local_price_per_mbps"), ("latitude", "longitude")),
    "nodes": (("node", "site", "role", "egress_mbps"), ("address", "http_url", "viewer_egress_mbps")),
    "trunks": (
        ("source_site", "target_site", "delay_ms", "price_per_mbps", "capacity_mbps"),
        ("lease_sizes_mbps", "min_term_s", "committed_mbps"),
    ),
    "channels": (
        ("channel", "origin", "bitrate_kbps", "fps", "keyframe_interval_s", "keyframe_ratio"),
        ("delay_bound_ms", "backup_origin", "program", "priority", "input_url", "backup_input_url"),
    ),
    "demand": (("time_s", "channel", "edge", "viewers"), ()),
    "faults": (("time_s", "action", "target"), ("duration_s", "level", "period_s")),
    "operations": (("time_s", "action", "target"), ("duration_s", "value")),
}
_MAX_DELAY_MS = 60_000
_MAX_PRICE = 1e9
_MAX_CAPACITY_MBPS = 1e12
_MIN_LEASE_SIZE_MBPS, _MAX_LEASE_SIZE_COUNT = 0.001, 32
_MAX_TERM_S = 1e9
_MAX_BITRATE_KBPS = 1_000_000
_MAX_TIME_S = 1e7
_MAX_VIEWER_COUNT = 1_000_000_000
_MAX_FAULT_COUNT = 100_000
_MAX_PRIORITY = 1_000_000_000
_SYMBOLIC_FAULT_TARGETS = ("planner:leader", "planner:follower", "planner:all", "relay:busiest")
_SITE_DESCRIPTION = "a site of sites.csv"


def read_scenario(directory: Path) -> Scenario:
    topology = read_topology(directory)
    faults = _read_faults(_open_table(directory, "faults"), topology) if _find_files(directory, "faults") else ()
    has_operations = _find_files(directory, "operations")
    operations = _read_operations(_open_table(directory, "operations"), topology) if has_operations else ()
    return Scenario(topology, _read_demand(_open_table(directory, "demand"), topology), faults, operations)


def read_topology(directory: Path) -> Topology:
    sites = _read_sites(_open_table(directory, "sites"))
    site_names = [site.name for site in sites]
    nodes = _read_nodes(_open_table(directory, "nodes"), site_names)
    trunks = _read_trunks(_open_table(directory, "trunks"), site_names)
    return Topology(sites, nodes, trunks, _read_channels(_open_table(directory, "channels"), nodes))


def write_scenario(scenario: Scenario, directory: Path, is_compressed: bool = True) -> None:
    """Write `scenario` without its removed nodes and channels, replacing the scenario files of `directory`."""
    sites, nodes, channels = scenario.topology.sites, scenario.topology.nodes, scenario.topology.channels
    rows: dict[str, Iterable[Sequence[object]]] = {
        "sites": [(s.name, s.local_delay_ms, s.local_price_per_mbps, s.latitude, s.longitude) for s in sites],
        "nodes": [
            (n.name, sites[n.site].name, n.role, n.egress_mbps, n.address, n.http_url, n.viewer_egress_mbps)
            for n in nodes
            if not n.is_removed
        ],
        "channels": [
            (
                *(c.name, nodes[c.origin].name),
                *(c.bitrate_kbps, c.fps, c.keyframe_interval_s, c.keyframe_ratio, c.delay_bound_ms),
                None if c.backup_origin is None else nodes[c.backup_origin].name,
                *(c.program, c.priority, c.input_url, c.backup_input_url),
            )
            for c in channels
            if not c.is_removed
        ],
    }
    if scenario.faults:
        rows["faults"] = [(f.time_s, f.action, f.target, f.duration_s, f.level, f.period_s) for f in scenario.faults]
    if scenario.operations:
        rows["operations"] = [(o.time_s, o.action, o.target, o.duration_s, o.value) for o in scenario.operations]
    directory.mkdir(parents=True, exist_ok=True)
    for path in list_scenario_files(directory):
        path.unlink()
    for name, file_rows in rows.items():
        _write_rows(directory / f"{name}.csv", [column for columns in _COLUMNS[name] for column in columns], file_rows)
    write_trunks(scenario.topology, directory / "trunks.csv")
    demand = {column: np.ascontiguousarray(scenario.demand[column]) for column in _COLUMNS["demand"][0]}
    demand["channel"] = pa.array([escape_cell(channel.name) for channel in channels], pa.string()).take(
        demand["channel"]
    )
    demand["edge"] = pa.array([escape_cell(node.name) for node in nodes]).take(demand["edge"])
    path = directory / "demand.csv"
    with gzip.GzipFile(f"{path}.gz", "wb", compresslevel=3, mtime=0) if is_compressed else path.open("wb") as stream:
        pyarrow.csv.write_csv(pa.table(demand), stream)


def write_trunks(topology: Topology, path: Path) -> None:
    """Write `trunks.csv` to `path`. It has the lease columns only if a trunk is leased."""
    required_columns, lease_columns = _COLUMNS["trunks"]
    header = [*required_columns, *lease_columns * any(trunk.is_leased for trunk in topology.trunks)]
    rows = (
        (
            *(topology.sites[site].name for site in trunk.sites),
            *(trunk.delay_ms, trunk.price_per_mbps, trunk.capacity_mbps),
            " ".join(str(size_mbps).removesuffix(".0") for size_mbps in trunk.lease_sizes_mbps),
            *(trunk.min_term_s, trunk.committed_mbps),
        )
        for trunk in topology.trunks
    )
    _write_rows(path, header, (row[: len(header)] for row in rows))


def read_trunks(path: Path, topology: Topology) -> tuple[Trunk, ...]:
    """Read a `trunks.csv` between the sites of `topology`."""
    return _read_trunks(CsvTable(path, *_COLUMNS["trunks"]), [site.name for site in topology.sites])


def update_commitments(topology: Topology, path: Path) -> None:
    """Change only `committed_mbps` of the `trunks.csv` at `path`, which has the trunks of `topology` in any order."""
    rates_mbps = {trunk.sites: trunk.committed_mbps for trunk in topology.trunks}
    numbers = [rates_mbps[trunk.sites] for trunk in read_trunks(path, topology)]
    CsvTable(path, *_COLUMNS["trunks"]).replace_numbers("committed_mbps", numbers)


def list_scenario_files(directory: Path) -> list[Path]:
    return [path for name in _COLUMNS for path in _find_files(directory, name)]


def _write_rows(path: Path, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", newline="", encoding="utf-8") as output_file:
        csv.writer(output_file, lineterminator="\n").writerows(map(escape_cell, row) for row in [header, *rows])


def encode_topology_files(topology: Topology) -> dict[str, str]:
    """Return the text of each of the topology's CSV files, by file name."""
    with tempfile.TemporaryDirectory() as directory:
        write_scenario(Scenario(topology, np.empty(0, DEMAND_DTYPE)), Path(directory))
        return {path.name: path.read_bytes().decode() for path in sorted(Path(directory).glob("*.csv"))}


def _find_files(directory: Path, name: str) -> list[Path]:
    return [path for path in (directory / f"{name}.csv", directory / f"{name}.csv.gz") if path.exists()]


def _open_table(directory: Path, name: str) -> CsvTable:
    paths = _find_files(directory, name)
    if len(paths) != 1:
        raise InputError(f"{directory}: expected either {name}.csv or {name}.csv.gz; found {len(paths)} such files")
    return CsvTable(paths[0], *_COLUMNS[name])


def _read_sites(table: CsvTable) -> tuple[Site, ...]:
    table.require_row_count(1, MAX_SITE_COUNT)
    return tuple(
        map(
            Site,
            table.get_unique_names("site"),
            table.get_numbers("local_delay_ms", 0, _MAX_DELAY_MS).tolist(),
            table.get_numbers("local_price_per_mbps", 0, _MAX_PRICE).tolist(),
            table.get_optional_numbers("latitude", -90, 90),
            table.get_optional_numbers("longitude", -180, 180),
        )
    )


def _read_nodes(table: CsvTable, site_names: list[str]) -> tuple[Node, ...]:
    table.require_row_count(1, MAX_NODE_COUNT)
    addresses = table.get_texts("address")
    table.require(
        "address", [not text or is_valid_address(text, min_port=1) for text in addresses], "expected host:port"
    )
    table.require_unique("address", [text or row for row, text in enumerate(addresses)], "duplicate address")
    urls = [text.rstrip("/") for text in table.get_texts("http_url")]
    table.require(
        "http_url", [not url or is_valid_http_url(url) for url in urls], "expected http[s]://host[:port][/path]"
    )
    table.require_unique("http_url", [url or row for row, url in enumerate(urls)], "duplicate http_url")
    return tuple(
        map(
            Node,
            table.get_unique_names("node"),
            table.get_indexes("site", site_names, _SITE_DESCRIPTION).tolist(),
            table.get_keywords("role", get_args(NodeRole)),
            table.get_numbers("egress_mbps", 0, _MAX_CAPACITY_MBPS).tolist(),
            [text or None for text in addresses],
            [False] * table.row_count,
            [url or None for url in urls],
            table.get_optional_numbers("viewer_egress_mbps", 0, _MAX_CAPACITY_MBPS),
        )
    )


def _read_trunks(table: CsvTable, site_names: list[str]) -> tuple[Trunk, ...]:
    sources = table.get_indexes("source_site", site_names, _SITE_DESCRIPTION)
    targets = table.get_indexes("target_site", site_names, _SITE_DESCRIPTION)
    table.require("target_site", sources != targets, "expected a site other than source_site")
    table.require_unique("target_site", (sources * len(site_names) + targets).tolist(), "duplicate trunk")
    sizes_mbps = table.get_number_lists(
        "lease_sizes_mbps", _MIN_LEASE_SIZE_MBPS, _MAX_CAPACITY_MBPS, _MAX_LEASE_SIZE_COUNT
    )
    return tuple(
        map(
            Trunk,
            sources.tolist(),
            targets.tolist(),
            table.get_numbers("delay_ms", 0, _MAX_DELAY_MS).tolist(),
            table.get_numbers("price_per_mbps", 0, _MAX_PRICE).tolist(),
            table.get_numbers("capacity_mbps", 0, _MAX_CAPACITY_MBPS).tolist(),
            [tuple(sorted(set(trunk_sizes_mbps))) for trunk_sizes_mbps in sizes_mbps],
            table.get_numbers("min_term_s", 0, _MAX_TERM_S, 0.0).tolist(),
            table.get_numbers("committed_mbps", 0, _MAX_CAPACITY_MBPS, 0.0).tolist(),
        )
    )


def _read_channels(table: CsvTable, nodes: Sequence[Node]) -> tuple[Channel, ...]:
    table.require_row_count(0, MAX_CHANNEL_COUNT)
    origin_indexes = {node.name: index for index, node in enumerate(nodes) if node.role == "origin"}
    names = table.get_texts("backup_origin")
    is_known = [not name or name in origin_indexes for name in names]
    table.require("backup_origin", is_known, "expected a node of nodes.csv with role 'origin'")
    backup_origins = [origin_indexes.get(name) for name in names]
    channels = tuple(
        map(
            Channel,
            table.get_unique_names("channel"),
            _get_node_indexes(table, "origin", nodes).tolist(),
            table.get_numbers("bitrate_kbps", 0.001, _MAX_BITRATE_KBPS).tolist(),
            table.get_numbers("fps", 0.1, 999).tolist(),
            table.get_numbers("keyframe_interval_s", 0.001, 600).tolist(),
            table.get_numbers("keyframe_ratio", 1, 999).tolist(),
            table.get_numbers("delay_bound_ms", 0.001, _MAX_DELAY_MS, DEFAULT_DELAY_BOUND_MS).tolist(),
            [False] * table.row_count,
            backup_origins,
            table.get_optional_names("program"),
            table.get_integers("priority", -_MAX_PRIORITY, _MAX_PRIORITY, 0).tolist(),
            [text or None for text in table.get_texts("input_url")],
            [text or None for text in table.get_texts("backup_input_url")],
        )
    )
    is_distinct = [channel.backup_origin != channel.origin for channel in channels]
    table.require("backup_origin", is_distinct, "expected a node other than origin")
    # HTTP clients remove these segments from a URL's path, also if they are percent-encoded.
    table.require("channel", [channel.name not in (".", "..") for channel in channels], "cannot be part of a URL")
    table.require("program", [channel.program not in (".", "..") for channel in channels], "cannot be part of a URL")
    channel_names = {channel.name for channel in channels}
    is_distinct = [channel.program not in channel_names for channel in channels]
    table.require("program", is_distinct, "expected a name that no channel has")
    first_renditions = {channel.program: channel for channel in reversed(channels)}
    has_same_origins = [
        channel.program is None or (channel.origin, channel.backup_origin) == (first.origin, first.backup_origin)
        for channel, first in ((channel, first_renditions[channel.program]) for channel in channels)
    ]
    table.require("program", has_same_origins, "expected the origin and backup_origin of the program's first channel")
    is_within_limit = [math.ceil(channel.keyframe_size_bytes) <= MAX_FRAME_SIZE_BYTES for channel in channels]
    table.require("bitrate_kbps", is_within_limit, f"gives keyframes above the limit of {MAX_FRAME_SIZE_BYTES} bytes")
    _check_input_urls(table, channels, nodes)
    return channels


def _check_input_urls(table: CsvTable, channels: Sequence[Channel], nodes: Sequence[Node]) -> None:
    listeners: dict[tuple[int, int], dict[InputUrl, str]] = {}  # By origin and port, with their channels' names.
    for row, channel in enumerate(channels):
        for column, origin in (("input_url", channel.origin), ("backup_input_url", channel.backup_origin)):
            if (text := getattr(channel, column)) is None:
                continue
            if origin is None:
                table.reject_confidential_value(row, column, "it requires a backup_origin")
            try:
                url = parse_input_url(text)
            except InputError as error:
                table.reject_confidential_value(row, column, str(error))
            names = listeners.setdefault((origin, url.port), {})
            if name := next((name for other_url, name in names.items() if url.conflicts_with(other_url)), None):
                cause = f"{nodes[origin].name} already listens on port {url.port} for channel {name!r}"
                table.reject_confidential_value(row, column, cause)
            names[url] = channel.name


def _get_node_indexes(table: CsvTable, role: NodeRole, nodes: Sequence[Node]) -> NDArray[np.int32]:
    """Return the nodes that the column called `role` names, all of which must have that role."""
    indexes = table.get_indexes(role, [node.name for node in nodes], "a node of nodes.csv")
    table.require(role, np.array([node.role == role for node in nodes])[indexes], f"expected a node with role {role!r}")
    return indexes


def _read_demand(table: CsvTable, topology: Topology) -> NDArray[Any]:
    demand = np.empty(table.row_count, DEMAND_DTYPE)
    demand["time_s"] = table.get_numbers("time_s", 0, _MAX_TIME_S)
    is_sorted = np.diff(demand["time_s"], prepend=0) >= 0
    table.require("time_s", is_sorted, "earlier than the previous row; sort the file by time_s")
    channel_names = [channel.name for channel in topology.channels]
    demand["channel"] = table.get_indexes("channel", channel_names, "a channel of channels.csv")
    demand["edge"] = _get_node_indexes(table, "edge", topology.nodes)
    demand["viewers"] = table.get_integers("viewers", 0, _MAX_VIEWER_COUNT)
    return demand


def _read_faults(table: CsvTable, topology: Topology) -> tuple[Fault, ...]:
    table.require_row_count(0, _MAX_FAULT_COUNT)
    actions = table.get_keywords("action", get_args(FaultAction))
    trunk_targets = _list_trunk_targets(topology)
    process_targets = {
        *_SYMBOLIC_FAULT_TARGETS,
        *(f"node:{node.name}" for node in topology.nodes),
        *(f"site:{site.name}" for site in topology.sites),
    }
    throttle_targets = trunk_targets | {target for target in process_targets if not target.startswith("planner:")}
    targets = table.get_texts("target")
    rows = list(zip(actions, targets, strict=True))
    table.require(
        "target",
        [action != "cut" or target in trunk_targets for action, target in rows],
        "action 'cut' expects trunk:SITE_A/SITE_B with a trunk of trunks.csv",
    )
    table.require(
        "target",
        [action != "throttle" or target in throttle_targets for action, target in rows],
        "action 'throttle' expects node:NAME, site:NAME or trunk:SITE_A/SITE_B with known names, or relay:busiest",
    )
    table.require(
        "target",
        [action in ("cut", "throttle") or target in process_targets for action, target in rows],
        f"expected node:NAME or site:NAME with a known name, or one of {', '.join(_SYMBOLIC_FAULT_TARGETS)}",
    )
    times_s = table.get_numbers("time_s", 0, _MAX_TIME_S).tolist()
    durations_s = table.get_optional_numbers("duration_s", 0, _MAX_TIME_S)
    levels = table.get_optional_numbers("level", 0, 1)
    table.require(
        "level",
        [action not in SLOWDOWN_ACTIONS or bool(level) for action, level in zip(actions, levels, strict=True)],
        "actions 'slow' and 'throttle' expect a share above 0 and at most 1",
    )
    periods_s = table.get_optional_numbers("period_s", 0.01, 60)
    faults = map(Fault, times_s, actions, targets, durations_s, levels, periods_s)
    return tuple(sorted(faults, key=lambda fault: fault.time_s))


def _list_trunk_targets(topology: Topology) -> set[str]:
    directions = (sites for trunk in topology.trunks for sites in (trunk.sites, trunk.sites[::-1]))
    return {f"trunk:{topology.format_trunk(sites)}" for sites in directions}


def _read_operations(table: CsvTable, topology: Topology) -> tuple[Operation, ...]:
    table.require_row_count(0, _MAX_FAULT_COUNT)
    operations = list(
        map(
            Operation,
            table.get_numbers("time_s", 0, _MAX_TIME_S).tolist(),
            table.get_keywords("action", get_args(OperationAction)),
            table.get_texts("target"),
            table.get_optional_numbers("duration_s", 0, _MAX_TIME_S),
            table.get_optional_numbers("value", 0, _MAX_PRICE),
        )
    )
    nodes, trunks = {f"node:{node.name}" for node in topology.nodes}, _list_trunk_targets(topology)
    sites = {f"site:{site.name}" for site in topology.sites}
    channels = {f"channel:{channel.name}": channel for channel in topology.channels}
    redundant_channels = {target for target, channel in channels.items() if channel.backup_origin is not None}
    single_processes = nodes | set(_SYMBOLIC_FAULT_TARGETS) - {"planner:all"}
    for action, targets, description in (
        ("drain", nodes | sites | trunks, "node:NAME, site:NAME or trunk:SITE_A/SITE_B with known names"),
        (
            "terminate",
            single_processes,
            "node:NAME with a known name, relay:busiest, planner:leader or planner:follower",
        ),
        ("set_price", trunks, "trunk:SITE_A/SITE_B with a trunk of trunks.csv"),
        ("swap_origins", redundant_channels, "channel:NAME with a channel that has a backup_origin"),
        ("event", set(channels), "channel:NAME with a known name"),
        ("stall", set(channels), "channel:NAME with a known name"),
    ):
        is_valid = [row.action != action or row.target in targets for row in operations]
        table.require("target", is_valid, f"action {action!r} expects {description}")
    is_valid = [row.action not in ("event", "stall") or bool(row.duration_s) for row in operations]
    table.require("duration_s", is_valid, "actions 'event' and 'stall' expect a duration above 0")
    is_valid = [row.action != "set_price" or row.value is not None for row in operations]
    table.require("value", is_valid, "action 'set_price' expects a price")
    is_valid = [row.action != "event" or bool(row.value and row.value % 1 == 0) for row in operations]
    table.require("value", is_valid, "action 'event' expects a viewer count of at least 1")
    return tuple(sorted(operations, key=lambda operation: operation.time_s))
