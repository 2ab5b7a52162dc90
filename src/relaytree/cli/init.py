"""`relaytree init`: create a cluster's identity and secrets."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from relaytree.model.addresses import add_port_offset
from relaytree.model.errors import InputError
from relaytree.model.topology import Topology
from relaytree.runtime.config import CA_CERTIFICATE_FILE, LOOPBACK_HOST, TOKENS_FILE, Endpoint, assign_node_addresses
from relaytree.runtime.identity import check_unique_addresses, create_cluster_directory, create_endpoint
from relaytree.testbed.builtin_scenarios import load_topology

FIRST_PLANNER_PORT = 7000
FRONTEND_PORT_OFFSET = 200
PLANNER_COUNTS = (3, 5)


def command(
    scenario: Annotated[str, typer.Argument(help="A scenario directory or a built-in name. Demand is not read.")],
    config_directory: Annotated[Path, typer.Option(help="The directory to create.")],
    planner: Annotated[
        list[str] | None,
        typer.Option(help="[SITE=]HOST:PORT of a replica; give 3 or 5. HTTP uses PORT+100. Default: 3 on loopback."),
    ] = None,
    frontend: Annotated[
        list[str] | None,
        typer.Option(help="[SITE=]HOST:PORT of a frontend. Default: one beside each replica, at its PORT+200."),
    ] = None,
    data_tls: Annotated[bool, typer.Option(help="Encrypt the links between nodes.")] = True,
    http_tls: Annotated[bool, typer.Option(help="Serve HTTPS instead of HTTP.")] = True,
) -> None:
    """Create a cluster's identity, tokens and certificates. Node addresses come from nodes.csv."""
    topology = load_topology(scenario)
    planner_values = planner or [f"{LOOPBACK_HOST}:{FIRST_PLANNER_PORT + index}" for index in range(3)]
    if len(planner_values) not in PLANNER_COUNTS:
        raise InputError(f"--planner was given {len(planner_values)} times; expected 3 or 5")
    planners = parse_endpoints("planner", planner_values, topology)
    frontend_values = frontend or [
        f"{replica.site}={add_port_offset(replica.address, FRONTEND_PORT_OFFSET)}" for replica in planners
    ]
    frontends = parse_endpoints("frontend", frontend_values, topology)
    check_unique_addresses([*planners, *frontends], assign_node_addresses(topology).nodes)
    cluster = create_cluster_directory(
        config_directory, topology, planners, frontends, data_tls=data_tls, http_tls=http_tls
    )
    print(f"Created cluster {cluster.cluster_id} with {len(topology.nodes)} nodes in {config_directory}")
    for endpoint in (*planners, *frontends):
        print(f"  {endpoint.name}: {endpoint.address}, {'HTTPS' if http_tls else 'HTTP'} {endpoint.http_address}")
    print(f"The tokens are in {config_directory / TOKENS_FILE}")
    if http_tls:
        print(f"HTTPS clients trust {config_directory / CA_CERTIFICATE_FILE}")
        if node := next((node for node in topology.nodes if (node.http_url or "").startswith("http:")), None):
            print(f"Warning: {node.name} serves HTTPS, but has http_url={node.http_url}", file=sys.stderr)


def parse_endpoints(role: str, values: list[str], topology: Topology) -> list[Endpoint]:
    site_names = {site.name for site in topology.sites}
    endpoints = []
    for number, value in enumerate(values, start=1):
        site, _, address = value.rpartition("=")
        if site and site not in site_names:
            raise InputError(f"--{role} {value!r} names site {site!r}, which is not in sites.csv")
        endpoints.append(create_endpoint(f"{role}-{number}", site, address))
    return endpoints
