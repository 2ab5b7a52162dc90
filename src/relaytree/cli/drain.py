"""`relaytree drain`."""

import time
from typing import Annotated, Any

import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json
from relaytree.model.errors import OperationError

POLL_INTERVAL_S = 0.2
MIN_CALL_TIMEOUT_S = 10.0  # Even with --timeout-s 0, the leader has time to save the drain.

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

    def fetch_status(method: str) -> Any:
        client.call_timeout_s = max(min(deadline_s - time.monotonic(), client.call_timeout_s), MIN_CALL_TIMEOUT_S)
        return client.fetch_json(method, "drains", target)

    status = fetch_status("PUT")
    while _is_in_progress(status) and time.monotonic() < deadline_s:
        time.sleep(POLL_INTERVAL_S)
        try:
            status = fetch_status("GET")
        except OperationError as error:
            raise OperationError(f"{target} is drained, but not known to be safe to stop: {error}") from error
    if is_json:
        print_json(status)
    else:
        print(status["message"])
        if status["viewer_count"]:
            print(f"It still serves {status['viewer_count']} viewers of its own, who must resume on another edge.")
    raise typer.Exit(0 if status["is_safe_to_stop"] else 1)


def _is_in_progress(status: dict[str, Any]) -> bool:
    """`is_drained` becomes False after a concurrent `undrain`."""
    return bool(status["is_drained"] and not (status["is_safe_to_stop"] or status["has_no_alternative"]))
