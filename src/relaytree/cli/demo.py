"""`relaytree demo`."""

import tempfile
from pathlib import Path
from typing import Annotated

import typer

from relaytree.cli import run
from relaytree.testbed.scenarios.parameters import SCENARIO_PARAMETERS
from relaytree.testbed.video.settings import VideoKind

SCENARIO_NAME = "curlew-24"


def command(
    output_directory: Annotated[
        Path | None,
        typer.Option(file_okay=False, help="Receives the report and the histories.", show_default="a temporary one"),
    ] = None,
    video: Annotated[VideoKind, typer.Option(help="Frame sizes, as in `relaytree run`.")] = VideoKind.VBR,
    steering: Annotated[bool, typer.Option(help="Viewers ask at /v1/watch, which may redirect them.")] = True,
) -> None:
    """Run a small cluster through a flash crowd, two crashes and a cut trunk, and check every promise."""
    parameters = SCENARIO_PARAMETERS[SCENARIO_NAME]
    print(
        f"{SCENARIO_NAME}: {parameters.channel_count} live channels reach {parameters.edge_count} edges in "
        f"{parameters.metro_count} metros. Each node is a process, and each link a TCP connection with its delay.\n"
        f"At {parameters.flash_start_s} s one channel surges from {parameters.flash_initial_viewers} to "
        f"{parameters.flash_peak_viewers} viewers. Then {len(parameters.faults)} faults follow.",
        flush=True,
    )
    run.command(
        SCENARIO_NAME,
        output_directory or Path(tempfile.mkdtemp(prefix="relaytree-demo-")),
        video=video,
        steering=steering,
    )
