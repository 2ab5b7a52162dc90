import numpy as np
import pytest

from relaytree.planning.steiner.graph import NO_ARC, compute_arrivals_ms, create_graph
from relaytree.planning.steiner.solver import compute_fastest_arrivals_ms, solve_trees
from tests.support.exact_trees import compute_optimal_cost


def build_graph(site_count, arcs):
    """Each arc is (source, target, cost, delay_ms)."""
    return create_graph(site_count, *np.array(arcs, float).T)


def draw_graph(rng, site_count):
    """The graph is directed and may be disconnected; some arcs are free, instantaneous or disabled."""
    sources, targets = np.nonzero(
        (rng.random((site_count, site_count)) < rng.uniform(0.1, 0.9)) & ~np.eye(site_count, dtype=bool)
    )
    costs = rng.choice([0, 1, 2, 3, 5, 8, 13, np.inf], len(sources))
    return create_graph(site_count, sources, targets, costs, rng.integers(0, 10, len(sources)))


def solve_parents(graph, terminals, delay_bound_ms, initial_arcs=None, **options):
    """Return the parent of each site of the tree rooted at site 0."""
    is_terminal = np.isin(np.arange(graph.site_count), terminals)[None]
    initial_trees = None if initial_arcs is None else np.array([initial_arcs], np.int32)
    tree = solve_trees(graph, np.array([0]), is_terminal, delay_bound_ms, initial_trees, **options)[0][0]
    return {site: graph.arcs["source"][arc] for site, arc in enumerate(tree) if arc != NO_ARC}


CHEAP_AND_FAST_PATHS = [(0, 1, 1, 10), (1, 2, 1, 10), (0, 2, 5, 5)]


@pytest.mark.parametrize(("delay_bound_ms", "expected_parents"), [(20, {1: 0, 2: 1}), (19, {2: 0}), (4, {})])
def test_delay_bound_selects_path(delay_bound_ms, expected_parents):
    assert solve_parents(build_graph(3, CHEAP_AND_FAST_PATHS), [2], delay_bound_ms) == expected_parents


@pytest.mark.parametrize(("minimum_gain", "expected_parents"), [(0.59, {1: 0, 2: 1}), (0.61, {2: 0})])
def test_warm_start_is_replaced_only_for_minimum_gain(minimum_gain, expected_parents):
    graph = build_graph(3, CHEAP_AND_FAST_PATHS)
    assert solve_parents(graph, [2], 20, [NO_ARC, NO_ARC, 2], minimum_gain=minimum_gain) == expected_parents


def test_disabled_arc_is_replaced_regardless_of_gain():
    graph = build_graph(3, [(0, 1, 1, 10), (1, 2, np.inf, 10), (0, 2, 5, 5)])
    assert solve_parents(graph, [2], 20, [NO_ARC, 0, 1], minimum_gain=1.0) == {2: 0}


def test_local_search_inserts_shared_relay():
    graph = build_graph(4, [(0, 1, 4, 1), (0, 2, 4, 1), (0, 3, 3, 1), (3, 1, 2, 1), (3, 2, 2, 1)])
    assert solve_parents(graph, [1, 2], 10, start_counts=0) == {1: 0, 2: 0}
    assert solve_parents(graph, [1, 2], 10, start_counts=1) == {1: 3, 2: 3, 3: 0}


@pytest.mark.parametrize("start_count", [0, 1, 4])
def test_trees_serve_every_feasible_terminal_from_arbitrary_warm_start(start_count):
    for seed in range(150):
        rng = np.random.default_rng(seed)
        site_count = int(rng.integers(2, 16))
        graph = draw_graph(rng, site_count)
        roots, bounds_ms = rng.integers(site_count, size=8), rng.integers(1, 30, 8).astype(float)
        is_terminal = rng.random((8, site_count)) < 0.5
        choices = [[NO_ARC, *np.flatnonzero(graph.arcs["target"] == site)] for site in range(site_count)]
        initial_trees = np.array([rng.choice(arcs, 8) for arcs in choices], np.int32).T
        trees, costs = solve_trees(graph, roots, is_terminal, bounds_ms, initial_trees, start_count)
        for row, (tree, root) in enumerate(zip(trees, roots, strict=True)):
            bound_ms, is_member = bounds_ms[row], tree != NO_ARC
            is_required = is_terminal[row] & (compute_fastest_arrivals_ms(graph, root) <= bound_ms)
            arrivals_ms, arcs = compute_arrivals_ms(graph, tree, root), graph.arcs[tree[is_member]]
            assert (arrivals_ms <= bound_ms)[is_required].all(), seed
            assert np.isfinite(arrivals_ms[is_member]).all(), seed
            assert is_required[np.setdiff1d(arcs["target"], arcs["source"])].all(), seed
            assert costs[row] == arcs["cost"].sum() < np.inf, seed


def test_cost_is_within_one_percent_of_milp_optimum():
    ratios = []
    for seed in range(25):
        rng = np.random.default_rng(seed)
        sources, targets = np.nonzero(~np.eye(10, dtype=bool))
        graph = create_graph(10, sources, targets, rng.uniform(1, 10, 90), rng.uniform(1, 10, 90))
        is_terminal = np.arange(10) >= 5
        delay_bound_ms = 1.2 * compute_fastest_arrivals_ms(graph, 0)[is_terminal].max()
        cost = solve_trees(graph, np.array([0]), is_terminal[None], delay_bound_ms, start_counts=16)[1][0]
        ratios.append(cost / compute_optimal_cost(graph, 0, is_terminal, delay_bound_ms))
    assert min(ratios) > 1 - 1e-6
    assert np.mean(ratios) < 1.01


def test_result_does_not_depend_on_batch():
    rng = np.random.default_rng(1)
    graph, roots, is_terminal = draw_graph(rng, 15), rng.integers(15, size=300), rng.random((300, 15)) < 0.5
    trees = solve_trees(graph, roots, is_terminal, 15.0, start_counts=3)[0]
    assert (trees[290:] == solve_trees(graph, roots[290:], is_terminal[290:], 15.0, start_counts=3)[0]).all()
