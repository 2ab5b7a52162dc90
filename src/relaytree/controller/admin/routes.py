"""The operator's HTTP calls. Only the leader answers them; docs/operations.md is the reference."""

import asyncio
import dataclasses
import time
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
import numpy as np
from aiohttp import web

from relaytree.consensus.backup import encode_backup
from relaytree.consensus.service import ReplicaService
from relaytree.controller.admin import credentials, drains, events, names, topology_changes
from relaytree.controller.admin.bill_report import create_bill_report, encode_bill_report, parse_bill_query
from relaytree.controller.admin.billed_log import BilledLog
from relaytree.controller.admin.change_log import log_change, log_failed_change
from relaytree.controller.admin.cluster_status import create_cluster_status
from relaytree.controller.admin.estimates import (
    Change,
    Preview,
    create_first_viewers,
    estimate_change,
    estimate_event_refusals,
    estimate_plan,
)
from relaytree.controller.admin.event_confirmations import estimate_confirmations, estimate_displacements
from relaytree.controller.admin.explanation import explain_pair
from relaytree.controller.admin.export import create_scenario_archive, parse_day_count
from relaytree.controller.admin.health import HealthMonitor
from relaytree.controller.admin.input_table import list_inputs
from relaytree.controller.admin.live_demand import (
    assume_publisher,
    count_unreported_edges,
    get_live_demand,
    list_publishers,
    remove_refused_requests,
    remove_unplanned_requests,
)
from relaytree.controller.admin.timeline.query import read_timeline
from relaytree.controller.planner.credential_file import CredentialFile
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.planner.worker import WorkerState
from relaytree.controller.report_table import DemandRows
from relaytree.model.credentials import Credential, CredentialKind
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.errors import InputError, OperationError
from relaytree.model.plan import Plan
from relaytree.model.refusal import Refusal, describe_refusal
from relaytree.model.topology import Topology
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.topology_transition import compute_target_topology, list_exceeded_resources, list_retiring_nodes
from relaytree.runtime.authorization import list_initial_credentials
from relaytree.runtime.config import ClusterConfig
from relaytree.runtime.http import HttpError, HttpServer, create_json_response, read_json_body

MAX_TOPOLOGY_BODY_BYTES = 64 << 20
# `apply` waits this long for the nodes to release the capacity that it takes away.
RELEASE_TIMEOUT_S, RELEASE_POLL_INTERVAL_S = 15.0, 0.05


class AdminApi:
    def __init__(
        self,
        config: ClusterConfig,
        settings: PlannerSettings,
        replica: PlannerReplica,
        billed_log: BilledLog,
        service: ReplicaService,
        health_monitor: HealthMonitor,
    ) -> None:
        self.credential_file: CredentialFile | None = None
        self._health_monitor = health_monitor
        self._config, self._settings = config, settings
        self._replica, self._billed_log, self._service = replica, billed_log, service
        self._successor_confirmations = drains.SuccessorConfirmations()
        self._change_lock, self._estimate_lock = asyncio.Lock(), asyncio.Lock()
        self._event_lock = asyncio.Lock()  # An estimate of events includes every earlier event and `apply`.

    def add_routes(self, server: HttpServer) -> None:
        for method, path, handler in (
            ("GET", "/v1/cluster", self._get_cluster_status),
            ("GET", "/v1/timeline", self._get_timeline),
            ("GET", "/v1/inputs", self._list_inputs),
            ("GET", "/v1/explanation", self._get_explanation),
            ("GET", "/v1/drains/{target:.+}", self._handle_drain),
            ("PUT", "/v1/drains/{target:.+}", self._handle_drain),
            ("DELETE", "/v1/drains/{target:.+}", self._handle_drain),
            ("PUT", "/v1/topology", self._put_topology),
            ("GET", "/v1/events", self._list_events),
            ("PUT", "/v1/events/{name:.+}", self._put_event),
            ("DELETE", "/v1/events/{name:.+}", self._delete_event),
            ("GET", "/v1/credentials", self._list_credentials),
            ("PUT", "/v1/credentials/{kind:admin|publish|view|key}", self._put_credential),
            ("GET", "/v1/bill", self._get_bill),
            ("GET", "/v1/export", self._get_export),
            ("GET", "/v1/backup", self._get_backup),
        ):
            server.add_route(method, path, "admin", handler if method == "GET" else partial(_handle_change, handler))

    async def _get_confirmed_plan(self) -> Plan:
        """Return the saved plan, once a majority has confirmed that this replica still leads."""
        if await self._service.confirm_epoch() is None:
            leader_name = self._service.get_status().leader_name
            location = f"the leader is {leader_name}" if leader_name else "it knows of no leader"
            raise HttpError(503, "not_leader", f"this planner does not lead; {location}")
        if self._replica.saved.plan is None:
            raise HttpError(503, "no_epoch", "no epoch is saved yet")
        return self._replica.saved.plan

    async def _get_plan_and_demand(self) -> tuple[Plan, DemandRows]:
        """A cluster that has run has an unknown demand, not an empty one, until its nodes have had time to report."""
        plan, replica = await self._get_confirmed_plan(), self._replica
        is_known = replica.get_reports() or any(each.has_awaited_nodes() for each in replica.frontends.values())
        if plan.origin_starts and not is_known and (count := count_unreported_edges(plan, {})):
            message = f"the viewers of {count} edges are unknown, because no node has reported to the leader yet"
            raise HttpError(503, "unavailable", f"{message}; check the frontends, and try again")
        return plan, await get_live_demand(self._replica, plan.topology)

    async def _save_change(
        self, request: web.Request, create_change: Callable[[Plan], tuple[Topology, Directives]], **log_fields: object
    ) -> int:
        """Save what `create_change` derives from the latest plan as one epoch, and return its number."""

        async def save_exclusively() -> int:
            async with self._change_lock:
                plan = await self._get_confirmed_plan()
                topology, directives = create_change(plan)
                new_topology = None if topology is plan.topology else topology
                epoch = await self._replica.planning.submit_change(WorkerState.apply_change, new_topology, directives)
            log_change(request, "saved", epoch=epoch, **msgspec.to_builtins(log_fields))
            return epoch

        def log_failure(task: asyncio.Task[int]) -> None:
            if not task.cancelled() and (error := task.exception()):
                log_change(request, "unconfirmed", error=str(error))

        # If the client disconnects, the next change must still wait until this one is in the saved plan.
        task = asyncio.create_task(save_exclusively())
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            task.add_done_callback(log_failure)
            raise

    async def _estimate_change(self, plan: Plan, demand: DemandRows, change: Change) -> tuple[Preview, Plan]:
        reports = self._replica.get_reports()
        demand, publishers = remove_unplanned_requests(demand, plan, reports), list_publishers(plan, reports)
        async with self._estimate_lock:
            preview, estimated_plan = await estimate_change(plan, demand, change, self._settings, publishers)
        unreported_count = count_unreported_edges(self._replica.saved.plan or plan, reports)
        return msgspec.structs.replace(preview, unreported_edge_count=unreported_count), estimated_plan

    async def _get_cluster_status(self, _request: web.Request) -> web.Response:
        plan = await self._get_confirmed_plan()
        demand = await get_live_demand(self._replica, plan.topology)
        log_status, health = self._service.get_status(), self._health_monitor.evaluate_health()
        return create_json_response(
            create_cluster_status(plan, self._replica, log_status, len(demand.channels), health)
        )

    async def _get_timeline(self, request: web.Request) -> web.Response:
        plan = await self._get_confirmed_plan()
        self._health_monitor.evaluate_health()
        return create_json_response(await read_timeline(self._billed_log.problems, plan.topology, request.query))

    async def _list_inputs(self, _request: web.Request) -> web.Response:
        plan = await self._get_confirmed_plan()
        return create_json_response({"inputs": await asyncio.to_thread(list_inputs, plan, self._replica.get_reports())})

    async def _get_explanation(self, request: web.Request) -> web.Response:
        plan, demand = await self._get_plan_and_demand()
        channel = names.find_channel(plan.topology, request.query.get("channel", ""))
        edge = names.find_edge(plan.topology, request.query.get("edge", ""))
        viewer_count = int(demand.viewer_counts[(demand.channels == channel) & (demand.edges == edge)].sum())
        reports = self._replica.get_reports()
        explanation = explain_pair(plan, channel, edge, viewer_count, plan.epoch, reports)
        # The route of a pair without viewers says nothing about the capacity that a viewer would find on it.
        if explanation.refusal is None and not (explanation.path and viewer_count):
            added_demand = create_first_viewers(demand, channel, [edge])
            publishers = assume_publisher(list_publishers(plan, reports), plan, channel)
            async with self._estimate_lock:
                estimated_plan = await estimate_plan(plan, demand, added_demand, self._settings, publishers)
            explanation = explain_pair(estimated_plan, channel, edge, viewer_count, plan.epoch, reports)
        return create_json_response(explanation)

    async def _handle_drain(self, request: web.Request) -> web.Response:
        text = request.match_info["target"]
        plan = await self._get_confirmed_plan()
        target = drains.parse_target(plan.topology, text)

        def create_change(latest_plan: Plan) -> tuple[Topology, Directives]:
            nonlocal target
            target = drains.parse_target(latest_plan.topology, text)  # An earlier `apply` may have been unsaved.
            if request.method == "DELETE":
                return latest_plan.topology, target.remove_from(latest_plan.directives)
            drains.check_backup_origins(latest_plan, target)
            return latest_plan.topology, target.add_to(latest_plan.directives)

        if request.method != "GET":
            await self._save_change(request, create_change)
            # The change is saved, so a loss of leadership must no longer fail the request.
            plan = self._replica.saved.plan or plan
        demand = await get_live_demand(self._replica, plan.topology)
        is_drained = target.is_drained(plan.directives)
        obstacle, has_no_alternative = (
            await self._find_obstacle(plan, target, demand) if is_drained else ("it is in service", False)
        )
        status = drains.DrainStatus(
            target=text,
            epoch=plan.epoch,
            is_drained=is_drained,
            is_safe_to_stop=obstacle is None,
            has_no_alternative=has_no_alternative,
            message=f"{text} is safe to stop" if obstacle is None else f"{text} is not safe to stop: {obstacle}",
            viewer_count=int(demand.viewer_counts[np.isin(demand.edges, list(target.nodes))].sum()),
        )
        return create_json_response(status)

    async def _find_obstacle(
        self, plan: Plan, target: drains.DrainTarget, demand: DemandRows
    ) -> tuple[str | None, bool]:
        """Return why the drained `target` is not safe to stop, and whether nothing can replace it."""
        try:
            progress = await self._replica.planning.call_worker(WorkerState.get_drain_progress)
        except OperationError:
            progress = None
        if progress is None:
            return "the leader or its planning worker is changing", False
        watched_channels = np.flatnonzero(np.bincount(demand.channels[~np.isin(demand.edges, list(target.nodes))]))
        arguments = self._replica.get_reports(), set(watched_channels.tolist()), progress
        obstacle = await asyncio.to_thread(drains.find_obstacle, plan, target, *arguments)
        if obstacle[0] is None:
            describe_edges = self._successor_confirmations.describe_unconfirmed_edges
            obstacle = await asyncio.to_thread(describe_edges, plan, target, arguments[0], demand), False
        if obstacle[0] is None and (origins := drains.find_open_origins(plan, target)):
            try:
                await self._replica.planning.submit_change(WorkerState.close_origins, origins)
            except OperationError as error:
                return str(error), False
            if drains.find_open_origins(self._replica.saved.plan or plan, target):
                return "a publisher of one of its channels is still connected", False
        return obstacle

    async def _put_topology(self, request: web.Request) -> web.Response:
        is_dry_run = _parse_dry_run(request)
        large_request = request.clone(client_max_size=MAX_TOPOLOGY_BODY_BYTES)
        files = await read_json_body(large_request, dict[topology_changes.FileName, str])
        async with self._change_lock:  # The files may equal the saved topology, and undo an unsaved `apply`.
            base = await self._get_confirmed_plan()
        current = compute_target_topology(base)
        requested = await asyncio.to_thread(topology_changes.parse_topology, files)
        merged = await asyncio.to_thread(topology_changes.merge_topology, current, requested)
        topology = await asyncio.to_thread(topology_changes.retain_bound_trunks, merged, base, time.time())
        reserved_names = {endpoint.name for endpoint in (*self._config.planners, *self._config.frontends)}
        if conflicts := reserved_names & {node.name for node in topology.nodes}:
            raise InputError(f"node name {min(conflicts)!r} belongs to a planner or frontend")
        differences = await asyncio.to_thread(topology_changes.list_differences, current, topology)
        preview = epoch = None
        estimated_events: dict[AudienceEvent, AudienceEvent] = {}

        def create_change(plan: Plan) -> tuple[Topology, Directives]:
            if compute_target_topology(plan) != current:
                message = f"another change of the topology was saved after epoch {base.epoch}; try again"
                raise HttpError(503, "unavailable", message)
            directives = topology_changes.prune_directives(drains.extend_drains(plan.directives, merged), merged)
            directives = events.add_new_edges(directives, current, topology)
            return topology, events.replace_events(directives, estimated_events)

        if differences:
            async with self._event_lock:
                plan, demand = await self._get_plan_and_demand()
                _, directives = create_change(plan)
                differences += topology_changes.list_removed_events(plan.directives, directives, time.time())
                (preview, _), (estimated_events, refused_edges) = await asyncio.gather(
                    self._estimate_change(plan, demand, Change(topology, directives)),
                    estimate_confirmations(plan, demand, topology, directives, self._settings),
                )
                preview = msgspec.structs.replace(preview, refused_event_edges=refused_edges)
                epoch = None if is_dry_run else await self._save_change(request, create_change, changes=differences)
        result = {"epoch": epoch, "changes": differences, "preview": preview, "topology": topology}
        return create_json_response(
            result | {"unreleased_resources": [] if is_dry_run else await self._wait_for_release()}
        )

    async def _wait_for_release(self) -> list[str]:
        """Wait until an epoch has the applied topology. After `RELEASE_TIMEOUT_S`, return what prevents that."""
        deadline_s = time.monotonic() + RELEASE_TIMEOUT_S
        while (plan := self._replica.saved.plan) is not None:
            relays = [plan.topology.nodes[node].name for node in list_retiring_nodes(plan.topology, "edge")]
            if plan.directives.capacity_change is None and not relays:
                break
            if time.monotonic() > deadline_s:
                resources = list_exceeded_resources(compute_target_topology(plan), plan.links)
                return resources + [f"relay {name}" for name in sorted(relays)]
            await asyncio.sleep(RELEASE_POLL_INTERVAL_S)
        return []

    async def _list_events(self, _request: web.Request) -> web.Response:
        plan = await self._get_confirmed_plan()
        pending_events = [event for event in plan.directives.events if event.end_time_s > time.time()]
        preempted_pairs = plan.directives.preempted_event_pairs
        return create_json_response(
            {"events": [events.summarize_event(plan.topology, item, preempted_pairs) for item in pending_events]}
        )

    async def _put_event(self, request: web.Request) -> web.Response:
        is_dry_run, body = _parse_dry_run(request), await read_json_body(request, events.EventRequest)
        async with self._event_lock:
            base, demand = await self._get_plan_and_demand()
            topology, epoch = base.topology, None
            event = await asyncio.to_thread(
                events.create_event, topology, request.match_info["name"], body, time.time()
            )
            # Lost nodes and trunks will have returned.
            healed_plan = dataclasses.replace(base, lost_nodes=frozenset(), lost_trunks=frozenset())
            replacements, refused_edges = await estimate_displacements(healed_plan, demand, event, self._settings)
            if refused_edges:  # In the estimate, refused requests would take their capacity before `event` starts.
                demand = remove_refused_requests(demand, base)
            directives = events.replace_events(base.directives, replacements)
            preview, refusals, estimated_event = await self._estimate_event(healed_plan, directives, demand, event)
            preview = msgspec.structs.replace(preview, refused_event_edges=refused_edges)

            def create_change(plan: Plan) -> tuple[Topology, Directives]:
                if not set(plan.directives.events) <= set(base.directives.events):
                    raise HttpError(503, "unavailable", f"the events changed after epoch {base.epoch}; try again")
                # An `apply` during the estimate has the same effect on the event as one after it.
                latest_topology = compute_target_topology(plan)
                names.find_channel(latest_topology, body.channel)
                estimated = Directives(events=(estimated_event,))
                (served_event,) = events.add_new_edges(estimated, topology, latest_topology).events
                directives = events.replace_events(plan.directives, replacements)
                return plan.topology, events.add_event(directives, served_event, time.time())

            if not is_dry_run:
                epoch = await self._save_change(request, create_change, audience=body)
        unconfirmed_edges = tuple(set(event.edges).difference(estimated_event.list_confirmed_edges()))
        requested_event = msgspec.structs.replace(event, unconfirmed_edges=unconfirmed_edges)
        result = {
            "epoch": epoch,
            "event": events.summarize_event(topology, requested_event),
            "preview": preview,
            "is_feasible": len(refusals) == 0,
            "refusals": {topology.nodes[edge].name: refusal for edge, refusal in refusals.items()},
        }
        return create_json_response(result)

    async def _estimate_event(
        self, plan: Plan, directives: Directives, demand: DemandRows, event: AudienceEvent
    ) -> tuple[Preview, dict[int, Refusal], AudienceEvent]:
        """Return the preview of `event`, its refusals by edge beside every other event, and the event to save."""
        running_event, now_s = events.create_running_event(event), time.time()
        all_events = [*events.list_other_events(directives, event, now_s), running_event]
        (preview, _), rows = await asyncio.gather(
            self._estimate_change(plan, demand, Change(None, events.add_event(directives, running_event, now_s))),
            estimate_event_refusals(plan, demand, [all_events], self._settings),
        )
        refusals = {row[0]: describe_refusal(plan.topology, *row) for row in rows.tolist()}
        saved_event = events.find_covering_event(directives, event)
        omitted_edges = refusals.keys() - saved_event.edges
        event_sets = [[*each, running_event] for each in events.list_simultaneous_events(directives, event, now_s)]
        if refusals and (directives.drained_nodes or directives.drained_trunks or event_sets != [all_events]):
            # The edges that only a drain or an event of another period refuses stay, and get capacity once it is free.
            undrained = Directives(events=directives.events, capacity_change=directives.capacity_change)
            undrained_plan = dataclasses.replace(plan, directives=undrained)
            rows = await estimate_event_refusals(undrained_plan, demand, event_sets, self._settings)
            omitted_edges &= set(rows["edge"].tolist())
            for edge in refusals.keys() - rows["edge"].tolist():
                message = f"{refusals[edge].message}; only a drain or an event of another period causes this"
                refusals[edge] = Refusal(refusals[edge].reason, message)
        edges = tuple(edge for edge in event.edges if edge not in omitted_edges)
        unconfirmed_edges = tuple(sorted(refusals.keys() - omitted_edges - set(saved_event.list_confirmed_edges())))
        return preview, refusals, msgspec.structs.replace(event, edges=edges, unconfirmed_edges=unconfirmed_edges)

    async def _delete_event(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        epoch = await self._save_change(
            request, lambda plan: (plan.topology, events.remove_event(plan.directives, name))
        )
        return create_json_response({"epoch": epoch})

    def _get_credentials(self) -> tuple[Credential, ...]:
        return self._replica.planning.credentials or list_initial_credentials(self._config.token_roles)

    async def _list_credentials(self, _request: web.Request) -> web.Response:
        await self._get_confirmed_plan()
        saved_credentials = self._get_credentials()
        return create_json_response({"credentials": [each for each in saved_credentials if each.is_valid(time.time())]})

    async def _put_credential(self, request: web.Request) -> web.Response:
        kind = msgspec.convert(request.match_info["kind"], CredentialKind)
        rotation = await read_json_body(request, credentials.Rotation)

        def create_change(plan: Plan) -> tuple[Topology, Directives]:
            rotated = credentials.rotate_credential(self._get_credentials(), kind, rotation, time.time(), plan.epoch)
            return plan.topology, msgspec.structs.replace(plan.directives, credentials=rotated)

        epoch = await self._save_change(request, create_change)
        if self.credential_file is not None:
            await self.credential_file.wait_for_writes()
        saved_credentials = [credential for credential in self._get_credentials() if not credential.has_ended]
        return create_json_response({"epoch": epoch, "credentials": saved_credentials})

    async def _get_bill(self, request: web.Request) -> web.Response:
        query = parse_bill_query(dict(request.query))
        await self._get_confirmed_plan()
        body = await self._billed_log.read_ledger(
            lambda ledger, plan: encode_bill_report(create_bill_report(ledger, plan, query), query)
        )
        return web.Response(body=body, content_type="text/csv" if query.format == "csv" else "application/json")

    async def _get_export(self, request: web.Request) -> web.Response:
        day_count = parse_day_count(request.query.get("days", "0"))
        plan, demand = await self._get_plan_and_demand()
        archive = await self._billed_log.read_ledger(
            lambda ledger, _: create_scenario_archive(compute_target_topology(plan), demand, ledger.usage, day_count)
        )
        return web.Response(body=archive, content_type="application/zip")

    async def _get_backup(self, _request: web.Request) -> web.Response:
        await self._get_confirmed_plan()
        backup = await asyncio.to_thread(encode_backup, self._config.cluster_id, self._service.get_saved_log())
        return web.Response(body=backup, content_type="application/octet-stream")


async def _handle_change(
    handler: Callable[[web.Request], Awaitable[web.Response]], request: web.Request
) -> web.Response:
    with log_failed_change(request):
        return await handler(request)


def _parse_dry_run(request: web.Request) -> bool:
    try:
        return msgspec.convert(request.query.get("dry_run", "false"), bool, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"dry_run={request.query['dry_run'][:40]!r}; expected true or false") from error
