"""`relaytree node`."""

from relaytree.cli import process_options as options
from relaytree.node.process import run_node


def command(
    name: options.Name,
    config_directory: options.ConfigDirectory,
    listen_address: options.ListenAddress = None,
    http_address: options.HttpAddress = None,
    source_host: options.SourceHost = None,
    event_log_path: options.EventLogPath = None,
) -> None:
    """Run one origin or edge. SIGTERM moves its children to other relays, and then stops it."""
    run_node(
        options.resolve_process_options(
            ("origin", "edge"), name, config_directory, listen_address, http_address, source_host, event_log_path
        )
    )
