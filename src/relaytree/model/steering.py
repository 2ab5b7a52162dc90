"""The order in which a site's edges are offered a channel's viewers. Nodes and the simulator use the same function."""

from collections.abc import Iterable, Sequence

# An edge keeps this share of its viewer capacity for channels that have no other planned edge, so that large
# audiences overflow first and small ones stay on one edge.
SMALL_CHANNEL_SHARE = 0.1

_HASH_MASK = (1 << 32) - 1
_PROBE_RESOLUTION = 1 / 255  # An edge rounds its free share up to a multiple of this.


def compute_viewer_share(bitrate_kbps: float, capacity_kbps: float) -> float:
    """Return the probed share from which an edge surely has capacity for one viewer. It is scalar, for numba."""
    return min(bitrate_kbps / max(capacity_kbps, 1.0) + _PROBE_RESOLUTION, 1.0)


def compute_rendezvous_rank(channel: int, edge: int) -> int:
    """Return a 32-bit hash. It uses only scalar arithmetic, for numba."""
    value = channel << 16 | edge
    for _ in range(2):
        value = (value ^ value >> 16) * 0x45D9F3B & _HASH_MASK
    return value ^ value >> 16


def order_overflow_edges(
    channel: int,
    site_edges: Iterable[int],
    planned_edges: Sequence[int],
    standbys: Sequence[int],
    has_failed_edge: bool,
) -> list[int]:
    """Return the edges to try when none of `planned_edges` takes a viewer.

    A standby has the reservations for a failed edge's channels, so it is first after a failure and otherwise last.
    """
    edges = (edge for edge in site_edges if edge not in planned_edges)
    return sorted(
        edges, key=lambda edge: ((edge in standbys) != has_failed_edge, compute_rendezvous_rank(channel, edge))
    )
