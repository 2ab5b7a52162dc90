"""The video options of `run`, `load`, `plan`, `simulate` and `compare`."""

import math
from pathlib import Path
from typing import Annotated

import typer

from relaytree.model.errors import InputError
from relaytree.testbed.video.clips import read_traces
from relaytree.testbed.video.settings import VideoKind, VideoSettings

VideoOption = Annotated[
    VideoKind | None,
    typer.Option(
        "--video", help="Frame sizes: as declared, or of constant or variable bitrate.", show_default="periodic"
    ),
]
FrameTracesOption = Annotated[
    Path | None,
    typer.Option("--frame-traces", metavar="DIR", help="Play the CSV files (time_s, size_bytes, keyframe) of DIR."),
]
ChannelsPerFeedOption = Annotated[
    int, typer.Option(min=1, help="Groups of this many channels are copies or renditions of one feed.")
]
CorrelationStartOption = Annotated[
    float | None,
    typer.Option(help="Time at which --aligned-keyframes and --channels-per-feed begin.", show_default="always"),
]
BitrateFactorOption = Annotated[
    float, typer.Option(min=0.01, max=100, help="Every stream sends this multiple of its declared bitrate.")
]


def create_video_settings(
    video: VideoKind | None,
    frame_traces: Path | None,
    seed: int,
    has_aligned_keyframes: bool = False,
    channels_per_feed: int = 1,
    correlation_start_s: float | None = None,
    bitrate_factor: float = 1.0,
) -> VideoSettings:
    """Raise InputError for conflicting options or an invalid trace, before any long work."""
    for name, value in (("--correlation-start", correlation_start_s), ("--bitrate-factor", bitrate_factor)):
        if value is not None and not math.isfinite(value):
            raise InputError(f"{name} is {value}; expected a finite number")
    if correlation_start_s is not None and not has_aligned_keyframes and channels_per_feed == 1:
        raise InputError("--correlation-start requires --aligned-keyframes, or --channels-per-feed above 1")
    if frame_traces is not None:
        if video is not None:
            raise InputError(f"--video is {video} and --frame-traces is {frame_traces}; expected only one of them")
        read_traces(frame_traces)
    return VideoSettings(
        kind=video or VideoKind.PERIODIC,
        trace_directory=None if frame_traces is None else str(frame_traces.resolve()),
        seed=seed,
        has_aligned_keyframes=has_aligned_keyframes,
        channels_per_feed=channels_per_feed,
        correlation_start_s=correlation_start_s,
        bitrate_factor=bitrate_factor,
    )
