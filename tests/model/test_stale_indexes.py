"""A node's plan across snapshots, which may or may not descend from its epoch."""

from relaytree.model.node_plan import Directory, NodePlan, NodeUpdate, SiteUpdate, encode_directory
from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.topology import Channel, Node

NODES = (Node("origin", 0, "origin", 10), Node("backup", 0, "origin", 10))


def adopt_snapshot(plan, epoch, channel_names, assignments):
    directory = Directory(NODES, tuple(Channel(name, 0, 100, 25, 1, 2) for name in channel_names))
    plan.apply_update(NodeUpdate(epoch, "", None, encode_directory(directory), origin_assignments=assignments))


def test_growing_history_has_no_stale_index_and_no_conflict():
    plan, stale_indexes = NodePlan("origin"), []
    plan.stale_index_callbacks.append(stale_indexes.append)
    adopt_snapshot(plan, 2, "a", {0: OriginAssignment(0, 2)})
    adopt_snapshot(plan, 3, "a", {0: OriginAssignment(0, 2)})
    adopt_snapshot(plan, 9, "ab", {0: OriginAssignment(1, 4), 1: OriginAssignment(1, 8)})
    assert (stale_indexes, plan.assignment_conflicts) == ([], {})


def test_origin_publishes_nothing_between_a_lost_assignment_and_a_later_one():
    plan = NodePlan("origin")
    adopt_snapshot(plan, 9, "a", {0: OriginAssignment(1, 4)})
    for epoch in (7000, 7001):
        adopt_snapshot(plan, epoch, "a", {})
        assert not plan.can_publish(0)
    adopt_snapshot(plan, 7002, "a", {0: OriginAssignment(0, 7002)})
    assert plan.can_publish(0)


def test_node_whose_routes_outlast_a_lost_channel_adopts_its_new_assignment():
    plan = NodePlan("origin")
    directory = Directory(NODES, tuple(Channel(name, 0, 100, 25, 1, 2) for name in "ab"))
    plan.apply_update(NodeUpdate(2, "", None, encode_directory(directory), site=SiteUpdate(None, b"\xff" * 16, b"")))
    adopt_snapshot(plan, 7000, "a", {})
    adopt_snapshot(plan, 7001, "ab", {1: OriginAssignment(1, 7001)})
    assert plan.get_planned_assignment(1).node == 1
