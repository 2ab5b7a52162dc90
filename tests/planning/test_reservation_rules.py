"""Reservations fit their trunks, protection is true, and a far viewer affects only itself."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from relaytree.model.topology import Channel
from relaytree.planning.settings import PlannerSettings, Protection
from tests.support.admission_sequences import AdmissionSequence
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


def test_no_reservation_rises_on_a_trunk_that_apply_removes():
    trunks = [create_trunk(*ends, capacity_mbps=2.5) for ends in [(0, 1), (0, 2), (1, 2), (2, 1)]]
    channels = [create_channel(0, 800), create_channel(1, 800), create_channel(2, 800, delay_bound_ms=60)]
    topology = create_topology([1, 1], trunks, channels, egress_mbps={1: 2, 2: 2})
    driver = EngineDriver(topology)
    driver.settle()
    driver.set_viewers([(channel, edge) for channel in (0, 1) for edge in (1, 2)], 1, is_blocked=True)
    assert len(driver.settle().served_pairs) == 4
    driver.engine.set_topology(replace(topology, trunks=tuple(trunks[2:])))
    links = [result.plan.links for result in driver.run_for(3)]
    assert 0 < max(each["reserved_kbps"][each["source"] == 0].max(initial=0) for each in links) <= 2500


def find_disconnected_pairs(plan, pairs):
    """Return the pairs that have no path over links that reserve their channel's rate, after some cut."""
    sites, disconnected_pairs = [node.site for node in plan.topology.nodes], set()
    links = plan.links[plan.links["reserved_kbps"] >= 1000][["source", "target"]].tolist()
    for trunk in plan.topology.trunks:
        intact_links, reached = [each for each in links if {sites[node] for node in each} != set(trunk.sites)], {0}
        while new_nodes := {target for source, target in intact_links if source in reached} - reached:
            reached |= new_nodes
        disconnected_pairs |= {pair for pair in pairs if pair[1] not in reached}
    return disconnected_pairs


@pytest.mark.parametrize(
    ("site_pairs", "unprotected_count"), [([*permutations(range(3), 2)], 0), ([(0, 1), (1, 2)], 8)]
)
def test_trunk_protection_reserves_for_short_trunks_or_counts_their_pairs(site_pairs, unprotected_count):
    topology = create_topology(
        [2, 2], [create_trunk(*ends, delay_ms=3) for ends in site_pairs], map(create_channel, range(4))
    )
    pairs = {(channel, edge) for channel in range(4) for edge in (1, 3)}
    driver = EngineDriver(topology, pairs, PlannerSettings(protection=Protection.TRUNK))
    assert driver.settle().served_pairs == pairs
    assert len(find_disconnected_pairs(driver.plan, pairs)) == unprotected_count
    assert driver.results[-1].statistics.unprotected_pair_count == unprotected_count


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("capacity_mbps", [24, 30])
def test_far_viewer_keeps_no_near_one_off_their_trunk(is_running, capacity_mbps):
    trunks = [create_trunk(0, 1, delay_ms=20, capacity_mbps=capacity_mbps), create_trunk(1, 2, delay_ms=90)]
    driver = EngineDriver(create_topology([1, 1], trunks, [Channel("sport", 0, 8000, 25, 2, 8, 200)]))
    if is_running:
        driver.settle()
    driver.set_viewers([(0, 1), (0, 2)], 1)
    assert (0, 1) in driver.settle().served_pairs


def test_pair_that_gets_freed_capacity_has_failure_spare_or_counts_as_unprotected():
    AdmissionSequence(71750).run_steps(12)


@pytest.mark.parametrize(
    "seed", [73084, pytest.param(73366, marks=pytest.mark.xfail(reason="AS3", strict=True, raises=AssertionError))]
)
def test_cut_of_one_second_ends_no_stream_on_full_trunks(monkeypatch, seed):
    monkeypatch.setattr("relaytree.planning.routing.packing._MAX_MIGRATION_STEP_COUNT", 300_000)
    AdmissionSequence(seed).run_steps(12)


def test_returned_origin_keeps_no_live_pair_out_for_channels_without_a_publisher(monkeypatch):
    monkeypatch.setattr("relaytree.planning.routing.packing._MAX_MIGRATION_STEP_COUNT", 300_000)
    AdmissionSequence(71774).run_steps(12)
