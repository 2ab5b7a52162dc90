"""`relaytree drain`."""

import time
from typing import Annotated

import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json

POLL_INTERVAL_S = 0.2

Target = Annotated[str, typer.Argument(help="node:NAME, site:NAME or trunk:SITE_A/SITE_B.")]


def command(
    target: Target,
    timeout_s: Annotated[float, typer.Option(min=0, help="How long to wait for the traffic to move.")] = 60,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Move all transit traffic off a node, site or trunk. Exits 0 once stopping it is safe, else 1."""
    client, deadline_s = AdminClient(config_directory, state_directory), time.monotonic() + timeout_s
    status = client.fetch_json("PUT", "drains", target)
    while not (status["is_safe_to_stop"] or status["has_no_alternative"]) and time.monotonic() < deadline_s:
        time.sleep(POLL_INTERVAL_S)
        status = client.fetch_json("GET", "drains", target)
    if is_json:
        print_json(status)
    else:
        print(status["message"])
        if status["viewer_count"]:
            print(f"It still serves {status['viewer_count']} viewers of its own, who must resume on another edge.")
    raise typer.Exit(0 if status["is_safe_to_stop"] else 1)
