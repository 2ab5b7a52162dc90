"""Whether the edge's own network to its viewers is congested (sans-I/O). See journal/bugs/LM3-lost-proxy.md."""

from collections import Counter
from collections.abc import Callable, Sequence

from relaytree.node.workers.messages import Congestion

# A viewer's own network congests only its socket. Above these shares of the streams, the cause is the edge's network.
FULL_CONGESTED_SHARE = 0.3
OVERLOADED_CONGESTED_SHARE = 0.5
MIN_STREAM_COUNT = 32  # Fewer streams say little about the edge's own network.


def compute_congested_share(
    congested_hosts: Sequence[str], congestions: Sequence[Congestion], count_streams: Callable[[str], int]
) -> float:
    """`congested_hosts` has the client address of each congested stream, and `count_streams` takes such an address.

    A proxy's streams share its network, so the share is at most that among the streams of all other addresses. If
    those are too few, the connections of HLS sessions count too. They send in bursts, so they are the weaker evidence.
    """
    stream_count = sum(each.stream_count for each in congestions)
    if stream_count < MIN_STREAM_COUNT:
        return 0.0
    if (share := len(congested_hosts) / stream_count) <= FULL_CONGESTED_SHARE:
        return share
    ((host, congested_count),) = Counter(congested_hosts).most_common(1)
    other_count, other_congested_count = stream_count - count_streams(host), len(congested_hosts) - congested_count
    if other_count >= MIN_STREAM_COUNT:
        return min(share, other_congested_count / other_count)
    if (other_count := other_count + sum(each.hls_count for each in congestions)) < MIN_STREAM_COUNT:
        return share
    return min(share, (other_congested_count + sum(each.congested_hls_count for each in congestions)) / other_count)
