"""Which viewers are too far behind. See journal/ordinary-players-and-encoders.md."""

from collections.abc import Iterable

from relaytree.model.refusal import Refusal
from relaytree.model.sizing import KBIT_PER_BYTE
from relaytree.node.workers.connection import Chunk, Connection

MAX_BACKLOG_AGE_S = 3.0  # A viewer is too slow if output has waited this long for its socket.
# A player of MPEG-TS probes up to 7 s of the stream, plays them, and then reads at that distance from the live frame.
MAX_PLAYER_BACKLOG_AGE_S = 15.0
MAX_PLAYER_BACKLOG_BYTES = 256 << 20  # The output above `MAX_BACKLOG_AGE_S` that one worker keeps for all players.


def list_slow_streams(blocked_streams: Iterable[Connection], now_s: float) -> list[tuple[Connection, Refusal]]:
    """If the memory for players is exhausted, those that are furthest behind are slow."""
    ages_s = {stream: now_s - stream.chunks[0].arrival_time_s for stream in blocked_streams if stream.chunks}
    overdue_streams = [stream for stream, age_s in ages_s.items() if age_s > MAX_BACKLOG_AGE_S]
    slow_streams, free_bytes = [], float(MAX_PLAYER_BACKLOG_BYTES)
    kept_bytes: dict[Chunk, float] = {}  # By latest chunk, because the streams of a channel share their chunks.
    for stream in sorted(overdue_streams, key=ages_s.__getitem__):
        age_s, limit = ages_s[stream], f"{MAX_BACKLOG_AGE_S:g} s"
        if stream.is_buffering and stream.format is not None and stream.format.record_offset:
            size_bytes = (age_s - MAX_BACKLOG_AGE_S) * stream.format.rate_kbps / KBIT_PER_BYTE
            added_bytes = size_bytes - kept_bytes.get(stream.chunks[-1], 0.0)
            if age_s <= MAX_PLAYER_BACKLOG_AGE_S and added_bytes <= free_bytes:
                kept_bytes[stream.chunks[-1]], free_bytes = size_bytes, free_bytes - added_bytes
                continue
            limit = f"{MAX_PLAYER_BACKLOG_AGE_S:g} s, and {MAX_PLAYER_BACKLOG_BYTES} bytes for all players"
        backlog_bytes = sum(len(chunk.data) for chunk in stream.chunks)
        message = f"the viewer is {backlog_bytes} bytes behind; the limit is {limit}"
        slow_streams.append((stream, Refusal("slow_viewer", message)))
    return slow_streams
