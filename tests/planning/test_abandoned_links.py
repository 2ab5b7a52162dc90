"""The reservation of a link whose two ends are lost."""

import pytest
from msgspec.structs import replace

from relaytree.model.reports import NodeReport
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

SOURCE_EDGES, TARGET_EDGES = range(1, 5), range(5, 9)


def run_without_nodes(driver: EngineDriver, lost_nodes: set[int], duration_s: float) -> None:
    driver.engine.set_lost(frozenset(lost_nodes), frozenset())
    for _ in range(round(duration_s / 0.05)):
        driver.run_for(0.05, is_acknowledging=False)
        for node in set(range(len(driver.plan.topology.nodes))) - lost_nodes:
            driver.engine.handle_report(NodeReport(node, 1, driver.plan.epoch))


def get_trunk_rates_kbps(driver: EngineDriver, field: str) -> dict[tuple[int, int], int]:
    rows = driver.plan.links[["source", "target", field]].tolist()
    return {row[:2]: row[2] for row in rows if row[0] in SOURCE_EDGES and row[1] in TARGET_EDGES}


@pytest.fixture
def driver() -> EngineDriver:
    trunks = [create_trunk(0, 1), create_trunk(1, 2, capacity_mbps=7)]
    topology = create_topology([4, 4], trunks, [create_channel(0, bitrate_kbps=4000)])
    driver = EngineDriver(topology, [(0, edge) for edge in (*SOURCE_EDGES, *TARGET_EDGES)])
    assert not driver.settle().refused_pairs
    return driver


def test_link_between_two_lost_edges_yields_to_its_replacement(driver: EngineDriver) -> None:
    rates_kbps = get_trunk_rates_kbps(driver, "reserved_kbps")
    link = max(rates_kbps, key=rates_kbps.get)
    run_without_nodes(driver, set(link), 0.5)
    assert get_trunk_rates_kbps(driver, "reserved_kbps")[link] == rates_kbps[link]
    run_without_nodes(driver, set(link), 0.6)
    assert link not in get_trunk_rates_kbps(driver, "reserved_kbps")
    assert max(get_trunk_rates_kbps(driver, "limit_kbps").values()) >= 4000


@pytest.mark.parametrize("site_edges", [SOURCE_EDGES, TARGET_EDGES])
def test_link_of_a_lost_site_stays_reserved(driver: EngineDriver, site_edges: range) -> None:
    rates_kbps = get_trunk_rates_kbps(driver, "reserved_kbps")
    link = max(rates_kbps, key=rates_kbps.get)
    run_without_nodes(driver, {*link, *site_edges}, 5)
    assert get_trunk_rates_kbps(driver, "reserved_kbps")[link] == rates_kbps[link]


def create_driver_with_lost_path():
    """Return the driver, the trunk link that is lost with its origin, and its rate. Another channel needs the trunk."""
    trunks = [create_trunk(0, 1), create_trunk(1, 2, capacity_mbps=7)]
    channels = [create_channel(0, bitrate_kbps=4000), replace(create_channel(1, bitrate_kbps=4000), origin=9)]
    topology = create_topology([4, 4], trunks, channels)
    topology = replace(topology, nodes=(*topology.nodes, replace(topology.nodes[0], name="other-origin")))
    driver = EngineDriver(topology, [(0, edge) for edge in (*SOURCE_EDGES, *TARGET_EDGES)])
    driver.settle()
    rates_kbps = get_trunk_rates_kbps(driver, "reserved_kbps")
    link = max(rates_kbps, key=rates_kbps.get)
    lost_nodes = {0, *link}
    run_without_nodes(driver, lost_nodes, 0.1)
    driver.set_viewers([(1, min(set(TARGET_EDGES) - lost_nodes))], 1)
    return driver, link, rates_kbps[link]


@pytest.mark.parametrize("crashed_index", [None, 0, 1, 2], ids=["silent", "origin", "sender", "receiver"])
def test_link_that_a_lost_origin_may_still_feed_stays_reserved(crashed_index) -> None:
    driver, link, rate_kbps = create_driver_with_lost_path()
    lost_nodes = {0, *link}
    run_without_nodes(driver, lost_nodes, 70)
    assert get_trunk_rates_kbps(driver, "reserved_kbps").get(link) == rate_kbps
    if crashed_index is not None:
        driver.engine.set_crashed_nodes(frozenset({(0, *link)[crashed_index]}))
        run_without_nodes(driver, lost_nodes, 1.5)
        assert link not in get_trunk_rates_kbps(driver, "reserved_kbps")


@pytest.mark.xfail(reason="N3", strict=True, raises=AssertionError)
def test_link_of_a_silent_path_yields_to_the_channel_of_another_origin() -> None:
    driver, link, _ = create_driver_with_lost_path()
    run_without_nodes(driver, {0, *link}, 5)
    assert max(get_trunk_rates_kbps(driver, "limit_kbps").values()) >= 4000
