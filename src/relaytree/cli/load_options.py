"""The options of `LoadSettings`, which `run` and `load` share."""

from typing import Annotated

import typer

Seed = Annotated[int, typer.Option(min=0, help="Seed of a built-in scenario and of the keyframe phases.")]
AlignedKeyframes = Annotated[
    bool, typer.Option("--aligned-keyframes", help="Send the keyframes of all channels at the same time.")
]
FrameRateScale = Annotated[float, typer.Option(help="Multiplies the frame rate; at most 1.")]
FrameSizeScale = Annotated[float, typer.Option(help="Multiplies the frame size; at most 1.")]
ChannelShare = Annotated[float, typer.Option(help="Share of the channels that are played.")]
WarmUp = Annotated[float, typer.Option(help="Seconds before time 0 in which the initial viewers join.")]
