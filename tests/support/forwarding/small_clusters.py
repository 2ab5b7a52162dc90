"""A `SimulatedCluster` of a hand-written topology, without demand, whose links have exactly their declared delays."""

import itertools
from collections.abc import Iterable, Sequence

import numpy as np

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Trunk
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from tests.support.forwarding.bottleneck import Bottleneck
from tests.support.forwarding.checks import DELAY_BOUND_S, RecordingSink
from tests.support.forwarding.cluster import SimulatedCluster
from tests.support.forwarding.network import Path
from tests.support.planning import create_channel, create_topology


def start_cluster(
    edge_counts: Sequence[int],
    trunks: Iterable[Trunk],
    channel_count: int = 1,
    seed: int = 1,
    video_kind: VideoKind = VideoKind.PERIODIC,
    **channel_fields: float,
) -> SimulatedCluster:
    channels = [create_channel(index, **channel_fields) for index in range(channel_count)]
    scenario = Scenario(create_topology(edge_counts, trunks, channels), np.empty(0, DEMAND_DTYPE))
    cluster = SimulatedCluster(scenario, VideoSettings(kind=video_kind, seed=seed), start_time_s=2.0)
    cluster.network.jitter_share = 0.0
    cluster.network.run_for(3.0)
    return cluster


def list_trunk_paths(cluster: SimulatedCluster, source_site: int, target_site: int) -> list[tuple[int, int]]:
    site_nodes = cluster.topology.group_nodes_by_site()
    return list(itertools.product(site_nodes[source_site], site_nodes[target_site]))


def set_trunk_delay(cluster: SimulatedCluster, source_site: int, target_site: int, delay_s: float) -> None:
    cluster.network.delays_s |= dict.fromkeys(list_trunk_paths(cluster, source_site, target_site), delay_s)


def limit_trunk_rate(cluster: SimulatedCluster, source_site: int, target_site: int, rate_kbps: float) -> None:
    limit_rate(cluster, list_trunk_paths(cluster, source_site, target_site), rate_kbps)


def limit_rate(cluster: SimulatedCluster, paths: Iterable[Path], rate_kbps: float, is_fair: bool = False) -> None:
    bottleneck = Bottleneck(125 * rate_kbps, is_fair, cluster.network.call_later)
    cluster.network.bottlenecks |= dict.fromkeys(paths, bottleneck)


def list_late_times_s(sinks: Iterable[RecordingSink], bound_s: float = DELAY_BOUND_S) -> list[float]:
    """Return the arrival times of the frames that took over `bound_s`, except for the cached ones of a start."""
    return [
        time_s
        for sink in sinks
        for time_s, send_time_s in sink.frame_times_s
        if time_s > max(send_time_s + bound_s, sink.frame_times_s[0][0])
    ]
