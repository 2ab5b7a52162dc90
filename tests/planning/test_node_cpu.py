"""The planner counts what viewers, ingest and TLS take of a node's CPUs."""

import itertools

import numpy as np

from relaytree.planning.settings import PlannerSettings, Protection
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


def plan_links(
    channel_count: int, watched_count: int, edge_count: int, bitrate_kbps: float, has_data_tls: bool = False
):
    channels = [create_channel(index, bitrate_kbps) for index in range(channel_count)]
    egress_mbps = dict.fromkeys(range(edge_count + 1), 1e5)
    topology = create_topology([edge_count], [create_trunk(0, 1)], channels, egress_mbps)
    pairs = itertools.product(range(watched_count), range(1, edge_count + 1))
    driver = EngineDriver(topology, pairs, PlannerSettings(Protection.NONE, has_data_tls=has_data_tls))
    driver.settle()
    assert not driver.get_refusal_reasons()
    return driver.plan.links


def compute_scheduling_delays_ms(links) -> tuple[int, int]:
    """Return those of the origin and of the edges."""
    delays_ms, is_trunk = links["hop_delay_ms"] - links["queue_delay_ms"], links["source"] == 0
    return round(delays_ms[is_trunk].max() - 5), round(delays_ms[~is_trunk].max() - 0.5)


def test_ingest_viewers_and_tls_each_add_delay() -> None:
    assert compute_scheduling_delays_ms(plan_links(1, 1, 2, 100)) == (8, 10)
    assert compute_scheduling_delays_ms(plan_links(300, 1, 2, 100)) == (15, 10)
    assert compute_scheduling_delays_ms(plan_links(300, 300, 2, 100)) == (15, 11)
    plain_ms, tls_ms = (compute_scheduling_delays_ms(plan_links(40, 40, 4, 50_000, each)) for each in (False, True))
    assert tls_ms[0] > plain_ms[0] and tls_ms[1] > plain_ms[1]


def test_relays_get_less_output_with_tls() -> None:
    plain_gbps, tls_gbps = (
        np.bincount(links["source"], links["limit_kbps"]).max() / 1e6
        for links in (plan_links(2, 2, 80, 300_000, has_data_tls) for has_data_tls in (False, True))
    )
    assert tls_gbps < 18 and plain_gbps > 24  # Limits include headroom.
