"""`relaytree replace`."""

from typing import Annotated

import msgspec
import typer

from relaytree.cli.admin_client import JsonFlag
from relaytree.cli.admin_output import print_json
from relaytree.cli.process_options import ConfigDirectory
from relaytree.model.errors import InputError
from relaytree.model.json_files import format_json
from relaytree.runtime.config import CONFIG_FILE, ProcessConfig, ProcessRole, get_process_directory, load_config
from relaytree.runtime.identity import check_unique_addresses, create_endpoint, create_process_directory
from relaytree.runtime.private_files import lock_directory, write_private_file


def command(
    name: Annotated[str, typer.Argument(help="A planner or frontend whose machine is gone for good.")],
    address: Annotated[str, typer.Option(help="HOST:PORT on the new machine. HTTP uses PORT+100.")],
    config_directory: ConfigDirectory,
    is_json: JsonFlag = False,
) -> None:
    """Move a planner replica or a frontend to a new address, and issue its certificate."""
    with lock_directory(config_directory):
        config = load_config(config_directory)
        planners, frontends = ({each.name: each for each in group} for group in (config.planners, config.frontends))
        if name not in planners | frontends:
            raise InputError(
                f"{name!r} is not a planner or frontend; expected one of {', '.join(planners | frontends)}"
            )
        role: ProcessRole = "planner" if name in planners else "frontend"
        endpoints = planners if role == "planner" else frontends
        endpoint = endpoints[name] = create_endpoint(name, endpoints[name].site, address)
        check_unique_addresses([*planners.values(), *frontends.values()], [])
        create_process_directory(config_directory, name, ProcessConfig(role, address, endpoint.http_address))
        config = msgspec.structs.replace(config, planners=list(planners.values()), frontends=list(frontends.values()))
        write_private_file(config_directory / CONFIG_FILE, format_json(config))
    process_directory = get_process_directory(config_directory, name)
    if is_json:
        print_json({role: endpoint, "process_directory": str(process_directory)})
        return
    peer_role = "frontend" if role == "planner" else "node"
    print(f"1. Copy {config_directory / CONFIG_FILE} to every planner and {peer_role}. They need no restart.")
    print(f"2. Copy it, ca.pem, topology.json and {process_directory} to the new machine.")
    conditions = " with an empty data directory, without --first-start" if role == "planner" else ""
    print(f"3. Start {name} there{conditions}.")
