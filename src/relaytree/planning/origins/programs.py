"""Keeps the renditions of a program at one active origin, because only one origin can align their HLS segments."""

from collections.abc import Mapping, Set

from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.topology import Topology


class ProgramOrigins:
    """Caches by the identity of its inputs, which are replaced and never modified."""

    def __init__(self) -> None:
        self._topology: Topology | None = None
        self._assignments: Mapping[int, OriginAssignment] | None = None
        self._programs: list[list[int]] = []  # The channels of each that has a backup origin.
        self._separated_channels: set[int] = set()

    def find_separated_renditions(self, topology: Topology, assignments: Mapping[int, OriginAssignment]) -> Set[int]:
        """Return the channels that should follow the rendition of their program that has changed its origin last."""
        if topology is not self._topology:
            programs: dict[str, list[int]] = {}
            for index, channel in enumerate(topology.channels):
                if channel.program is not None and channel.backup_origin is not None and not channel.is_removed:
                    programs.setdefault(channel.program, []).append(index)
            self._topology, self._programs, self._assignments = topology, list(programs.values()), None
        if assignments is not self._assignments:
            self._assignments, self._separated_channels = assignments, set()
            for indexes in self._programs:
                default = OriginAssignment(topology.channels[indexes[0]].origin)
                renditions = {index: assignments.get(index, default) for index in indexes}
                latest = max(renditions.values(), key=lambda assignment: assignment.epoch)
                self._separated_channels.update(index for index in indexes if renditions[index].node != latest.node)
        return self._separated_channels
