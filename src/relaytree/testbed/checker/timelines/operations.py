"""When resources were drained, and when publishers stalled."""

import math
from functools import cache
from typing import NamedTuple

from relaytree.testbed.history.run import RunHistory


class DrainedResources(NamedTuple):
    nodes: frozenset[int] = frozenset()
    trunks: frozenset[tuple[int, int]] = frozenset()  # (source_site, target_site)


class OperationTimeline:
    def __init__(self, history: RunHistory) -> None:
        self._manifest, self._scenario = history.manifest, history.scenario
        self._get_resources = cache(self._resolve_targets)

    def find_drained_resources(self, first_time_s: float, last_time_s: float) -> DrainedResources:
        """Return what may have been drained at some time of the interval."""
        targets = frozenset(
            operation.target
            for operation in self._manifest.operations
            if operation.action == "drain"
            and operation.start_time_s <= last_time_s
            and first_time_s <= (operation.end_time_s or math.inf)
        )
        return self._get_resources(targets)

    def _resolve_targets(self, targets: frozenset[str]) -> DrainedResources:
        topology = self._scenario.topology
        nodes = frozenset(
            index
            for index, node in enumerate(topology.nodes)
            if targets & {f"node:{node.name}", f"site:{topology.sites[node.site].name}"}
        )
        trunks = frozenset(
            trunk.sites
            for trunk in topology.trunks
            if targets & {f"trunk:{topology.format_trunk(sites)}" for sites in (trunk.sites, trunk.sites[::-1])}
        )
        return DrainedResources(nodes, trunks)

    def list_stalls_s(self, channel: int) -> list[tuple[float, float]]:
        offset_s = self._manifest.start_time_s
        return [(offset_s + start_s, offset_s + end_s) for start_s, end_s in self._scenario.list_stalls_s(channel)]
