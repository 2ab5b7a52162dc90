"""The options that `planner`, `frontend` and `node` share."""

from pathlib import Path
from typing import Annotated

import typer

from relaytree.model.addresses import split_address
from relaytree.model.errors import InputError
from relaytree.runtime.config import ProcessOptions, ProcessRole, load_config, load_process_config

CONFIG_DIRECTORY_OPTION = typer.Option(
    "--config-directory", envvar="RELAYTREE_CONFIG_DIRECTORY", help="The output of `relaytree init`."
)
Name = Annotated[str, typer.Argument(help="The process's name, as given to `relaytree init`.")]
ConfigDirectory = Annotated[Path, CONFIG_DIRECTORY_OPTION]
ListenAddress = Annotated[
    str | None, typer.Option("--listen-address", help="HOST:PORT for other processes. Default: the configured address.")
]
HttpAddress = Annotated[
    str | None, typer.Option("--http-address", help="HOST:PORT for HTTP. Default: the configured address.")
]
SourceHost = Annotated[str | None, typer.Option("--source-host", help="The local address of outgoing connections.")]
EventLogPath = Annotated[
    Path | None, typer.Option("--event-log", help="Append the events that `relaytree verify` checks to this file.")
]


def resolve_process_options(
    expected_roles: tuple[ProcessRole, ...],
    name: str,
    config_directory: Path,
    listen_address: str | None,
    http_address: str | None,
    source_host: str | None,
    event_log_path: Path | None,
) -> ProcessOptions:
    load_config(config_directory)  # It checks the format version of the directory.
    process = load_process_config(config_directory, name)
    if process.role not in expected_roles:
        raise InputError(f"process {name!r} has role {process.role!r}; expected {' or '.join(expected_roles)}")
    listen_address, http_address = listen_address or process.address, http_address or process.http_address
    for address in (listen_address, http_address):
        split_address(address)
    return ProcessOptions(config_directory, name, listen_address, http_address, source_host, event_log_path)
