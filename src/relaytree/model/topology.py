"""Sites, nodes, trunks and channels.

Sites, nodes and channels are identified by their index in `Topology`. Indexes never change during a cluster's life:
additions are appended, and a removed node or channel keeps its index with `is_removed` set.
"""

from typing import Literal

import msgspec

NON_RELAY_VIEWER_EGRESS_MBPS = 1000.0
DEFAULT_DELAY_BOUND_MS = 400.0
# Node and channel indexes are stored in 16 bits, and the highest values are sentinels.
MAX_NODE_COUNT = 65_000
MAX_CHANNEL_COUNT = 65_000
MAX_SITE_COUNT = 1_000

NodeRole = Literal["origin", "edge"]


class Site(msgspec.Struct, frozen=True, gc=False):
    name: str
    local_delay_ms: float
    local_price_per_mbps: float
    latitude: float | None = None
    longitude: float | None = None


class Node(msgspec.Struct, frozen=True, gc=False):
    name: str
    site: int
    role: NodeRole
    egress_mbps: float
    address: str | None = None  # The host:port to which children connect.
    is_removed: bool = False
    http_url: str | None = None  # Where viewers reach the node. Without it, no viewer is redirected there.
    viewer_egress_mbps: float | None = None
    is_retiring: bool = False  # `apply` has removed it. It runs until it has handed over its channels.

    @property
    def viewer_limit_mbps(self) -> float:
        """The most that the node sends to viewers. An `egress_mbps` of 0 only says that the node does not relay."""
        if self.viewer_egress_mbps is not None:
            return self.viewer_egress_mbps
        return self.egress_mbps or NON_RELAY_VIEWER_EGRESS_MBPS


class Trunk(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    source_site: int
    target_site: int
    delay_ms: float
    price_per_mbps: float
    capacity_mbps: float
    lease_sizes_mbps: tuple[float, ...] = ()  # Ascending. A lease is 0, one of them, or a multiple of the largest.
    min_term_s: float = 0.0  # A lease that has risen is billed for at least this long.
    committed_mbps: float = 0.0  # Always billed.

    @property
    def is_leased(self) -> bool:
        return bool(self.lease_sizes_mbps or self.min_term_s or self.committed_mbps)

    @property
    def sites(self) -> tuple[int, int]:
        return self.source_site, self.target_site


class Channel(msgspec.Struct, frozen=True, gc=False):
    name: str
    origin: int
    bitrate_kbps: float
    fps: float
    keyframe_interval_s: float
    keyframe_ratio: float
    delay_bound_ms: float = DEFAULT_DELAY_BOUND_MS
    is_removed: bool = False
    backup_origin: int | None = None  # `origin_assignment` decides which of the two is active.
    program: str | None = None  # Channels with the same value are renditions, and have aligned keyframes.
    priority: int = 0  # A higher one is admitted first, is shed last, and may displace lower ones.
    input_url: str | None = None  # Where `origin` listens for the channel's MPEG-TS; see `input_urls`.
    backup_input_url: str | None = None  # The same for `backup_origin`.

    def get_input_url(self, node: int) -> str | None:
        return {self.backup_origin: self.backup_input_url, self.origin: self.input_url}.get(node)

    @property
    def frames_per_keyframe(self) -> int:
        return max(1, round(self.fps * self.keyframe_interval_s))

    @property
    def frame_size_bytes(self) -> float:
        """The payload size of a frame that is not a keyframe."""
        mean_size_bytes = self.bitrate_kbps * 125 / self.fps
        return mean_size_bytes * self.frames_per_keyframe / (self.frames_per_keyframe - 1 + self.keyframe_ratio)

    @property
    def keyframe_size_bytes(self) -> float:
        return self.frame_size_bytes * self.keyframe_ratio


class Topology(msgspec.Struct, frozen=True):
    sites: tuple[Site, ...]
    nodes: tuple[Node, ...]
    trunks: tuple[Trunk, ...]
    channels: tuple[Channel, ...]

    def format_trunk(self, sites: tuple[int, int]) -> str:
        """Return `SOURCE_SITE/TARGET_SITE`, as commands, faults.csv and refusals name a trunk."""
        return "/".join(self.sites[site].name for site in sites)

    def group_nodes_by_site(self) -> list[list[int]]:
        """Return each site's node indexes in ascending order, which is the column order of its local trees."""
        site_nodes: list[list[int]] = [[] for _ in self.sites]
        for index, node in enumerate(self.nodes):
            site_nodes[node.site].append(index)
        return site_nodes
