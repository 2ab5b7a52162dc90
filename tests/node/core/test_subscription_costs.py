"""How many updates and messages a join, a repair and a move take."""

from collections import Counter

import pytest

from benchmarks.subscription_costs import FIRST_LEAF, RELAY, SPARE_RELAY, STANDBY, MemoryNetwork
from relaytree.model.node_plan import NO_NODE
from relaytree.node.core.forwarding_core import ForwardingCore
from relaytree.node.core.subscriptions.downstream import DownstreamManager
from relaytree.node.core.subscriptions.parent_selection import MAX_SEARCHED_PARENT_COUNT
from relaytree.node.core.subscriptions.upstream import UpstreamManager
from relaytree.node.core.wire import PathNotice, PathState
from tests.node.core.test_subscriptions import (
    AMPLE_KBPS,
    add_viewers,
    create_overlay,
)

CHANNEL_COUNT = 20


@pytest.fixture
def counts(monkeypatch):
    """By node and name: the updates and the received messages."""
    counts = Counter()

    def count_calls(owner, name, get_key):
        original = getattr(owner, name)

        def call_method(*arguments, **options):
            counts[get_key(*arguments)] += 1
            return original(*arguments, **options)

        monkeypatch.setattr(owner, name, call_method)

    count_calls(ForwardingCore, "_update_channel", lambda core, *_: (core.plan.index, "update"))
    for owner in (UpstreamManager, DownstreamManager):
        count_calls(owner, "handle_message", lambda self, _, message: (self._node.plan.index, type(message).__name__))
    return counts


def start_network(counts, fps):
    network = MemoryNetwork(CHANNEL_COUNT, leaf_count=2, fps=fps, time_scale=0)
    network.run_for(1.0)
    network.add_viewers(1.0)
    network.run_for(2.0)
    counts.clear()
    return network


def assert_served_by(network, parent):
    channels = [channel for leaf in network.leaves for channel in leaf.core.state.channels.values()]
    assert [(each.route.active.link.source, each.is_steady) for each in channels] == [
        (parent, True)
    ] * 2 * CHANNEL_COUNT
    assert not network.counts


def test_join_takes_two_updates_and_one_answer(counts):
    network = MemoryNetwork(CHANNEL_COUNT, leaf_count=2, fps=30, time_scale=0)
    network.run_for(1.0)
    network.add_viewers(1.0)
    network.run_for(2.0)
    assert_served_by(network, RELAY)
    leaf_counts = {name: count for (node, name), count in counts.items() if node == FIRST_LEAF}
    assert leaf_counts == {"update": 2 * CHANNEL_COUNT, "Grant": CHANNEL_COUNT}


@pytest.mark.parametrize("fps", [5, 30])
def test_repair_takes_no_update_for_each_epoch_or_frame(counts, fps):
    network = start_network(counts, fps)
    network.pause_relay(RELAY, NO_NODE)
    network.run_for(3.0)
    assert_served_by(network, STANDBY)
    assert counts[FIRST_LEAF, "update"] <= 5 * CHANNEL_COUNT
    assert counts[STANDBY, "update"] <= 3 * CHANNEL_COUNT
    assert counts[FIRST_LEAF, "PathNotice"] == 0


@pytest.mark.parametrize("fps", [5, 30, 60])
def test_updates_of_a_move_do_not_grow_with_the_frame_rate(counts, fps):
    network = start_network(counts, fps)
    network.save_epoch(network.now_s, SPARE_RELAY)
    network.run_for(3.0)
    assert_served_by(network, SPARE_RELAY)
    assert counts[FIRST_LEAF, "update"] <= 3 * CHANNEL_COUNT
    assert counts[SPARE_RELAY, "update"] <= 6 * CHANNEL_COUNT


@pytest.mark.parametrize(("node", "parent", "update_count"), [(FIRST_LEAF, RELAY, 0), (RELAY, 1, 1)])
def test_measured_delay_updates_only_the_channels_with_children(counts, node, parent, update_count):
    network = start_network(counts, fps=5)
    core = network.nodes[node].core
    channel, link = core.state.channels[0], core.state.incoming_links[parent]
    fields = channel.watermark, channel.buffer.last_sequence, channel.delay_ms
    core._upstreams.handle_message(link, PathNotice(0, PathState.HEALTHY, *fields, excess_delay_ms=50.0))
    network.run_for(0.1)
    assert counts[node, "update"] == update_count
    assert network.nodes[FIRST_LEAF].core.state.channels[0].excess_delay_ms == 50.0


def test_repair_asks_a_bounded_number_of_relays(counts):
    """No relay has a reservation from the origin, so each refuses. No epoch follows the failure."""
    edge, relays = 31, range(2, 31)
    limits_kbps = dict.fromkeys([(0, 1), *((source, edge) for source in range(1, edge))], AMPLE_KBPS)
    overlay = create_overlay(dict.fromkeys(range(1, edge), (0, 0)) | {edge: (1, 2)}, limits_kbps)
    add_viewers(overlay, [(edge, 0)])
    overlay.network.kill_process(1)
    overlay.network.run_for(2.0)
    assert sum(counts[relay, "Subscribe"] > 0 for relay in relays) == 1 + MAX_SEARCHED_PARENT_COUNT
