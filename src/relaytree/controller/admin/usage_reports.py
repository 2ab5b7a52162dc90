"""The usage history as rows of `bill`, and as files of `export`."""

import gzip
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.typing import NDArray

from relaytree.controller.admin.usage_history import DAY_S, SAMPLE_DURATION_S, UsageHistory, add_trunks, format_day
from relaytree.model.csv_table import escape_cell
from relaytree.model.topology import Topology

USAGE_COLUMNS = ("source_site", "target_site", "sample_count", "mean_mbps", "p95_mbps", "max_mbps")
DAY_COLUMNS = ("peak_time", "demand_mbps", "pair_count", "viewer_count")


def list_months(history: UsageHistory) -> list[str]:
    return sorted({format_day(day)[:7] for day in history.list_days()})


def list_usage_rows(history: UsageHistory, topology: Topology, month_name: str) -> list[tuple[Any, ...]]:
    """Return the values of `USAGE_COLUMNS`. The percentile is the largest sample without the top 5%."""
    days = [history.get_samples(day) for day in history.list_days() if format_day(day).startswith(month_name)]
    if not days:
        return []
    trunks = np.unique(np.concatenate([samples.trunks for samples in days]))
    rates_kbps = np.hstack([add_trunks(samples, trunks).rates_kbps[:, samples.durations_s > 0] for samples in days])
    return [
        (
            *(topology.sites[site].name for site in divmod(key, 1 << 16)),
            len(row),
            *map(float, (row.mean(), np.percentile(row, 95, method="inverted_cdf"), row.max())),
        )
        for key, row in zip(trunks.tolist(), rates_kbps / 1000, strict=True)
    ]


def list_day_rows(history: UsageHistory, month_name: str) -> list[tuple[Any, ...]]:
    return [
        (
            datetime.fromtimestamp(int(peak.time_s), UTC).isoformat(),
            peak.demand_mbps,
            peak.pair_count,
            peak.viewer_count,
        )
        for day, peak in sorted(history.peaks.items())
        if format_day(day).startswith(month_name)
    ]


def write_samples(history: UsageHistory, topology: Topology, days: list[int], path: Path) -> None:
    """Write one CSV row for each sample of each trunk that had a reservation on its day."""
    names = pa.array([escape_cell(site.name) for site in topology.sites], pa.string())

    def create_table(times_s: NDArray[Any], trunks: NDArray[Any], rates_kbps: NDArray[Any]) -> Any:
        columns = {
            "start_time": pa.array(times_s.astype(np.int64), pa.timestamp("s", "UTC")),
            "source_site": names.take(trunks >> 16),
            "target_site": names.take(trunks & 0xFFFF),
            "reserved_mbps": rates_kbps.round() / 1000,
        }
        return pa.table(columns)

    schema = create_table(np.empty(0), np.empty(0, np.uint32), np.empty(0)).schema
    with gzip.GzipFile(path, "wb", compresslevel=1, mtime=0) as stream, pyarrow.csv.CSVWriter(stream, schema) as writer:
        for day in days:
            trunks, durations_s, rates_kbps = history.get_samples(day)
            columns = np.flatnonzero(durations_s)
            times_s = np.repeat(day * DAY_S + SAMPLE_DURATION_S * columns, len(trunks))
            writer.write_table(create_table(times_s, np.tile(trunks, len(columns)), rates_kbps[:, columns].T.ravel()))
