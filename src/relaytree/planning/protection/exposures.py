"""Computes all exposures from the active branches, after a change of the standby plane. `state` defines the term."""

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.jit.parallel import count_threads, create_filled_array, run_threads
from relaytree.planning.routing.branches import list_branches
from relaytree.planning.tables.links import change_exposure, raise_to_norm_power
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import Rates, Records, State, entry_kernel, to_float, to_int

_MIN_BRANCHES_PER_THREAD = 50_000


def compute_exposures(network: Network, row_count: int) -> None:
    """Replace `exposures_kbps` and `exposure_norms` by tables for the current `exposure_rows`."""
    exposures_kbps = create_filled_array((row_count, len(network.state.nodes)), 0, np.float32)
    network.state = state = network.state._replace(exposures_kbps=exposures_kbps, exposure_norms=np.zeros(row_count))
    if row_count == 0:
        return
    branches, sites = list_branches(network), state.nodes["site"].copy()
    thread_count = count_threads(len(branches), _MIN_BRANCHES_PER_THREAD)

    def add_columns(index: int) -> None:
        # A thread's norms cover only its own columns, so they are discarded.
        _add_exposures(
            state._replace(exposure_norms=np.zeros(row_count)), branches, sites, sites % thread_count == index
        )

    run_threads(add_columns, thread_count)
    _compute_norms(exposures_kbps, state.exposure_norms)


@entry_kernel
def _add_exposures(state: State, branches: Records, sites: NDArray[np.int32], is_selected: NDArray[np.bool_]) -> None:
    for branch in branches:
        if sites[branch.parent] != sites[branch.node]:
            for node in (branch.parent, branch.node):
                if is_selected[node]:
                    change_exposure(state, to_int(branch.channel), to_int(node), to_int(sites[branch.node]), 1)


@entry_kernel
def _compute_norms(exposures_kbps: Rates, norms: NDArray[np.float64]) -> None:
    for row in range(len(norms)):
        norm = 0.0
        for rate_kbps in exposures_kbps[row]:
            norm += raise_to_norm_power(to_float(rate_kbps))
        norms[row] = norm
