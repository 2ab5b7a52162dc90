"""A viewer's request, and the interfaces through which a feed reads the time and writes to the viewer."""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Protocol

from relaytree.model.records import LatePayload
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.delivery import Delivery
from relaytree.node.core.streams.ordering import Gap, ReorderBuffer
from relaytree.node.interface import Buffer


class Clock(Protocol):
    def get_time_s(self) -> float:
        """Return the monotonic time."""

    def set_timer(self, deadline_s: float, callback: Callable[[], None]) -> Callable[[], None]:
        """Call `callback` at `deadline_s`; return a function that cancels the call."""


class Sink(Protocol):
    """A viewer's response. The first write accepts the request. No method calls back into the feed."""

    def write_frame(self, frame: Buffer) -> None: ...

    def write_gap(self, gap: Gap, reason: str) -> None: ...

    def write_keepalive(self) -> None: ...

    def write_lateness(self, lateness: LatePayload) -> None: ...

    def close(self, refusal: Refusal) -> None:
        """Refuse the request if nothing was written, and otherwise end the stream."""


class SinkGroup:
    """Sinks that receive the same output. A subclass may write to them at once."""

    def __init__(self) -> None:
        self.sinks: dict[Sink, None] = {}

    def get_id(self) -> int | None:
        """Return an id if `steady_feeds.WriteRecords` can replace `write_frame` until another method is called."""
        return None

    def add_sink(self, sink: Sink) -> None:
        self.sinks[sink] = None

    def activate_sink(self, sink: Sink) -> None:
        """The response of `sink` has started, so the group's output may include it from now on."""

    def remove_sink(self, sink: Sink) -> None:
        del self.sinks[sink]

    def write_cached_frames(self, sink: Sink, frames: Mapping[int, Buffer], sequences: range) -> None:
        """Write to a new sink the frames that directly precede the group's next one."""
        for sequence in sequences:
            sink.write_frame(frames[sequence])

    def write_frame(self, frame: Buffer) -> None:
        for sink in self.sinks:
            sink.write_frame(frame)

    def write_gap(self, gap: Gap, reason: str) -> None:
        for sink in self.sinks:
            sink.write_gap(gap, reason)

    def write_keepalive(self) -> None:
        for sink in self.sinks:
            sink.write_keepalive()

    def write_lateness(self, lateness: LatePayload) -> None:
        for sink in self.sinks:
            sink.write_lateness(lateness)


@dataclass(eq=False, slots=True)
class Cohort:
    """Streams at the same position. They share their ordering, so a frame's cost does not grow with their number."""

    buffer: ReorderBuffer
    group: SinkGroup
    delivery: Delivery = field(default_factory=Delivery)
    # Both are finite from the time at which the cohort is behind until it has live data in order again.
    gap_deadline_s: float = math.inf
    stall_deadline_s: float = math.inf


@dataclass(eq=False, slots=True)
class Viewer:
    sink: Sink
    viewer_count: int = 1
    after_sequence: int | None = None
    # For a start at a keyframe: how long to wait for one. Ignored if `after_sequence` is set.
    keyframe_timeout_s: float | None = None
    is_steered: bool = False
    accepts_gap: bool = True  # Otherwise an expired `after_sequence` is dropped, and the stream starts at a keyframe.
    can_start_live: bool = False  # Without a buffered keyframe it waits for none, because it requests a history.
    request_time_s: float = field(default=0.0, init=False)
    arrival_time_s: float = field(default=0.0, init=False)  # At this edge's feed; after any redirects.
    # Set once a frame above `after_sequence` has expired. If that was after the request, the viewer is refused.
    was_expired_at_request: bool | None = field(default=None, init=False)
    replay_time_s: float = field(default=math.inf, init=False)  # Of its first replay request.
    replay_sequence: int | None = field(default=None, init=False)  # The first frame of its latest replay request.
    # For a resume from below the replay limit: the first frames of the replays that it has requested.
    retained_replay_sequences: set[int] = field(default_factory=set, init=False)
