"""A lower capacity displaces no pair if other routes fit it."""

import pytest
from msgspec.structs import replace

from relaytree.planning.engine import PlanningEngine
from tests.end_to_end.test_apply_on_full_ring import TRUNK_ROWS, VIEWER_COUNTS
from tests.support.forwarding.convergence import has_ended, is_served, start_cluster
from tests.support.planning import EngineDriver, PlanInspector, create_channel, create_topology, create_trunk


def create_ring(egress_mbps):
    channels = [replace(create_channel(index, 500), keyframe_ratio=6) for index in range(10)]
    return create_topology([1, 1, 1, 2], [create_trunk(*row) for row in TRUNK_ROWS], channels, egress_mbps)


@pytest.fixture
def driver():
    driver = EngineDriver(create_ring({}))
    driver.settle()
    for edge, row in VIEWER_COUNTS.items():
        for channel, viewer_count in row.items():
            driver.set_viewers([(channel, edge)], viewer_count)
    assert driver.settle(10).served_pairs == driver.pairs
    return driver


def test_every_epoch_of_the_change_serves_every_pair(driver):
    driver.engine.set_topology(target := create_ring({1: 6, 3: 3}))
    for result in driver.run_for(12):
        assert len(result.plan.refusals) == 0
        assert PlanInspector(result.plan, driver.pairs).served_pairs == driver.pairs
    assert driver.plan.topology == target
    assert driver.settle().served_pairs == driver.pairs


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_interrupted_migration_ends_with_the_latest_topology(driver, has_new_leader):
    driver.engine.set_topology(target := create_ring({1: 6, 3: 3}))
    driver.run_for(0.3, is_acknowledging=False)
    assert driver.engine.is_migration_running()
    if has_new_leader:
        driver = EngineDriver(driver.plan, driver.pairs)
        driver.engine.acknowledge_epoch(driver.plan.epoch)
    else:
        driver.engine.set_topology(target := create_ring({3: 50}))
    assert driver.settle(12).served_pairs == driver.pairs
    assert driver.plan.topology == target


@pytest.mark.parametrize(("seed", "egress_mbps"), [(34, {5: 1.5, 1: 4, 4: 3}), (39, {3: 1.5, 4: 2})])
def test_displaced_stream_that_is_served_again_gets_no_gap(seed, egress_mbps):
    cluster = start_cluster(create_ring({}), seed)
    for channel, edge in sorted((channel, edge) for edge, row in VIEWER_COUNTS.items() for channel in row):
        cluster.add_viewers(channel, edge, VIEWER_COUNTS[edge][channel])
    cluster.network.run_for(10)
    streams = {pair: sinks[-1] for pair, sinks in cluster.sinks.items() if is_served(sinks)}
    cluster.change_engine(PlanningEngine.set_topology, create_ring(egress_mbps))
    cluster.network.run_for(8)
    refused_pairs = {(row[1], row[0]) for _, result in cluster.epochs for row in result.plan.refusals.tolist()}
    assert any(is_served(cluster.sinks[pair]) for pair in refused_pairs)
    assert not any(sink.gaps for sink in streams.values())
    for pair in (pair for pair, sink in streams.items() if has_ended([sink])):
        assert pair in refused_pairs and streams[pair].refusal.reason == "capacity"
