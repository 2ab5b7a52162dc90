"""Random successions of plans. Their content is arbitrary; only the shapes and the key order are valid."""

import dataclasses

import msgspec
import numpy as np

from relaytree.model.directives import Directives
from relaytree.model.node_plan import INGRESS, NO_NODE, OriginStart
from relaytree.model.plan import Plan, Table, compute_table_keys, create_empty_plan
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk

TREE_COUNT = 3


def create_topology(site_sizes: tuple[int, ...] = (1, 3, 3, 1), channel_count: int = 6) -> Topology:
    """Site 0 holds the origins; trunks join it to each other site, and those to each other."""
    sites = tuple(Site(f"site-{site}", 0.5, 0.01) for site in range(len(site_sizes)))
    nodes = tuple(
        Node(f"node-{site}-{number}", site, "edge" if site else "origin", 1000.0)
        for site, size in enumerate(site_sizes)
        for number in range(size)
    )
    trunks = tuple(
        Trunk(source, target, 5.0, 0.1, 1000.0)
        for source in range(len(sites))
        for target in range(1, len(sites))
        if source != target
    )
    channels = tuple(Channel(f"channel-{index}", 0, 1000.0, 30.0, 2.0, 5.0) for index in range(channel_count))
    return Topology(sites, nodes, trunks, channels)


def create_random_plans(seed: int, plan_count: int) -> list[Plan]:
    """Return epochs 0 to `plan_count`."""
    generator = np.random.default_rng(seed)
    plans = [create_empty_plan(create_topology())]
    for _ in range(plan_count):
        plans.append(_create_successor(plans[-1], generator))
    return plans


def assert_plans_equal(actual: Plan, expected: Plan) -> None:
    for field in dataclasses.fields(Plan):
        actual_value, expected_value = getattr(actual, field.name), getattr(expected, field.name)
        if field.name == "local_trees":
            assert all(np.array_equal(*trees) for trees in zip(actual_value, expected_value, strict=True))
        elif isinstance(expected_value, np.ndarray):
            assert np.array_equal(actual_value, expected_value), field.name
        else:
            assert actual_value == expected_value, field.name


def _create_successor(plan: Plan, generator: np.random.Generator) -> Plan:
    epoch, topology = plan.epoch + 1, plan.topology
    if generator.random() < 0.08:
        topology = msgspec.structs.replace(
            topology,
            nodes=(*topology.nodes, Node(f"added-{epoch}", 1, "edge", 10.0)),
            channels=(*topology.channels, Channel(f"added-{epoch}", 0, 1.0, 1.0, 1.0, 1.0)),
        )
        plan = dataclasses.replace(create_empty_plan(topology), descriptors=plan.descriptors)
    node_count, channel_count = len(topology.nodes), len(topology.channels)
    local_trees = tuple(
        generator.choice([*nodes, INGRESS, NO_NODE], (TREE_COUNT, len(nodes))).astype(np.uint16)
        if not len(trees) or generator.random() < 0.2
        else trees
        for trees, nodes in zip(plan.local_trees, topology.group_nodes_by_site(), strict=True)
    )
    is_rerouted = generator.random((*plan.routes.shape[:2], 1)) < generator.choice([0, 0.1, 0.9])
    new_routes = generator.integers(0, [TREE_COUNT, node_count] * 2, plan.routes.shape).astype(np.uint16)
    changes = {
        "descriptors": plan.descriptors | {int(generator.integers(channel_count)): Descriptor(epoch, 2.0, 1.0)},
        "origin_starts": {0: OriginStart(int(generator.integers(1 << 62)), epoch)},
        "lost_nodes": frozenset(generator.integers(node_count, size=generator.integers(3)).tolist()),
        "lost_trunks": frozenset([(1, 2)][: generator.integers(2)]),
        "directives": Directives(drained_nodes=frozenset([epoch % node_count][: generator.integers(2)])),
        "planner_state": generator.bytes(generator.integers(3)),
        "routes": np.where(is_rerouted, new_routes, plan.routes),
        "links": _change_table(plan.links, node_count, node_count, "reserved_kbps", generator),
        "refusals": _change_table(plan.refusals, node_count, channel_count, "resource", generator),
    }
    changes = {name: value for name, value in changes.items() if generator.random() < 0.6}
    return dataclasses.replace(plan, epoch=epoch, local_trees=local_trees, **changes)


def _change_table(table: Table, first_limit: int, second_limit: int, field: str, generator) -> Table:
    rows = np.zeros(generator.integers(12), table.dtype)
    first_field, second_field = table.dtype.names[:2]
    rows[first_field], rows[second_field] = generator.integers(0, [first_limit, second_limit], (len(rows), 2)).T
    rows[field] = generator.integers(1, 4, len(rows))
    rows = np.concatenate([rows[rows[first_field] != rows[second_field]], table[generator.random(len(table)) < 0.8]])
    return rows[np.unique(compute_table_keys(rows), return_index=True)[1]]
