"""The data chunks of a long request body (RFC 9112, section 7.1; sans-I/O).

aiohttp's parser makes a dozen calls and two copies for each chunk, which was a sixth of an origin's CPU time.
"""

import re

_match_size_line = re.compile(rb"(?!0+\r)([0-9A-Fa-f]{1,8})\r\n").match
_LINE_END = b"\r\n"


class ChunkDecoder:
    """Takes over from a parser that is between two chunks, and so needs to see none of the chunks that follow."""

    __slots__ = ("_remaining_bytes",)

    def __init__(self) -> None:
        self._remaining_bytes = 0  # Of the present chunk, with its line end.

    def decode_data(self, data: bytes | memoryview, max_chunk_count: int = -1) -> tuple[bytes, bytes] | None:
        """Return the payload and the rest, which ends this decoder's use and belongs to the parser.

        The rest begins at the last chunk, an extension, a split size line or an error. With a `max_chunk_count`,
        return None and consume nothing if `data` has more chunks or a rest.
        """
        if not self._remaining_bytes and (match := _match_size_line(data)) and max_chunk_count:
            start = match.end()
            if data[start + int(match[1], 16) :] == _LINE_END:  # The usual read: one whole chunk.
                return bytes(data[start:-2]), b""
        parts: list[bytes | memoryview] = []
        offset, size, remaining_bytes, rest = 0, len(data), self._remaining_bytes, b""
        while offset < size:
            if not remaining_bytes:
                if (match := _match_size_line(data, offset)) is None or 0 <= max_chunk_count <= len(parts):
                    rest = bytes(data[offset:])
                    break
                offset, remaining_bytes = match.end(), int(match[1], 16) + 2
            end = offset + remaining_bytes
            parts.append(data[offset : max(offset, end - 2)])
            if remaining_bytes > 1 and end <= size:
                is_valid = data[end - 2 : end] == _LINE_END
            else:
                is_valid = _LINE_END[-remaining_bytes:].startswith(data[max(offset, end - 2) : end])
            if not is_valid:
                rest = b"?"  # An invalid size line.
                break
            offset, remaining_bytes = end, max(end - size, 0)
        if rest and max_chunk_count >= 0:
            return None
        self._remaining_bytes = remaining_bytes
        return b"".join(parts), rest
