"""The period of each drain. The timeline stores its start and its end as two entries, which may be months apart."""

from collections.abc import Iterable
from itertools import chain

from msgspec.structs import replace

from relaytree.controller.admin.timeline.changes import list_drain_targets, reverse_trunk_target
from relaytree.controller.admin.timeline.entry import ChangeKind, TimelineEntry
from relaytree.controller.admin.timeline.store import Block, SavedTimeline, decode_entries
from relaytree.model.topology import Topology

_DRAIN, _UNDRAIN = ChangeKind.DRAIN.value, ChangeKind.UNDRAIN.value
_REMOVAL_PREFIXES = {"remove node": "node:", "remove trunk": "trunk:"}  # By the detail of an `apply`.

# For the blocks of the latest search. It is replaced, never modified, because searches run in threads.
_entries_by_block: dict[Block, list[TimelineEntry]] = {}


def list_drain_periods(saved: SavedTimeline, topology: Topology) -> list[TimelineEntry]:
    """Return the entries of the drains with their end times."""
    global _entries_by_block
    cache = _entries_by_block
    _entries_by_block = cache = {
        block: cache[block] if block in cache else _select_entries(decode_entries(block.data)) for block in saved.blocks
    }
    site_targets = {f"node:{node.name}": f"site:{topology.sites[node.site].name}" for node in topology.nodes}
    periods, open_drains = [], dict[str, TimelineEntry]()
    for entry in chain(*map(cache.__getitem__, saved.blocks), _select_entries(saved.recent_entries)):
        targets = [_REMOVAL_PREFIXES.get(entry.detail, "") + entry.name]
        if entry.kind == _DRAIN and entry.name.startswith("site:"):  # It continues the drains of its nodes.
            targets += [target for target in open_drains if site_targets.get(target) == entry.name]
        elif entry.kind == _DRAIN and (reverse_target := reverse_trunk_target(entry.name)):  # It has both directions.
            targets.append(reverse_target)
        periods += [
            replace(open_drains.pop(each), end_time_s=entry.end_time_s) for each in targets if each in open_drains
        ]
        if entry.kind == _DRAIN:
            open_drains[entry.name] = entry
    known_targets = list_drain_targets(topology) if open_drains else set()
    return periods + [
        replace(each, end_time_s=None) if each.name in known_targets else each for each in open_drains.values()
    ]


def _select_entries(entries: Iterable[TimelineEntry]) -> list[TimelineEntry]:
    return [entry for entry in entries if entry.kind in (_DRAIN, _UNDRAIN) or entry.detail in _REMOVAL_PREFIXES]
