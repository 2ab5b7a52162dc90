import random
from itertools import pairwise
from unittest import mock

import msgspec
import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.controller.frontend import update_builder
from relaytree.controller.frontend.update_builder import MAX_HISTORY_LENGTH, UpdateBuilder
from relaytree.model.node_plan import NO_NODE, Link, NodePlan, NodeUpdate, decompress_update
from relaytree.model.plan import Plan, compute_parents
from relaytree.model.plan_delta import PlanDelta, TableDelta, compute_delta, compute_snapshot
from relaytree.model.refusal import describe_refusal
from relaytree.model.sizing import compute_declared_descriptor
from tests.support.plan_validation import validate_plan
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk
from tests.support.plans import create_random_plans


def assert_node_holds_plan(node_plan: NodePlan, plan: Plan) -> None:
    node, channels = node_plan.index, np.arange(len(plan.topology.channels))
    parents = zip(*(compute_parents(plan, channels, is_backup)[:, node] for is_backup in (False, True)), strict=True)
    for channel, expected in enumerate(parents):
        is_revoked = node_plan.is_channel_revoked(channel)
        assert node_plan.get_parents(channel) == ((NO_NODE, NO_NODE) if is_revoked else expected)
        assert not is_revoked or (channel in plan.descriptors and channel in node_plan.refusals)
    links = [Link(*row) for row in plan.links.tolist()]
    assert node_plan.outgoing_links == {link.target: link for link in links if link.source == node}
    assert node_plan.incoming_links == {link.source: link for link in links if link.target == node}
    refusals = [row for row in plan.refusals.tolist() if row[0] == node]
    assert node_plan.refusals == {row[1]: describe_refusal(plan.topology, *row) for row in refusals}
    for index, channel in enumerate(plan.topology.channels):
        assert node_plan.get_descriptor(index) == plan.descriptors.get(index, compute_declared_descriptor(channel))


@settings(deadline=None, max_examples=40)
@given(st.integers(0, 1 << 32), st.booleans())
def test_update_from_any_earlier_base_gives_the_saved_plan(seed, is_compressed):
    """The base is any epoch that the node once held, as when the node's other frontend was faster."""
    plans, generator = create_random_plans(seed, 20), random.Random(seed)
    builder = UpdateBuilder(compute_snapshot(plans[1]), "hash")
    node_plans = [NodePlan(node.name) for node in plans[0].topology.nodes]
    adopted_epochs = [[None] for _ in node_plans]
    for base, plan in pairwise(plans[1:]):
        builder.apply_delta(compute_delta(base, plan), f"hash-{plan.epoch}")
        for node in generator.sample(range(len(node_plans)), 3):
            with mock.patch.object(update_builder, "_MIN_COMPRESSED_ROUTE_BYTES", 0 if is_compressed else 1 << 30):
                update = builder.create_update(node, generator.choice(adopted_epochs[node][-3:]))
            assert (update.site if is_compressed else update.compressed_site) is None
            update = msgspec.msgpack.decode(msgspec.msgpack.encode(update), type=NodeUpdate)
            node_plans[node].apply_update(decompress_update(update))
            adopted_epochs[node].append(plan.epoch)
            assert (update.epoch, update.epoch_hash) == (plan.epoch, f"hash-{plan.epoch}")
            assert_node_holds_plan(node_plans[node], plan)


def test_node_beyond_the_history_receives_a_snapshot_without_the_directory():
    builder = UpdateBuilder(compute_snapshot(create_random_plans(1, 1)[1]), "")
    for epoch in range(2, MAX_HISTORY_LENGTH + 3):
        assert builder.apply_delta(PlanDelta(epoch), "") == set()
    assert builder.create_update(1, 2) == NodeUpdate(builder.plan.epoch, "", base_epoch=2)
    update = builder.create_update(1, 1)
    assert (update.base_epoch, update.directory, update.site.channels) == (None, None, None)


def test_large_network_sends_a_changed_route_at_once_only_to_the_nodes_with_a_changed_branch():
    topology = create_topology(
        [update_builder.MAX_BROADCAST_NODE_COUNT], [create_trunk(0, 1)], map(create_channel, range(2))
    )
    driver = EngineDriver(topology, [(0, edge) for edge in range(1, len(topology.nodes))])
    driver.settle()
    base, builder = driver.plan, UpdateBuilder(compute_snapshot(driver.plan), "")
    driver.set_viewers([(1, 77)], 1, is_blocked=True)
    result = driver.run_for(0.1)[0]
    path = validate_plan(result.plan, [(1, 77)]).paths[1, 77]
    assert set(result.rerouted_nodes) == set(path)
    delta = msgspec.structs.replace(
        compute_delta(base, result.plan), links=TableDelta(), rerouted_nodes=result.rerouted_nodes
    )
    assert 1 in delta.sites
    assert builder.apply_delta(delta, "") == set(path)
