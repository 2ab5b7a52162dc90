"""The division of a scenario's load among worker processes."""

import itertools
import math
import os
import random
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.errors import InputError
from relaytree.model.scenario import Scenario
from relaytree.model.topology import Channel, Topology
from relaytree.testbed.history.manifest import DEFAULT_WARM_UP_S, LoadSettings

# Each keeps a worker near a third of one core, so that its own queueing adds little to the measured delay.
_PUBLISHED_FRAMES_PER_WORKER_S = 3_000
_RECEIVED_FRAMES_PER_WORKER_S = 12_000
_DEMAND_ROWS_PER_WORKER_S = 800  # Each is an HTTP request.
# After a fault all viewers may reconnect at once. A request's time counts from before it waits for the others.
_PAIRS_PER_WORKER, _MAX_RECONNECTION_WORKER_COUNT = 150, 4
_PEAK_SAMPLE_COUNT = 5
# The mean rate of cold joins in a cluster of 1,200 edges. Four times as many overload the load workers themselves.
_INITIAL_JOINS_PER_S = 500
# In a larger local cluster, a join finds every process on its path with cold caches. With 1,216 nodes, 500 joins a
# second would take over half of 32 cores. See journal/testbed-at-scale.md.
_MAX_NODE_COUNT_AT_FULL_JOIN_RATE = 350


class PublisherJob(msgspec.Struct, frozen=True):
    channel_index: int
    origin_url: str
    is_backup: bool
    stalls_s: list[tuple[float, float]] = []  # The frames of each interval of scenario time are sent at its end.


class DemandChange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    time_s: float  # Scenario time; negative during the warm-up.
    channel: int
    edge: int
    viewer_count: int


class WorkerJob(msgspec.Struct, frozen=True):
    name: str
    directory: str
    duration_s: float
    settings: LoadSettings
    token: str
    config_directory: str | None = None  # Holds the certificate authority of https:// URLs.
    publishers: list[PublisherJob] = []
    demand: list[DemandChange] = []  # Sorted by time_s.
    channels: tuple[Channel, ...] = ()
    edge_urls: dict[int, str] = {}
    edge_sites: dict[int, int] = {}
    is_hls: bool = False

    def list_entry_edges(self, edge: int) -> list[int]:
        """A steered viewer tries the edges of its site in turn, as it would the addresses of a DNS name."""
        if not self.settings.is_steered:
            return [edge]
        sites = self.edge_sites
        return sorted((other for other in sites if sites[other] == sites[edge]), key=lambda other: other < edge)


def create_jobs(
    base_job: WorkerJob, scenario: Scenario, node_urls: Mapping[str, str], publish_token: str, view_token: str
) -> list[WorkerJob]:
    """Return the jobs that publish to the origins and watch at the edges that `node_urls` names."""
    hls_job = msgspec.structs.replace(base_job, name=f"{base_job.name}-hls", is_hls=True)
    return [
        job
        for format_job in ([base_job, hls_job] if base_job.settings.hls_share else [base_job])
        for job in _create_format_jobs(format_job, scenario, node_urls, publish_token, view_token)
    ]


def _create_format_jobs(
    base_job: WorkerJob, scenario: Scenario, node_urls: Mapping[str, str], publish_token: str, view_token: str
) -> list[WorkerJob]:
    topology, settings = scenario.topology, base_job.settings
    urls = {index: node_urls[node.name] for index, node in enumerate(topology.nodes) if node.name in node_urls}
    if settings.is_steered:
        _check_whole_sites(topology, urls)
    frame_rates = np.array([1 / settings.get_frame_period_s(channel) for channel in topology.channels])

    base_job = msgspec.structs.replace(base_job, channels=topology.channels)
    publishers = [
        msgspec.structs.replace(publisher, stalls_s=scenario.list_stalls_s(index))
        for index, channel in enumerate(topology.channels)
        if settings.is_channel_played(index, base_job.is_hls) and channel.origin in urls
        for publisher in _create_publisher_jobs(topology, index, urls)
    ]
    # One worker numbers the frames for both origins of a channel.
    channel_ranks = np.unique([publisher.channel_index for publisher in publishers], return_inverse=True)[1]
    published_rate = sum(frame_rates[publisher.channel_index] for publisher in publishers)
    publisher_worker_count = _compute_worker_count(published_rate / _PUBLISHED_FRAMES_PER_WORKER_S)

    rows = settings.select_played_demand(scenario, base_job.is_hls)
    rows = rows[np.isin(rows["edge"], list(urls)) & (rows["time_s"] < base_job.duration_s)]
    played_scenario = Scenario(topology, rows)
    sample_times_s = np.linspace(0, base_job.duration_s, _PEAK_SAMPLE_COUNT)
    sampled_channels = [played_scenario.get_demand_at(time_s)["channel"] for time_s in sample_times_s]
    peak_rate = max(frame_rates[channels].sum() for channels in sampled_channels)
    peak_row_rate = np.bincount(rows["time_s"][rows["time_s"] > 0].astype(np.intp)).max(initial=0)
    required_count = max(
        peak_rate / _RECEIVED_FRAMES_PER_WORKER_S,
        peak_row_rate / _DEMAND_ROWS_PER_WORKER_S,
        min(max(map(len, sampled_channels)) / _PAIRS_PER_WORKER, _MAX_RECONNECTION_WORKER_COUNT),
    )
    viewer_worker_count = _compute_worker_count(required_count) or min(1, len(rows))
    # One worker has all of an edge's viewers, so that it reads all that the edge wrote in a tick on one wake-up.
    # A steered viewer can reach every edge of its site.
    node_sites = np.array([node.site for node in topology.nodes])
    groups, edge_ranks = np.unique(
        node_sites[rows["edge"]] if settings.is_steered else rows["edge"], return_inverse=True
    )
    viewer_worker_count = min(viewer_worker_count, len(groups))

    publisher_jobs = [
        msgspec.structs.replace(
            base_job,
            name=f"{base_job.name}-publishers-{index}",
            token=publish_token,
            publishers=list(itertools.compress(publishers, channel_ranks % publisher_worker_count == index)),
        )
        for index in range(publisher_worker_count)
    ]
    return publisher_jobs + [
        msgspec.structs.replace(
            base_job,
            name=f"{base_job.name}-viewers-{index}",
            token=view_token,
            demand=_spread_initial_demand(rows[edge_ranks % viewer_worker_count == index], settings),
            edge_urls=urls,
            edge_sites={edge: topology.nodes[edge].site for edge in urls if topology.nodes[edge].role == "edge"},
        )
        for index in range(viewer_worker_count)
    ]


def compute_warm_up_s(scenario: Scenario, settings: LoadSettings) -> float:
    """Return a warm-up whose first half is long enough for the joins of time 0."""
    pair_count = len(Scenario(scenario.topology, settings.select_played_demand(scenario)).get_demand_at(0))
    joins_per_s = _INITIAL_JOINS_PER_S * min(1.0, _MAX_NODE_COUNT_AT_FULL_JOIN_RATE / len(scenario.topology.nodes))
    return max(DEFAULT_WARM_UP_S, math.ceil(2 * pair_count / joins_per_s))


def _create_publisher_jobs(topology: Topology, channel_index: int, urls: Mapping[int, str]) -> list[PublisherJob]:
    channel = topology.channels[channel_index]
    jobs = [PublisherJob(channel_index, urls[channel.origin], is_backup=False)]
    if channel.backup_origin is not None:
        backup = topology.nodes[channel.backup_origin]
        if (url := urls.get(channel.backup_origin, backup.http_url)) is None:
            raise InputError(f"{channel.name} has backup_origin {backup.name}; expected its --node or its http_url")
        jobs.append(PublisherJob(channel_index, url, is_backup=True))
    return jobs


def _check_whole_sites(topology: Topology, urls: Mapping[int, str]) -> None:
    edges = {index: node for index, node in enumerate(topology.nodes) if node.role == "edge"}
    sites = {node.site for index, node in edges.items() if index in urls}
    for index, node in edges.items():
        if node.site in sites and index not in urls:
            raise InputError(f"--steering requires a --node for every edge of a loaded site; {node.name} has none")


def _compute_worker_count(required_count: float) -> int:
    return min(math.ceil(required_count), len(os.sched_getaffinity(0)))


def _spread_initial_demand(rows: NDArray[Any], settings: LoadSettings) -> list[DemandChange]:
    """Move the rows of time 0 to random times in the first half of the warm-up; one pair's rows keep their order."""
    changes = [DemandChange(*row) for row in rows.tolist()]
    initial_changes = list({(change.channel, change.edge): change for change in changes if not change.time_s}.values())
    random.Random(settings.seed).shuffle(initial_changes)
    return [
        msgspec.structs.replace(change, time_s=settings.warm_up_s * (index / len(initial_changes) / 2 - 1))
        for index, change in enumerate(initial_changes)
    ] + [change for change in changes if change.time_s]
