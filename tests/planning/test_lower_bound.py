import numpy as np
import pytest

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.bill import Bill, LinkPricing
from relaytree.planning.steiner.graph import create_graph
from relaytree.planning.steiner.lower_bound import compute_average_lower_bound, compute_lower_bound, compute_tree_bounds
from tests.support.exact_trees import compute_optimal_cost

# The origin shares site 0 with edges 1 and 2. Site 3 has no edge, and no trunk leads to site 4.
TOPOLOGY = Topology(
    sites=tuple(Site(f"site-{index}", 0.5, 0.01) for index in range(5)),
    nodes=(
        Node("origin", 0, "origin", 100),
        *(Node(f"edge-{index}", site, "edge", 100) for index, site in enumerate((0, 0, 1, 2, 2, 4), 1)),
    ),
    trunks=tuple(
        Trunk(source, target, 1, price, 100)
        for source, target, price in ((0, 1, 0.5), (0, 2, 0.7), (1, 2, 0.1), (0, 3, 0.02), (3, 2, 0.02))
    ),
    channels=(Channel("channel", 0, 2000, 30, 2, 5),),
)


@pytest.mark.parametrize(
    ("edges", "expected_price"),
    [([], 0), ([1], 0), ([1, 2], 0.01), ([3], 0.5), ([4], 0.6), ([3, 4, 5], 0.61), ([3, 6], 0.5)],
)
def test_bound_is_tree_plus_further_edges_of_each_site(edges, expected_price):
    bound = compute_lower_bound(TOPOLOGY, np.zeros(len(edges), int), np.array(edges, int))
    assert bound == pytest.approx(2 * expected_price)


def test_average_bound_weighs_demand_by_duration():
    demand = np.array([(0, 0, 3, 1), (2, 0, 3, 7), (5, 0, 4, 1), (15, 0, 3, 0), (15, 0, 4, 0)], DEMAND_DTYPE)
    assert compute_average_lower_bound(Scenario(TOPOLOGY, demand), 20) == pytest.approx((5 * 1.0 + 10 * 1.2) / 20)


def test_dual_ascent_is_close_below_optimum():
    ratios = []
    for seed in range(25):
        sources, targets = np.nonzero(~np.eye(10, dtype=bool))
        graph = create_graph(10, sources, targets, np.random.default_rng(seed).integers(0, 20, 90), np.zeros(90))
        is_terminal = np.arange(10) >= 5
        bound = compute_tree_bounds(graph, np.array([0]), is_terminal[None])[0]
        ratios.append(bound / compute_optimal_cost(graph, 0, is_terminal, 1.0))
    assert max(ratios) < 1 + 1e-6
    assert np.mean(ratios) > 0.98


def test_bill_counts_local_link_of_origin_as_origin():
    bill = LinkPricing(TOPOLOGY).compute_bill(np.array([0, 0, 3, 4]), np.array([1, 3, 4, 5]), np.full(4, 100_000))
    assert bill == Bill(total=62, origin=51, trunk=10, local=1)
