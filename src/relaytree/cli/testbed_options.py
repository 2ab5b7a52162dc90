"""Option types that the test bed's commands share. Imports no numpy, which would delay `cluster start`."""

from typing import Annotated

import typer

ScenarioArgument = Annotated[str, typer.Argument(help="A scenario directory or a built-in name.")]
Duration = Annotated[
    float | None, typer.Option(min=0, help="Seconds of demand to play.", show_default="the whole scenario")
]
PlannerCount = Annotated[int, typer.Option(help="3 or 5 planner replicas, each with a frontend.")]
DataTls = Annotated[bool, typer.Option("--data-tls", help="Encrypt the overlay links.")]
Seed = Annotated[int, typer.Option(min=0, help="Seed of a built-in scenario and of the keyframe phases.")]
AlignedKeyframes = Annotated[bool, typer.Option(help="Send the keyframes of all channels at the same time.")]
FrameRateScale = Annotated[float, typer.Option(help="Multiplies the frame rate; at most 1.")]
FrameSizeScale = Annotated[float, typer.Option(help="Multiplies the frame size; at most 1.")]
ChannelShare = Annotated[float, typer.Option(help="Share of the channels that are played.")]
HlsShare = Annotated[float, typer.Option(help="Share of the played channels that viewers watch as low-latency HLS.")]
WarmUp = Annotated[float, typer.Option(help="Seconds before time 0 in which the initial viewers join.")]
Steering = Annotated[
    bool, typer.Option("--steering", help="Viewers ask their edge at /v1/watch, which may redirect them.")
]
