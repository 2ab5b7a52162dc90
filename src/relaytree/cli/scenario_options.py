"""Arguments and output that `plan`, `simulate` and `compare` share."""

import math
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from relaytree.model.errors import InputError
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import list_scenario_files
from relaytree.planning.bill import Bill
from relaytree.planning.settings import Protection


def _require_number(value: float) -> float:
    if math.isnan(value):
        raise typer.BadParameter("expected a number")
    return value


OutputOption = Annotated[Path | None, typer.Option(dir_okay=False, help="Receives the result as JSON.")]
ProtectionOption = Annotated[
    Protection, typer.Option(help="The failures for which spare is reserved: one edge, also one trunk, or none.")
]
StreamAgeOption = Annotated[
    float,
    typer.Option(min=0, max=86_400, callback=_require_number, help="Seconds for which streams have run at time 0."),
]
WarmUpOption = Annotated[
    float,
    typer.Option(min=0, max=86_400, callback=_require_number, help="Start without streams and viewers, as `run` does."),
]
HopMarginOption = Annotated[
    float, typer.Option(min=0, max=1000, callback=_require_number, help="The planner's option of this name.")
]
NodeDelayOption = Annotated[
    float,
    typer.Option(min=0, max=1000, callback=_require_number, help="Further delay at every node, as on a busy host."),
]


def resolve_duration_s(scenario: Scenario, duration_s: float | None) -> float:
    if duration_s is not None and not math.isfinite(duration_s):
        raise InputError(f"--duration is {duration_s}; expected a finite number of seconds")
    return scenario.duration_s if duration_s is None else duration_s


def prepare_output(path: Path | None) -> None:
    """Create the directory of `path` and test it, so that a bad path fails before the long computation."""
    if path is not None:
        if path in list_scenario_files(path.parent):
            raise InputError(f"--output is {path}, which is a scenario's file; expected another path")
        path.parent.mkdir(parents=True, exist_ok=True)
        if not path.exists():
            path.touch()
            path.resolve().unlink()


def write_output(path: Path | None, result: msgspec.Struct, html_report: str | None = None) -> None:
    """Write `result` as JSON, and `html_report` beside it unless `path` is a device or a pipe."""
    if path is None:
        return
    path.write_bytes(msgspec.json.encode(result, enc_hook=np.generic.item) + b"\n")
    if html_report is not None and path.is_file() and not path.is_symlink():
        html_path = path.with_name(f"{path.name.removesuffix('.json')}.html")
        html_path.write_text(html_report, encoding="utf-8")
        print(f"The HTML report is {html_path}")


def format_bill(bill: Bill, lower_bound: float, bound_name: str = "lower bound") -> str:
    ratio = f", ratio {bill.total / lower_bound:.3f}" if lower_bound else ""
    parts = f"origin {bill.origin:,.2f}, trunk {bill.trunk:,.2f}, local {bill.local:,.2f}"
    return f"bill {bill.total:,.2f} per month ({parts}); {bound_name} {lower_bound:,.2f}{ratio}"
