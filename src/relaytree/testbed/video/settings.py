"""The choice of video. Imports no numpy, so that commands and manifests can name it cheaply."""

from enum import StrEnum

import msgspec


class VideoKind(StrEnum):
    PERIODIC = "periodic"  # Exactly the two frame sizes that channels.csv declares.
    CBR = "cbr"
    VBR = "vbr"


class VideoSettings(msgspec.Struct, frozen=True, kw_only=True):
    kind: VideoKind = VideoKind.PERIODIC
    trace_directory: str | None = None  # Replaces `kind`.
    seed: int = 1
    has_aligned_keyframes: bool = False  # Every channel has a keyframe at time 0.

    @property
    def is_periodic(self) -> bool:
        return self.kind == VideoKind.PERIODIC and self.trace_directory is None
