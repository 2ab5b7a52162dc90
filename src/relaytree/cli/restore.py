"""`relaytree restore`."""

from pathlib import Path
from typing import Annotated

import typer

from relaytree.cli.admin_client import JsonFlag
from relaytree.cli.admin_output import print_json
from relaytree.cli.process_options import ConfigDirectory
from relaytree.consensus.backup import read_backup, restore_backup
from relaytree.runtime.config import load_config


def command(
    path: Annotated[Path, typer.Argument(dir_okay=False, help="A file from `relaytree backup`.")],
    config_directory: ConfigDirectory,
    data_directory: Annotated[Path, typer.Option(help="The empty data directory of one stopped planner.")],
    is_json: JsonFlag = False,
) -> None:
    """Write a backup to one planner's disk, after every planner has lost its own."""
    backup = read_backup(path)
    restore_backup(backup, data_directory, load_config(config_directory).cluster_id)
    last = backup.log.last
    if is_json:
        print_json({"data_directory": str(data_directory), "epoch": last.epoch, "epoch_hash": last.epoch_hash})
    else:
        print(f"Restored epoch {last.epoch} to {data_directory}. Start every planner, without --first-start.")
