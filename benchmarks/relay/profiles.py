"""The workloads. Each channel has 30 frames per second and a keyframe every 2 s."""

from dataclasses import dataclass, replace

from relaytree.model.topology import Channel


@dataclass(frozen=True)
class Profile:
    channel_count: int
    parent_count: int
    children: tuple[range, ...]  # The channels of each child.
    viewer_count: int = 0  # HTTP connections, one for each of the first channels.
    bitrate_kbps: int = 4000
    keyframe_ratio: int = 8
    # Each reservation is this multiple of the link's requirement, so that the delay measures the relay and not a queue.
    reservation_factor: float = 1.25

    def create_channel(self, index: int) -> Channel:
        return Channel(f"channel-{index}", 0, self.bitrate_kbps, 30, 2, self.keyframe_ratio)

    def get_parent(self, channel: int) -> int:
        """Spread consecutive channels, and also every `parent_count`-th channel, over the parents."""
        return (channel + channel // self.parent_count) % self.parent_count


def create_fan_out_profile(channel_count: int, child_count: int) -> Profile:
    return Profile(channel_count, 1, (range(channel_count),) * child_count, keyframe_ratio=1)


def parse_profile(name: str) -> Profile:
    """Accept a key of `PROFILES`, or CHANNELSxCHILDREN for a fan-out of that size with keyframes."""
    if name in PROFILES:
        return PROFILES[name]
    channel_count, child_count = map(int, name.split("x"))
    return replace(create_fan_out_profile(channel_count, child_count), keyframe_ratio=8)


_SHARD_CHILDREN = (range(0, 750, 30),) * 30
# 3 Gbit/s in and 6 out: one subscriber takes every channel, and 30 children take the 25 channels that the edge relays.
_EDGE = Profile(750, 30, (range(750), *_SHARD_CHILDREN))
PROFILES = {
    "edge": _EDGE,
    "fan-out": create_fan_out_profile(100, 16),
    "small": replace(_EDGE, bitrate_kbps=288, keyframe_ratio=1),
    # The same load on as many links as the planner gives the busiest edges of curlew.
    "edge-planned": Profile(750, 60, (range(750), *(range(index % 2, 750, 75) for index in range(75)))),
    "edge-unspared": replace(_EDGE, reservation_factor=1.0),
    "edge-viewers": Profile(750, 30, _SHARD_CHILDREN, viewer_count=750),
    "viewers": Profile(400, 16, (), viewer_count=400),
    "light": Profile(20, 5, (range(0, 20, 5),) * 4, viewer_count=20, bitrate_kbps=200),
}
