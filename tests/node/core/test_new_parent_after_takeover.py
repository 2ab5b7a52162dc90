"""The gateway behind a full trunk stops or crashes while the retained GOP of a takeover delays its site."""

import numpy as np
import pytest

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.node.ingest.channel_input import TAKEOVER_TIMEOUT_S
from relaytree.node.interface import FrameSource
from relaytree.node.timing import LATE_STREAM_TIMEOUT_S
from relaytree.testbed.video.settings import VideoSettings
from tests.support.forwarding.cluster import SimulatedCluster
from tests.support.planning import create_channel, create_topology, create_trunk

RETAINED_FRAME_COUNT = 54


class TakeoverCluster(SimulatedCluster):
    """It has one channel."""

    takeover_time_s: float | None = None

    def _publish_frame(self, channel: int, index: int) -> None:
        if self.takeover_time_s is None:
            self._send_frame(channel, index)
        elif self.network.now_s >= self.takeover_time_s:
            self.takeover_time_s = None
            self._sources[channel] = FrameSource(takeover_time_s=self._get_origin(channel).get_time_s())
            for retained_index in range(index - RETAINED_FRAME_COUNT, index + 1):
                self._send_frame(channel, retained_index)
        self._schedule_frame(channel, index + 1)


def remove_gateway(delay_s, edges, is_graceful):
    """Return the network, the time of the takeover, and the other edges' sinks. `delay_s` counts from the takeover."""
    trunks = [create_trunk(0, 1, 0.5, 8, capacity_mbps=2.1), create_trunk(0, 2)]
    topology = create_topology([3, 1], trunks, [create_channel(0, 2000)])
    cluster = TakeoverCluster(Scenario(topology, np.empty(0, DEMAND_DTYPE)), VideoSettings(seed=1), 0.0)
    network, requests = cluster.network, {edge: cluster.add_viewers(0, edge, delay_s=2.0) for edge in edges}
    network.run_for(8.0)
    takeover_time_s = cluster.takeover_time_s = network.now_s + TAKEOVER_TIMEOUT_S
    network.run_for(TAKEOVER_TIMEOUT_S + delay_s)
    gateway = next(each for each in network.processes[1:] if each.core.state.channels[0].route.active.link.source == 0)
    if is_graceful:
        gateway.core.start_draining()
        network.run_for(1.0)
    cluster.kill_nodes([gateway.node])
    return network, takeover_time_s, [sinks[0] for edge, sinks in requests.items() if edge != gateway.node]


def assert_uninterrupted(network, sinks):
    assert [(sink.gaps, sink.refusal) for sink in sinks] == [([], None)] * len(sinks)
    assert min(sink.frame_time_s for sink in sinks) > network.now_s - 0.4


@pytest.mark.parametrize("edges", [(1, 2, 3), (1, 2, 3, 4)], ids=["one site", "beside a wide path"])
@pytest.mark.parametrize(("delay_s", "is_graceful"), [(-0.15, True), (0.05, True), (1.5, True), (1.5, False)])
def test_loss_of_the_gateway_ends_no_stream_before_the_lateness_timeout(delay_s, edges, is_graceful):
    network, takeover_time_s, sinks = remove_gateway(delay_s, edges, is_graceful)
    network.run_until(takeover_time_s + LATE_STREAM_TIMEOUT_S)
    assert_uninterrupted(network, sinks)


@pytest.mark.xfail(reason="K23", strict=True, raises=AssertionError)
@pytest.mark.parametrize("is_graceful", [True, False])
def test_loss_of_the_gateway_ends_no_stream(is_graceful):
    """The trunk has the capacity for the live stream, but does not drain the GOP within the lateness timeout."""
    network, _, sinks = remove_gateway(1.5, (1, 2, 3), is_graceful)
    network.run_for(12.0)
    assert_uninterrupted(network, sinks)


def test_loss_after_a_completed_catch_up_is_an_ordinary_repair():
    trunks = [create_trunk(0, 1, 0.5, 8), create_trunk(0, 2)]
    topology = create_topology([3, 1], trunks, [create_channel(0, 2000)])
    cluster = TakeoverCluster(Scenario(topology, np.empty(0, DEMAND_DTYPE)), VideoSettings(seed=1), 0.0)
    network, requests = cluster.network, {edge: cluster.add_viewers(0, edge, delay_s=2.0) for edge in (1, 2, 3)}
    network.run_for(8.0)
    cluster.takeover_time_s = network.now_s + TAKEOVER_TIMEOUT_S
    network.run_for(TAKEOVER_TIMEOUT_S + 5)
    channels = {process.node: process.core.state.channels[0] for process in network.processes[1:4]}
    gateway = next(node for node, channel in channels.items() if channel.route.active.link.source == 0)
    cluster.kill_nodes([gateway])
    network.run_for(2.0)
    repaired_edges = channels.keys() - {gateway}
    assert_uninterrupted(network, [requests[edge][0] for edge in repaired_edges])
    assert not any(channels[edge].catch_up.has_takeover for edge in repaired_edges)
