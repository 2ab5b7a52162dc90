"""The network and audience of `curlew`, with 750 programs of four renditions."""

from dataclasses import replace

import msgspec
import numpy as np

from relaytree.model.scenario import Scenario
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS
from relaytree.testbed.scenarios.demand import _accumulate_changes, _draw_metro_weights, _draw_sessions
from relaytree.testbed.scenarios.network import apportion_total, compute_distances_km, generate_topology, select_metros

# The mean bitrate of a rendition equals that of a channel of `curlew`.
RENDITION_KBPS, RENDITION_VIEWER_SHARES = (8000, 4500, 2500, 1000), (0.3, 0.35, 0.25, 0.1)
RENDITION_COUNT = len(RENDITION_KBPS)


def generate_ladder_scenario(seed: int) -> Scenario:
    """Channel 4 p + r is rendition r of program p."""
    parameters = replace(SCENARIO_PARAMETERS["curlew"], channel_count=750)
    site_rng, trunk_rng, channel_rng, rng = np.random.default_rng(seed).spawn(4)
    metros = select_metros(parameters.metro_count, site_rng)
    topology = generate_topology(parameters, metros, trunk_rng, channel_rng)
    channels = tuple(
        msgspec.structs.replace(row, name=f"{row.name}-{rate_kbps}", bitrate_kbps=float(rate_kbps), program=row.name)
        for row in topology.channels
        for rate_kbps in RENDITION_KBPS
    )
    edges = np.flatnonzero([node.role == "edge" for node in topology.nodes])
    edge_sites = np.array([topology.nodes[edge].site for edge in edges])
    populations = np.array([metro.population_millions for metro in metros])
    nearest_metros = np.argsort(compute_distances_km(metros), axis=1, kind="stable")
    popularities, rows = np.arange(1.0, parameters.channel_count + 1) ** -parameters.zipf_exponent, []
    for program, viewer_count in enumerate(apportion_total(parameters.viewer_count, popularities)):
        weights = (_draw_metro_weights(populations, nearest_metros, rng) / np.bincount(edge_sites))[edge_sites]
        for rendition, count in enumerate(rng.multinomial(viewer_count, RENDITION_VIEWER_SHARES)):
            changes = _draw_sessions(parameters, count, weights / weights.sum(), rng)
            channel = RENDITION_COUNT * program + rendition
            rows.append(_accumulate_changes(changes, channel, edges, parameters.duration_s))
    demand = np.concatenate(rows)
    topology = msgspec.structs.replace(topology, channels=channels)
    return Scenario(topology, demand[np.argsort(demand["time_s"], kind="stable")])
