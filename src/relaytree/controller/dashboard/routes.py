"""The dashboard's HTTP routes and its background work."""

import asyncio
import contextlib
import json
import math
import os
import secrets
import time
from collections.abc import Callable, Mapping
from pathlib import Path

import numpy as np
from aiohttp import web

from relaytree.consensus.service import ReplicaService
from relaytree.controller.admin.explanation import explain_pair
from relaytree.controller.admin.health import SAMPLE_INTERVAL_S, HealthMonitor
from relaytree.controller.admin.live_demand import get_live_demand
from relaytree.controller.admin.names import find_channel, find_edge, find_site, list_edges
from relaytree.controller.admin.problem_checks import find_published_channels
from relaytree.controller.admin.problems import Health, ProblemKind, ProblemTable
from relaytree.controller.admin.timeline.query import parse_query, read_timeline
from relaytree.controller.dashboard import problem_view, view
from relaytree.controller.dashboard.history import History
from relaytree.controller.lifecycle import supervise_tasks
from relaytree.controller.planner.replica import RECOVERING_MESSAGE, PlannerReplica
from relaytree.controller.planner.worker import WorkerState
from relaytree.controller.planner.worker_process import WorkerError, start_worker
from relaytree.controller.report_table import DemandRows
from relaytree.model.errors import InputError
from relaytree.model.plan import Plan
from relaytree.model.topology import Topology
from relaytree.pages.panels import Panel, Table
from relaytree.pages.rendering import render_template
from relaytree.runtime.config import ClusterConfig, load_config
from relaytree.runtime.http import HttpError, HttpServer, create_json_response

_LOWER_BOUND_INTERVAL_S = 5.0
# The lower bound needs a process of its own, which ends this long after the last request.
_IDLE_TIMEOUT_S = 60.0
# Traffic is recomputed for at most this share of the time, however large the cluster and however many the browsers.
_MAX_BUSY_FRACTION = 0.05
# The player reads from any edge, and a header that listed them all could be too large.
_CONTENT_SECURITY_POLICY = "default-src 'none'; connect-src *; media-src *; img-src data:; style-src 'unsafe-inline'"


class _Filters:
    """An invalid filter is ignored. The timeline also takes a removed channel or edge."""

    def __init__(self, topology: Topology, query: Mapping[str, str]) -> None:
        self.timeline_query: dict[str, str] = {}
        self.errors: list[str] = []
        self._topology = topology
        values = {**query, "node": query.get("node") or query.get("edge", "")}
        for key in "channel", "site", "node", "since", "until", "limit":
            try:
                parse_query(topology, self.timeline_query | {key: values.get(key, "")}, time.time())
                self.timeline_query[key] = values.get(key, "")
            except InputError as error:
                self.errors.append(str(error))
        self.site = self._find_index(find_site, query.get("site"), "site")
        self.channel = self._find_index(find_channel, query.get("channel"), "channel")
        self.edge = self._find_index(find_edge, query.get("edge"), "node")

    def _find_index(self, find_index: Callable[[Topology, str], int], name: str | None, key: str) -> int | None:
        try:
            return find_index(self._topology, name) if name else None
        except InputError as error:
            if str(error) not in self.errors:
                self.errors.append(str(error) + "; only the timeline uses it" * (self.timeline_query.get(key) == name))
            return None


class Dashboard:
    def __init__(
        self,
        name: str,
        config: ClusterConfig,
        config_directory: Path,
        replica: PlannerReplica,
        service: ReplicaService,
        health_monitor: HealthMonitor,
        problems: ProblemTable,
    ) -> None:
        self._name, self._config, self._config_directory = name, config, config_directory
        self._problems = problems
        self._replica, self._service, self._health_monitor = replica, service, health_monitor
        self._history = History()
        self._lower_bound: float | None = None
        self._request_time_s = -math.inf
        self._traffic: view.SiteTraffic | None = None
        self._traffic_expiry_time_s = -math.inf
        self._traffic_lock = asyncio.Lock()

    def add_routes(self, server: HttpServer) -> None:
        server.add_route("GET", "/dashboard", "admin", self._get_page)
        server.add_route("GET", "/dashboard/panels", "admin", self._get_panels)
        server.add_route("GET", "/dashboard/player", "admin", self._get_player_url)

    async def run(self) -> None:
        await supervise_tasks(self._record_history, self._update_lower_bound)

    async def _record_history(self) -> None:
        while True:
            self._record_sample()
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    def _record_sample(self) -> None:
        saved = self._replica.saved
        if saved.plan is not None and self._service.get_status().role != "recovering":
            self._history.record_sample(saved.plan, saved.statistics, self._health_monitor.delays, self._lower_bound)

    async def _update_lower_bound(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            if self._is_viewed():
                with contextlib.suppress(WorkerError):
                    await self._compute_lower_bounds()
                self._lower_bound = self._traffic = None

    async def _compute_lower_bounds(self) -> None:
        async with start_worker() as worker:
            while self._is_viewed() and (plan := self._replica.saved.plan) is not None:
                demand = await get_live_demand(self._replica, plan.topology)
                self._lower_bound = await worker.call(_compute_lower_bound, plan.topology, demand)
                await asyncio.sleep(_LOWER_BOUND_INTERVAL_S)

    def _is_viewed(self) -> bool:
        return time.monotonic() - self._request_time_s < _IDLE_TIMEOUT_S

    def _get_plan(self) -> Plan:
        plan = self._replica.saved.plan
        if plan is None or self._service.get_status().role == "recovering":
            raise HttpError(503, "recovering", RECOVERING_MESSAGE)
        return plan

    def _load_planner_urls(self) -> dict[str, str]:
        """`replace` changes config.json without a restart."""
        with contextlib.suppress(InputError):  # The file is being replaced.
            self._config = load_config(self._config_directory)
        planners = (planner for planner in self._config.planners if planner.name != self._name)
        return {planner.name: self._config.get_dashboard_url(planner) for planner in planners}

    async def _get_traffic(self) -> view.SiteTraffic:
        async with self._traffic_lock:
            plan, start_time_s = self._get_plan(), time.monotonic()
            is_expired = start_time_s >= self._traffic_expiry_time_s
            if self._traffic is None or is_expired or self._traffic.plan.topology is not plan.topology:
                demand = await get_live_demand(self._replica, plan.topology)
                self._traffic = await asyncio.to_thread(view.SiteTraffic, plan, demand)
                self._traffic_expiry_time_s = start_time_s + (time.monotonic() - start_time_s) / _MAX_BUSY_FRACTION
            return self._traffic

    async def _get_page(self, request: web.Request) -> web.Response:
        nonce, topology = secrets.token_urlsafe(), self._get_plan().topology
        page = render_template(
            "dashboard.html",
            title="relaytree",
            panels=[],
            nonce=nonce,
            query=request.query,
            planner_urls=self._load_planner_urls(),
            site_names=[site.name for site in topology.sites],
            node_names=[node.name for node in topology.nodes],
            channel_names=[channel.name for channel in topology.channels],
            edge_names=[topology.nodes[edge].name for edge in list_edges(topology)],
        )
        policy = f"{_CONTENT_SECURITY_POLICY}; script-src 'nonce-{nonce}'"
        # The page's URL contains the token.
        headers = {"Content-Security-Policy": policy, "Referrer-Policy": "no-referrer", "Cache-Control": "no-store"}
        return web.Response(text=page, content_type="text/html", headers=headers)

    async def _get_player_url(self, request: web.Request) -> web.Response:
        """A request at the edge would count as a viewer, and make a channel without a publisher a problem."""
        plan, name = self._get_plan(), request.query.get("channel", "")
        channel = find_channel(plan.topology, name)
        edge = plan.topology.nodes[find_edge(plan.topology, request.query.get("edge", ""))]
        reports = self._replica.get_reports()
        is_origin_known = plan.get_active_origin(channel) in reports.keys() | plan.lost_nodes
        if is_origin_known and channel not in find_published_channels(plan, reports):
            raise HttpError(503, "no_publisher", f"{name} has no publisher")
        if not edge.http_url:
            raise InputError(f"{edge.name} has no http_url")
        return create_json_response({"http_url": edge.http_url})

    async def _get_panels(self, request: web.Request) -> web.Response:
        traffic, statistics = await self._get_traffic(), self._replica.saved.statistics
        self._request_time_s = time.monotonic()
        if not self._history.samples:
            self._record_sample()
        health, leader_name = self._health_monitor.evaluate_health(), self._service.get_status().leader_name
        unprotected_pair_count = statistics.unprotected_pair_count if statistics else 0
        status_panel = view.create_status_panel(traffic, self._history, leader_name, unprotected_pair_count, health)
        panels: list[Panel] = [problem_view.create_state_panel(health), status_panel]
        panels += view.create_drain_panels(traffic.plan)
        panels += await self._create_selected_panels(traffic, health, request.query)
        panels.append(view.create_epoch_panel(self._history))
        page = await asyncio.to_thread(render_template, "panels.html", panels=panels)
        headers = {"Relaytree-Planner-Urls": json.dumps(self._load_planner_urls())}
        return web.Response(text=page, content_type="text/html", headers=headers)

    async def _create_selected_panels(
        self, traffic: view.SiteTraffic, health: Health, query: Mapping[str, str]
    ) -> list[Panel]:
        plan, demand, topology = traffic.plan, traffic.demand, traffic.plan.topology
        filters, reports = _Filters(topology, query), self._replica.get_reports()
        site, channel, edge = filters.site, filters.channel, filters.edge
        timeline = await read_timeline(self._problems, topology, filters.timeline_query)
        panels: list[Panel] = [problem_view.create_timeline_panel(timeline, filters.timeline_query)]
        if filters.errors:
            panels.insert(0, Table("Ignored filters", ["error"], [[error] for error in filters.errors], is_wide=True))
        if topology.channels:
            shown_channel = int(np.argmax(traffic.viewer_counts.sum(axis=0))) if channel is None else channel
            if edge is not None:
                viewer_count = int(
                    demand.viewer_counts[(demand.channels == shown_channel) & (demand.edges == edge)].sum()
                )
                explanation = explain_pair(plan, shown_channel, edge, viewer_count, plan.epoch, reports)
                has_stalled = explanation.channel in health.get_rows(ProblemKind.STALLED_PUBLISHERS)
                panels.append(view.create_path_panel(explanation, has_stalled))
            if site is not None:
                panels.append(problem_view.create_site_panel(plan, demand, health, site, shown_channel))
            panels.append(view.create_map(traffic, shown_channel, site))
        panels += view.create_trend_panels(self._history, timeline)
        panels += [view.create_trunk_panel(traffic, site), *view.create_lease_panels(plan, site)]
        panels.append(await asyncio.to_thread(problem_view.create_input_panel, plan, reports, channel))
        return [*panels, problem_view.create_refusal_panel(plan, channel, site)]


def _compute_lower_bound(_state: WorkerState, topology: Topology, demand: DemandRows) -> float:
    os.setpriority(os.PRIO_PROCESS, 0, 19)
    from relaytree.planning.steiner.lower_bound import compute_lower_bound  # It loads numba, which only workers may.

    return compute_lower_bound(topology, demand.channels, demand.edges)
