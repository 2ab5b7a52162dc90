"""How the operator commands print. Names are data: markup in one is never interpreted."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from rich.cells import cell_len

from relaytree.model.json_files import format_json

MAX_PRINTED_PAIR_COUNT = 30


def print_json(document: object) -> None:
    print(format_json(document).decode(), end="")


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]], has_header: bool = True) -> None:
    """Align the columns directly, because rich.table takes a minute for the 50,000 links of a large bill."""
    lines = [columns] * has_header + [[_format_value(value) for value in row] for row in rows]
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        cells = (text + " " * (width - cell_len(text)) for text, width in zip(line, widths, strict=True))
        print("  ".join(cells).rstrip())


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
    if pairs := preview["ended_pairs"]:
        print(f"\nThe change ends {preview['ended_viewer_count']} viewers of {preview['ended_pair_count']} pairs:")
        print_records(pairs[:MAX_PRINTED_PAIR_COUNT])
        if len(pairs) > MAX_PRINTED_PAIR_COUNT:
            print(f"These are the most watched; --json lists {len(pairs)}.")
    if names := preview["blocked_channels"]:
        print(f"\nThese channels stay at their origin while the new one cannot serve all viewers: {', '.join(names)}")
    if edges := preview["refused_event_edges"]:
        event_names = ", ".join(dict.fromkeys(edge["event"] for edge in edges))
        print(f"\nAfter the change, {len(edges)} confirmed edges of these events cannot be served: {event_names}")
        print_records(edges[:MAX_PRINTED_PAIR_COUNT])
    if edge_count := preview["unreported_edge_count"]:
        print(f"\nThe preview omits the viewers of {edge_count} edges that have not reported to the leader.")


def print_saved_epoch(epoch: int | None) -> None:
    print("Nothing was saved." if epoch is None else f"Saved as epoch {epoch}.")


def _format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.2f}" if abs(value) >= 10 else f"{value:z.4f}"
    return "-" if value is None else str(value)
