"""Real backbone topologies in NetworkX node-link JSON, as the topohub package has them."""

import json
from pathlib import Path
from typing import NamedTuple

import numpy as np


class Backbone(NamedTuple):
    positions: np.ndarray  # [site]: longitude and latitude.
    sources: np.ndarray  # Every fibre appears once in each direction.
    targets: np.ndarray
    delays_ms: np.ndarray
    prices_per_mbps: np.ndarray


def read_backbone(path: Path, rng: np.random.Generator) -> Backbone:
    """The files have no prices, so each fibre gets a random one by the formula of the built-in scenarios."""
    graph = json.loads(path.read_text())
    indexes = {node["id"]: index for index, node in enumerate(graph["nodes"])}
    lengths_km = {
        tuple(sorted((indexes[edge["source"]], indexes[edge["target"]]))): edge["dist"] for edge in graph["edges"]
    }
    ends, distances_km = np.array(list(lengths_km)), np.array(list(lengths_km.values()))
    prices = (0.02 + 0.00012 * distances_km) * rng.uniform(0.7, 1.4, len(ends))
    sources, targets = np.concatenate([ends, ends[:, ::-1]]).T
    positions = np.array([node["pos"] for node in graph["nodes"]])
    return Backbone(positions, sources, targets, np.tile(1 + distances_km / 200, 2), np.tile(prices.round(4), 2))
