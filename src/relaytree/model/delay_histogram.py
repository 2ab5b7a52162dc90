"""Origin-to-edge delay as frame counts in fixed buckets, so that the histograms of many nodes can be added."""

from collections.abc import Sequence
from itertools import zip_longest

# Bucket i counts delays in (bound i - 1, bound i]; one more bucket counts the delays above the last bound.
DELAY_BUCKET_BOUNDS_MS = (5, 10, 15, 20, 30, 40, 50, 65, 80, 100, 125, 150, 200, 250, 300, 400, 600, 1000, 2000)
DELAY_BUCKET_COUNT = len(DELAY_BUCKET_BOUNDS_MS) + 1


def compute_percentile_ms(frame_counts: Sequence[int], percent: float) -> float | None:
    """Interpolate within a bucket; return None for an empty histogram, and at most the last bound."""
    rank = sum(frame_counts) * percent / 100
    if rank == 0:
        return None
    lower_ms = 0
    for frame_count, upper_ms in zip(frame_counts, DELAY_BUCKET_BOUNDS_MS, strict=False):
        if rank <= frame_count:
            return lower_ms + (upper_ms - lower_ms) * rank / frame_count
        rank -= frame_count
        lower_ms = upper_ms
    return float(lower_ms)


def add_histograms(first: Sequence[int], second: Sequence[int]) -> list[int]:
    return [sum(frame_counts) for frame_counts in zip_longest(first, second, fillvalue=0)]
