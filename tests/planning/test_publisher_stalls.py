"""The backlog of a publisher's stall, with the temporary rate that the planning engine grants."""

import pytest

from relaytree.node.ingest.channel_input import MIN_STALL_DURATION_S
from relaytree.node.interface import FrameSource
from tests.support.forwarding.checks import DELAY_BOUND_S
from tests.support.forwarding.small_clusters import start_cluster
from tests.support.planning import create_trunk


@pytest.mark.parametrize(("channel_count", "stall_s"), [(1, 1.5), (1, 3.0), (4, 1.5)])
def test_backlog_on_empty_trunks_meets_the_bound(monkeypatch, channel_count, stall_s):
    trunks = [create_trunk(site, site + 1, delay_ms=15, capacity_mbps=10_000) for site in range(4)]
    cluster = start_cluster([1] * 4, trunks, channel_count, bitrate_kbps=4000)
    network, send_frame = cluster.network, cluster._send_frame
    requests = [cluster.add_viewers(channel, 4) for channel in range(channel_count)]
    stall_time_s, backlog = network.now_s + 4.1, []

    def send_or_queue_frame(*frame):
        backlog.append(frame)
        while backlog and not stall_time_s < network.now_s < stall_time_s + stall_s:
            channel, index = backlog.pop(0)
            source = cluster._sources.setdefault(channel, FrameSource())
            send_frame(channel, index)
            timeout_s = 1 / cluster.topology.channels[channel].fps + MIN_STALL_DURATION_S  # As in `ChannelInput`.
            source.stall_time_s = network.processes[0].core.state.clock() + timeout_s

    monkeypatch.setattr(cluster, "_send_frame", send_or_queue_frame)
    network.run_until(stall_time_s + stall_s + 3.0)
    for (sink,) in requests:
        assert not sink.gaps and sink.frame_time_s > network.now_s - DELAY_BOUND_S
        assert sink.max_delay_s < DELAY_BOUND_S
