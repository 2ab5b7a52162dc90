"""`relaytree undrain`."""

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json
from relaytree.cli.drain import Target


def command(
    target: Target,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Let the planner use a drained node, site or trunk again."""
    status = AdminClient(config_directory, state_directory).fetch_json("DELETE", "drains", target)
    if is_json:
        print_json(status)
    else:
        print(f"{target} is in service as of epoch {status['epoch']}")
