"""A node's routes and metrics."""

import itertools
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric

from relaytree import __version__
from relaytree.model.delay_histogram import DELAY_BUCKET_BOUNDS_MS, DELAY_BUCKET_COUNT
from relaytree.model.refusal import Refusal
from relaytree.model.reports import NodeReport, pack_channel_values
from relaytree.node.control.peers import PeerService
from relaytree.node.final_answers import confirm_error
from relaytree.node.ingest.listeners.service import InputListeners
from relaytree.node.ingest.listeners.srt import SrtSettings
from relaytree.node.ingest.publishing import PublishingService
from relaytree.node.interface import DataPlane
from relaytree.node.output.hls.service import HlsService
from relaytree.node.output.retry_filter import RetryFilter
from relaytree.node.output.stream_protocol import SESSION_RESOURCE, STREAM_ROUTE, StreamProtocol, StreamRequest
from relaytree.node.output.subscriptions import SubscriptionService
from relaytree.node.recent_failures import RecentFailures
from relaytree.node.requests import get_drain_reason, get_unready_reason
from relaytree.node.revocations import Revocations
from relaytree.node.workers.pool import WorkerPool
from relaytree.runtime.authorization import Authorizer, Permission
from relaytree.runtime.config import ClusterConfig, ProcessOptions, get_process_directory, load_process_config
from relaytree.runtime.confirmations import EpochConfirmations
from relaytree.runtime.http import HttpError, HttpServer, create_json_response
from relaytree.runtime.limits import count_available_cpus
from relaytree.runtime.metrics import METRIC_PREFIX


class NodeApi:
    """Adds a node's routes and metrics to `server`."""

    def __init__(self, data_plane: DataPlane, server: HttpServer, pool: WorkerPool, peers: PeerService) -> None:
        self._data_plane, self._server, self._pool = data_plane, server, pool
        self._subscriptions = subscriptions = SubscriptionService(data_plane, pool)
        self._hls = hls = HlsService(data_plane, subscriptions, server, peers)
        pool.handle_hls_event = hls.handle_event
        self.redirect_notices = subscriptions.redirect_notices
        self.confirmations = EpochConfirmations(lambda: data_plane.plan.epoch)
        server.confirm_error = partial(confirm_error, data_plane.plan, self.confirmations)
        self._revocations = Revocations(data_plane.plan, server.authorizer, self.confirmations, pool)
        self._publishing = publishing = PublishingService(data_plane, self._revocations.watch_publisher)
        self.schedule_switchover, self.get_video_states = publishing.schedule_switchover, publishing.get_video_states
        self.used_numbers, server.find_stream_permission = publishing.used_numbers, publishing.find_upload_permission
        self._listeners: InputListeners | None = None
        pool.create_protocol = self._create_protocol = partial(StreamProtocol, server, self._open_stream)
        pool.requests.record_work = server.record_work = data_plane.record_deferrable_work
        pool.requests.is_forwarding_behind = data_plane.is_forwarding_behind
        self._recent_failures = RecentFailures()
        self._retries = RetryFilter(data_plane, server, pool, self._recent_failures.record_refusal)
        pool.take_connection = self._retries.take_connection
        self._reported_delay_counts = [0] * DELAY_BUCKET_COUNT
        frames_path, stream_path = "/v1/channels/{channel:[^/]+}/frames", "/v1/channels/{channel:[^/]+}/stream.ts"
        server.add_route("PUT", frames_path, "publish", publishing.put_frames)
        for method in ("PUT", "POST"):  # The latter is the default of ffmpeg.
            server.add_route(method, stream_path, "publish", publishing.put_transport_stream)
        server.add_route("GET", STREAM_ROUTE, "view", self._get_stream)
        server.add_route("GET", "/v1/channels.m3u", "view", hls.get_channel_list)
        server.add_preflight_route("/v1/hls/{session}/{channel:[^/]+}/{resource}")
        server.add_route("PATCH", "/v1/subscriptions/{id}", "view", subscriptions.patch_subscription)
        server.add_status_route(self._get_status, {"epoch": None, "channels": {}, "links": []})
        server.add_readiness_check(pool.get_certificate_refusal)
        server.add_readiness_check(self._find_full_reason)
        server.add_readiness_check(data_plane.get_present_overload)
        server.metrics.add_source(self._collect_metrics)
        server.metrics.add_counter(
            "viewer_redirects", "Steered redirects.", lambda: subscriptions.router.redirect_count
        )
        end_counts = subscriptions.counters.end_counts
        server.metrics.add_labeled_counter("viewer_ends", "Streams that the edge ended.", "reason", lambda: end_counts)

    def open_inputs(self, process_directory: Path, requires_encryption: bool) -> None:
        """On an origin: listen on its channels' input URLs from now on."""
        authorize_token = self._server.authorize_token
        settings = SrtSettings(
            lambda token, name: authorize_token(token, "publish", name, is_srt=True),
            process_directory,
            requires_encryption,
        )
        self._listeners = InputListeners(self._data_plane.plan, self._publishing, settings)
        self._server.metrics.add_source(self._publishing.monitor.collect_metrics)

    def take_delay_histogram(self) -> list[int]:
        """Return the frame counts per bucket of `model.delay_histogram` since the previous call."""
        previous_counts = self._reported_delay_counts
        self._reported_delay_counts = counts = self._pool.delay_frame_counts.copy()
        return [count - previous_count for count, previous_count in zip(counts, previous_counts, strict=True)]

    def complete_report(self, report: NodeReport) -> None:
        """Set the fields that the data plane does not know."""
        report.has_expired_certificate = self._server.has_expired_certificate()
        self._subscriptions.capacity.record_connection_refusals(self._server.get_error_count("connection_limit"))
        report.is_unreachable_by_viewers = self._subscriptions.arrivals.is_unreachable(time.monotonic())
        report.late_delays_ms = pack_channel_values(self._subscriptions.collect_late_delays_ms())
        report.viewer_shortage = self._subscriptions.capacity.find_shortage()
        self._recent_failures.record_stalls(self._publishing.publications)
        self._recent_failures.complete_report(report)
        channels = (channel for channel, reason in report.refused_requests if reason == "no_publisher")
        report.streamless_channels = tuple(
            each for each in channels if self._subscriptions.get_feed(each).is_unavailable
        )
        self._publishing.complete_report(report)

    def close_streams(self) -> None:
        refusal = Refusal("shutdown", f"{self._data_plane.plan.name} is stopping")
        self._subscriptions.close_all(refusal)
        self._publishing.close_all(refusal)
        if self._listeners is not None:
            self._listeners.close()
        self._hls.close()
        self._retries.close()

    def _is_edge(self) -> bool:
        plan = self._data_plane.plan
        return plan.directory.nodes[plan.index].role == "edge"

    def _find_full_reason(self) -> Refusal | None:
        return self._subscriptions.capacity.find_full_reason() if self._is_edge() else None

    async def _open_stream(
        self, request: StreamRequest, permission: Permission, protocol: StreamProtocol
    ) -> str | None:
        self._pool.record_authentication(protocol.transport.connection_id)
        try:
            if request.resource == SESSION_RESOURCE:
                return await self._hls.open_session(request, permission, protocol)
            location = await self._subscriptions.open_stream(request, permission, protocol)
        except HttpError as error:
            channel = self._data_plane.plan.channel_indexes.get(request.channel_name)
            if error.status == 503 and channel is not None:
                self._recent_failures.record_refusal(channel, error.reason)
            raise
        self._revocations.watch_stream(protocol.transport, permission.credential_id)
        return location

    async def _get_stream(self, request: web.Request) -> web.StreamResponse:
        self._hls.resolve_renditions(request.match_info["channel"])
        if not self._is_edge():
            message = f"{self._data_plane.plan.name} is an origin; expected a request to an edge"
            raise HttpError(409, "wrong_node", message)
        return await self._create_protocol().adopt_request(request)

    async def _get_status(self, request: web.Request) -> web.Response:
        publishers = {
            "publishers": self._publishing.describe_publishers("main"),
            "backup_publishers": self._publishing.describe_publishers("backup"),
        }
        status = msgspec.structs.asdict(self._data_plane.get_status()) | {"version": __version__}
        status["viewer_workers"] = [
            {
                "pid": each.pid,
                "subscription_count": each.load.admitted_count,
                "busy_share": each.load.busy_share,
            }
            for each in self._pool.processes
        ]
        return create_json_response(
            status | {"subscription_count": len(self._subscriptions.subscriptions), **publishers}
        )

    def _collect_metrics(self) -> Iterator[Metric]:
        """Yield node totals only: a label per channel or per link would give a series per (channel, edge) pair."""
        status, subscriptions = self._data_plane.get_status(), self._subscriptions
        channels, links, pool = status.channels.values(), status.links, self._pool
        batching_s = max(worker.load.batching_s for worker in pool.list_workers())
        late_channel_count = len(subscriptions.collect_late_delays_ms())
        gauges = [
            ("ready", "1 if the node can serve requests.", self._data_plane.is_ready()),
            ("epoch", "The adopted epoch, or 0.", status.epoch or 0),
            ("draining", "1 if the node is draining.", status.is_draining),
            ("channels", "Channels that the node carries.", len(channels)),
            ("child_subscriptions", "Subscriptions of overlay children.", sum(len(c.children) for c in channels)),
            ("viewers", "Viewers that open subscriptions stand for.", sum(c.viewer_count for c in channels)),
            ("subscriptions", "Open viewer requests.", len(subscriptions.subscriptions)),
            ("hls_sessions", "Open HLS sessions.", len(self._hls.sessions)),
            ("late_channels", "Watched channels whose frames exceed their delay bound.", late_channel_count),
            ("viewer_workers", "Worker processes.", len(pool.processes)),
            ("viewer_free_ratio", "The share of the viewer capacity that is free.", subscriptions.get_free_share()),
            ("viewer_batching_seconds", "How long the busiest worker may hold a frame.", batching_s),
            ("publishers", "Connected publishers.", len(self._publishing.publications)),
            ("links", "Connected outgoing links.", sum(link.is_connected for link in links)),
            ("reserved_mbps", "Reservations of outgoing links.", sum(link.reserved_mbps for link in links)),
            ("queued_bytes", "Bytes that wait in link shapers.", sum(link.queued_bytes for link in links)),
        ]
        for name, description, value in gauges:
            yield GaugeMetricFamily(METRIC_PREFIX + name, description, value)
        for name, value in msgspec.structs.asdict(status.counters).items():
            metric_name = name.replace("_count", "s")
            yield CounterMetricFamily(METRIC_PREFIX + metric_name, f"Overlay {metric_name.replace('_', ' ')}.", value)
        yield CounterMetricFamily(METRIC_PREFIX + "viewer_bytes", "Bytes written to viewers.", pool.sent_bytes)
        yield CounterMetricFamily(
            METRIC_PREFIX + "viewer_gaps", "Gaps in viewers' streams.", subscriptions.counters.gap_count
        )
        yield CounterMetricFamily(
            METRIC_PREFIX + "viewer_worker_failures", "Workers that died or hung.", pool.failure_count
        )
        bounds = [*(str(bound_ms / 1000) for bound_ms in DELAY_BUCKET_BOUNDS_MS), "+Inf"]
        yield HistogramMetricFamily(
            METRIC_PREFIX + "frame_delay_seconds",
            "Delay of live frames from the origin to each viewer's socket, by the two wall clocks.",
            buckets=list(zip(bounds, itertools.accumulate(pool.delay_frame_counts), strict=True)),
            sum_value=pool.delay_sum_s,
        )


@asynccontextmanager
async def serve_api(
    data_plane: DataPlane, config: ClusterConfig, options: ProcessOptions, peers: PeerService
) -> AsyncIterator[NodeApi]:
    """Serve the node's HTTP API. On exit, viewers get an end record and publishers an error."""
    authorizer = Authorizer(
        config.token_roles, lambda: None if data_plane.plan.epoch is None else data_plane.plan.credentials
    )
    server = HttpServer(authorizer, lambda: get_unready_reason(data_plane) or get_drain_reason(data_plane))
    is_edge = load_process_config(options.config_directory, options.name).role == "edge"
    worker_count = options.max_viewer_worker_count
    pool = WorkerPool(count_available_cpus() - 1 if worker_count is None else worker_count)
    api = NodeApi(data_plane, server, pool, peers)
    try:
        await server.start_for_process(config, options, pool.start_listening if is_edge else None)
        if not is_edge:
            api.open_inputs(get_process_directory(options.config_directory, options.name), config.http_tls)
        yield api
    finally:
        api.close_streams()
        await server.close()
        await pool.close()
