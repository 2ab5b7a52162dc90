"""Splitting a link's byte stream into messages."""

from relaytree.node.core.wire import FRAGMENT_HEADER_SIZE, compute_message_size
from relaytree.node.interface import Buffer


class MessageParser:
    """Retains the incomplete message at the end of a read. It copies each byte outside a header once."""

    __slots__ = ("_chunks", "missing_size")

    def __init__(self) -> None:
        self._chunks: list[Buffer] = []
        self.missing_size = 0  # 0: the next byte starts a message.

    def read_message(self, buffer: Buffer, offset: int, end: int) -> tuple[bytes | None, int]:
        """Return the next message, or None if it is incomplete, and the offset after the consumed bytes."""
        size = self.missing_size or compute_message_size(buffer[offset : min(end, offset + FRAGMENT_HEADER_SIZE)])
        if offset + size > end:
            self._chunks.append(buffer[offset:end])
            self.missing_size = offset + size - end
            return None, end
        if not self.missing_size:
            return bytes(buffer[offset : offset + size]), offset + size
        message = b"".join([*self._chunks, buffer[offset : offset + size]])
        self.missing_size = compute_message_size(message) - len(message)
        self._chunks = [message] if self.missing_size else []  # Then only the header is complete.
        return None if self.missing_size else message, offset + size
