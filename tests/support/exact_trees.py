"""Optimal delay-bounded Steiner trees by a multi-commodity flow MILP, as a reference for the heuristic."""

import numpy as np
from scipy import optimize, sparse

from relaytree.planning.steiner.graph import Graph


def compute_optimal_cost(graph: Graph, root: int, is_terminal: np.ndarray, delay_bound_ms: float) -> float:
    """Return the cost of an optimal tree. Variables: one binary per arc, then one flow per terminal and arc."""
    arcs = graph.arcs[np.isfinite(graph.arcs["cost"]) & (graph.arcs["target"] != root)]
    terminals = np.setdiff1d(np.flatnonzero(is_terminal), [root])
    site_count, arc_count, per_terminal = len(is_terminal), len(arcs), sparse.identity(len(terminals))
    entering, leaving = (
        sparse.csr_array((np.ones(arc_count), (arcs[end], np.arange(arc_count))), (site_count, arc_count))
        for end in ("target", "source")
    )
    balances = (np.eye(site_count)[terminals] - np.eye(site_count)[root]).ravel()
    flow_count = arc_count * len(terminals)
    matrix = sparse.block_array(
        [
            [None, sparse.kron(per_terminal, entering - leaving)],
            [-sparse.vstack([sparse.identity(arc_count)] * len(terminals)), sparse.identity(flow_count)],
            [None, sparse.kron(per_terminal, arcs["delay_ms"][None])],
            [entering, None],
        ]
    )
    deadlines_ms = np.full(len(terminals), delay_bound_ms)
    upper = np.concatenate([balances, np.zeros(flow_count), deadlines_ms, np.ones(site_count)])
    lower = np.concatenate([balances, np.full(len(upper) - len(balances), -np.inf)])
    result = optimize.milp(
        np.concatenate([arcs["cost"], np.zeros(flow_count)]),
        constraints=optimize.LinearConstraint(matrix, lower, upper),
        integrality=np.arange(arc_count + flow_count) < arc_count,
        bounds=(0, 1),
        # With presolve, HiGHS reported a tree 19% costlier than the heuristic's as optimal on one instance.
        options={"mip_rel_gap": 1e-6, "presolve": False},
    )
    assert result.success, result.message
    return float(result.fun)
