"""The one kind of request for temporary link rate. Nodes and the simulator use the same functions.

Only a sender that waits for tokens may ask: more rate cannot help one that waits for its socket or its CPU.
"""

from collections.abc import MutableSequence
from enum import IntEnum

from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, KBIT_PER_BYTE


class Purpose(IntEnum):
    """Who waits for frames. Links send, and the planner grants rate, in this order."""

    LIVE = 0  # Running streams.
    RESUME = 1  # A request with `after`.
    KEYFRAME = 2  # A request with `start=keyframe`.


# By `Purpose`: the limit in kbit/s at which a link serves that purpose and the earlier ones in time.
RateRequest = tuple[int, int, int]

# By `Purpose`: a sender asks for the rate that sends what waits in this time.
TARGET_DURATIONS_S = (0.15, 0.3, 0.3)
# A wait for tokens that exceeds the link's planned queue delay by less than this is jitter.
_WAIT_TOLERANCE_S = 0.02
# Exceeds most keyframe intervals. A request for a backlog lasts this long, so that it covers the next keyframes, and a
# bucket that has stayed below half of its capacity for this long would delay each of them.
_BURST_PERIOD_S = 2.5

BACKLOG_STATE_SIZE = 3
_EXTRA_KBPS, _REMAINING_S, _DEFICIT_DURATION_S = range(BACKLOG_STATE_SIZE)


def update_backlog_rate_kbps(
    state: MutableSequence[float], elapsed_s: float, deficit_kbit: float, rate_kbps: float, queue_delay_ms: float
) -> float:
    """Return the rate, above the mean of its channels, that a link requests to remove a backlog of live frames.

    `state` starts as `BACKLOG_STATE_SIZE` zeros. `deficit_kbit` is the backlog plus the tokens that the bucket lacks,
    and `rate_kbps` is the bucket's rate. It uses only scalars, for numba.
    """
    capacity_kbit = rate_kbps * BURST_DURATION_S + BURST_SIZE_BYTES * KBIT_PER_BYTE
    state[_DEFICIT_DURATION_S] = state[_DEFICIT_DURATION_S] + elapsed_s if deficit_kbit > capacity_kbit / 2 else 0.0
    state[_REMAINING_S] = max(0.0, state[_REMAINING_S] - elapsed_s)
    if state[_REMAINING_S] <= 0:
        state[_EXTRA_KBPS] = 0.0
    is_late = deficit_kbit > capacity_kbit + rate_kbps * (queue_delay_ms / 1000 + _WAIT_TOLERANCE_S)
    if is_late or state[_DEFICIT_DURATION_S] >= _BURST_PERIOD_S:
        duration_s = 2 * TARGET_DURATIONS_S[0] if is_late else _BURST_PERIOD_S / 2
        state[_EXTRA_KBPS] = max(state[_EXTRA_KBPS], deficit_kbit / duration_s)
        state[_REMAINING_S], state[_DEFICIT_DURATION_S] = _BURST_PERIOD_S, 0.0
    return state[_EXTRA_KBPS]
