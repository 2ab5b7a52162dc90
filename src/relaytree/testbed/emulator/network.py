"""Which pairs of processes cannot reach each other."""

import msgspec

from relaytree.testbed.cluster.layout import ClusterLayout, ProcessLayout


class Partitions(msgspec.Struct, frozen=True):
    """The body of an emulator's `PUT /v1/partitions`. It replaces the previous one."""

    # The processes of a group reach each other, and no process outside the group.
    isolated_groups: tuple[frozenset[str], ...] = ()
    # Pairs of site names, in any order, between which nothing passes.
    cut_trunks: tuple[tuple[str, str], ...] = ()


class EmulatedNetwork:
    def __init__(self, layout: ClusterLayout) -> None:
        self.partitions = Partitions()
        self.processes_by_host = {process.host: process for process in layout.processes if process.site is not None}
        self._layout = layout

    def get_delay_s(self, source: ProcessLayout, target: ProcessLayout) -> float:
        assert source.site is not None and target.site is not None
        return self._layout.delays_ms[source.site][target.site] / 1000

    def is_partitioned(self, first: ProcessLayout, second: ProcessLayout) -> bool:
        assert first.site is not None and second.site is not None
        sites = (self._layout.site_names[first.site], self._layout.site_names[second.site])
        if sites in self.partitions.cut_trunks or sites[::-1] in self.partitions.cut_trunks:
            return True
        return any((first.name in group) != (second.name in group) for group in self.partitions.isolated_groups)
