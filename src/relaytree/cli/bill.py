"""`relaytree bill`."""

import sys
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json, print_records
from relaytree.model.errors import InputError


class Grouping(StrEnum):
    LINK = "link"
    TRUNK = "trunk"
    CHANNEL = "channel"
    INTERVAL = "interval"
    USAGE = "usage"
    DAY = "day"


def command(
    by: Annotated[
        Grouping, typer.Option(help="What one row stands for. `usage` is a trunk's samples, and `day` a peak demand.")
    ] = Grouping.TRUNK,
    month: Annotated[str | None, typer.Option(help="YYYY-MM in UTC.", show_default="the latest")] = None,
    interval_s: Annotated[int, typer.Option(help="With `--by interval`; a multiple of 60.")] = 3600,
    backup: Annotated[Path | None, typer.Option(help="Compute the bill from this backup, with no cluster.")] = None,
    is_csv: Annotated[bool, typer.Option("--csv", help="Print CSV instead of a table.")] = False,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Show a month's time-averaged bill, as the saved epochs determine it."""
    if is_csv and is_json:
        raise InputError("expected only one of --csv and --json")
    query = {"by": by.value, "interval_s": str(interval_s), "format": "csv" if is_csv else "json"}
    query |= {"month": month} if month else {}
    if backup is None:
        content = AdminClient(config_directory, state_directory).call_leader("GET", "bill", query=query)
    else:
        content = _compute_from_backup(backup, query)
    if is_csv:
        sys.stdout.buffer.write(content)
        return
    report = msgspec.json.decode(content)
    if is_json:
        print_json(report)
        return
    print_records([row | {"channel": "(standby links)"} if row.get("channel") == "" else row for row in report["rows"]])
    if by in (Grouping.USAGE, Grouping.DAY):
        return
    period = f"{report['duration_s']:,.0f} s of {report['month']}, up to epoch {report['epoch']}"
    print(f"\nTotal: {report['total']:,.2f} per month, averaged over {period}")
    if estimated_s := report["estimated_duration_s"]:
        print(f"{estimated_s:,.1f} s of that time are estimated; `--by interval` shows when.")


def _compute_from_backup(path: Path, parameters: dict[str, str]) -> bytes:
    # These load the planner, which would delay every other use of the command by a second.
    from relaytree.consensus.backup import read_backup
    from relaytree.controller.admin.bill_report import create_bill_report, encode_bill_report, parse_bill_query
    from relaytree.controller.admin.billed_log import replay_log

    query, (ledger, plan) = parse_bill_query(parameters), replay_log(read_backup(path).log)
    if plan is None:
        raise InputError(f"{path} holds no epoch")
    return encode_bill_report(create_bill_report(ledger, plan, query), query)
