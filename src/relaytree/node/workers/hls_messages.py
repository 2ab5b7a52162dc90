"""The messages between a worker's HLS cache and the relay process."""

import msgspec

# A session may fetch this much media, and for this long, until its worker asks for the next lease.
LEASE_DURATION_S = 2.0


class _HlsMessage(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class Detached(_HlsMessage):
    """The worker answers the connection's requests, until it passes on one that is not for HLS."""

    connection_id: int


class RequestLease(_HlsMessage):
    key: bytes  # SESSION/CHANNEL, as in the path.
    spent_s: float  # The media that was served under the previous lease.


class Fetch(_HlsMessage):
    key: bytes  # CHANNEL/RESOURCE, with the query of a playlist. Only a request with a lease causes it.


class Lease(_HlsMessage):
    pid: int
    key: bytes
    error_response: bytes = b""  # Set if the lease is refused.


class Resource(_HlsMessage):
    """The answer to a `Fetch`."""

    pid: int
    key: bytes
    head: bytes
    body: list[bytes | tuple[int, int]]  # Bytes, or their offset and size in the `FrameStore`.
    cost_s: float  # Charged to the lease of each request.
    is_cacheable: bool


HlsCommand = Lease | Resource
HlsEvent = Detached | RequestLease | Fetch
