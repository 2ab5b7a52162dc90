"""`relaytree verify`."""

from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from relaytree.testbed.html_reports import write_run_report
from relaytree.testbed.report import Report, create_report
from relaytree.testbed.report_summary import print_summary


def command(directory: Annotated[Path, typer.Argument(help="The output directory of a run.")]) -> None:
    """Check a recorded run against every promise again, and rewrite its report.json."""
    with Console(stderr=True).status("Checking the history"):
        report = create_report(directory)
    conclude_run(report, directory)


def conclude_run(report: Report, directory: Path) -> None:
    """Write report.html, print the summary, and exit with status 1 unless the run passed."""
    write_run_report(report, directory)
    print_summary(report)
    print(f"report.html, report.json and the histories are in {directory}")
    if report.verdict != "passed":
        raise typer.Exit(1)
