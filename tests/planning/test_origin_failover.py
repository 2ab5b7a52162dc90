"""The planner's half of an origin failover or switchover."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from relaytree.model.directives import Directives
from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.plan import compute_table_keys
from relaytree.model.plan_delta import apply_delta, compute_snapshot, decode_delta, encode_delta, select_rows
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Node, Site
from tests.support.planning import LARGE_MBPS, ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

BACKUP, BACKUP_SITE = 7, 3
PAIRS = [(channel, edge) for channel in range(2) for edge in range(1, BACKUP)]


@pytest.fixture
def driver() -> EngineDriver:
    """Channel 0 has a backup origin in a site of its own, and channel 1 has none."""
    trunks = [create_trunk(0, 1), create_trunk(1, 2), create_trunk(2, 1), create_trunk(BACKUP_SITE, 2)]
    topology = create_topology([3, 3], trunks, [replace(create_channel(0), backup_origin=BACKUP), create_channel(1)])
    nodes = (*topology.nodes, Node("backup", BACKUP_SITE, "origin", LARGE_MBPS))
    driver = EngineDriver(replace(topology, sites=(*topology.sites, Site("backup", 0.5, 0.01)), nodes=nodes), PAIRS)
    report_publishers(driver, ORIGIN, [0, 1])
    report_publishers(driver, BACKUP, [0])
    driver.settle()
    return driver


def report_publishers(driver: EngineDriver, origin: int, channels: list[int], **fields: object) -> None:
    driver.engine.handle_report(NodeReport(origin, 1, driver.plan.epoch, published_channels=channels, **fields))


def get_roots(driver: EngineDriver, channel: int) -> set[int]:
    """Return where the channel's paths begin in the next epoch, which must serve all of its pairs."""
    paths = driver.settle(0).paths
    return {paths[pair][-1] for pair in PAIRS if pair[0] == channel}


def list_open_links(driver: EngineDriver) -> list[tuple[int, int]]:
    return driver.plan.links[driver.plan.links["limit_kbps"] > 0][["source", "target"]].tolist()


def test_idle_backup_has_no_reservation(driver: EngineDriver) -> None:
    assert get_roots(driver, 0) == {ORIGIN}
    assert BACKUP not in driver.plan.links["source"]


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_epoch_that_loses_an_origin_serves_its_channel_from_the_backup(driver: EngineDriver, has_new_leader) -> None:
    if has_new_leader:
        driver = EngineDriver(driver.plan, PAIRS)
        report_publishers(driver, BACKUP, [0])
    epoch = driver.plan.epoch + 1
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    assert get_roots(driver, 0) == {BACKUP}
    assert (driver.plan.epoch, driver.plan.origin_assignments) == (epoch, {0: OriginAssignment(BACKUP, epoch)})
    assert {channel for channel, _ in driver.get_refusal_reasons()} == {1}


@pytest.mark.parametrize(
    ("main_has_video", "backup_has_video", "expected"),
    [(False, True, BACKUP), (True, False, ORIGIN), (False, False, ORIGIN), (True, True, ORIGIN), (None, True, ORIGIN)],
)
def test_origin_without_pictures_yields_to_one_with_pictures(driver, main_has_video, backup_has_video, expected):
    report_publishers(driver, ORIGIN, [0, 1], has_video={} if main_has_video is None else {0: main_has_video})
    report_publishers(driver, BACKUP, [0], has_video={0: backup_has_video})
    assert get_roots(driver, 0) == {expected}


def test_stalled_television_changes_to_audio_only_when_its_origin_is_lost(driver: EngineDriver) -> None:
    report_publishers(driver, BACKUP, [0], has_video={0: False})
    report_publishers(driver, ORIGIN, [1], stalled_channels=(0,), has_video={0: True})
    driver.settle()
    assert driver.plan.get_active_origin(0) == ORIGIN
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    assert get_roots(driver, 0) == {BACKUP}


def test_radio_fails_over_without_pictures(driver: EngineDriver) -> None:
    report_publishers(driver, BACKUP, [0], has_video={0: False})
    report_publishers(driver, ORIGIN, [1], stalled_channels=(0,), has_video={0: False})
    assert get_roots(driver, 0) == {BACKUP}


def test_new_leader_keeps_the_backup_after_the_silent_publisher_returns(driver: EngineDriver) -> None:
    report_publishers(driver, ORIGIN, [1])
    assert get_roots(driver, 0) == {BACKUP}
    successor = EngineDriver(apply_delta(None, decode_delta(encode_delta(compute_snapshot(driver.plan)))), PAIRS)
    report_publishers(successor, ORIGIN, [0, 1])
    report_publishers(successor, BACKUP, [0])
    successor.engine.request_epoch()
    assert not successor.settle(35).find_unprotected_pairs()
    assert get_roots(successor, 0) == {BACKUP}


@pytest.mark.parametrize("channel", [0, 1], ids=["drain", "apply"])
def test_one_epoch_reserves_both_trees_of_a_planned_change(driver: EngineDriver, channel: int) -> None:
    topology, former_links = driver.plan.topology, driver.plan.links
    if channel == 0:
        driver.engine.set_directives(Directives(drained_nodes=frozenset([ORIGIN])))
    else:
        channels = topology.channels[0], replace(topology.channels[1], origin=BACKUP)
        driver.engine.set_topology(replace(topology, channels=channels))
        driver.settle()
        assert driver.plan.origin_assignments == {1: OriginAssignment(ORIGIN)}
        report_publishers(driver, BACKUP, [0, 1])
    assert get_roots(driver, channel) == {BACKUP}
    epoch, switchover = driver.plan.epoch, driver.plan.origin_assignments[channel].switchover
    assert (switchover.predecessor, switchover.is_ready) == (ORIGIN, True)
    driver.settle(70)
    links, _ = select_rows(driver.plan.links, compute_table_keys(former_links))
    assert (links["limit_kbps"] >= former_links["limit_kbps"])[former_links["source"] == ORIGIN].all()
    report_publishers(driver, ORIGIN, [0, 1], final_sequences={channel: 77})
    driver.settle(35)
    assert driver.plan.origin_assignments[channel] == OriginAssignment(BACKUP, epoch, 77)
    links, _ = select_rows(driver.plan.links, compute_table_keys(former_links))
    assert (links["reserved_kbps"] < former_links["reserved_kbps"])[former_links["source"] == ORIGIN].any()


@pytest.mark.parametrize("lost_edges", [(1, 2, 3), (4, 5, 6)], ids=["first site", "second site"])
@pytest.mark.parametrize(("duration_s", "is_restored"), [(1, True), (4, False)])
def test_links_of_a_former_tree_return_with_their_targets(driver, lost_edges, duration_s, is_restored) -> None:
    """SW3. A resume at those edges may require frames that only the former tree has."""
    topology = driver.plan.topology
    topology = replace(
        topology, trunks=(*topology.trunks, create_trunk(BACKUP_SITE, 1)), channels=topology.channels[:1]
    )
    driver = EngineDriver(topology, [(0, 1), (0, 4)])
    engine = driver.engine
    report_publishers(driver, ORIGIN, [0])
    report_publishers(driver, BACKUP, [0])
    path = driver.settle().paths[0, 4]
    pair = next(
        (source, target) for target, source in pairwise(path) if target in lost_edges and source not in lost_edges
    )
    engine.set_directives(Directives(drained_nodes=frozenset([ORIGIN])))
    driver.settle(0)
    report_publishers(driver, ORIGIN, [0], final_sequences={0: 77})
    engine.set_lost(frozenset(lost_edges), frozenset())
    driver.settle(duration_s)
    assert pair not in list_open_links(driver)
    engine.set_lost(frozenset(), frozenset())
    driver.settle(0)
    assert driver.plan.get_active_origin(0) == BACKUP
    assert (pair in list_open_links(driver)) == is_restored


def test_canceled_switchover_begins_again(driver: EngineDriver) -> None:
    driver.engine.set_directives(Directives(drained_nodes=frozenset([ORIGIN])))
    assert get_roots(driver, 0) == {BACKUP}
    report_publishers(driver, BACKUP, [])
    assert get_roots(driver, 0) == {ORIGIN}
    assert driver.plan.origin_assignments[0] == OriginAssignment(ORIGIN, driver.plan.epoch, resumed_epoch=0)
    report_publishers(driver, ORIGIN, [0, 1])
    report_publishers(driver, BACKUP, [0])
    assert get_roots(driver, 0) == {BACKUP} and driver.plan.origin_assignments[0].switchover


def register_origins(driver: EngineDriver, origin: int, incarnations: list[int]) -> None:
    for incarnation in incarnations:
        driver.engine.register_origin(origin, incarnation)
        driver.settle(0)


@pytest.mark.parametrize("is_origin_lost_first", [False, True])
def test_backup_takes_over_after_a_delayed_start_request(driver: EngineDriver, is_origin_lost_first: bool) -> None:
    register_origins(driver, BACKUP, [1, 2])  # Process 1 runs. Process 2 exited before it started.
    if not is_origin_lost_first:
        report_publishers(driver, BACKUP, [0])
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    if is_origin_lost_first:
        driver.settle(3)
        assert driver.plan.get_active_origin(0) == ORIGIN
        report_publishers(driver, BACKUP, [0])
    assert get_roots(driver, 0) == {BACKUP}


def test_delayed_start_request_causes_no_failover(driver: EngineDriver) -> None:
    register_origins(driver, ORIGIN, [1, 2])
    report_publishers(driver, BACKUP, [0, 1])
    driver.settle(3)
    report_publishers(driver, ORIGIN, [0, 1])
    driver.settle(3)
    assert not driver.plan.origin_assignments


def test_first_report_of_a_restarted_origin_causes_a_failover(driver: EngineDriver) -> None:
    register_origins(driver, ORIGIN, [1, 2])
    driver.engine.handle_report(NodeReport(ORIGIN, 2, driver.plan.epoch))
    assert get_roots(driver, 0) == {BACKUP}
