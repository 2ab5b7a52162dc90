"""When each channel's latest handover began, which tells the age of the former origin's frames."""

from collections.abc import Mapping, Sequence

from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.topology import Channel


class HandoverTimes:
    def __init__(self) -> None:
        self.start_times_s: dict[int, float] = {}  # By channel.
        self._assignments: dict[int, OriginAssignment] = {}

    def record_assignments(
        self, assignments: Mapping[int, OriginAssignment], channels: Sequence[Channel], now_s: float
    ) -> None:
        for index, new in assignments.items():
            old, self._assignments[index] = self._assignments.get(index, OriginAssignment(new.node)), new
            is_start_skipped = new.last_sequence and new.epoch != old.epoch and not old.handover_epoch
            if is_start_skipped or new.handover_epoch not in (0, old.handover_epoch):
                self.start_times_s[index] = now_s
            elif new.last_sequence and new.epoch != old.epoch:  # The former origin may have deferred its stop.
                stop_time_s = now_s - old.get_handover_delay_s(channels[index])
                self.start_times_s[index] = max(self.start_times_s[index], stop_time_s)
