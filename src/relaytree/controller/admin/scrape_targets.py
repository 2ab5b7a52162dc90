"""Prometheus's HTTP service discovery. Every replica answers from its saved plan, so it works without a leader."""

from aiohttp import web

from relaytree.controller.planner.replica import PlannerReplica
from relaytree.model.topology import Node, Topology
from relaytree.runtime.config import ClusterConfig, ProcessOptions, load_config
from relaytree.runtime.http import HttpError, create_json_response
from relaytree.runtime.identity import FIRST_NODE_HTTP_PORT


async def handle_targets_request(options: ProcessOptions, replica: PlannerReplica, _: web.Request) -> web.Response:
    if replica.saved.plan is None:  # After an error, Prometheus keeps its previous list.
        raise HttpError(503, "no_epoch", "no epoch is saved yet")
    return create_json_response(list_targets(load_config(options.config_directory), replica.saved.plan.topology))


def list_targets(config: ClusterConfig, topology: Topology) -> list[dict[str, object]]:
    scheme = "https" if config.http_tls else "http"
    return [
        *(
            _create_target(config.get_http_url(endpoint), endpoint.name, role, endpoint.site)
            for role, endpoints in (("planner", config.planners), ("frontend", config.frontends))
            for endpoint in endpoints
        ),
        *(
            _create_target(_get_node_url(node, scheme), node.name, node.role, topology.sites[node.site].name)
            for node in topology.nodes
            if not node.is_removed
        ),
    ]


def _get_node_url(node: Node, scheme: str) -> str:
    assert node.address is not None
    return node.http_url or f"{scheme}://{node.address.rpartition(':')[0]}:{FIRST_NODE_HTTP_PORT}"


def _create_target(url: str, name: str, role: str, site: str) -> dict[str, object]:
    # `urlsplit` rejects a mistyped IPv6 address, which a topology of 9b0c0df9 may have.
    scheme, _, authority, path = f"{url.rstrip('/')}/metrics".split("/", 3)
    location = {"__scheme__": scheme.removesuffix(":"), "__metrics_path__": f"/{path}"}
    return {"targets": [authority], "labels": {"instance": name, "role": role, "site": site, **location}}
