from relaytree.controller.dashboard.history import History
from relaytree.model.plan import create_empty_plan
from relaytree.model.topology import Node, Site, Topology


def test_delay_stays_visible_between_the_reports_of_nodes_and_then_expires() -> None:
    plan = create_empty_plan(Topology((Site("a", 1.0, 0.01),), (Node("edge", 0, "edge", 10.0),), (), ()))
    history = History()
    for cumulative_counts in [[100]] * 5 + [[200]] * 7:
        history.record_sample(plan, None, "planner-1", cumulative_counts, None)
    assert [sample.p50_delay_ms for sample in history.samples] == [2.5] * 11 + [None]
