"""The scenario's CSV files."""

import csv
import gzip
import random
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Channel:
    name: str
    origin: str
    bitrate_kbps: float
    fps: float
    keyframe_interval_s: float
    keyframe_ratio: float
    delay_bound_s: float
    backup_origin: str | None

    @property
    def origins(self) -> list[str]:
        return [self.origin, self.backup_origin] if self.backup_origin else [self.origin]


@dataclass(frozen=True)
class Network:
    node_sites: dict[str, str]  # In the order of nodes.csv, which defines the node indexes of the link records.
    edges: list[str]
    egress_mbps: dict[str, float]
    trunk_capacities_mbps: dict[tuple[str, str], float]
    channels: dict[str, Channel]
    prices_per_mbps: dict[tuple[str, str], float]  # By (source site, target site), which are equal inside a site.


def read_rows(directory: Path, name: str) -> list[dict[str, str]]:
    path = directory / f"{name}.csv"
    with path.open() if path.exists() else gzip.open(f"{path}.gz", "rt") as file:
        return list(csv.DictReader(file))


def read_network(directory: Path) -> Network:
    nodes = read_rows(directory, "nodes")
    trunks = read_rows(directory, "trunks")
    channels = [
        Channel(
            row["channel"],
            row["origin"],
            *(float(row[column]) for column in ("bitrate_kbps", "fps", "keyframe_interval_s", "keyframe_ratio")),
            float(row.get("delay_bound_ms") or 400) / 1000,
            row.get("backup_origin") or None,
        )
        for row in read_rows(directory, "channels")
    ]
    return Network(
        {row["node"]: row["site"] for row in nodes},
        [row["node"] for row in nodes if row["role"] == "edge"],
        {row["node"]: float(row["egress_mbps"]) for row in nodes},
        {(row["source_site"], row["target_site"]): float(row["capacity_mbps"]) for row in trunks},
        {channel.name: channel for channel in channels},
        {(row["source_site"], row["target_site"]): float(row["price_per_mbps"]) for row in trunks}
        | {(row["site"], row["site"]): float(row["local_price_per_mbps"]) for row in read_rows(directory, "sites")},
    )


def add_backup_origins(directory: Path, share: float, generator: random.Random) -> None:
    """Give `share` of the channels a random other origin as their backup, in channels.csv."""
    origins = {row["node"] for row in read_rows(directory, "nodes") if row["role"] == "origin"}
    rows = [{"backup_origin": ""} | row for row in read_rows(directory, "channels")]
    for row in generator.sample(rows, round(share * len(rows)) if len(origins) > 1 else 0):
        row["backup_origin"] = generator.choice(sorted(origins - {row["origin"]}))
    (directory / "channels.csv.gz").unlink(missing_ok=True)
    with (directory / "channels.csv").open("w", newline="") as file:
        csv.writer(file).writerows([rows[0].keys(), *(row.values() for row in rows)])
