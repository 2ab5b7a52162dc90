"""The dashboard's HTTP routes and its background work."""

import asyncio
import contextlib
import math
import os
import secrets
import time
from collections.abc import Mapping

import numpy as np
from aiohttp import web

from relaytree.consensus.service import ReplicaService
from relaytree.controller.admin.explanation import explain_pair
from relaytree.controller.admin.health import SAMPLE_INTERVAL_S, HealthMonitor
from relaytree.controller.admin.live_demand import get_live_demand
from relaytree.controller.admin.names import find_channel, find_edge, find_site, list_edges
from relaytree.controller.admin.problems import Health, ProblemTable
from relaytree.controller.admin.timeline.query import read_timeline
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
from relaytree.runtime.config import ClusterConfig
from relaytree.runtime.http import HttpError, HttpServer

_LOWER_BOUND_INTERVAL_S = 5.0
# The lower bound needs a process of its own, which ends this long after the last request.
_IDLE_TIMEOUT_S = 60.0
# Traffic is recomputed for at most this share of the time, however large the cluster and however many the browsers.
_MAX_BUSY_FRACTION = 0.05
# The player reads from any edge, and a header that listed them all could be too large.
_CONTENT_SECURITY_POLICY = "default-src 'none'; connect-src *; media-src *; img-src data:; style-src 'unsafe-inline'"


class Dashboard:
    def __init__(
        self,
        name: str,
        config: ClusterConfig,
        replica: PlannerReplica,
        service: ReplicaService,
        health_monitor: HealthMonitor,
        problems: ProblemTable,
    ) -> None:
        self._planner_urls = {
            planner.name: config.get_dashboard_url(planner) for planner in config.planners if planner.name != name
        }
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
            planner_urls=self._planner_urls,
            site_names=[site.name for site in topology.sites],
            node_names=[node.name for node in topology.nodes],
            channel_names=[channel.name for channel in topology.channels if not channel.is_removed],
            edge_urls={topology.nodes[edge].name: topology.nodes[edge].http_url or "" for edge in list_edges(topology)},
        )
        policy = f"{_CONTENT_SECURITY_POLICY}; script-src 'nonce-{nonce}'"
        # The page's URL contains the token.
        headers = {"Content-Security-Policy": policy, "Referrer-Policy": "no-referrer", "Cache-Control": "no-store"}
        return web.Response(text=page, content_type="text/html", headers=headers)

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
        try:
            panels += await self._create_selected_panels(traffic, health, request.query)
        except InputError as error:
            panels.append(Table("Selection", ["error"], [[str(error)]], is_wide=True))
        panels.append(view.create_epoch_panel(self._history))
        page = await asyncio.to_thread(render_template, "panels.html", panels=panels)
        return web.Response(text=page, content_type="text/html")

    async def _create_selected_panels(
        self, traffic: view.SiteTraffic, health: Health, query: Mapping[str, str]
    ) -> list[Panel]:
        plan, demand, topology = traffic.plan, traffic.demand, traffic.plan.topology
        site = find_site(topology, query["site"]) if query.get("site") else None
        channel = find_channel(topology, query["channel"]) if query.get("channel") else None
        edge = find_edge(topology, query["edge"]) if query.get("edge") else None
        reports = self._replica.get_reports()
        timeline = await read_timeline(self._problems, topology, query)
        panels: list[Panel] = [problem_view.create_timeline_panel(timeline, query)]
        if topology.channels:
            shown_channel = int(np.argmax(traffic.viewer_counts.sum(axis=0))) if channel is None else channel
            if edge is not None:
                viewer_count = int(
                    demand.viewer_counts[(demand.channels == shown_channel) & (demand.edges == edge)].sum()
                )
                panels.append(
                    view.create_path_panel(explain_pair(plan, shown_channel, edge, viewer_count, plan.epoch, reports))
                )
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
