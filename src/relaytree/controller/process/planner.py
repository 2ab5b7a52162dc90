"""The planner process: the epoch log, listeners, status and metrics around `PlannerReplica`."""

import asyncio
import dataclasses
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web

from relaytree import __version__
from relaytree.consensus.service import ReplicaService
from relaytree.consensus.timing import DISK_STALL_TIMEOUT_S
from relaytree.controller.admin.billed_log import BilledLog
from relaytree.controller.admin.health import HealthMonitor
from relaytree.controller.admin.problems import ProblemKind
from relaytree.controller.admin.routes import AdminApi
from relaytree.controller.admin.scrape_targets import handle_targets_request
from relaytree.controller.dashboard.routes import Dashboard
from relaytree.controller.planner.credential_file import CredentialFile
from relaytree.controller.planner.planning_loop import PlanningLoop
from relaytree.controller.planner.replica import RECOVERING_MESSAGE, PlannerReplica
from relaytree.controller.planner.worker_process import WorkerProcess
from relaytree.model.refusal import Refusal
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime import messages
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.config import (
    ProcessOptions,
    get_process_directory,
    load_config,
    load_initial_topology,
    load_restored_credentials,
)
from relaytree.runtime.control_protocols import FRONTEND_PROTOCOL
from relaytree.runtime.credential_signatures import CredentialSigner
from relaytree.runtime.http import HttpError, HttpServer, create_json_response, parse_integer
from relaytree.runtime.logs import EventLog
from relaytree.runtime.metrics import Metrics
from relaytree.runtime.tls import load_credentials


async def serve_planner(
    options: ProcessOptions,
    data_directory: Path,
    is_first_start: bool,
    settings: PlannerSettings,
    first_worker: WorkerProcess | None = None,
) -> None:
    """Run until cancelled."""
    config = load_config(options.config_directory)
    settings = dataclasses.replace(settings, has_data_tls=config.data_tls)
    credentials = load_credentials(options.config_directory, options.name)
    async with AsyncExitStack() as stack:
        event_log = EventLog(options.event_log_path, options.name)
        stack.callback(event_log.close)
        event_log.record_event("process_started")
        topology = load_initial_topology(options.config_directory)
        replica = PlannerReplica(topology, settings, event_log, {frontend.site for frontend in config.frontends})
        replica.planning.first_worker = first_worker
        billed_log = BilledLog(replica, len(config.frontends))
        service = ReplicaService(options, data_directory, is_first_start, billed_log, event_log)
        replica.handle_frontend_epoch = service.handle_witnessed_epoch
        service.handle_epoch_loss = replica.record_epoch_loss
        replica.planning.confirm_epoch = service.confirm_epoch
        replica.get_leader_silence_s = service.get_leader_silence_s
        replica.get_leader_name = lambda: service.get_status().leader_name

        credential_file = _connect_credential_file(options, config.cluster_id, replica.planning, service)
        replica.planning.add_credentials(config.credentials)
        replica.planning.add_credentials(load_restored_credentials(data_directory))
        authorizer = Authorizer(
            config.token_roles, lambda: replica.planning.credentials if service.has_recovered() else None
        )
        http_server = HttpServer(authorizer, lambda: _get_unready_reason(replica, service))
        http_server.confirm_error = partial(service.confirmations.confirm_token_error, options.name)
        _add_routes(http_server, replica, service)
        http_server.add_route("GET", "/v1/targets", "admin", partial(handle_targets_request, options, replica))
        health_monitor = HealthMonitor(options.name, config, replica, service, billed_log.problems)
        admin_api = AdminApi(config, settings, replica, billed_log, service, health_monitor)
        admin_api.credential_file = credential_file
        admin_api.add_routes(http_server)
        dashboard = Dashboard(
            options.name, config, options.config_directory, replica, service, health_monitor, billed_log.problems
        )
        dashboard.add_routes(http_server)
        _add_metrics(http_server.metrics, replica, service, health_monitor)
        stack.push_async_callback(http_server.close)
        await http_server.start_for_process(config, options)

        handlers = {**service.handlers, FRONTEND_PROTOCOL: replica.handle_frontend_connection}
        message_server = await messages.serve(options.listen_address, credentials, handlers)
        stack.callback(message_server.close)
        health_monitor.list_expired_controllers = lambda: (
            message_server.list_expired_peers() | ({options.name} if http_server.has_expired_certificate() else set())
        )
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(service.run())
            tasks.create_task(health_monitor.run())
            tasks.create_task(dashboard.run())
            tasks.create_task(billed_log.run(service))
            tasks.create_task(credential_file.run())


def _connect_credential_file(
    options: ProcessOptions, cluster_id: str, planning: PlanningLoop, service: ReplicaService
) -> CredentialFile:
    """Load the stored credentials, store and sign each later version, and exchange them in elections."""
    credential_file = CredentialFile(get_process_directory(options.config_directory, options.name), cluster_id)
    signer = CredentialSigner(options.config_directory, options.name)

    def handle_new_credentials() -> None:
        credential_file.set_credentials(planning.credentials)
        planning.signed_credentials = signer.sign_credentials(planning.credentials)

    planning.handle_new_credentials = handle_new_credentials
    planning.add_credentials(credential_file.credentials)
    service.get_credentials, service.add_credentials = lambda: planning.credentials, planning.add_credentials
    return credential_file


def _get_unready_reason(replica: PlannerReplica, service: ReplicaService) -> Refusal | None:
    status = service.get_status()
    if status.role == "recovering":
        return Refusal("recovering", RECOVERING_MESSAGE)
    if service.is_disk_stalled:
        return Refusal("disk_stalled", f"a write to the epoch log has taken over {DISK_STALL_TIMEOUT_S:g} s")
    if status.leader_name is None:
        return Refusal("no_leader", "the replica is in contact with no leader")
    if not replica.planning.is_worker_ready:
        return Refusal("worker_starting", "the planning worker is starting")
    return Refusal("no_epoch", "no epoch is saved") if replica.saved.plan is None else None


def _add_routes(http_server: HttpServer, replica: PlannerReplica, service: ReplicaService) -> None:
    async def get_status(_request: web.Request) -> web.Response:
        status = service.get_status()
        body = msgspec.structs.asdict(status) | {
            "version": __version__,
            "frontends": sorted(replica.frontends),
            "connected_node_count": replica.router.connected_node_count,
            "is_worker_ready": replica.planning.is_worker_ready,
        }
        if (plan := replica.saved.plan) is not None and status.role != "recovering":
            body["lost_nodes"] = sorted(plan.topology.nodes[node].name for node in plan.lost_nodes)
            body["lost_trunks"] = sorted(map(plan.topology.format_trunk, plan.lost_trunks))
            body["statistics"] = replica.saved.statistics
        return create_json_response(body)

    async def get_epoch(request: web.Request) -> web.Response:
        epoch = parse_integer("number", request.match_info["number"])
        status = service.get_status()
        if status.role == "recovering":
            raise HttpError(503, "recovering", RECOVERING_MESSAGE)
        record = service.get_epoch(epoch) if epoch > 0 else None
        if record is None:
            message = f"epoch {epoch} is not in this replica's history; saved_epoch is {status.saved_epoch}"
            raise HttpError(404, "unknown_epoch", message)
        return create_json_response({"epoch": record.epoch, "epoch_hash": record.epoch_hash, "time_s": record.time_s})

    http_server.add_status_route(get_status, msgspec.structs.asdict(service.get_status()))
    http_server.add_route("GET", "/v1/epochs/{number}", "admin", get_epoch)


def _add_metrics(
    metrics: Metrics, replica: PlannerReplica, service: ReplicaService, health_monitor: HealthMonitor
) -> None:
    saved, planning = replica.saved, replica.planning

    def count_lost(field_name: str) -> int:
        return len(getattr(saved.plan, field_name, ()))

    def count_problems() -> dict[str, int]:
        counts = {problem.kind: len(problem.names) for problem in health_monitor.evaluate_health().problems}
        return {kind.value: counts.get(kind, 0) for kind in ProblemKind}

    metrics.add_labeled_gauge("planner_problems", "Processes, trunks or channels affected.", "kind", count_problems)
    metrics.add_gauge("planner_is_leader", "1 on the leader.", lambda: service.is_leader)
    metrics.add_gauge("planner_saved_epoch", "The latest saved epoch.", lambda: saved.epoch)
    metrics.add_gauge("planner_frontends", "Connected frontends.", lambda: len(replica.frontends))
    metrics.add_gauge("planner_nodes", "Nodes with a control connection.", lambda: replica.router.connected_node_count)
    metrics.add_gauge("planner_lost_nodes", "Lost nodes in the saved epoch.", lambda: count_lost("lost_nodes"))
    metrics.add_gauge("planner_lost_trunks", "Lost trunks in the saved epoch.", lambda: count_lost("lost_trunks"))
    metrics.add_labeled_gauge(
        "planner_pairs",
        "(channel, edge) pairs in the saved epoch.",
        "state",
        lambda: (
            {
                "watched": saved.statistics.pair_count,
                "refused": saved.statistics.refused_pair_count,
                "unprotected": saved.statistics.unprotected_pair_count,
            }
            if saved.statistics
            else {}
        ),
    )
    metrics.add_counter("planner_saved_bytes", "The size of the applied entries.", lambda: saved.saved_size_bytes)
    metrics.add_counter("planner_reports", "Node reports, without duplicates.", lambda: replica.received_report_count)
    metrics.add_counter("planner_planning_seconds", "Time in planning steps.", lambda: planning.planning_time_s)
    metrics.add_counter("planner_worker_starts", "Starts of the planning worker.", lambda: planning.worker_start_count)
