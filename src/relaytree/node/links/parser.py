"""Splitting a link's byte stream into messages, and joining fragments into frames."""

from relaytree.node.interface import Buffer
from relaytree.node.links.wire import (
    FIRST_FRAGMENT_FLAG,
    FRAGMENT_HEADER,
    FRAME_HEADER_SIZE,
    LAST_FRAGMENT_FLAG,
    MAX_FRAME_MESSAGE_SIZE,
    LinkProtocolError,
    MessageKind,
    compute_message_size,
)


class MessageParser:
    """Retains the incomplete message at the end of a read. It copies each byte outside a header once."""

    __slots__ = ("_chunks", "missing_size")

    def __init__(self) -> None:
        self._chunks: list[Buffer] = []
        self.missing_size = 0  # 0: the next byte starts a message.

    def read_message(self, buffer: Buffer, offset: int, end: int) -> tuple[bytes | None, int]:
        """Return the next message, or None if it is incomplete, and the offset after the consumed bytes."""
        size = self.missing_size or compute_message_size(buffer[offset : min(end, offset + FRAME_HEADER_SIZE)])
        if offset + size > end:
            self._chunks.append(buffer[offset:end])
            self.missing_size = offset + size - end
            return None, end
        message = b"".join([*self._chunks, buffer[offset : offset + size]])
        if self.missing_size:
            self.missing_size = compute_message_size(message) - len(message)
            if self.missing_size:  # Only the header is complete.
                self._chunks = [message]
                return None, offset + size
            self._chunks = []
        return message, offset + size


class FragmentAssembler:
    """A link carries one fragmented frame at a time. A first fragment abandons an incomplete frame."""

    __slots__ = ("_data",)

    def __init__(self) -> None:
        self._data: bytearray | None = None

    def add_fragment(self, message: bytes) -> bytes | None:
        """Return the frame that `message` completes, if any."""
        flags = message[FRAGMENT_HEADER.size - 1]
        if flags & FIRST_FRAGMENT_FLAG:
            self._data = bytearray()
        if self._data is None:
            raise LinkProtocolError("a fragment continues no frame")
        self._data += memoryview(message)[FRAGMENT_HEADER.size :]
        if len(self._data) > MAX_FRAME_MESSAGE_SIZE:
            raise LinkProtocolError(f"fragments have {len(self._data)} bytes; the limit is {MAX_FRAME_MESSAGE_SIZE}")
        if not flags & LAST_FRAGMENT_FLAG:
            return None
        frame, self._data = bytes(self._data), None
        if not frame or frame[0] != MessageKind.FRAME or compute_message_size(frame) != len(frame):
            raise LinkProtocolError(f"fragments of {len(frame)} bytes do not form a frame")
        return frame
