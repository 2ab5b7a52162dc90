"""The workloads. Each channel has 30 frames per second and a keyframe every 2 s."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from relaytree.model.topology import Channel


@dataclass(frozen=True)
class Profile:
    channel_count: int
    parent_count: int
    children: tuple[Sequence[int], ...]  # The channels of each child.
    viewer_count: int = 0  # HTTP connections, one for each of the first channels.
    bitrate_kbps: int = 4000
    keyframe_ratio: int = 8
    # Each reservation is this multiple of the link's requirement, so that the delay measures the relay and not a queue.
    reservation_factor: float = 1.25
    parents: Sequence[int] = ()  # By channel.

    def create_channel(self, index: int) -> Channel:
        return Channel(f"channel-{index}", 0, self.bitrate_kbps, 30, 2, self.keyframe_ratio)

    def get_parent(self, channel: int) -> int:
        """By default, spread consecutive channels, and also every `parent_count`-th channel, over the parents."""
        if self.parents:
            return self.parents[channel]
        return (channel + channel // self.parent_count) % self.parent_count


def create_fan_out_profile(channel_count: int, child_count: int) -> Profile:
    return Profile(channel_count, 1, (range(channel_count),) * child_count, keyframe_ratio=1)


def load_gateway_profile(has_viewers: bool) -> Profile:
    """Return the subscriptions of the edge with the most output in a first plan of curlew, with VBR and no steering.

    Channels are repeated until 30 frames/s each give that edge's frame rate, and all have the same bitrate. Each
    watched channel goes to one viewer, or else all go to one more child.
    """
    node = json.loads(Path(__file__).with_name("gateway.json").read_text())
    copies, total_fps = {}, 0.0
    for channel in dict.fromkeys([*node["watched_channels"], *range(len(node["fps"]))]):
        copies[channel] = range(round(total_fps / 30), round((total_fps := total_fps + node["fps"][channel]) / 30))
    parents = [node["parents"][channel] for channel, indexes in copies.items() for _ in indexes]
    watched_count = copies[node["watched_channels"][-1]].stop
    viewer_count = watched_count if has_viewers else 0
    children = [[index for channel in channels for index in copies[channel]] for channels in node["children"]]
    children = tuple(filter(None, (*children, range(viewer_count, watched_count))))
    bitrate_kbps = round(node["total_bitrate_kbps"] / len(parents))
    return Profile(len(parents), max(parents) + 1, children, viewer_count, bitrate_kbps, parents=parents)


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
    "gateway": load_gateway_profile(has_viewers=False),
    "gateway-viewers": load_gateway_profile(has_viewers=True),
    "line-rate": Profile(750, 30, tuple(range(index % 5, 750, 5) for index in range(42))),  # 25.2 Gbit/s of output.
    "thin": Profile(20, 5, (range(20), *(range(0, 20, 5),) * 4), bitrate_kbps=200),  # A node of curlew-300.
    "small": replace(_EDGE, bitrate_kbps=288, keyframe_ratio=1),
    # The same load on as many links as the planner gives the busiest edges of curlew.
    "edge-planned": Profile(750, 60, (range(750), *(range(index % 2, 750, 75) for index in range(75)))),
    "edge-unspared": replace(_EDGE, reservation_factor=1.0),
    "edge-viewers": Profile(750, 30, _SHARD_CHILDREN, viewer_count=750),
    "viewers": Profile(400, 16, (), viewer_count=400),
    "light": Profile(20, 5, (range(0, 20, 5),) * 4, viewer_count=20, bitrate_kbps=200),
}
