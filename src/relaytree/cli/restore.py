"""`relaytree restore`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from relaytree.cli.admin_client import JsonFlag
from relaytree.cli.admin_output import print_json
from relaytree.cli.process_options import ConfigDirectory
from relaytree.consensus.backup import read_backup, restore_backup
from relaytree.model.json_files import format_json
from relaytree.runtime.config import RESTORED_CREDENTIALS_FILE, load_config
from relaytree.runtime.private_files import write_private_file


def command(
    path: Annotated[Path, typer.Argument(dir_okay=False, help="A file from `relaytree backup`.")],
    config_directory: ConfigDirectory,
    data_directory: Annotated[Path, typer.Option(help="The empty data directory of one stopped planner.")],
    is_json: JsonFlag = False,
) -> None:
    """Write a backup to one planner's disk, after every planner has lost its own."""
    backup = read_backup(path)
    config = load_config(config_directory)
    owner = (data_directory if data_directory.exists() else config_directory).stat()
    data_directory.parent.mkdir(parents=True, exist_ok=True)  # Not private: the planner's user must traverse it.
    restore_backup(backup, data_directory, config.cluster_id)
    write_private_file(data_directory / RESTORED_CREDENTIALS_FILE, format_json(config.credentials))
    if os.geteuid() == 0 and owner.st_uid != 0:
        for restored_path in (*data_directory.iterdir(), data_directory):
            os.chown(restored_path, owner.st_uid, owner.st_gid, follow_symlinks=False)
    last = backup.log.last
    if is_json:
        print_json({"data_directory": str(data_directory), "epoch": last.epoch, "epoch_hash": last.epoch_hash})
    else:
        print(f"Restored epoch {last.epoch} to {data_directory}. Start every planner, without --first-start.")
