"""A channel leaves a working origin only for one that answers pings, and a switchover requires probed trunks."""

import pytest
from msgspec.structs import replace

from relaytree.model.origin_assignment import SuccessorStatus
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.settings import PlannerSettings
from tests.planning.test_origin_selection import BACKUP, BACKUP_SITE, EAST, THIRD, OriginDriver, create_network
from tests.support.planning import ORIGIN

IDLE_TRUNKS = frozenset({(BACKUP_SITE, EAST)})
UNVERIFIED, VERIFIED = SuccessorStatus(verified_trunks=frozenset()), SuccessorStatus(verified_trunks=IDLE_TRUNKS)


def test_silent_origin_stays_active_until_its_backup_answers_a_ping():
    driver = OriginDriver(create_network())
    driver.engine.set_successor_status(SuccessorStatus(frozenset([BACKUP])))
    driver.publishing_origins = {BACKUP}
    driver.run_switchovers()
    assert driver.get_origins() == [ORIGIN] * 4
    driver.engine.set_successor_status(SuccessorStatus())
    driver.settle(0)
    assert driver.get_origins() == [BACKUP] * 4


def test_lost_origin_fails_over_without_a_ping():
    driver = OriginDriver(create_network())
    driver.engine.set_successor_status(SuccessorStatus(frozenset([BACKUP])))
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    driver.settle(0)
    assert driver.get_origins() == [BACKUP] * 4


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_switchover_begins_when_its_idle_trunks_are_verified(has_new_leader):
    driver = OriginDriver(create_network())
    driver.engine.set_successor_status(UNVERIFIED)
    driver.drain_origin()
    driver.run_switchovers(1)
    if has_new_leader:
        driver.engine = PlanningEngine(driver.plan, PlannerSettings())
        driver.set_viewers(driver.pairs, 1)
        driver.engine.set_successor_status(UNVERIFIED)
    driver.run_switchovers()
    assert driver.engine.find_switchover_trunks() == IDLE_TRUNKS
    assert not any(each.switchover for result in driver.results for each in result.plan.origin_assignments.values())
    driver.engine.set_successor_status(VERIFIED)
    driver.run_switchovers()
    assert driver.get_origins() == [BACKUP] * 4 and not driver.has_failed_over()
    assert not driver.engine.find_switchover_trunks()


def test_switchover_returns_to_its_origin_if_a_probe_fails_meanwhile():
    driver = OriginDriver(create_network())
    driver.engine.set_successor_status(VERIFIED)
    driver.drain_origin()
    driver.run_switchovers(1)
    assert all(each.switchover for each in driver.plan.origin_assignments.values())
    driver.engine.set_successor_status(UNVERIFIED)
    driver.settle(0)
    driver.run_switchovers()
    assert driver.get_origins() == [ORIGIN] * 4 and not driver.has_failed_over()
    assert all(each.is_offered for each in driver.plan.origin_assignments.values())


def create_distant_backup_driver():
    topology = create_network()
    trunks = tuple(replace(each, delay_ms=200.0) if each.sites in IDLE_TRUNKS else each for each in topology.trunks)
    return OriginDriver(replace(topology, trunks=trunks))


def list_backup_targets(driver):
    links = driver.plan.links
    return set(links["target"][(links["source"] == BACKUP) & (links["limit_kbps"] > 0)].tolist())


@pytest.mark.parametrize("is_lost", [True, False])
def test_long_links_of_a_successor_are_reserved_while_the_active_origin_misses_pings(is_lost):
    driver = create_distant_backup_driver()
    driver.engine.set_successor_status(SuccessorStatus(frozenset([ORIGIN])))
    driver.settle(0)
    assert (early_targets := list_backup_targets(driver)) and driver.get_origins() == [ORIGIN] * 4
    if is_lost:
        driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    else:
        driver.engine.set_successor_status(SuccessorStatus())
    driver.settle(0)
    assert list_backup_targets(driver) >= early_targets if is_lost else not list_backup_targets(driver)


@pytest.mark.parametrize("capacity_mbps", [19, 26])
def test_long_link_of_a_successor_precedes_the_headroom_of_other_channels(capacity_mbps):
    """CD4: the channels of a third origin, with their failure spare, fill the successor's trunk."""
    topology = create_network()
    fields = {"delay_ms": 200.0, "capacity_mbps": capacity_mbps}
    trunks = tuple(replace(each, **fields) if each.sites in IDLE_TRUNKS else each for each in topology.trunks)
    other_channels = (replace(each, origin=THIRD, backup_origin=None) for each in topology.channels[1:])
    topology = replace(topology, trunks=trunks, channels=(topology.channels[0], *other_channels))
    driver = OriginDriver(topology, publishing_origins=(ORIGIN, BACKUP, THIRD))
    driver.drain_origin()
    driver.run_switchovers(1)
    switchover = driver.plan.origin_assignments[0].switchover
    assert list_backup_targets(driver) and not driver.has_refused_pair()
    assert switchover.is_ready and switchover.setup_ms > 5 * fields["delay_ms"]
