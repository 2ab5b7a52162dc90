"""A worker's streams, by the group of `frame_router` whose frames they get."""

from relaytree.node.workers.connection import Chunk, Connection
from relaytree.node.workers.messages import StreamFormat


class FormatGroup:
    """The streams of one group that get the same bytes."""

    __slots__ = ("_chunk_lists", "format", "is_held", "only_stream", "streams")

    def __init__(self, stream_format: StreamFormat) -> None:
        self.format = stream_format
        self.streams: dict[Connection, None] = {}
        self.only_stream: Connection | None = None
        self.is_held = False  # The scheduler will write to each stream that has chunks at that later time.
        self._chunk_lists: list[list[Chunk]] | None = None

    def set_membership(self, stream: Connection, is_member: bool) -> None:
        if is_member:
            self.streams[stream] = None
        else:
            del self.streams[stream]
        self.only_stream, self._chunk_lists = next(iter(self.streams)) if len(self.streams) == 1 else None, None

    def append_chunk(self, chunk: Chunk) -> None:
        if self._chunk_lists is None:
            self._chunk_lists = [stream.chunks for stream in self.streams]
        for chunks in self._chunk_lists:
            chunks.append(chunk)


class StreamGroups:
    def __init__(self) -> None:
        self.groups: dict[int, list[FormatGroup]] = {}  # By id.
        self._memberships: dict[Connection, tuple[int, FormatGroup]] = {}

    def add_stream(self, stream: Connection, stream_format: StreamFormat, group_id: int) -> None:
        groups, key = self.groups.setdefault(group_id, []), (stream_format.is_chunked, stream_format.record_offset)
        group = next((group for group in groups if (group.format.is_chunked, group.format.record_offset) == key), None)
        if group is None:
            groups.append(group := FormatGroup(stream_format))
        group.format = stream_format  # The latest has the channel's present declaration.
        group.set_membership(stream, True)
        self._memberships[stream] = group_id, group

    def remove_stream(self, stream: Connection) -> None:
        """Do nothing if `stream` has no group. A caller may be iterating over its entry of `groups`."""
        if stream not in self._memberships:
            return
        group_id, group = self._memberships.pop(stream)
        group.set_membership(stream, False)
        self.groups[group_id] = [group for group in self.groups[group_id] if group.streams]
        if not self.groups[group_id]:
            del self.groups[group_id]
