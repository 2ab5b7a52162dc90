"""Every epoch stays valid through random changes of demand and availability on random, often tight, networks."""

import numpy as np
import pytest

from relaytree.model.directives import Directives
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from tests.support.plan_validation import PlanInspector
from tests.support.planning import EngineDriver


def create_random_topology(rng: np.random.Generator, is_tight: bool) -> Topology:
    """Origins may share a site with edges, and sites may have one node or be unreachable."""
    site_count = int(rng.integers(2, 9))
    edge_sites = np.repeat(np.arange(site_count), rng.choice([0, 1, 1, 2, 3, 7], site_count)).tolist() or [0]
    capacities_mbps = [0, 3, 8, 20, 100] if is_tight else [10_000]
    nodes = [Node(f"origin-{i}", int(rng.integers(site_count)), "origin", capacities_mbps[-1] / 4) for i in range(2)]
    nodes += [Node(f"edge-{i}", site, "edge", float(rng.choice(capacities_mbps))) for i, site in enumerate(edge_sites)]
    trunks = [
        Trunk(source, target, rng.uniform(1, 60), rng.uniform(0, 1), float(rng.choice(capacities_mbps)))
        for source in range(site_count)
        for target in range(site_count)
        if source != target and rng.random() < 0.55
    ]
    channels = [
        Channel(
            f"channel-{i}",
            i % 2,
            rng.uniform(200, 6000),
            30,
            2,
            rng.uniform(1, 10),
            float(rng.choice([60, 150, 400, 400])),
        )
        for i in range(int(rng.integers(1, 10)))
    ]
    return Topology(
        tuple(Site(f"site-{i}", 0.5, 0.01) for i in range(site_count)), tuple(nodes), tuple(trunks), tuple(channels)
    )


def apply_random_change(driver: EngineDriver, rng: np.random.Generator) -> EngineDriver:
    topology = driver.plan.topology
    nodes = frozenset(np.flatnonzero(rng.random(len(topology.nodes)) < 0.15).tolist())
    trunks = frozenset((trunk.source_site, trunk.target_site) for trunk in topology.trunks if rng.random() < 0.15)
    pairs = [
        (c, e) for c in range(len(topology.channels)) for e in range(2, len(topology.nodes)) if rng.random() < 0.25
    ]
    match rng.integers(6):
        case 0:
            driver.engine.set_lost(nodes, trunks)
        case 1:
            driver.engine.set_directives(Directives(nodes, trunks))
        case 2:
            driver.set_viewers(pairs, 0)
        case 3:
            return EngineDriver(driver.plan, driver.pairs)
        case _:
            driver.set_viewers(pairs, int(rng.integers(1, 9)), is_blocked=True)
    return driver


def check_random_schedule(seed: int) -> None:
    rng, is_tight = np.random.default_rng(seed), seed % 2 == 1
    driver = EngineDriver(create_random_topology(rng, is_tight))
    served_pairs = driver.settle().served_pairs
    for _ in range(12):
        lost_resources = driver.plan.lost_nodes, driver.plan.lost_trunks
        driver = apply_random_change(driver, rng)
        driver.engine.acknowledge_epoch(driver.plan.epoch)
        driver.run_for(rng.choice([3, 31]))
        # A full plan's moves can leave a raise waiting for a release.
        while any(result.statistics.is_full for result in driver.run_for(3)):
            pass
        inspector = driver.settle(0)
        if lost_resources == (driver.plan.lost_nodes, driver.plan.lost_trunks):
            assert served_pairs & driver.pairs <= inspector.served_pairs, "an admitted viewer was displaced"
        assert is_tight or "capacity" not in driver.get_refusal_reasons().values()
        served_pairs = inspector.served_pairs
        find_default_routes(inspector)


def find_default_routes(inspector: PlanInspector) -> None:
    """Assert that each route, also of an edge without viewers, leads to the origin without a loop."""
    for channel, edge in np.argwhere(inspector.primary_parents < len(inspector.topology.nodes)).tolist():
        inspector.get_path(channel, edge)


# 131 and 359 extend a tree whose old branches would not fit again. 379 and 405 lose a trunk that is drained but in use.
@pytest.mark.parametrize("seed", [*range(30), 131, 359, 379, 405])
def test_random_schedule_keeps_every_invariant(seed: int) -> None:
    check_random_schedule(seed)
