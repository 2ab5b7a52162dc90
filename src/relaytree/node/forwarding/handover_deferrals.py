"""When the active origin stops publishing for a handover. See journal/K24-late-gop-after-handover.md.

A successor accepts a handover `HANDOVER_LEAD_S` before it must end. If the first epoch takes too much of that time, the
active origin *defers* its stop to a later keyframe of the successor, and allows the second epoch as long as the first.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from relaytree.model.node_plan import NodePlan
from relaytree.model.origin_assignment import KeyframeSchedule
from relaytree.node.timing import (
    ACCEPTANCE_WINDOW_S,
    HANDOVER_LEAD_S,
    MAX_HANDOVER_KEYFRAME_WAIT_S,
)

# For the variation of an epoch's latency, and the subscriptions of the successor's tree.
_LEAD_MARGIN_S = 2 * ACCEPTANCE_WINDOW_S
# After a fast second epoch, the successor must still wait for the keyframe.
_MAX_LEAD_S = MAX_HANDOVER_KEYFRAME_WAIT_S - 1.5 * ACCEPTANCE_WINDOW_S
# In keyframe intervals. Scene cuts can make the successor's keyframes unpredictable for any time.
_MAX_DEFERRAL_INTERVAL_COUNT = 4


@dataclass(slots=True)
class _Deferral:
    start_time_s: float  # When this node adopted the `handover_epoch`.
    epoch_latency_s: float | None = None  # From the acceptance to `start_time_s`. None until a schedule is known.
    outage_time_s: float = -math.inf  # When this node last had no leader.

    def is_stop_due(self, schedule: KeyframeSchedule, handover_delay_s: float, now_s: float) -> bool:
        interval_s = schedule.interval_s
        is_overdue = now_s > max(self.start_time_s, self.outage_time_s) + _MAX_DEFERRAL_INTERVAL_COUNT * interval_s
        if schedule.next_time_s is None:
            if self.epoch_latency_s is None:  # The acceptance was for another schedule, so its time is unknown.
                self.epoch_latency_s = math.inf
            return is_overdue
        latest_stop_s = schedule.next_time_s - handover_delay_s
        if self.epoch_latency_s is None:  # Jitter can make it negative, by up to `ACCEPTANCE_WINDOW_S`.
            earliest_acceptance_s = latest_stop_s - HANDOVER_LEAD_S - ACCEPTANCE_WINDOW_S
            self.epoch_latency_s = (self.start_time_s - earliest_acceptance_s) % interval_s - ACCEPTANCE_WINDOW_S
        min_lead_s = min(self.epoch_latency_s + _LEAD_MARGIN_S, _MAX_LEAD_S)
        max_lead_s = max(HANDOVER_LEAD_S - 2 * min(self.epoch_latency_s, 0.0), min_lead_s + ACCEPTANCE_WINDOW_S)
        return is_overdue or min_lead_s <= (latest_stop_s - now_s) % interval_s <= max_lead_s


class HandoverDeferrals:
    def __init__(self, plan: NodePlan) -> None:
        self._plan = plan
        self._deferrals: dict[int, _Deferral] = {}  # By channel.
        self._polled_channels: dict[int, list[int]] = {}  # By successor.
        # By successor and channel. A successor that has no entry has not answered its first poll yet.
        self._schedules: dict[int, Mapping[int, KeyframeSchedule]] = {}

    def set_polled_channels(self, channels: dict[int, list[int]]) -> None:
        self._polled_channels = channels
        self._schedules = {successor: each for successor, each in self._schedules.items() if successor in channels}

    def record_schedules(self, successor: int, schedules: Mapping[int, KeyframeSchedule]) -> None:
        self._schedules[successor] = schedules

    def defer_stop(self, index: int, successors: list[int], has_leader: bool, now_s: float) -> bool:
        """Return whether the channel `index`, which has a `handover_epoch`, remains published."""
        assignment, deferral = self._plan.get_assignment(index), self._deferrals.setdefault(index, _Deferral(now_s))
        self._plan.deferred_handovers[index] = assignment.handover_epoch
        delay_s = assignment.get_handover_delay_s(self._plan.directory.channels[index])
        for successor in filter(self._polled_channels.__contains__, successors):
            if successor not in self._schedules:
                return True
            if (schedule := self._schedules[successor].get(index)) is not None:
                if not has_leader:
                    deferral.outage_time_s = now_s
                return not (deferral.is_stop_due(schedule, delay_s, now_s) and has_leader)
        return False

    def end_deferral(self, index: int) -> None:
        self._deferrals.pop(index, None)
        self._plan.deferred_handovers.pop(index, None)
