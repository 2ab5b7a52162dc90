"""`relaytree replace`."""

from typing import Annotated

import msgspec
import typer

from relaytree.cli.admin_client import JsonFlag
from relaytree.cli.admin_output import print_json
from relaytree.cli.process_options import ConfigDirectory
from relaytree.model.errors import InputError
from relaytree.model.json_files import format_json
from relaytree.runtime.config import CONFIG_FILE, ProcessConfig, get_process_directory, load_config
from relaytree.runtime.identity import check_unique_addresses, create_endpoint, create_process_directory
from relaytree.runtime.private_files import lock_directory, write_private_file


def command(
    name: Annotated[str, typer.Argument(help="A planner whose machine is gone or stopped for good.")],
    address: Annotated[str, typer.Option(help="HOST:PORT on the new machine. HTTP uses PORT+100.")],
    config_directory: ConfigDirectory,
    is_json: JsonFlag = False,
) -> None:
    """Move a planner replica to a new address, and issue its certificate."""
    with lock_directory(config_directory):
        config = load_config(config_directory)
        planners = {planner.name: planner for planner in config.planners}
        if name not in planners:
            raise InputError(f"{name!r} is not a planner; expected one of {', '.join(planners)}")
        endpoint = planners[name] = create_endpoint(name, planners[name].site, address)
        check_unique_addresses([*planners.values(), *config.frontends], [])
        create_process_directory(config_directory, name, ProcessConfig("planner", address, endpoint.http_address))
        new_config = msgspec.structs.replace(config, planners=list(planners.values()))
        write_private_file(config_directory / CONFIG_FILE, format_json(new_config))
    process_directory = get_process_directory(config_directory, name)
    if is_json:
        print_json({"planner": endpoint, "process_directory": str(process_directory)})
        return
    print(f"1. Copy {config_directory / CONFIG_FILE} to every planner and frontend. They need no restart.")
    print(f"2. Copy it, ca.pem, topology.json and {process_directory} to the new machine.")
    print(f"3. Start {name} there with an empty data directory, without --first-start.")
