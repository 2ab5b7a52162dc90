"""The delay, the partitions and the rate limits between pairs of processes."""

import msgspec

from relaytree.testbed.cluster_layout import ClusterLayout, ProcessLayout
from relaytree.testbed.emulator.rate_limits import RateLimit


class NetworkFaults(msgspec.Struct, frozen=True):
    """The body of an emulator's `PUT /v1/partitions`. It replaces the previous one."""

    # The processes of a group reach each other, and no process outside the group.
    isolated_groups: tuple[frozenset[str], ...] = ()
    # Pairs of site names, in any order, between which nothing passes.
    cut_trunks: tuple[tuple[str, str], ...] = ()
    rate_limits: tuple[RateLimit, ...] = ()


class EmulatedNetwork:
    def __init__(self, layout: ClusterLayout) -> None:
        self.faults = NetworkFaults()
        self.processes_by_host = {process.host: process for process in layout.processes if process.site is not None}
        self._layout = layout

    def get_delay_s(self, source: ProcessLayout, target: ProcessLayout) -> float:
        assert source.site is not None and target.site is not None
        return self._layout.delays_ms[source.site][target.site] / 1000

    def select_buckets(self, source: int, target: int) -> tuple[int, ...]:
        """Return the `bucket_index` of each rate limit that applies to an overlay link."""
        limits = self.faults.rate_limits
        return tuple(limit.bucket_index for limit in limits if source in limit.sources and target in limit.targets)

    def is_partitioned(self, first: ProcessLayout, second: ProcessLayout) -> bool:
        assert first.site is not None and second.site is not None
        sites = (self._layout.site_names[first.site], self._layout.site_names[second.site])
        if sites in self.faults.cut_trunks or sites[::-1] in self.faults.cut_trunks:
            return True
        return any((first.name in group) != (second.name in group) for group in self.faults.isolated_groups)
