"""The transition table that decides whether streams get a frame, a gap, a `late` record or an `end` (sans-I/O).

Invariants: a frame whose age exceeds the delay bound is written only in a state of `LATE_STATES`. A `late` record marks
each entry to and exit from those states. `ENDED` is final, and nothing but the `end` record is written in it.
"""

import math
from enum import IntEnum

from relaytree.node.timing import LATE_STREAM_TIMEOUT_S, STABLE_DELAY_DURATION_S


class State(IntEnum):
    TIMELY = 0
    LATE = 1
    RECOVERING = 2  # Timely again, but another late frame continues the same period of lateness.
    UNSTABLE = 3  # Late and timely frames alternate.
    ENDED = 4


class Event(IntEnum):
    TIMELY_DATA = 0  # The age of the next frame or keepalive is within the bound,
    STABLE_DATA = 1  # and none has exceeded it for `STABLE_DELAY_DURATION_S`.
    LATE_DATA = 2  # Its age exceeds the bound.
    LATENESS_TIMEOUT = 3  # `LATE_STREAM_TIMEOUT_S` has passed since the state left `TIMELY`.
    LOSS = 4  # The next frame has expired, or its gap deadline has passed.
    OVERLOAD_LOSS = 5  # The same below a slow node or link, where one gap would follow another.
    STALL_TIMEOUT = 6  # The path has made no progress until the deadline after a fault.


LATE_STATES = State.LATE, State.UNSTABLE
TIMELY, _LATE, _RECOVERING, _UNSTABLE, ENDED = State

# fmt: off
TRANSITIONS: dict[Event, tuple[State, ...]] = {
    # From:                  TIMELY  LATE         RECOVERING   UNSTABLE   ENDED
    Event.TIMELY_DATA:      (TIMELY, _RECOVERING, _RECOVERING, _UNSTABLE, ENDED),
    Event.STABLE_DATA:      (TIMELY, TIMELY,      TIMELY,      TIMELY,    ENDED),
    Event.LATE_DATA:        (_LATE,  _LATE,       _UNSTABLE,   _UNSTABLE, ENDED),
    Event.LATENESS_TIMEOUT: (TIMELY, ENDED,       _RECOVERING, ENDED,     ENDED),
    Event.LOSS:             (TIMELY, _LATE,       _RECOVERING, _UNSTABLE, ENDED),
    Event.OVERLOAD_LOSS:    (ENDED,  ENDED,       ENDED,       ENDED,     ENDED),
    Event.STALL_TIMEOUT:    (ENDED,  ENDED,       ENDED,       ENDED,     ENDED),
}
# fmt: on


class Delivery:
    """The state of one cohort. Timely data in the state `TIMELY` changes nothing, so the caller may skip it."""

    __slots__ = ("end_event", "late_start_s", "late_time_s", "state")

    def __init__(self) -> None:
        self.state = TIMELY
        self.end_event: Event | None = None
        self.late_start_s = math.inf  # When the state last left `TIMELY`.
        self.late_time_s = -math.inf  # Of the latest late data.

    @property
    def is_late(self) -> bool:
        return self.state in LATE_STATES

    def apply_event(self, event: Event) -> None:
        self.state = TRANSITIONS[event][self.state]
        if self.state is ENDED and self.end_event is None:
            self.end_event = event

    def record_age(self, age_s: float, delay_bound_s: float, now_s: float) -> None:
        """Apply the events of the next frame or keepalive."""
        if age_s > delay_bound_s:
            if self.state is TIMELY:
                self.late_start_s = now_s
            self.late_time_s = now_s
            self.apply_event(Event.LATE_DATA)
        else:
            is_stable = now_s >= self.late_time_s + STABLE_DELAY_DURATION_S
            self.apply_event(Event.STABLE_DATA if is_stable else Event.TIMELY_DATA)
        if now_s >= self.late_start_s + LATE_STREAM_TIMEOUT_S:
            self.apply_event(Event.LATENESS_TIMEOUT)
