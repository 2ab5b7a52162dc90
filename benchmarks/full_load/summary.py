"""Merges the records of a run's processes."""

from collections import Counter, defaultdict

import numpy as np

from relaytree.model.topology import DEFAULT_DELAY_BOUND_MS

_RATE_SUFFIXES = ("bill", "cores", "_gbps", "_per_s")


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
        **count_late_pairs(records, seconds),
    }
    for name, histogram in sorted(histograms.items()):
        if histogram:
            values, weights = list(map(int, histogram)), list(histogram.values())
            summary[name] = np.percentile(values, [50, 99, 99.9, 100], weights=weights, method="inverted_cdf").tolist()
    for name, count in sorted(counts.items()):
        summary[name] = round(count / len(seconds), 2) if name.endswith(_RATE_SUFFIXES) else count
    if counts["edge_cores"] and counts["edge_output_gbps"]:
        summary["edge_cores_per_gbps"] = round(counts["edge_cores"] / counts["edge_output_gbps"], 3)
    return summary


def count_late_pairs(records: list[dict], seconds: range) -> dict[str, int]:
    """Count the pairs whose p99 delay, or that of their keyframes, is late in the intervals that begin in `seconds`."""
    totals = defaultdict(lambda: np.zeros(4, int))
    for record in records:
        for second in map(str, seconds):
            for pair, counts in record["pair_counts"].get(second, {}).items():
                totals[pair] += counts
    if not totals:
        return {}
    frames, late_frames, keyframes, late_keyframes = np.array(list(totals.values())).T
    is_late = (late_frames > frames / 100) | (late_keyframes > keyframes / 100)
    return {"pairs": len(totals), "late_pairs": int(is_late.sum())}
