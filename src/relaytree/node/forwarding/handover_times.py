"""When each channel's latest handover began, which tells the age of the former origin's frames."""

from collections.abc import Mapping

from relaytree.model.origin_assignment import OriginAssignment


class HandoverTimes:
    def __init__(self) -> None:
        self.start_times_s: dict[int, float] = {}  # By channel.
        self._assignments: dict[int, OriginAssignment] = {}

    def record_assignments(self, assignments: Mapping[int, OriginAssignment], now_s: float) -> None:
        for index, new in assignments.items():
            old, self._assignments[index] = self._assignments.get(index, OriginAssignment(new.node)), new
            is_start_skipped = new.last_sequence and new.epoch != old.epoch and not old.handover_epoch
            if is_start_skipped or new.handover_epoch not in (0, old.handover_epoch):
                self.start_times_s[index] = now_s
