"""`drain` calls a target safe only on evidence, and the answer stays true."""

from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.json import decode
from msgspec.structs import replace
from structlog.testing import capture_logs

from relaytree.controller.admin import drains, routes
from relaytree.controller.report_table import compute_current_demand
from relaytree.model.errors import OperationError
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Node, Topology
from tests.planning.test_drains import create_diamond
from tests.planning.test_random_plans import create_random_topology
from tests.support.planning import ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

BACKUP_ORIGIN, LOCAL_EDGE = 2, 3


def create_mixed_site_topology(has_backup: bool) -> Topology:
    """Site 0 has the origin and an edge, and site 1 an edge and the backup origin."""
    channel = replace(create_channel(), backup_origin=BACKUP_ORIGIN if has_backup else None)
    topology = create_topology([1], [create_trunk(0, 1), create_trunk(1, 0)], [channel])
    return replace(topology, nodes=(*topology.nodes, Node("backup", 1, "origin", 100), Node("local", 0, "edge", 100)))


def drain_target(driver: EngineDriver, text: str) -> drains.DrainTarget:
    target = drains.parse_target(driver.plan.topology, text)
    driver.engine.set_directives(target.add_to(driver.plan.directives))
    driver.run_for(1)
    while driver.engine.get_drain_progress().settled_epoch is None:
        driver.run_for(1)
    return target


def find_obstacle(driver: EngineDriver, target, reports: dict, watched_channels=()) -> tuple[str | None, bool]:
    """Each node that `reports` omits has confirmed the plan, and a value of None is a missing report."""
    reports = {
        node: NodeReport(node, 0, driver.plan.epoch) for node in range(len(driver.plan.topology.nodes))
    } | reports
    reports = {node: report for node, report in reports.items() if report is not None}
    return drains.find_obstacle(driver.plan, target, reports, set(watched_channels), driver.engine.get_drain_progress())


def test_site_is_unsafe_while_a_channel_is_in_use_at_its_origin() -> None:
    driver = EngineDriver(create_mixed_site_topology(has_backup=False))
    assert drains.parse_target(driver.plan.topology, "site:site-0").nodes == {ORIGIN, LOCAL_EDGE}
    target = drain_target(driver, "site:site-0")
    expected = ("no other available origin has a publisher of channel-0", True)
    report = NodeReport(ORIGIN, 0, driver.plan.epoch, published_channels=[0])
    assert find_obstacle(driver, target, {ORIGIN: report}) == expected
    assert find_obstacle(driver, target, {}, watched_channels=[0]) == expected
    assert find_obstacle(driver, target, {}) == (None, False)


def test_closed_origin_stays_safe_when_a_publisher_connects() -> None:
    driver = EngineDriver(create_mixed_site_topology(has_backup=False))
    target = drain_target(driver, "site:site-0")
    driver.engine.close_origins([ORIGIN])
    driver.run_for(5)
    report = NodeReport(ORIGIN, 0, driver.plan.epoch, published_channels=[0])
    assert find_obstacle(driver, target, {ORIGIN: report}) == (None, False)


@pytest.mark.parametrize("report", [None, NodeReport(ORIGIN, 0, 1)], ids=["missing", "outdated"])
def test_origin_without_a_current_report_is_unsafe(report: NodeReport | None) -> None:
    driver = EngineDriver(create_mixed_site_topology(has_backup=True))
    driver.settle()
    message, has_no_alternative = find_obstacle(driver, drain_target(driver, "node:node-0"), {ORIGIN: report})
    assert message.startswith("node-0 did not yet confirm") and not has_no_alternative


def test_trunk_is_unsafe_while_an_edge_receives_over_it_because_its_new_parent_is_slow() -> None:
    driver = EngineDriver(create_diamond(), [(0, 3)])
    driver.settle()
    target = drain_target(driver, "trunk:site-1/site-3")
    assert find_obstacle(driver, target, {}) == (None, False)
    report = NodeReport(3, 0, driver.plan.epoch, detour_parents={0: 1})
    assert "did not yet move" in find_obstacle(driver, target, {3: report})[0]


async def test_saved_drain_is_confirmed_although_the_leadership_ends_before_the_answer() -> None:
    driver = EngineDriver(create_mixed_site_topology(has_backup=False))
    driver.settle()
    saved = SimpleNamespace(plan=driver.plan)

    async def submit_change(function, *arguments) -> int:
        function(driver, *arguments)
        saved.plan = driver.settle().plan
        return saved.plan.epoch

    async def confirm_epoch() -> int | None:
        return None if saved.plan.directives.drained_nodes else saved.plan.epoch

    async def call_worker(*_arguments) -> None:
        raise OperationError("this planner is not the leader")

    async def get_demand():
        return compute_current_demand([])

    planning = SimpleNamespace(submit_change=submit_change, call_worker=call_worker)
    replica = SimpleNamespace(saved=saved, planning=planning, get_demand=get_demand, get_reports=dict)
    service = SimpleNamespace(confirm_epoch=confirm_epoch, get_status=lambda: SimpleNamespace(leader_name=None))
    api = routes.AdminApi(None, None, replica, None, service, None)
    request = make_mocked_request("PUT", "/v1/drains/node:local", match_info={"target": "node:local"})
    with capture_logs() as records:
        status = decode((await routes._handle_change(api._handle_drain, request)).body)
    assert status["is_drained"] and not status["is_safe_to_stop"]
    assert "rejected" not in [record.get("result") for record in records]


def draw_target(topology: Topology, rng: np.random.Generator) -> str:
    edge = topology.nodes[rng.integers(2, len(topology.nodes))]
    texts = [f"node:{edge.name}", f"site:{topology.sites[edge.site].name}"]
    texts += [f"trunk:{topology.format_trunk(trunk.sites)}" for trunk in rng.permutation(topology.trunks)[:1]]
    return str(rng.choice(texts))


# 80 adds a site below one whose only watching edge is drained.
@pytest.mark.parametrize("seed", [*range(24), 80])
def test_no_stream_uses_a_safe_target_after_later_drains_joins_and_leader_changes(seed: int) -> None:
    rng = np.random.default_rng(seed)
    driver = EngineDriver(topology := create_random_topology(rng, is_tight=seed % 2 == 1))
    sites, safe_targets, served_pairs = [node.site for node in topology.nodes], [], set()
    for _ in range(8):
        pairs = np.argwhere(rng.random((len(topology.channels), len(sites) - 2)) < 0.1) + np.array([0, 2])
        driver.set_viewers(map(tuple, pairs.tolist()), 1, is_blocked=True)
        driver.run_for(rng.choice([3, 33]))
        target = drain_target(driver, draw_target(topology, rng))
        safe_targets += [target] if find_obstacle(driver, target, {})[0] is None else []
        if rng.random() < 0.3:
            driver = EngineDriver(driver.plan, driver.pairs)
            driver.engine.acknowledge_epoch(driver.plan.epoch)
        while any(result.statistics.moved_branch_count or result.statistics.is_full for result in driver.run_for(3)):
            pass
        inspector, drained_nodes = driver.settle(0), driver.plan.directives.drained_nodes
        assert served_pairs <= inspector.served_pairs, "a drain displaced an admitted viewer"
        served_pairs = inspector.served_pairs
        for source, receiver in inspector.link_channels:
            is_internal = sites[source] == sites[receiver] and receiver in drained_nodes
            for each in safe_targets:
                assert source < 2 or source not in each.nodes or is_internal, (each, source, receiver)
                assert (sites[source], sites[receiver]) not in each.trunks, (each, source, receiver)


def test_lost_origin_is_unsafe_while_its_channel_has_no_other_publisher() -> None:
    driver = EngineDriver(create_mixed_site_topology(has_backup=True))
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    target = drain_target(driver, f"node:{driver.plan.topology.nodes[ORIGIN].name}")
    expected = ("no other available origin has a publisher of channel-0", True)
    assert find_obstacle(driver, target, {ORIGIN: NodeReport(ORIGIN, 0, 1, published_channels=[0])}) == expected
    assert find_obstacle(driver, target, {ORIGIN: None}, watched_channels=[0]) == expected
    assert find_obstacle(driver, target, {ORIGIN: NodeReport(ORIGIN, 0, 1, child_subscription_count=1)})[0] is None


@pytest.mark.parametrize("change", ["none", "leader", "retry", "departure"])
@pytest.mark.parametrize("is_trunk", [False, True])
def test_drain_target_without_an_alternative_serves_again_after_its_fault(is_trunk: bool, change: str) -> None:
    pairs = {(channel, 3) for channel in range(3)}
    driver = EngineDriver(create_diamond(channel_count=3, second_path_mbps=1.8), pairs)
    target = drain_target(driver, "trunk:site-1/site-3" if is_trunk else f"node:{driver.plan.topology.nodes[1].name}")
    driver.engine.set_lost(target.nodes, target.trunks)
    refused_pairs = pairs - set(driver.settle(10).served_pairs)
    if change == "leader":
        driver = EngineDriver(driver.plan, driver.pairs)
        driver.settle(10)
    assert refused_pairs and find_obstacle(driver, target, {})[0] is not None
    if change in ("retry", "departure"):
        driver.set_viewers(refused_pairs, 0)
    driver.engine.set_lost(frozenset(), frozenset())
    driver.run_for(1)
    if change == "retry":
        driver.set_viewers(refused_pairs, 1, is_blocked=True)
    assert set(driver.settle(10).served_pairs) == driver.pairs
    assert (find_obstacle(driver, target, {})[0] is None) == (change == "departure")


def test_inactive_origin_is_unsafe_while_it_has_the_only_publisher() -> None:
    """DF1: the channel fails over to it as soon as it has a path to a viewer."""
    driver = EngineDriver(create_mixed_site_topology(has_backup=True))
    target = drain_target(driver, "node:backup")
    reports = {node: NodeReport(node, 0, driver.plan.epoch, published_channels=[0]) for node in (ORIGIN, BACKUP_ORIGIN)}
    assert find_obstacle(driver, target, reports) == (None, False)
    del reports[ORIGIN]
    assert find_obstacle(driver, target, reports) == ("no other available origin has a publisher of channel-0", True)
    driver.engine.close_origins([BACKUP_ORIGIN])
    driver.run_for(5)
    assert find_obstacle(driver, target, reports) == (None, False)
