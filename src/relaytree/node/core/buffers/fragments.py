"""Joining fragments into frames. See journal/fragments.md."""

from collections.abc import Collection
from dataclasses import dataclass, field

from relaytree.node.core.wire import (
    FRAGMENT_HEADER_SIZE,
    FRAGMENT_KIND,
    FRAME_HEADER_SIZE,
    FRAME_ROUTING_HEADER,
    LinkProtocolError,
    MessageKind,
    get_payload_range,
)

# Two parents can each send a live and a low-priority frame at a time. A sender abandons a frame without a message.
MAX_PARTIAL_FRAME_COUNT = 6
_FRAME_PREFIX = MessageKind.FRAME.to_bytes()


@dataclass(slots=True)
class PartialFrame:
    payload_size: int
    received_size: int = 0
    chunks: list[memoryview] = field(default_factory=list)
    forwarded_size: int = 0  # Each of `receivers` has been sent this much of the payload.
    receivers: Collection[object] = ()


class FragmentAssembler:
    """Holds the incomplete frames of one channel. Fragments may come from any parent, and may overlap."""

    __slots__ = ("_frames",)

    def __init__(self) -> None:
        self._frames: dict[tuple[int, int], PartialFrame] = {}  # By message kind and sequence number.

    def add_fragment(self, fragment: bytes) -> tuple[PartialFrame | None, bytes | None]:
        """Return the frame's state, or None if `fragment` does not continue it; and the frame once it is complete.

        The frame has the header of its last fragment, whose watermark is the one that the sender has accepted.
        A requested frame that arrives in one fragment has no state.
        """
        kind, _, _, _, payload_size, sequence = FRAME_ROUTING_HEADER.unpack_from(fragment)
        if kind == FRAGMENT_KIND and len(fragment) == FRAGMENT_HEADER_SIZE + payload_size and not self._frames:
            return None, b"".join((_FRAME_PREFIX, fragment[1:FRAME_HEADER_SIZE], fragment[FRAGMENT_HEADER_SIZE:]))
        offsets, key = get_payload_range(fragment), (kind, sequence)
        partial = self._frames.get(key) or PartialFrame(payload_size)
        if payload_size != partial.payload_size:
            raise LinkProtocolError(f"frame {sequence} has length={payload_size}; expected {partial.payload_size}")
        if payload_size and partial.received_size not in offsets:
            return None, None
        partial.chunks.append(memoryview(fragment)[len(fragment) - (offsets.stop - partial.received_size) :])
        partial.received_size = offsets.stop
        if partial.received_size == payload_size:
            self._frames.pop(key, None)
            return partial, b"".join((_FRAME_PREFIX, fragment[1:FRAME_HEADER_SIZE], *partial.chunks))
        self._frames[key] = partial
        if len(self._frames) > MAX_PARTIAL_FRAME_COUNT:
            del self._frames[next(iter(self._frames))]
        return partial, None
