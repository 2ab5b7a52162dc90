"""`relaytree export`."""

import io
import zipfile
from pathlib import Path
from typing import Annotated

import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json
from relaytree.model.errors import InputError


def command(
    directory: Annotated[Path, typer.Argument(file_okay=False, help="A new or empty directory.")],
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Write the live topology and demand as a scenario, for `plan`, `compare` and `apply`."""
    if any(directory.glob("*")):
        raise InputError(f"{directory} is not empty")
    content = AdminClient(config_directory, state_directory).call_leader("GET", "export")
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        archive.extractall(directory)
        file_names = sorted(archive.namelist())
    if is_json:
        print_json({"directory": str(directory), "files": file_names})
    else:
        print(f"Wrote {', '.join(file_names)} to {directory}")
