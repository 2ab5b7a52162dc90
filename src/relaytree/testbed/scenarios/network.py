"""Sites, nodes, trunks and channels of a generated scenario."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.scenarios.locations import METROS, ORIGIN_LOCATIONS, Location
from relaytree.testbed.scenarios.parameters import ScenarioParameters

_BITRATE_PROBABILITIES = {1500: 0.15, 2500: 0.20, 3500: 0.22, 4500: 0.18, 6000: 0.15, 8000: 0.10}
_FPS_PROBABILITIES = {25: 0.15, 30: 0.50, 50: 0.10, 60: 0.25}
_KEYFRAME_INTERVAL_S = 2.0
_LOCAL_DELAY_MS = 0.5
_EARTH_RADIUS_KM = 6371


def apportion_total(total: int, weights: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return integers proportional to `weights` that sum to `total`, by the largest remainder method."""
    quotas = total * weights / weights.sum()
    counts: NDArray[np.int64] = np.floor(quotas).astype(np.int64)
    counts[np.argsort(counts - quotas, kind="stable")[: total - counts.sum()]] += 1
    return counts


def compute_distances_km(locations: Sequence[Location]) -> NDArray[np.float64]:
    """Return the matrix of great-circle distances."""
    latitudes, longitudes = np.radians([(location.latitude, location.longitude) for location in locations]).T
    haversine = (
        np.sin((latitudes[:, None] - latitudes) / 2) ** 2
        + np.cos(latitudes[:, None]) * np.cos(latitudes) * np.sin((longitudes[:, None] - longitudes) / 2) ** 2
    )
    distances_km: NDArray[np.float64] = 2 * _EARTH_RADIUS_KM * np.arcsin(np.sqrt(haversine))
    return distances_km


def select_metros(metro_count: int, rng: np.random.Generator) -> list[Location]:
    """Return the largest real metros, then synthetic ones that lie between two nearby real metros."""
    metros = list(METROS[:metro_count])
    nearest_indexes = np.argsort(compute_distances_km(METROS), axis=1, kind="stable")
    for index in range(len(METROS), metro_count):
        first = METROS[index % len(METROS)]
        second = METROS[nearest_indexes[index % len(METROS), rng.integers(1, 9)]]
        fraction = rng.uniform(0.1, 0.6)
        latitude = round(first.latitude + fraction * (second.latitude - first.latitude) + rng.normal(0, 0.4), 2)
        longitude = round(first.longitude + fraction * (second.longitude - first.longitude) + rng.normal(0, 0.4), 2)
        population_millions = METROS[rng.integers(len(METROS))].population_millions
        metros.append(Location(f"synthetic{index}", latitude, longitude, population_millions))
    return metros


def generate_topology(
    parameters: ScenarioParameters,
    metros: Sequence[Location],
    trunk_rng: np.random.Generator,
    channel_rng: np.random.Generator,
) -> Topology:
    """Return a topology whose sites begin with `metros` and whose nodes begin with the origins."""
    locations = [*metros, *ORIGIN_LOCATIONS[: parameters.origin_site_count]]
    sites = tuple(
        Site(location.name, _LOCAL_DELAY_MS, parameters.local_price_per_mbps, location.latitude, location.longitude)
        for location in locations
    )
    origins = [
        Node(f"{sites[site].name}-{number}", site, "origin", parameters.origin_egress_mbps)
        for site in range(len(metros), len(sites))
        for number in range(1, parameters.origins_per_site + 1)
    ]
    edge_counts = apportion_total(parameters.edge_count, np.array([metro.population_millions for metro in metros]))
    edges = [
        Node(f"{sites[site].name}-{number:03d}", site, "edge", parameters.edge_egress_mbps)
        for site, edge_count in enumerate(edge_counts)
        for number in range(1, edge_count + 1)
    ]
    trunks = _generate_trunks(parameters, compute_distances_km(locations), trunk_rng)
    trunks.sort(key=lambda trunk: (sites[trunk.source_site].name, sites[trunk.target_site].name))
    return Topology(sites, (*origins, *edges), tuple(trunks), _generate_channels(parameters, len(origins), channel_rng))


def _select_site_pairs(
    parameters: ScenarioParameters, distances_km: NDArray[np.float64], rng: np.random.Generator
) -> NDArray[np.bool_]:
    if parameters.nearest_trunk_count is None:
        return np.ones(distances_km.shape, bool)
    # Each site has its nearest and 2 random metros; a real metro or an origin site also has every real metro.
    is_connected = np.zeros(distances_km.shape, bool)
    for site, site_distances_km in enumerate(distances_km[:, : parameters.metro_count]):
        is_connected[site, np.argsort(site_distances_km, kind="stable")[: parameters.nearest_trunk_count + 1]] = True
        is_connected[site, rng.integers(parameters.metro_count, size=2)] = True
        if not len(METROS) <= site < parameters.metro_count:
            is_connected[site, : len(METROS)] = True
    return is_connected | is_connected.T


def _generate_trunks(
    parameters: ScenarioParameters, distances_km: NDArray[np.float64], rng: np.random.Generator
) -> list[Trunk]:
    is_connected = _select_site_pairs(parameters, distances_km, rng)
    trunks = []
    for source, target in np.argwhere(np.tril(is_connected, -1)[:, : parameters.metro_count]).tolist():
        distance_km = float(distances_km[source, target])
        is_from_origin = source >= parameters.metro_count
        price = (0.02 + 0.00012 * distance_km) * rng.uniform(0.7, 1.4)
        price += is_from_origin * parameters.cloud_egress_price_per_mbps
        capacity_mbps = float(rng.choice(parameters.trunk_capacities_mbps))
        values = round(1 + distance_km * 1.5 / 200, 2), round(price, 4), capacity_mbps
        trunks.append(Trunk(source, target, *values))
        if not is_from_origin:
            trunks.append(Trunk(target, source, *values))
    return trunks


def _generate_channels(
    parameters: ScenarioParameters, origin_count: int, rng: np.random.Generator
) -> tuple[Channel, ...]:
    count = parameters.channel_count
    bitrates_kbps = rng.choice(list(_BITRATE_PROBABILITIES), count, p=list(_BITRATE_PROBABILITIES.values()))
    origins = rng.permutation(count) % origin_count
    frame_rates = rng.choice(list(_FPS_PROBABILITIES), count, p=list(_FPS_PROBABILITIES.values()))
    return tuple(
        map(
            Channel,
            [f"channel-{number:05d}" for number in range(1, count + 1)],
            origins.tolist(),
            np.rint(bitrates_kbps * parameters.bitrate_scale).tolist(),
            [float(parameters.fps or frame_rate) for frame_rate in frame_rates],
            [_KEYFRAME_INTERVAL_S] * count,
            rng.integers(5, 11, count).astype(float).tolist(),
        )
    )
