"""`relaytree channels`."""

from typing import Annotated, Any

import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json, print_records
from relaytree.model.errors import InputError

# The counts that each column of the table sums.
_COUNT_COLUMNS = {
    "sync": ("sync_losses", "sync_byte_errors"),
    "pat": ("pat_errors",),
    "pmt": ("pmt_errors",),
    "continuity": ("continuity_errors",),
    "pid": ("pid_errors",),
    "lost": ("lost_datagrams",),
    "overflow": ("overflow_datagrams",),
    "rejected": ("rejected_datagrams",),
    "stalls": ("stalls",),
}


def command(
    names: Annotated[list[str] | None, typer.Argument(metavar="[CHANNEL]...", show_default="all")] = None,
    has_problems_only: Annotated[
        bool, typer.Option("--problems", help="Omit the inputs that are sending without recent errors.")
    ] = False,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Show each channel's inputs with their bitrates, and their errors since the origin's start."""
    rows = AdminClient(config_directory, state_directory).fetch_json("GET", "inputs")["inputs"]
    if unknown_names := set(names or ()) - {row["channel"] for row in rows}:
        raise InputError(f"the cluster has no channel {min(unknown_names)!r}")
    rows = [
        row for row in rows if (not names or row["channel"] in names) and (not has_problems_only or _has_problem(row))
    ]
    if is_json:
        print_json({"inputs": rows})
    else:
        print_records([_format_row(row) for row in rows])


def _has_problem(row: dict[str, Any]) -> bool:
    return row["state"] not in ("active", "standby") or bool(row["recent_errors"] or row["message"])


def _format_row(row: dict[str, Any]) -> dict[str, object]:
    return {
        **{key: row[key] for key in ("channel", "origin", "role", "protocol", "state", "bitrate_kbps")},
        **{column: sum(row["counts"][name] for name in names) for column, names in _COUNT_COLUMNS.items()},
        "recent": ", ".join(filter(None, [*row["recent_errors"], row["message"]])) or None,
    }
