"""The frontend process: listeners, status and metrics around `Frontend`."""

from contextlib import AsyncExitStack
from functools import partial
from typing import Any

from aiohttp import web

from relaytree import __version__
from relaytree.consensus.tunnel import TUNNEL_PROTOCOL, serve_tunnel
from relaytree.controller.frontend.service import Frontend
from relaytree.controller.lifecycle import run_until_terminated
from relaytree.model.control_messages import PlannerMessage
from relaytree.model.refusal import Refusal
from relaytree.runtime import messages
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.config import Endpoint, ProcessOptions, load_config, load_planner_address
from relaytree.runtime.control_protocols import FRONTEND_PROTOCOL, NODE_PROTOCOL
from relaytree.runtime.credential_signatures import CredentialVerifier
from relaytree.runtime.http import HttpServer, create_json_response
from relaytree.runtime.logs import configure_logging
from relaytree.runtime.metrics import Metrics
from relaytree.runtime.tls import Identity, load_credentials


def run_frontend(options: ProcessOptions) -> None:
    """Run until SIGTERM."""
    configure_logging(options.name)
    run_until_terminated(serve_frontend(options))


async def serve_frontend(options: ProcessOptions) -> None:
    """Run until cancelled."""
    config = load_config(options.config_directory)
    credentials = load_credentials(options.config_directory, options.name)

    async def connect_planner(planner: Endpoint, retry_interval_s: float) -> messages.MessageConnection[PlannerMessage]:
        identity = Identity("planner", planner.name)
        get_address = partial(load_planner_address, options.config_directory, planner)
        return await messages.connect_with_retries(
            get_address, credentials, FRONTEND_PROTOCOL, identity, options.source_host, retry_interval_s
        )

    def get_unready_reason() -> Refusal | None:
        if frontend.distributor.builder is None:
            return Refusal("no_epoch", "the frontend has received no saved epoch")
        return None if frontend.has_leader else Refusal("no_leader", "the frontend is in contact with no leader")

    async def get_status(_request: web.Request) -> web.Response:
        builder = frontend.distributor.builder
        return create_json_response(
            {
                "role": "frontend",
                "epoch": builder and builder.plan.epoch,
                "epoch_hash": builder and builder.epoch_hash,
                "has_leader": frontend.has_leader,
                "node_count": len(frontend.distributor.sessions),
                "version": __version__,
                "planners": [link.name for link in frontend.links if link.connection is not None],
            }
        )

    frontend = Frontend(config.planners, connect_planner)
    frontend.is_signed_by_planner = CredentialVerifier(options.config_directory).is_signed_by_planner
    authorizer = Authorizer(config.token_roles, lambda: frontend.credentials)
    http_server = HttpServer(authorizer, get_unready_reason)
    http_server.confirm_error = partial(frontend.confirmations.confirm_token_error, options.name)
    http_server.add_status_route(get_status, {"role": "frontend", "epoch": None, "epoch_hash": None})
    _add_metrics(http_server.metrics, frontend)
    async with AsyncExitStack() as stack:
        stack.push_async_callback(http_server.close)
        await http_server.start_for_process(config, options)
        handlers: dict[messages.MessageProtocol[Any, Any], messages.Handler] = {
            NODE_PROTOCOL: frontend.handle_node_connection,
            TUNNEL_PROTOCOL: partial(serve_tunnel, config, options),
        }
        stack.callback((await messages.serve(options.listen_address, credentials, handlers)).close)
        await frontend.run()


def _add_metrics(metrics: Metrics, frontend: Frontend) -> None:
    distributor = frontend.distributor
    metrics.add_gauge("frontend_epoch", "The latest saved epoch that the frontend holds.", lambda: distributor.epoch)
    metrics.add_gauge("frontend_has_leader", "1 if a leader is in contact.", lambda: frontend.has_leader)
    metrics.add_gauge("frontend_nodes", "Connected nodes.", lambda: len(distributor.sessions))
    metrics.add_counter("frontend_reports", "Reports from nodes.", lambda: frontend.received_report_count)
    metrics.add_counter("frontend_updates", "Updates sent to nodes.", lambda: distributor.sent_update_count)
    metrics.add_counter("frontend_snapshots", "Updates that were snapshots.", lambda: distributor.sent_snapshot_count)
