"""How the operator commands print. Names are data: markup in one is never interpreted."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from relaytree.model.json_files import format_json

# Output that goes to a pipe is never wrapped or cut.
_PIPE_WIDTH = 10_000


def print_json(document: object) -> None:
    print(format_json(document).decode(), end="")


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]], has_header: bool = True) -> None:
    table = Table(
        *(Column(name, overflow="fold") for name in columns), box=None, show_header=has_header, pad_edge=False
    )
    for row in rows:
        table.add_row(*(Text(_format_value(value)) for value in row))
    console = Console()
    (console if console.is_terminal else Console(width=_PIPE_WIDTH)).print(table)


def print_records(records: Sequence[Mapping[str, object]]) -> None:
    if records:
        print_table(list(records[0]), [list(record.values()) for record in records])


def print_preview(preview: Mapping[str, Any]) -> None:
    before, after = preview["before"], preview["after"]
    rows = [(f"bill per month: {part}", before["bill"][part], after["bill"][part]) for part in before["bill"]]
    rows += [
        (f"{kind} pairs", before[f"{kind}_pair_count"], after[f"{kind}_pair_count"])
        for kind in ("refused", "unprotected")
    ]
    print_table(("", "before", "after", "change"), [(name, old, new, new - old) for name, old, new in rows])


def print_saved_epoch(epoch: int | None) -> None:
    print("Nothing was saved." if epoch is None else f"Saved as epoch {epoch}.")


def _format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.2f}" if abs(value) >= 10 else f"{value:.4f}"
    return "-" if value is None else str(value)
