"""`relaytree backup`."""

from pathlib import Path
from typing import Annotated

import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json
from relaytree.consensus.backup import read_backup
from relaytree.runtime.private_files import write_private_file


def command(
    path: Annotated[Path, typer.Argument(dir_okay=False, help="The file to write or replace.")],
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Copy the saved epochs of a running cluster, with its topology, drains, events and bill history."""
    content = AdminClient(config_directory, state_directory).call_leader("GET", "backup", version=None)
    write_private_file(path, content)
    last = read_backup(path).log.last
    if is_json:
        print_json({"path": str(path), "epoch": last.epoch, "epoch_hash": last.epoch_hash})
    else:
        print(f"Wrote the log up to epoch {last.epoch} to {path}")
