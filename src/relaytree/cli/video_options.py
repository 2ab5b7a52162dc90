"""The video options of `run`, `load`, `plan`, `simulate` and `compare`."""

from pathlib import Path
from typing import Annotated

import typer

from relaytree.model.errors import InputError
from relaytree.testbed.video.clips import read_clips
from relaytree.testbed.video.settings import VideoKind, VideoSettings

VideoOption = Annotated[
    VideoKind | None,
    typer.Option(
        "--video", help="Frame sizes: as declared, or of constant or variable bitrate.", show_default="periodic"
    ),
]
FrameTracesOption = Annotated[
    Path | None,
    typer.Option(
        "--frame-traces", metavar="DIR", help="Play the CSV files (size_bytes, keyframe) of DIR instead of --video."
    ),
]


def create_video_settings(
    video: VideoKind | None, frame_traces: Path | None, seed: int, has_aligned_keyframes: bool = False
) -> VideoSettings:
    """Raise InputError for conflicting options or an invalid trace, before any long work."""
    if frame_traces is not None:
        if video is not None:
            raise InputError(f"--video is {video} and --frame-traces is {frame_traces}; expected only one of them")
        read_clips(frame_traces)
    return VideoSettings(
        kind=video or VideoKind.PERIODIC,
        trace_directory=None if frame_traces is None else str(frame_traces.resolve()),
        seed=seed,
        has_aligned_keyframes=has_aligned_keyframes,
    )
