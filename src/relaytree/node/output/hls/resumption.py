"""Lets hls.js continue at a session's other edge in the middle of a GOP. See journal/hls-failover.md.

After a failover it would append the GOP again from its keyframe, and Chromium then shows no picture until the next
one. So a playlist has a rendition report for the other edge, whose position hls.js repeats in its first request there.
That one answer lists the parts up to the position as gaps, and the player appends the next part to those that it has.
"""

OTHER_EDGE_PARAMETER = "other_edge"  # Of a media playlist's URL. It has a node index.
# A reported part index is doubled and raised by this, which tells it from that of a blocking reload. hls.js may add 1.
_PART_INDEX_OFFSET = 1000


def format_report(edge_url: str, segment_index: int, part_index: int) -> bytes:
    """The URI lacks the session, so that sessions share the text. hls.js matches it as a prefix."""
    position = f"LAST-MSN={segment_index},LAST-PART={_PART_INDEX_OFFSET + 2 * part_index}"
    return f'#EXT-X-RENDITION-REPORT:URI="{edge_url}/v1/hls/",{position}\n'.encode()


def decode_part_index(requested_index: int) -> int | None:
    """Return the index of the last part that the player has, or None if `requested_index` is from no report."""
    return (requested_index - _PART_INDEX_OFFSET) // 2 if requested_index >= _PART_INDEX_OFFSET else None
