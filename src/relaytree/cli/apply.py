"""`relaytree apply`."""

from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from relaytree.cli.admin_client import AdminClient, ConfigDirectory, DryRunFlag, JsonFlag, LocalStateDirectory
from relaytree.cli.admin_output import print_json, print_preview, print_records, print_saved_epoch
from relaytree.model.scenario_files import encode_topology_files, read_topology
from relaytree.model.topology import Node, Topology
from relaytree.runtime.config import PROCESS_FILE, get_process_directory, load_process_config
from relaytree.runtime.identity import create_node_directories, create_process_directory


def command(
    scenario_directory: Annotated[Path, typer.Argument(help="The whole new topology. Demand and faults are ignored.")],
    is_dry_run: DryRunFlag = False,
    config_directory: ConfigDirectory = None,
    state_directory: LocalStateDirectory = None,
    is_json: JsonFlag = False,
) -> None:
    """Change sites, nodes, trunks, prices and channels, and issue the certificates of new and moved nodes."""
    client = AdminClient(config_directory, state_directory)
    files = encode_topology_files(read_topology(scenario_directory))
    result = client.fetch_json("PUT", "topology", query={"dry_run": str(is_dry_run)}, body=files)
    topology = msgspec.convert(result.pop("topology"), Topology)
    directory, nodes = client.config_directory, [node for node in topology.nodes if not (node.is_removed or is_dry_run)]
    directories = {node.name: get_process_directory(directory, node.name) for node in nodes}
    new_directories = {name: str(path) for name, path in directories.items() if not (path / PROCESS_FILE).exists()}
    if new_directories:
        create_node_directories(directory, topology, new_directories)
    changed_directories = {
        node.name: str(directories[node.name]) for node in nodes if _update_identity(directory, node)
    }
    if is_json:
        print_json(result | {"issued_identities": new_directories | changed_directories})
    else:
        _print_result(result, new_directories)
        for name, path in changed_directories.items():
            print(f"Copy {path} to the machine of {name}, and restart it; its address or http_url has changed.")
    raise typer.Exit(1 if result["unreleased_resources"] else 0)


def _update_identity(config_directory: Path, node: Node) -> bool:
    """Issue the directory of `node` again if it has another `address` or `http_url`, and return whether it had."""
    old_process = load_process_config(config_directory, node.name)
    process = msgspec.structs.replace(old_process, address=node.address, http_url=node.http_url)
    if process != old_process:
        create_process_directory(config_directory, node.name, process)
    return process != old_process


def _print_result(result: dict[str, Any], new_directories: dict[str, str]) -> None:
    if result["changes"]:
        print_records(result["changes"])
        print()
        print_preview(result["preview"])
        print_saved_epoch(result["epoch"])
    else:
        print("The cluster already has this topology.")
    for resource in result["unreleased_resources"]:
        print(
            f"The {resource} keeps its capacity, and is billed, until its senders release it; see `relaytree status`."
        )
    for name, path in new_directories.items():
        print(f"Copy {path} to the machine of {name}, and start it.")
