"""`relaytree timeline`."""

from typing import Annotated

import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json, print_table

_TIME_HELP = "An age such as 10m, 2h or 7d, or a time such as 2027-01-09T20:15, in UTC unless it has an offset."


def command(
    since: Annotated[str, typer.Option(help=_TIME_HELP)] = "24h",
    until: Annotated[str, typer.Option(help="Like --since.", show_default="now")] = "",
    channel: Annotated[str, typer.Option(help="Omit what concerns only other channels.")] = "",
    site: Annotated[str, typer.Option("--metro", "--site", help="Omit what cannot affect its viewers.")] = "",
    node: Annotated[str, typer.Option(help="Omit what concerns only other nodes.")] = "",
    limit: Annotated[int, typer.Option(help="The largest number of lines.")] = 200,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Show the problems, publishers' connections, failovers, drains and operator changes of a period."""
    query = {"since": since, "until": until, "channel": channel, "site": site, "node": node, "limit": str(limit)}
    report = AdminClient(config_directory, state_directory).fetch_json("GET", "timeline", query=query)
    if is_json:
        print_json(report)
        return
    if report["is_truncated"]:
        print("Earlier lines are omitted; narrow the search, or raise --limit.\n")
    rows = [
        (line["start_time"], line["end_time"] or "ongoing", line["state"], line["viewer_count"], line["message"])
        for line in report["lines"]
    ]
    print_table(("start_time", "end_time", "state", "viewer_count", "message"), rows)
