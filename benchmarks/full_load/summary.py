"""Merges the records of the load processes."""

import json
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from relaytree.model.topology import DEFAULT_DELAY_BOUND_MS

_RATE_NAMES = ("bill", "cores", "output_gbps", "epochs_per_s")


def read_records(directory: Path) -> list[dict]:
    return [json.loads(path.read_text()) for path in directory.rglob("load-*.json")]


def summarize_period(records: list[dict], seconds: range) -> dict:
    """A duration is given as its median, p99, p99.9 and maximum, in ms."""
    counts, histograms = Counter(), defaultdict(Counter)
    for record in records:
        for second in map(str, seconds):
            counts.update(record["counts"].get(second, {}))
            for name, histogram in record["histograms"].items():
                histograms[name].update(histogram.get(second, {}))
    summary = {
        "frames_per_s": histograms["delay"].total() // len(seconds),
        "late_frames": sum(
            count for value, count in histograms["delay"].items() if int(value) >= DEFAULT_DELAY_BOUND_MS
        ),
    }
    for name, histogram in sorted(histograms.items()):
        if histogram:
            values, weights = list(map(int, histogram)), list(histogram.values())
            summary[name] = np.percentile(values, [50, 99, 99.9, 100], weights=weights, method="inverted_cdf").tolist()
    return summary | {
        name: round(count / len(seconds), 1) if name in _RATE_NAMES else count for name, count in sorted(counts.items())
    }
