"""Ranges of frames with deadlines: the one form in which a node asks for frames that did not arrive live."""

import math
from dataclasses import dataclass

from relaytree.model.rate_requests import Purpose
from relaytree.node.core.wire import RequestedRange

OPEN_END = 2**63 - 1  # As `last_sequence`: through the last frame that precedes the grant.


@dataclass(slots=True, eq=False)
class FrameRange:
    first_sequence: int
    last_sequence: int
    purpose: Purpose
    deadline_s: float  # No viewer waits for the frames after this time.


def encode_range(frame_range: FrameRange, now_s: float) -> RequestedRange:
    timeout_ms = math.floor(1000 * (frame_range.deadline_s - now_s))
    return RequestedRange(frame_range.first_sequence, frame_range.last_sequence, frame_range.purpose, timeout_ms)


def decode_range(request: RequestedRange, now_s: float) -> FrameRange:
    return FrameRange(request.first_sequence, request.last_sequence, request.purpose, now_s + request.timeout_ms / 1000)
