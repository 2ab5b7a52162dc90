"""Networks whose capacities leave little more than a planted solution requires."""

from collections import Counter
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from benchmarks.tight_networks import count_running_refusals, create_network
from relaytree.model.topology import Node, Site, Topology
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.testbed.builtin_scenarios import ScenarioParameters, generate_scenario
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


@pytest.mark.parametrize("seed", [1002, 1005, 1007, 1016, 1019])
def test_first_plan_serves_every_pair_with_five_percent_of_slack(seed: int) -> None:
    topology, pairs = create_network(seed, 1.05)
    inspector = EngineDriver(topology, map(tuple, pairs.tolist())).settle(0)
    assert len(inspector.served_pairs) == len(pairs)


@pytest.mark.parametrize("seed", [1011, 1019])  # These have refusals without the packing.
def test_tight_part_of_a_large_network_is_packed(seed: int) -> None:
    """A site with 1,000 edges and its own origin adds 8,000 branches, and 3,000 channels without viewers."""
    topology, pairs = create_network(seed, 1.05)
    site, origin, first_channel = len(topology.sites), len(topology.nodes), len(topology.channels)
    nodes = [Node(f"large-{index}", site, "edge" if index else "origin", 10_000) for index in range(1001)]
    channels = [msgspec.structs.replace(create_channel(first_channel + index), origin=origin) for index in range(3008)]
    topology = msgspec.structs.replace(
        topology,
        sites=(*topology.sites, Site("large", 0.5, 0.01)),
        nodes=(*topology.nodes, *nodes),
        channels=(*topology.channels, *channels),
    )
    large_pairs = [(first_channel + index, origin + edge) for index in range(8) for edge in range(1, 1001)]
    driver = EngineDriver(topology, [*map(tuple, pairs.tolist()), *large_pairs])
    assert driver.settle(0).served_pairs == driver.pairs


def compute_refused_fraction(seed: int) -> float:
    """Add the pairs to a running cluster in batches, and assert that no epoch refuses a pair that was served."""
    topology, pairs = create_network(seed, 1.2)
    driver = EngineDriver(topology)
    served_pairs = driver.settle(0).served_pairs
    for batch in np.array_split(np.random.default_rng(seed).permutation(pairs), 5):
        driver.set_viewers(map(tuple, batch.tolist()), 1, is_blocked=True)
        for result in driver.run_for(5):
            assert served_pairs.isdisjoint(result.plan.refusals[["channel", "edge"]].tolist())
        served_pairs = driver.settle(0).served_pairs
    return 1 - len(served_pairs) / len(pairs)


def test_running_cluster_migrates_to_serve_new_pairs_and_displaces_none() -> None:
    assert [compute_refused_fraction(seed) for seed in range(1000, 1008)] == [0] * 8


def test_first_viewer_on_an_edge_without_egress_does_not_block_the_rest_of_its_site() -> None:
    driver = EngineDriver(create_topology([4], [create_trunk(0, 1, capacity_mbps=1.5)], egress_mbps={1: 0.1}))
    driver.settle()
    for edge in (1, 2):
        driver.set_viewers([(0, edge)], 1, is_blocked=True)
        assert not driver.settle().refused_pairs


def test_running_cluster_with_half_as_much_slack_as_load_rarely_refuses_even_briefly() -> None:
    pair_count = refused_count = 0
    for seed in range(1010, 1040):
        topology, pairs = create_network(seed, 1.5)
        refused_count += count_running_refusals(topology, np.random.default_rng(seed).permutation(pairs))[0]
        pair_count += len(pairs)
    assert refused_count < 0.002 * pair_count


@pytest.mark.parametrize("seed", [1013, 1018, 1025])
def test_running_cluster_with_half_as_much_slack_as_load_never_refuses(seed: int) -> None:
    topology, pairs = create_network(seed, 1.5)
    assert count_running_refusals(topology, np.random.default_rng(seed).permutation(pairs))[0] == 0


def test_pair_that_is_refused_between_two_reliefs_does_not_wait_for_a_full_plan() -> None:
    """Sites 1 and 2 each have a fast trunk for one channel. Only channel 0 tolerates the detour through site 3."""
    trunks = [create_trunk(0, site, capacity_mbps=1.5) for site in (1, 2)]
    trunks += [create_trunk(*sites, price=5.0, delay_ms=50.0) for sites in ((0, 3), (3, 1), (3, 2))]
    channels = [create_channel(0), create_channel(1, delay_bound_ms=80.0)]
    driver = EngineDriver(create_topology([1, 1, 1], trunks, channels), [(0, 1), (0, 2)])
    driver.settle()
    driver.set_viewers([(1, 1)], 1, is_blocked=True)
    assert not driver.settle(1.7).refused_pairs
    driver.set_viewers([(1, 2)], 1, is_blocked=True)
    assert not driver.settle(1.0).refused_pairs


def create_tight_backbone(seed: int) -> tuple[Topology, list[tuple[int, int]]]:
    """Return a sparse backbone whose trunks have 2% more than a plan without margins requires, and its pairs."""
    parameters = ScenarioParameters(metro_count=14, edge_count=42, channel_count=600, viewer_count=60_000, duration_s=1)
    scenario = generate_scenario(replace(parameters, nearest_trunk_count=3), seed)
    topology, pairs = scenario.topology, scenario.get_demand_at(0)[["channel", "edge"]].tolist()
    inspector = EngineDriver(topology, pairs, PlannerSettings(protection=Protection.NONE, hop_margin_ms=0)).settle(0)
    assert not inspector.refused_pairs
    used_kbps = Counter()
    for link in inspector.link_channels:
        used_kbps[tuple(topology.nodes[node].site for node in link)] += inspector.get_required_kbps(link)
    trunks = [
        msgspec.structs.replace(trunk, capacity_mbps=1.02 * rate_kbps / 1000)
        for trunk in topology.trunks
        if (rate_kbps := used_kbps[trunk.source_site, trunk.target_site])
    ]
    return msgspec.structs.replace(topology, trunks=tuple(trunks)), pairs


@pytest.mark.parametrize("seed", range(2))
def test_first_plan_serves_nearly_every_pair_of_a_sparse_backbone_with_two_percent_of_slack(seed: int) -> None:
    """Trees that are solved in turn leave 2 to 3% of the pairs unserved."""
    topology, pairs = create_tight_backbone(seed)
    assert len(EngineDriver(topology, pairs).settle(0).refused_pairs) < 0.008 * len(pairs)
