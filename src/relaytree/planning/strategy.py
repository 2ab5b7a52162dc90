"""Replaceable algorithms. They are apart from `settings`, which processes without numba import."""

from collections.abc import Callable
from dataclasses import dataclass

from relaytree.planning.steiner import solver as steiner
from relaytree.planning.steiner.graph import Floats, Tree


@dataclass(frozen=True)
class Strategy:
    """The algorithms that a baseline of `compare` replaces. Sizing, headroom and transitions stay the same."""

    solve_trees: Callable[..., tuple[Tree, Floats]] = steiner.solve_trees
    is_relay_hashed: bool = False  # Such channels follow no lane.
    has_lanes: bool = True  # Whether variable-bitrate channels follow lanes.
