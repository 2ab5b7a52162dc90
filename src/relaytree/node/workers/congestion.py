"""Whether the edge's own network to its viewers is congested (sans-I/O). See journal/bugs/LM3-lost-proxy.md."""

from collections import Counter
from collections.abc import Callable, Sequence

# A viewer's own network congests only its socket. Above these shares of the streams, the cause is the edge's network.
FULL_CONGESTED_SHARE = 0.3
OVERLOADED_CONGESTED_SHARE = 0.5
MIN_STREAM_COUNT = 32  # Fewer streams say little about the edge's own network.


def compute_congested_share(
    congested_hosts: Sequence[str], stream_count: int, count_streams: Callable[[str], int]
) -> float:
    """`congested_hosts` has the client address of each congested stream, and `count_streams` takes such an address.

    A proxy's streams share its network, so the share is at most that among the streams of all other addresses.
    """
    if stream_count < MIN_STREAM_COUNT:
        return 0.0
    if (share := len(congested_hosts) / stream_count) <= FULL_CONGESTED_SHARE:
        return share
    ((host, congested_count),) = Counter(congested_hosts).most_common(1)
    if (other_count := stream_count - count_streams(host)) < MIN_STREAM_COUNT:
        return share
    return min(share, (len(congested_hosts) - congested_count) / other_count)
