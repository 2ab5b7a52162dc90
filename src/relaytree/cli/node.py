"""`relaytree node`."""

import dataclasses
import os
import sys
from typing import Annotated

import msgspec
import typer

from relaytree.cli import process_options as options


def command(
    name: options.Name,
    config_directory: options.ConfigDirectory,
    listen_address: options.ListenAddress = None,
    http_address: options.HttpAddress = None,
    source_host: options.SourceHost = None,
    event_log_path: options.EventLogPath = None,
    max_viewer_worker_count: Annotated[
        int | None,
        typer.Option(
            "--viewer-workers", min=0, help="The most processes that an edge starts for viewers. Default: CPUs - 1."
        ),
    ] = None,
) -> None:
    """Run one origin or edge. SIGTERM moves its children to other relays, and then stops it."""
    process_options = options.resolve_process_options(
        ("origin", "edge"), name, config_directory, listen_address, http_address, source_host, event_log_path
    )
    process_options = dataclasses.replace(process_options, max_viewer_worker_count=max_viewer_worker_count)
    # A new interpreter in the same process releases the 10 MiB that parsing the command line has imported.
    argument = msgspec.json.encode(process_options, enc_hook=os.fspath)
    os.execl(sys.executable, sys.executable, "-P", "-m", "relaytree.node", argument)
