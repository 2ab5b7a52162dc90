"""When a successor asks its predecessor to stop, so that its next keyframe finds the new tree subscribed."""

import math
from collections.abc import Sequence

from relaytree.node.timing import CHECK_INTERVAL_S, MAX_KEYFRAME_WAIT_S, RECOVERY_BOUND_S

# The request may be this much earlier than its lead requires, and a keyframe this much later than predicted.
_TOLERANCE_S = 2 * CHECK_INTERVAL_S
# If scene cuts keep the keyframes unpredictable for this long, the request follows a keyframe instead.
_PREDICTION_TIMEOUT_S = 2 * RECOVERY_BOUND_S


def _predict_interval_s(intervals_s: Sequence[float], keyframe_age_s: float) -> float | None:
    """Return the time from the latest keyframe to the next, or None after a scene cut or if that one is overdue."""
    if not intervals_s or keyframe_age_s > max(intervals_s) + _TOLERANCE_S:
        return None
    # A scene cut shortens one interval. Some encoders then keep their schedule of keyframes, and others restart it.
    min_regular_interval_s = max(max(intervals_s) - MAX_KEYFRAME_WAIT_S, max(intervals_s) / 2)
    if intervals_s[-1] < min_regular_interval_s:
        return None
    # With jitter, the shortest interval counts: a keyframe that comes later only lengthens the pause.
    return min(interval_s for interval_s in intervals_s if interval_s >= min_regular_interval_s)


class SwitchoverTiming:
    def __init__(self, epoch: int, now_s: float) -> None:
        self.epoch, self._start_time_s = epoch, now_s
        self._min_keyframe_time_s = self._keyframe_deadline_s = -math.inf

    def schedule_stop(self, keyframe_time_s: float, intervals_s: Sequence[float], lead_s: float, now_s: float) -> bool:
        """Return whether the request is due. `intervals_s` are between the keyframes up to `keyframe_time_s`."""
        age_s = now_s - keyframe_time_s
        if (interval_s := _predict_interval_s(intervals_s, age_s)) is None:
            return age_s == math.inf or (now_s >= self._start_time_s + _PREDICTION_TIMEOUT_S and age_s < _TOLERANCE_S)
        if interval_s > _TOLERANCE_S and -(age_s + lead_s) % interval_s > _TOLERANCE_S:
            return False
        # A GOP that is shorter than the lead has earlier keyframes, which would wait for the tree. A scene cut counts.
        self._min_keyframe_time_s = now_s + min(max(lead_s + 2 * _TOLERANCE_S - interval_s, 0.0), lead_s - _TOLERANCE_S)
        self._keyframe_deadline_s = now_s + lead_s + MAX_KEYFRAME_WAIT_S
        return True

    def is_keyframe_awaited(self, keyframe_age_s: float, now_s: float) -> bool:
        """Return whether the latest keyframe precedes the one for which the request was scheduled."""
        return now_s - keyframe_age_s < self._min_keyframe_time_s and now_s < self._keyframe_deadline_s
