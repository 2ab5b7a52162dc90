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
    days: Annotated[int, typer.Option(min=0, help="Also write the samples and peaks of this many latest days.")] = 31,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Write the live topology and demand as a scenario, for `plan` and `apply`, and past peaks for `order`."""
    if any(directory.glob("*")):
        raise InputError(f"{directory} is not empty")
    client = AdminClient(config_directory, state_directory)
    content = client.call_leader("GET", "export", query={"days": str(days)}, version=None)
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        archive.extractall(directory)
        file_names = sorted(item.filename for item in archive.infolist() if not item.is_dir())
    if is_json:
        print_json({"directory": str(directory), "files": file_names})
    else:
        paths = dict.fromkeys("/".join(name.split("/")[:2]) for name in file_names)
        print(f"Wrote {', '.join(paths)} to {directory}")
        if day_count := sum(name.endswith("/omitted.csv") for name in file_names):
            print(
                f"{day_count} peaks lack viewers of removed channels or of sites without edges; see their omitted.csv"
            )
