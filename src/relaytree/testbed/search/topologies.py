"""Small random topologies."""

import itertools
import random
from collections.abc import Collection

from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.scenarios.locations import METROS, ORIGIN_LOCATIONS

SHAPES = ("mesh", "ring", "chain")
_METRO_COUNTS, _SITE_SIZES = (3, 4, 4, 5), (1, 1, 2, 2, 3)
_ORIGIN_COUNT, _CHANNEL_COUNT = 2, 4
_BITRATES_KBPS, _FRAME_RATES = (400, 800, 1200, 2000, 4000), (25, 30, 30, 50)
_LOCAL_DELAY_MS, _LOCAL_PRICE, _EGRESS_MBPS = 0.5, 0.01, 1000.0
_PRICE_RANGE, _ORIGIN_SURCHARGE = (0.05, 0.5), 0.5
_SHORT_DELAY_RANGE_MS, _LONG_DELAY_RANGE_MS = (2, 15), (10, 70)
# Capacities, in multiples of the summed mean rate of all channels.
_AMPLE_CAPACITY_FACTORS, _SCARCE_CAPACITY_FACTORS = (30, 100), (1.5, 2, 4, 8)


def draw_topology(shape: str, traits: Collection[str], rng: random.Random) -> Topology:
    """Return a topology whose sites begin with the first of `METROS`, joined in `shape`."""
    metros = range(rng.choice(_METRO_COUNTS))
    sites = tuple(
        Site(location.name, _LOCAL_DELAY_MS, _LOCAL_PRICE, location.latitude, location.longitude)
        for location in (*METROS[: len(metros)], *ORIGIN_LOCATIONS[:_ORIGIN_COUNT])
    )
    origin_sites = range(len(metros), len(sites))
    nodes = [Node(f"{sites[site].name}-1", site, "origin", _EGRESS_MBPS) for site in origin_sites]
    nodes += [
        Node(f"{sites[site].name}-{index + 1:03d}", site, "edge", _EGRESS_MBPS)
        for site in metros
        for index in range(max(rng.choice(_SITE_SIZES), 2 * (site == 0)))  # A flash crowd requires four edges.
    ]
    channels = tuple(_draw_channel(index, "backup_origins" in traits, rng) for index in range(_CHANNEL_COUNT))
    total_mbps = sum(channel.bitrate_kbps for channel in channels) / 1000
    site_pairs = list(itertools.combinations(metros, 2) if shape == "mesh" else itertools.pairwise(metros))
    site_pairs += [(metros[-1], metros[0])] if shape == "ring" else []
    site_pairs += [(site, metro) for site in origin_sites for metro in rng.sample(metros, rng.choice((1, 2, 2, 3)))]
    trunks = []
    for source, target in site_pairs:
        delay_ms = rng.uniform(*(_LONG_DELAY_RANGE_MS if "long_trunks" in traits else _SHORT_DELAY_RANGE_MS))
        price = rng.uniform(*_PRICE_RANGE) + _ORIGIN_SURCHARGE * (source in origin_sites)
        factor = rng.choice(_SCARCE_CAPACITY_FACTORS if "full_trunks" in traits else _AMPLE_CAPACITY_FACTORS)
        values = round(delay_ms, 1), round(price, 2), round(factor * total_mbps, 1)
        trunks += [Trunk(source, target, *values), *([Trunk(target, source, *values)] if source in metros else [])]
    return Topology(sites, tuple(nodes), tuple(trunks), channels)


def _draw_channel(index: int, has_backup_origin: bool, rng: random.Random) -> Channel:
    return Channel(
        f"channel-{index + 1}",
        origin=index % _ORIGIN_COUNT,
        bitrate_kbps=float(rng.choice(_BITRATES_KBPS)),
        fps=float(rng.choice(_FRAME_RATES)),
        keyframe_interval_s=2.0,
        keyframe_ratio=float(rng.randint(5, 10)),
        backup_origin=(index + 1) % _ORIGIN_COUNT if has_backup_origin else None,
    )
