"""The choice of video. Imports no numpy, so that commands and manifests can name it cheaply."""

from enum import StrEnum
from pathlib import PurePath

import msgspec
from msgspec.structs import replace

from relaytree.model.topology import Topology

DEFAULT_STREAM_AGE_S = 240.0  # At time 0 of `plan`, `simulate` and `compare`.


class VideoKind(StrEnum):
    PERIODIC = "periodic"  # Exactly the two frame sizes that channels.csv declares.
    CBR = "cbr"
    VBR = "vbr"


class VideoSettings(msgspec.Struct, frozen=True, kw_only=True):
    kind: VideoKind = VideoKind.PERIODIC
    trace_directory: str | None = None  # Replaces `kind`.
    seed: int = 1
    has_aligned_keyframes: bool = False  # Every channel has a keyframe at time 0.
    # Groups of this many channels with one origin and frame rate carry one feed, each at its own bitrate.
    channels_per_feed: int = 1
    correlation_start_s: float | None = None  # Until this scenario time, the two previous fields have no effect.
    bitrate_factor: float = 1.0  # The mean rate of every stream, divided by its declared rate.

    def describe_video(self) -> str:
        directory = self.trace_directory
        return f"{self.kind} video" if directory is None else f"frame traces of {PurePath(directory).name}"

    @property
    def is_periodic(self) -> bool:
        return self.kind == VideoKind.PERIODIC and self.trace_directory is None


def scale_bitrates(topology: Topology, bitrate_factor: float) -> Topology:
    """Return `topology` with the mean rates that its streams send at `VideoSettings.bitrate_factor`."""
    channels = (replace(channel, bitrate_kbps=bitrate_factor * channel.bitrate_kbps) for channel in topology.channels)
    return replace(topology, channels=tuple(channels))
