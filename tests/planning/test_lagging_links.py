"""The planner avoids a node or a trunk for as long as it is short of capacity, and not after a mere stall."""

import pytest

from relaytree.model.reports import NodeReport
from relaytree.planning.availability.slow_links import CONFIRMATION_TIME_S, MIN_RETENTION_S
from relaytree.planning.tables.saved_state import decode_state
from tests.support.forwarding.small_clusters import start_cluster
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


def count_slow_resources(plan):
    return len(decode_state(plan.planner_state).slow_resources)


@pytest.mark.parametrize(
    ("duration_s", "level", "expected_count"),
    [
        (0.4, 0.05, 0),
        (0.5, 0.3, 0),
        (5.0, 0.3, 1),
        (5.0, 0.7, 1),
        (0.9, 0.05, 0),
        (0.7, 0.3, 0),
        (1.3, 0.1, 0),
    ],
)
def test_only_a_lasting_shortage_of_a_wide_link_drains_its_sender(duration_s, level, expected_count):
    cluster = start_cluster([4, 3], [create_trunk(0, 1), create_trunk(1, 2)], channel_count=8, bitrate_kbps=2000)
    for channel in range(8):
        for edge in (2, 3, 5):
            cluster.add_viewers(channel, edge)
    cluster.network.run_for(3.0)
    parent = cluster.network.processes[5].core.state.channels[1].route.active.link.source
    cluster.network.throttle_path((parent, 5), level, duration_s)
    cluster.network.run_for(2.5)
    assert count_slow_resources(cluster.engine.plan) == expected_count
    assert {sinks[0].refusal for sinks in cluster.sinks.values()} == {None}


@pytest.mark.parametrize("is_reporter_lost", [False, True])
@pytest.mark.parametrize("fields", [{"is_overloaded": True}, {"lagging_sources": (1,)}], ids=["node", "trunk"])
def test_resource_is_avoided_for_as_long_as_its_shortage_is_reported(fields, is_reporter_lost):
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 3), create_trunk(1, 2)]
    driver = EngineDriver(create_topology([1, 1, 1], trunks), [(0, 1), (0, 2)])
    driver.settle()
    driver.engine.handle_report(NodeReport(2, 1, driver.plan.epoch, **fields))
    driver.run_for(CONFIRMATION_TIME_S)
    for _ in range(70):
        driver.run_for(1.0)
        assert count_slow_resources(driver.plan) == 1
    if is_reporter_lost:
        driver.engine.set_lost(frozenset({2}), frozenset())
    else:
        driver.engine.handle_report(NodeReport(2, 1, driver.plan.epoch))
    driver.run_for(MIN_RETENTION_S)
    assert count_slow_resources(driver.plan) == 0


def test_throttled_relay_is_avoided_instead_of_the_parent_whose_channel_it_sheds():
    """TH4: the relay and its children report each other, because they relay different channels."""
    channels = [create_channel(f"channel-{index}") for index in range(12)]
    topology = create_topology([4], [create_trunk(0, 1)], channels, egress_mbps=dict.fromkeys(range(1, 5), 80))
    driver = EngineDriver(topology, [(channel, edge) for channel in range(12) for edge in range(1, 5)])
    driver.settle()
    links = {tuple(link) for link in driver.plan.links[["source", "target"]].tolist()}
    relay, parent = next(link for link in sorted(links) if link[::-1] in links)
    children = [target for source, target in links if source == relay]
    assert len(children) > 1
    for child in children:
        driver.engine.handle_report(NodeReport(child, 1, driver.plan.epoch, lagging_sources=(relay,)))
    driver.engine.handle_report(
        NodeReport(relay, 1, driver.plan.epoch, lagging_sources=(parent,), shed_sources=(parent,))
    )
    driver.run_for(CONFIRMATION_TIME_S)
    assert [row[:2] for row in decode_state(driver.plan.planner_state).slow_resources] == [("node", relay)]
