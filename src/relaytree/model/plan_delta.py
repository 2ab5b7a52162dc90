"""Sparse differences between plans, and their encoding as entries of the epoch log.

An entry is one version byte and a checksummed Zstandard frame of a MessagePack `PlanDelta`. A delta sets values and
never increments them, so the union of several deltas' keys with the latest values is again a delta.
"""

import struct
from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from relaytree.model.directives import Directives
from relaytree.model.lost_epochs import EpochSkip
from relaytree.model.node_plan import ROUTE_FIELD_COUNT, OriginStart, SiteUpdate
from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.plan import Plan, Table, compute_table_keys, create_empty_plan, find_keys
from relaytree.model.sizing import KBIT_PER_BYTE, Descriptor, Envelope
from relaytree.model.topology import Topology

ENTRY_VERSION = 2
MAX_DECOMPRESSED_SIZE_BYTES = 2 << 30
_COMPRESSION_LEVEL = 1
_MAP_32_TYPE = 0xDF

_Value = TypeVar("_Value")


class PlanDeltaError(ValueError):
    """An entry is malformed, or does not follow the plan to which it is applied."""


class TableDelta(msgspec.Struct, frozen=True, array_like=True):
    rows: bytes = b""  # Added or changed rows, sorted by key.
    deleted_keys: bytes = b""  # Sorted uint32 values of compute_table_keys.


class PlanDelta(msgspec.Struct, frozen=True, omit_defaults=True):
    """The changes from epoch `epoch - 1`, or from the empty plan if `topology` is set. None means unchanged."""

    epoch: int
    topology: Topology | None = None
    sites: dict[int, SiteUpdate] = {}
    links: TableDelta = TableDelta()
    refusals: TableDelta = TableDelta()
    descriptors: dict[int, Descriptor] = {}
    origin_starts: dict[int, OriginStart] = {}
    origin_assignments: dict[int, OriginAssignment] = {}
    lost_nodes: frozenset[int] | None = None
    lost_trunks: frozenset[tuple[int, int]] | None = None
    directives: Directives | None = None
    planner_state: bytes | None = None
    viewer_edges: dict[int, bytes] = {}
    leases: TableDelta = TableDelta()
    # Descriptions of the epoch that are no part of the plan.
    rerouted_nodes: tuple[int, ...] | None = None  # The ends of the changed branches, if the planner knows them.
    # The nodes whose changes a viewer or a repair waits for. None: every node that the epoch changes.
    urgent_nodes: tuple[int, ...] | None = None
    # The nodes whose confirmations the planner waits for. The others may defer theirs. None: no node may.
    confirming_nodes: tuple[int, ...] | None = None
    time_s: float = 0.0  # Unix time at which the epoch was planned.
    statistics: dict[str, Any] = {}  # The fields of planning.result.PlanStatistics.
    skip: EpochSkip | None = None  # The log's latest one. Only a replica's own snapshots have it, not entries.

    @property
    def is_snapshot(self) -> bool:
        return self.topology is not None


class _Version1Delta(PlanDelta, frozen=True):
    envelopes: dict[int, Envelope] = {}


def compute_delta(base: Plan, plan: Plan) -> PlanDelta:
    """Return the delta from `base` to its successor `plan`; the first epoch and a new topology give a snapshot."""
    if base.epoch == 0 or (plan.topology is not base.topology and plan.topology != base.topology):
        return compute_snapshot(plan)
    return _compute_changes(base, plan)


def compute_snapshot(plan: Plan) -> PlanDelta:
    return msgspec.structs.replace(_compute_changes(create_empty_plan(plan.topology), plan), topology=plan.topology)


def apply_delta(base: Plan | None, delta: PlanDelta, *, overwrite_routes: bool = False) -> Plan:
    """Return the plan of `delta.epoch`. `overwrite_routes` saves a copy of `base.routes` and invalidates `base`."""
    if delta.topology is not None:
        if not all(0 <= node.site < len(delta.topology.sites) for node in delta.topology.nodes):
            raise PlanDeltaError(f"epoch {delta.epoch} has a node whose site index is out of range")
        base, overwrite_routes = create_empty_plan(delta.topology), True
    elif base is None or base.epoch != delta.epoch - 1:
        raise PlanDeltaError(f"the delta of epoch {delta.epoch} does not follow epoch {base and base.epoch}")
    try:
        routes, local_trees = _apply_site_updates(base, delta.sites, overwrite_routes)
        links = _apply_table_delta(base.links, delta.links)
        refusals = _apply_table_delta(base.refusals, delta.refusals)
        leases = _apply_table_delta(base.leases, delta.leases)
    except (ValueError, IndexError) as error:
        raise PlanDeltaError(f"epoch {delta.epoch} has an array that does not fit its topology: {error}") from error
    return Plan(
        epoch=delta.epoch,
        topology=base.topology,
        routes=routes,
        local_trees=local_trees,
        links=links,
        refusals=refusals,
        descriptors=base.descriptors | delta.descriptors if delta.descriptors else base.descriptors,
        origin_starts=base.origin_starts | delta.origin_starts,
        origin_assignments=base.origin_assignments | delta.origin_assignments,
        lost_nodes=base.lost_nodes if delta.lost_nodes is None else delta.lost_nodes,
        lost_trunks=base.lost_trunks if delta.lost_trunks is None else delta.lost_trunks,
        directives=base.directives if delta.directives is None else delta.directives,
        planner_state=base.planner_state if delta.planner_state is None else delta.planner_state,
        viewer_edges=base.viewer_edges | delta.viewer_edges if delta.viewer_edges else base.viewer_edges,
        leases=leases,
    )


def encode_delta(delta: PlanDelta) -> bytes:
    parts = _encode_parts(delta)
    compressor = zstandard.ZstdCompressor(_COMPRESSION_LEVEL, write_checksum=True).compressobj(sum(map(len, parts)))
    return b"".join([bytes([ENTRY_VERSION]), *map(compressor.compress, parts), compressor.flush()])


def _encode_parts(delta: PlanDelta) -> list[bytes]:
    """Return the MessagePack encoding with one part for each site, because each call holds the interpreter's lock."""
    fields = msgspec.msgpack.encode(msgspec.structs.replace(delta, sites={}))
    if not delta.sites:
        return [fields]
    items = [msgspec.msgpack.encode(site) + msgspec.msgpack.encode(update) for site, update in delta.sites.items()]
    # `sites` is the last field, so its items can follow the encoding of the others. msgspec has no streaming encoder.
    raw_fields = msgspec.msgpack.decode(fields, type=dict[str, msgspec.Raw])
    raw_fields["sites"] = msgspec.Raw(struct.pack("!BI", _MAP_32_TYPE, len(items)))
    return [msgspec.msgpack.encode(raw_fields), *items]


def decode_delta(entry: bytes) -> PlanDelta:
    if not entry or not 1 <= entry[0] <= ENTRY_VERSION:
        raise PlanDeltaError(f"the entry has version {entry[:1].hex() or None}; expected 01 to {ENTRY_VERSION:02x}")
    frame = memoryview(entry)[1:]
    try:
        size_bytes = zstandard.frame_content_size(frame)
        if not 0 <= size_bytes <= MAX_DECOMPRESSED_SIZE_BYTES:
            raise PlanDeltaError(f"the entry declares {size_bytes} bytes; the limit is {MAX_DECOMPRESSED_SIZE_BYTES}")
        content = zstandard.ZstdDecompressor().decompress(frame)
        return _decode_version_1(content) if entry[0] == 1 else msgspec.msgpack.decode(content, type=PlanDelta)
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise PlanDeltaError(f"the entry is malformed: {error}") from error


def _decode_version_1(content: bytes) -> PlanDelta:
    """A peak envelope becomes a descriptor without deviation, which is policed to the same rate and burst."""
    fields = msgspec.structs.asdict(msgspec.msgpack.decode(content, type=_Version1Delta))
    fields["descriptors"] = {
        channel: Descriptor(envelope.rate_kbps, envelope.burst_bytes * KBIT_PER_BYTE, 0.0)
        for channel, envelope in fields.pop("envelopes").items()
    }
    return PlanDelta(**fields)


def get_changed_keys(table: Table, delta: TableDelta) -> NDArray[np.uint32]:
    """Return the keys that `delta` sets or deletes; `table` provides only the row type."""
    row_keys = compute_table_keys(np.frombuffer(delta.rows, table.dtype))
    return np.concatenate([row_keys, np.frombuffer(delta.deleted_keys, np.uint32)])


def select_rows(
    table: Table, keys: NDArray[np.uint32], table_keys: NDArray[np.uint32] | None = None
) -> tuple[Table, NDArray[np.bool_]]:
    """Return one row for each of `keys`, and whether `table` has it. A missing row is zero apart from its key.

    `table_keys` is `compute_table_keys(table)`, if the caller has it.
    """
    if len(table):
        table_keys = compute_table_keys(table) if table_keys is None else table_keys
        positions = table_keys.searchsorted(keys)
        rows, is_present = table.take(positions, mode="clip"), table_keys.take(positions, mode="clip") == keys
    else:
        rows, is_present = np.empty(len(keys), table.dtype), np.zeros(len(keys), np.bool_)
    if missing_count := len(keys) - np.count_nonzero(is_present):
        missing_rows, missing_keys = np.zeros(missing_count, table.dtype), keys[~is_present]
        first_field, second_field = (table.dtype.names or ())[:2]
        missing_rows[first_field], missing_rows[second_field] = missing_keys >> 16, missing_keys & 0xFFFF
        rows[~is_present] = missing_rows
    return rows, is_present


def view_route_words(routes: NDArray[np.uint16]) -> NDArray[np.uint64]:
    """Return `routes` without its last axis: one route is one 64-bit word."""
    return np.ascontiguousarray(routes).view(np.uint64)[..., 0]


def _compute_changes(base: Plan, plan: Plan) -> PlanDelta:
    return PlanDelta(
        epoch=plan.epoch,
        sites=_compute_site_updates(base, plan),
        links=_compute_table_delta(base.links, plan.links),
        refusals=_compute_table_delta(base.refusals, plan.refusals),
        descriptors=_select_changed_items(base.descriptors, plan.descriptors),
        origin_starts=_select_changed_items(base.origin_starts, plan.origin_starts),
        origin_assignments=_select_changed_items(base.origin_assignments, plan.origin_assignments),
        lost_nodes=_select_changed_value(base.lost_nodes, plan.lost_nodes),
        lost_trunks=_select_changed_value(base.lost_trunks, plan.lost_trunks),
        directives=_select_changed_value(base.directives, plan.directives),
        planner_state=_select_changed_value(base.planner_state, plan.planner_state),
        viewer_edges=_select_changed_items(base.viewer_edges, plan.viewer_edges),
        leases=_compute_table_delta(base.leases, plan.leases),
    )


def _select_changed_value(old_value: _Value, new_value: _Value) -> _Value | None:
    return None if new_value == old_value else new_value


def _select_changed_items(old_items: Mapping[int, _Value], new_items: Mapping[int, _Value]) -> dict[int, _Value]:
    if new_items is old_items:
        return {}
    return {key: value for key, value in new_items.items() if old_items.get(key) != value}


def _compute_site_updates(base: Plan, plan: Plan) -> dict[int, SiteUpdate]:
    updates = {}
    old_words, new_words = view_route_words(base.routes), view_route_words(plan.routes)
    unchanged_channels = np.empty(0, np.intp)
    for site, (old_trees, new_trees) in enumerate(zip(base.local_trees, plan.local_trees, strict=True)):
        words = new_words[site]
        channels = unchanged_channels if plan.routes is base.routes else np.flatnonzero(words != old_words[site])
        local_trees = None if new_trees is old_trees or np.array_equal(old_trees, new_trees) else new_trees.tobytes()
        if 2 * len(channels) > len(words):
            updates[site] = SiteUpdate(None, words.tobytes(), local_trees)
        elif len(channels) or local_trees is not None:
            updates[site] = SiteUpdate(channels.astype(np.uint16).tobytes(), words[channels].tobytes(), local_trees)
    return updates


def _apply_site_updates(
    base: Plan, updates: dict[int, SiteUpdate], overwrite_routes: bool
) -> tuple[NDArray[np.uint16], tuple[NDArray[np.uint16], ...]]:
    is_copy_required = not overwrite_routes and any(update.routes for update in updates.values())
    routes = base.routes.copy() if is_copy_required else base.routes
    local_trees = list(base.local_trees)
    for site, update in updates.items():
        if not 0 <= site < len(local_trees):
            raise IndexError(f"site index {site} is not below {len(local_trees)}")
        if update.routes:
            channels = slice(None) if update.channels is None else np.frombuffer(update.channels, np.uint16)
            routes[site, channels] = np.frombuffer(update.routes, np.uint16).reshape(-1, ROUTE_FIELD_COUNT)
        if update.local_trees is not None:
            node_count = local_trees[site].shape[1]
            entries = np.frombuffer(update.local_trees, np.uint16)
            local_trees[site] = entries.reshape(len(entries) // max(node_count, 1), node_count).copy()
    return routes, tuple(local_trees)


def _view_opaque_rows(table: Table) -> NDArray[np.void]:
    """Return `table` as rows without fields, which numpy copies and compares several times faster."""
    return np.ascontiguousarray(table).view(np.dtype((np.void, table.dtype.itemsize)))


def _compute_table_delta(old_table: Table, new_table: Table) -> TableDelta:
    if new_table is old_table:
        return TableDelta()
    old_keys, new_keys = compute_table_keys(old_table), compute_table_keys(new_table)
    old_rows, new_rows = _view_opaque_rows(old_table), _view_opaque_rows(new_table)
    positions, is_present = find_keys(old_keys, new_keys)
    is_changed = ~is_present
    if len(old_rows):  # Words compare four times faster than rows.
        word_type = np.dtype(np.uint8 if old_rows.itemsize % 8 else np.uint64)
        is_different = old_rows.take(positions, mode="clip").view(word_type) != new_rows.view(word_type)
        is_changed[np.flatnonzero(is_different) // (old_rows.itemsize // word_type.itemsize)] = True
    return TableDelta(new_rows.compress(is_changed).tobytes(), np.delete(old_keys, positions[is_present]).tobytes())


def _apply_table_delta(table: Table, delta: TableDelta) -> Table:
    if not delta.rows and not delta.deleted_keys:
        return table
    rows = np.frombuffer(delta.rows, table.dtype)
    keys, row_keys = compute_table_keys(table), compute_table_keys(rows)
    if np.any(row_keys[1:] <= row_keys[:-1]):
        raise ValueError("the rows are not sorted by key")
    if not len(table):
        return rows.copy()
    # Each row is copied once. A new row first gets the copy of another one.
    positions, is_present = find_keys(keys, np.frombuffer(delta.deleted_keys, np.uint32))
    indexes = np.delete(np.arange(len(table)), positions[is_present])
    positions, is_present = find_keys(keys.take(indexes), row_keys)
    is_new = ~is_present
    new_table = _view_opaque_rows(table).take(np.insert(indexes, positions[is_new], 0))
    new_table.put(positions + np.cumsum(is_new) - is_new, _view_opaque_rows(rows))
    return new_table.view(table.dtype)
