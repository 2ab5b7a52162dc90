"""`relaytree event add`, `list` and `remove`."""

from datetime import UTC, datetime, timedelta
from typing import Annotated

import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, DryRunFlag, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json, print_preview, print_records, print_saved_epoch
from relaytree.model.errors import InputError

command = typer.Typer(help="Reserve capacity for an expected audience.", no_args_is_help=True)


@command.command("add")
def add_event(
    name: Annotated[str, typer.Argument(help="An event of the same name is replaced.")],
    channel: Annotated[str, typer.Option()],
    viewers: Annotated[int, typer.Option(min=1, help="The expected audience.")],
    start: Annotated[str, typer.Option(help="`now`, or a time with its zone, such as 2030-06-01T20:00Z.")],
    duration_s: Annotated[int, typer.Option(min=1)],
    edge: Annotated[list[str] | None, typer.Option(help="Repeatable. Default: every edge.")] = None,
    site: Annotated[list[str] | None, typer.Option(help="Repeatable: every edge of this site.")] = None,
    is_dry_run: DryRunFlag = False,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Show an event's cost and feasibility, and schedule it. Exits 1 if it leaves an edge of any event unserved."""
    try:
        start_time = datetime.now(UTC) if start == "now" else datetime.fromisoformat(start)
        end_time = start_time + timedelta(seconds=duration_s)
    except (ValueError, OverflowError) as error:
        raise InputError(f"--start {start!r} with --duration-s {duration_s} is not a valid period: {error}") from error
    if start_time.tzinfo is None:
        raise InputError(f"--start {start!r} has no time zone; expected a suffix such as Z or +02:00")
    body = {"channel": channel, "viewer_count": viewers, "edges": edge or [], "sites": site or []}
    body |= {"start_time": start_time.isoformat(), "end_time": end_time.isoformat()}
    client = AdminClient(config_directory, state_directory)
    result = client.fetch_json("PUT", "events", name, query={"dry_run": str(is_dry_run)}, body=body)
    if is_json:
        print_json(result)
    else:
        print_records([result["event"]])
        print()
        print_preview(result["preview"])
        print(f"\n{len(result['refusals'])} of {result['event']['edge_count']} edges cannot be served.")
        print_records([{"edge": edge_name, **refusal} for edge_name, refusal in result["refusals"].items()])
        print_saved_epoch(result["epoch"])
    raise typer.Exit(0 if result["is_feasible"] and not result["preview"]["refused_event_edges"] else 1)


@command.command("list")
def list_events(
    config_directory: ConfigDirectory = None, state_directory: LocalStateDirectory = None, is_json: JsonFlag = False
) -> None:
    """Show the events that have not ended."""
    result = AdminClient(config_directory, state_directory).fetch_json("GET", "events")
    if is_json:
        print_json(result)
    elif result["events"]:
        print_records(result["events"])
    else:
        print("No event is scheduled.")


@command.command("remove")
def remove_event(
    name: str,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Cancel an event and release its capacity."""
    result = AdminClient(config_directory, state_directory).fetch_json("DELETE", "events", name)
    if is_json:
        print_json(result)
    else:
        print_saved_epoch(result["epoch"])
