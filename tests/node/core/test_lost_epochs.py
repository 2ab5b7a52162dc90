"""Nodes adopt, in any order, a snapshot that does not descend from their epoch. Sinks check every payload."""

from functools import partial

import pytest
from msgspec.structs import replace

from relaytree.model.origin_assignment import EPOCH_SHIFT, OriginAssignment
from tests.node.core.test_origin_changes import EDGES, ORIGINS, TwoOriginOverlay
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay, create_directory, draw_tree

NODE_COUNT, LIMIT_KBPS, SKIPPED_EPOCH_COUNT = 6, 20_000, 6000
KEPT, SPORT, NEWS = (replace(DEFAULT_CHANNEL, name=name) for name in ("kept", "sport", "news"))


class RestoredOverlay(Overlay):
    """Every snapshot has a directory. The viewers of stale channels are ended, as by the HTTP API."""

    def __init__(self, seed):
        super().__init__(NODE_COUNT, [KEPT, SPORT], seed, max_delay_s=0.008)
        self.node_count = NODE_COUNT
        for process in self.network.processes:
            process.core.plan.stale_index_callbacks.append(partial(self._discard_viewers, process))
        self.set_plan([draw_tree(self.generator, NODE_COUNT) for _ in self.channels], LIMIT_KBPS)
        self.start_publishers()
        self.network.run_for(0.5)

    def replace_history(self, node_count, channels, routes):
        self.epoch += SKIPPED_EPOCH_COUNT
        self.node_count, self._directory = node_count, create_directory(node_count, channels)
        self.descriptors = dict.fromkeys(range(len(channels)), self.descriptors[0])
        self.links = {key: link for key, link in self.links.items() if max(key) < node_count}
        self.set_plan(routes, LIMIT_KBPS)

    def _discard_viewers(self, process, stale):
        for channel, refusal in stale.channels.items():
            process.get_feed(channel).discard_viewers(refusal)

    def _adopt_epoch(self, process, epoch, create):
        if process.node < self.node_count:
            super()._adopt_epoch(process, epoch, lambda _directory: create(self._directory))


@pytest.mark.parametrize("seed", range(10))
def test_kept_channel_is_served_after_a_channel_and_a_relay_are_lost(seed):
    overlay = RestoredOverlay(seed)
    edges = range(1, NODE_COUNT - 1)
    kept_sinks, lost_sinks = ([overlay.add_viewer(edge, channel) for edge in edges] for channel in range(2))
    overlay.network.run_for(1.5)
    overlay.size_factors[1] = 0
    overlay.draw_adoption_delay_s = lambda _node: overlay.generator.uniform(0, 0.15)
    overlay.replace_history(NODE_COUNT - 1, [KEPT], [draw_tree(overlay.generator, NODE_COUNT - 1)])
    overlay.network.run_for(3)
    assert {sink.refusal and sink.refusal.reason for sink in lost_sinks} == {"unknown_channel"}
    for sink in kept_sinks:
        assert (sink.refusal, sink.gaps) == (None, [])
        assert sink.frame_time_s > overlay.network.now_s - 0.3
    for node in range(NODE_COUNT - 1):
        assert list(overlay.get_process(node).core.get_status().channels) == ["kept"]


@pytest.mark.parametrize("seed", range(10))
def test_edge_with_a_lost_epoch_gets_no_frame_of_the_channel_that_reuses_an_index(seed):
    overlay = RestoredOverlay(seed)
    late_edge = overlay.generator.randrange(1, NODE_COUNT)
    sport_sinks = [overlay.add_viewer(edge, 1) for edge in range(1, NODE_COUNT)]
    overlay.network.run_for(1.5)
    overlay.draw_adoption_delay_s = lambda node: 4 if node == late_edge else overlay.generator.uniform(0, 0.15)
    overlay.replace_history(NODE_COUNT, [KEPT, NEWS], overlay.routes)
    while overlay.get_process(0).core.plan.epoch < overlay.epoch:
        overlay.network.run_for(0.0001)
    last_sport_sequence = max(overlay.published[1])
    overlay.network.run_for(2)
    sport_sinks.append(overlay.add_viewer(late_edge, 1))
    overlay.network.run_for(3)
    assert all((sink.next_sequence or 0) <= last_sport_sequence + 1 and sink.refusal for sink in sport_sinks)
    news_sink = overlay.add_viewer(late_edge, 1)
    overlay.network.run_for(2)
    assert news_sink.frame_count and news_sink.next_sequence >> EPOCH_SHIFT == overlay.epoch


@pytest.mark.parametrize("is_origin_paused", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_lost_origin_change_is_reported_until_a_later_assignment(seed, is_origin_paused):
    overlay = TwoOriginOverlay(seed)
    network, main_origin = overlay.network, ORIGINS[0]

    def collect_conflicts():
        return {
            channel for each in network.processes for channel in each.core.create_report(False).conflicting_channels
        }

    network.run_for(0.5)
    sinks = [overlay.add_viewer(edge) for edge in EDGES]
    network.run_for(1.5)
    # Such an origin never adopts the lost epoch, so only the other nodes can report the conflict.
    overlay.draw_adoption_delay_s = lambda node: 100 if is_origin_paused and node == main_origin else 0.005
    overlay.assign_origin(OriginAssignment(ORIGINS[1], overlay.epoch + 1))
    network.run_for(3)
    assert collect_conflicts() == set()
    overlay.draw_adoption_delay_s = lambda _node: overlay.generator.uniform(0, 0.1)
    overlay.epoch += SKIPPED_EPOCH_COUNT
    overlay.assign_origin(OriginAssignment(main_origin))
    network.run_for(0.2)
    assert collect_conflicts() == {0}
    overlay.assign_origin(OriginAssignment(main_origin, overlay.epoch + 1))
    network.run_for(3)
    assert collect_conflicts() == set()
    for sink in sinks:
        assert (sink.refusal, len(sink.gaps)) == (None, 2)
        assert sink.frame_time_s > network.now_s - 0.3
