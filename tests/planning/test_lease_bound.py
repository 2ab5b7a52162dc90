"""The lease bound against the exact optima of small networks, from a MILP solver."""

import itertools

import numpy as np
import pytest
from scipy.optimize import Bounds, LinearConstraint, milp

from relaytree.model.topology import Trunk
from relaytree.planning.demand.counts import count_by_site
from relaytree.planning.steiner.lease_bound import LeaseBound
from relaytree.planning.steiner.lower_bound import compute_lower_bound
from tests.support.planning import create_channel, create_topology, create_trunk

TARIFFS = {
    "one_size": [((10,), 0)],
    "small_size": [((2,), 0)],
    "several_sizes": [((4, 10, 25), 0)],
    "commitments": [((5, 10), 0), ((5, 10), 7), ((), 6)],
    "mixed": [((), 0), ((3,), 0), ((2.5, 10), 0), ((10,), 10)],
}


def create_case(tariffs, seed):
    rng = np.random.default_rng(seed)
    site_pairs = [pair for pair in itertools.permutations(range(5), 2) if pair[1] > 0]
    site_pairs = [(source, target) for source, target in site_pairs if target == source + 1 or rng.random() < 0.5]
    trunks = [
        Trunk(*sites, 5.0, rng.uniform(0.005, 0.2), 1e4, sizes_mbps, 0.0, committed_mbps)
        for sites in site_pairs
        for sizes_mbps, committed_mbps in [tariffs[rng.integers(len(tariffs))]]
    ]
    topology = create_topology(
        [1, 2, 1, 2], trunks, [create_channel(index, rng.uniform(500, 6000)) for index in range(3)]
    )
    pairs = [pair for pair in itertools.product(range(3), range(1, 7)) if pair == (0, 6) or rng.random() < 0.5]
    return topology, pairs


def solve_exactly(topology, pairs):
    """Return the least bill of mean rates, over all trees of links between nodes and all leases."""
    costs, integrality, upper_bounds, constraints = [], [], [], []

    def add_variable(cost=0.0, is_integer=False, upper_bound=1.0):
        costs.append(cost), integrality.append(is_integer), upper_bounds.append(upper_bound)
        return len(costs) - 1

    trunks, sites = {trunk.sites: trunk for trunk in topology.trunks}, [node.site for node in topology.nodes]
    links = [
        (source, target)
        for source, target in itertools.permutations(range(len(sites)), 2)
        if target > 0 and (sites[source] == sites[target] or (sites[source], sites[target]) in trunks)
    ]
    branches, loads = {}, {key: {} for key in trunks}
    for (index, channel), (source, target) in itertools.product(enumerate(topology.channels), links):
        rate_mbps, is_local = channel.bitrate_kbps / 1000, sites[source] == sites[target]
        price = topology.sites[sites[source]].local_price_per_mbps * is_local
        branches[index, source, target] = branch = add_variable(price * rate_mbps, is_integer=True)
        if not is_local:
            loads[sites[source], sites[target]][branch] = -rate_mbps
    for channel, edge in pairs:
        flows = {link: add_variable() for link in links}
        constraints += [({branches[channel, *link]: 1, flow: -1}, 0, np.inf) for link, flow in flows.items()]
        for node in range(1, len(sites)):
            terms = {flow: (target == node) - (source == node) for (source, target), flow in flows.items()}
            constraints.append((terms, node == edge, node == edge))
    for key, trunk in trunks.items():
        billed = add_variable(trunk.price_per_mbps, upper_bound=np.inf)
        constraints += [({billed: 1}, trunk.committed_mbps, np.inf), (loads[key] | {billed: 1}, 0, np.inf)]
        if trunk.lease_sizes_mbps:
            largest_mbps = trunk.lease_sizes_mbps[-1]
            levels_mbps = {trunk.committed_mbps, *trunk.lease_sizes_mbps, *np.arange(0, 40, largest_mbps).tolist()}
            choices = {add_variable(is_integer=True): -level_mbps for level_mbps in levels_mbps}
            constraints += [(dict.fromkeys(choices, 1), 1, 1), (choices | {billed: 1}, 0, 0)]
    matrix = np.zeros((len(constraints), len(costs)))
    for row, (terms, _, _) in zip(matrix, constraints, strict=True):
        row[list(terms)] = list(terms.values())
    _, minima, maxima = zip(*constraints, strict=True)
    result = milp(
        costs,
        integrality=integrality,
        bounds=Bounds(0, upper_bounds),
        constraints=LinearConstraint(matrix, minima, maxima),
        options={"mip_rel_gap": 1e-7},
    )
    assert result.success
    return result.fun


@pytest.mark.parametrize("tariff", TARIFFS)
def test_bound_is_between_the_linear_bound_and_the_optimum(tariff):
    ratios = []
    for seed in range(6):
        topology, pairs = create_case(TARIFFS[tariff], seed)
        channels, edges = np.array(pairs).T
        bound = LeaseBound(topology).compute_bound(count_by_site(topology, channels, edges))
        optimum = solve_exactly(topology, pairs)
        assert compute_lower_bound(topology, channels, edges) - 1e-9 <= bound <= optimum + 1e-5
        ratios.append(bound / optimum)
    print(tariff, np.round(ratios, 2))
    assert np.mean(ratios) > 0.7


def test_network_without_leases_has_no_bound():
    assert LeaseBound(create_topology([1], [create_trunk(0, 1)])).compute_bound(np.array([[0, 1]])) is None
