"""`relaytree planner`."""

from pathlib import Path
from typing import Annotated

import typer

from relaytree.cli import process_options as options
from relaytree.controller.process.planner_start import run_planner
from relaytree.planning.settings import PlannerSettings, Protection


def command(
    name: options.Name,
    config_directory: options.ConfigDirectory,
    data_directory: Annotated[Path, typer.Option(help="The directory of this replica's epoch log.")],
    is_first_start: Annotated[
        bool, typer.Option("--first-start", help="Only for the first start of a new cluster, on every replica.")
    ] = False,
    max_moved_fraction: Annotated[
        float, typer.Option(min=0, max=1, help="The share of branches that one full plan may move to reduce the bill.")
    ] = PlannerSettings.max_moved_fraction,
    full_plan_interval_s: Annotated[
        float, typer.Option(min=0.1, help="The time between full plans.")
    ] = PlannerSettings.full_plan_interval_s,
    join_horizon_s: Annotated[
        float, typer.Option(min=0, help="Reserve for the joins of this time; 0 reserves no join headroom.")
    ] = PlannerSettings.join_horizon_s,
    hop_margin_ms: Annotated[
        float, typer.Option(min=0, max=1000, help="Extra delay allowed for each hop. Use 35 if nodes share a host.")
    ] = PlannerSettings.hop_margin_ms,
    protection: Annotated[
        Protection, typer.Option(help="The failures for which spare is reserved: one edge, also one trunk, or none.")
    ] = PlannerSettings.protection,
    listen_address: options.ListenAddress = None,
    http_address: options.HttpAddress = None,
    source_host: options.SourceHost = None,
    event_log_path: options.EventLogPath = None,
) -> None:
    """Run one planner replica."""
    process_options = options.resolve_process_options(
        ("planner",), name, config_directory, listen_address, http_address, source_host, event_log_path
    )
    settings = PlannerSettings(
        protection=protection,
        max_moved_fraction=max_moved_fraction,
        full_plan_interval_s=full_plan_interval_s,
        join_horizon_s=join_horizon_s,
        hop_margin_ms=hop_margin_ms,
    )
    run_planner(process_options, data_directory, is_first_start, settings)
