"""`relaytree frontend`."""

from relaytree.cli import process_options as options
from relaytree.controller.process.frontend import run_frontend


def command(
    name: options.Name,
    config_directory: options.ConfigDirectory,
    listen_address: options.ListenAddress = None,
    http_address: options.HttpAddress = None,
    source_host: options.SourceHost = None,
    event_log_path: options.EventLogPath = None,
) -> None:
    """Run one frontend, which connects nodes to the planners."""
    run_frontend(
        options.resolve_process_options(
            ("frontend",), name, config_directory, listen_address, http_address, source_host, event_log_path
        )
    )
