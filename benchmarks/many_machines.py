"""A cluster on many machines, built from the product's own commands.

`prepare` writes a scenario and a cluster identity for a list of machines. After that directory is copied to every
machine, `start` runs one machine's processes and `load` plays the publishers and viewers of its nodes. Delays between
locations and faults come from the network and the machines; docs/histories.md explains how to verify the run.
"""

import csv
import dataclasses
import itertools
import subprocess
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from relaytree.model.addresses import split_address
from relaytree.model.scenario_files import read_topology, write_scenario
from relaytree.runtime.config import load_config
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, generate_scenario

RELAYTREE = [sys.executable, "-m", "relaytree"]
FIRST_NODE_PORT = 9000
HTTP_PORT_OFFSET = 1000
PLANNER_PORT = 7000
# Twice the edges and viewers of curlew-300, in 8 metros.
PARAMETERS = dataclasses.replace(
    SCENARIO_PARAMETERS["curlew-300"],
    metro_count=8,
    edge_count=600,
    viewer_count=12_000,
    flash_initial_viewers=80,
    flash_peak_viewers=12_000,
    flash_edge_count=300,
    trunk_capacities_mbps=(2000, 4000, 8000),
    faults=(),
)

application = typer.Typer(help=__doc__)


@application.command("prepare")
def prepare_cluster(
    machines_file: Annotated[Path, typer.Argument(help="CSV: host, site, role (node or planner).")],
    directory: Path,
    seed: int = 1,
    local_delay_ms: Annotated[float, typer.Option(help="The one-way delay between machines of a location.")] = 0.5,
) -> None:
    """Spread each site's nodes over its machines, and print the round trips that the network should have."""
    with machines_file.open() as input_file:
        machines = list(csv.DictReader(input_file))
    scenario = generate_scenario(PARAMETERS, seed)
    sites, trunks = scenario.topology.sites, scenario.topology.trunks
    # An origin site shares the location of its nearest metro, and so has that metro's delays.
    locations = list(range(len(sites)))
    for trunk in sorted(trunks, key=lambda trunk: -trunk.delay_ms):
        if trunk.source_site >= PARAMETERS.metro_count:
            locations[trunk.source_site] = trunk.target_site
    delays_ms = {(trunk.source_site, trunk.target_site): trunk.delay_ms for trunk in trunks}
    hosts = [
        itertools.cycle([row["host"] for row in machines if (row["site"], row["role"]) == (site.name, "node")])
        for site in sites
    ]
    ports = {row["host"]: itertools.count(FIRST_NODE_PORT) for row in machines}
    nodes = []
    for node in scenario.topology.nodes:
        host = next(hosts[locations[node.site]])
        nodes.append(msgspec.structs.replace(node, address=f"{host}:{next(ports[host])}"))
    topology = msgspec.structs.replace(
        scenario.topology,
        sites=tuple(msgspec.structs.replace(site, local_delay_ms=local_delay_ms) for site in sites),
        nodes=tuple(nodes),
        trunks=tuple(
            msgspec.structs.replace(
                trunk, delay_ms=delays_ms.get((locations[trunk.source_site], trunk.target_site), local_delay_ms)
            )
            for trunk in trunks
        ),
    )
    write_scenario(dataclasses.replace(scenario, topology=topology), directory / "scenario")
    initialize_cluster(directory, machines)
    for first, second in itertools.combinations(range(PARAMETERS.metro_count), 2):
        print(f"{sites[first].name} {sites[second].name} {2 * delays_ms[first, second]:.1f} ms")


def initialize_cluster(directory: Path, machines: list[dict[str, str]]) -> None:
    planners = [f"--planner={row['site']}={row['host']}:{PLANNER_PORT}" for row in machines if row["role"] == "planner"]
    arguments = ["init", directory / "scenario", "--config-directory", directory / "config", *planners]
    arguments += ["--no-data-tls", "--no-http-tls"]
    subprocess.run([*RELAYTREE, *arguments], check=True)


def find_http_addresses(directory: Path, host: str) -> dict[str, str]:
    """Return the HTTP address of each node on `host`, by name."""
    addresses = {node.name: split_address(node.address) for node in read_topology(directory / "scenario").nodes}
    return {name: f"{host}:{port + HTTP_PORT_OFFSET}" for name, (other, port) in addresses.items() if other == host}


@application.command("start")
def start_processes(
    directory: Path, host: str, output_directory: Path, data_directory: Path, first_start: bool = False
) -> list[subprocess.Popen]:
    """Start the nodes, planners and frontends of `host` in the background."""
    config = load_config(directory / "config")
    commands = [
        ["node", name, "--http-address", address] for name, address in find_http_addresses(directory, host).items()
    ]
    for role, endpoints in (("planner", config.planners), ("frontend", config.frontends)):
        options = ["--data-directory", data_directory, *["--first-start"] * first_start] if role == "planner" else []
        commands += [[role, each.name, *options] for each in endpoints if split_address(each.address)[0] == host]
    for name in ("events", "logs"):
        (output_directory / name).mkdir(parents=True, exist_ok=True)
    processes = []
    for command in commands:
        event_log_path = output_directory / "events" / f"{command[1]}.jsonl"
        with (output_directory / "logs" / f"{command[1]}.log").open("a") as log_file:
            arguments = [*command, "--config-directory", directory / "config", "--event-log", event_log_path]
            processes.append(subprocess.Popen([*RELAYTREE, *arguments], stdout=log_file, stderr=log_file))
    return processes


@application.command("load", context_settings={"allow_extra_args": True, "ignore_unknown_options": True})
def play_load(context: typer.Context, directory: Path, host: str) -> None:
    """Run `relaytree load` for the nodes of `host`. Further options are passed to it."""
    nodes = [f"--node={name}=http://{address}" for name, address in find_http_addresses(directory, host).items()]
    arguments = ["load", directory / "scenario", "--config-directory", directory / "config", *nodes, *context.args]
    raise typer.Exit(subprocess.run([*RELAYTREE, *arguments]).returncode)


if __name__ == "__main__":
    application()
