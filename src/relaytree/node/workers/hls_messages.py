"""The messages between a worker's HLS cache and the relay process."""

import msgspec

# A session may fetch this much media, and for this long, until its worker asks for the next lease.
LEASE_DURATION_S = 2.0

LeaseKey = tuple[str, str]  # The session's token, and the channel's name without percent-encoding.
# The index of the segment that a session has fetched last, and whether it may still be reading the one before it.
# Before the first fetch, a negative index is the negated one of the segment at which the session starts its renditions.
PlayerPosition = tuple[int, bool]
NO_POSITION: PlayerPosition = (0, False)
# The channel's name, the resource with the query of a playlist, whether the method is HEAD, and the position of the
# player for a playlist that does not block.
ResourceKey = tuple[str, str, bool, PlayerPosition]


class _HlsMessage(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class Detached(_HlsMessage):
    """The connection has a valid session. The worker answers its requests, until one is not for HLS."""

    connection_id: int


class RequestLease(_HlsMessage):
    key: LeaseKey
    spent_s: float  # What was served under the previous lease, in seconds of media.
    segment_index: int  # Of the media, if it was the first of that segment. Otherwise 0.
    client_count: int  # The requests that a refusal would answer.


class Fetch(_HlsMessage):
    key: ResourceKey
    session_token: str  # Of the first request for it, which has a lease.


class Lease(_HlsMessage):
    pid: int
    key: LeaseKey
    duration_s: float
    position: PlayerPosition


class LeaseRefusal(_HlsMessage):
    pid: int
    key: LeaseKey
    head: bytes
    body: bytes
    is_persistent: bool  # Otherwise the connections close.


class Resource(_HlsMessage):
    """The answer to a `Fetch`, or to the `next_resource` of an earlier one. Media may also come without either."""

    pid: int
    key: ResourceKey
    head: bytes
    body: list[memoryview | tuple[int, int]]  # Bytes, or their offset and size in the `FrameStore`.
    next_resource: str = ""  # A GET of this resource of the channel will be answered without a `Fetch`.
    is_cacheable: bool = False
    duration_s: float = 0.0  # Of the media in `body`.
    segment_index: int = 0  # Of that media.


HlsCommand = Lease | LeaseRefusal | Resource
HlsEvent = Detached | RequestLease | Fetch
