"""The frame sizes and keyframe flags that a publisher plays in a loop."""

import random
from pathlib import Path

import numpy as np

from .network import Channel, read_rows

CLIP_ROW = np.dtype([("size_bytes", "<i4"), ("flags", "u1")])
GROUP_COUNT = 150


def read_traces(directory: Path) -> list[np.ndarray]:
    """Return (size_bytes, keyframe) rows for each CSV file."""
    names = sorted(path.name.partition(".csv")[0] for path in directory.glob("*.csv*"))
    return [
        np.array([(float(row["size_bytes"]), int(row["keyframe"])) for row in read_rows(directory, name)])
        for name in names
    ]


def create_clip(
    channel: Channel, video: str, traces: list[np.ndarray], is_aligned: bool, generator: random.Random
) -> np.ndarray:
    """Return CLIP_ROW rows that have the channel's mean bitrate at its frame rate."""
    group_size = round(channel.fps * channel.keyframe_interval_s)
    flags = np.arange(GROUP_COUNT * group_size) % group_size == 0
    if traces:
        sizes, flags = generator.choice(traces).T
    elif video == "vbr":
        rng = np.random.default_rng(generator.getrandbits(32))
        sizes = np.where(flags, rng.uniform(0.15, 0.45) * group_size, rng.gamma(2, 0.5, len(flags)))
        sizes *= np.repeat(rng.lognormal(0, 0.2, GROUP_COUNT), group_size)
    else:
        sizes = np.where(flags, channel.keyframe_ratio, 1.0)
    clip = np.empty(len(sizes), CLIP_ROW)
    clip["size_bytes"], clip["flags"] = sizes / sizes.mean() * channel.bitrate_kbps * 125 / channel.fps, flags
    return np.roll(
        clip, -(generator.choice(np.flatnonzero(flags).tolist()) if is_aligned else generator.randrange(len(clip)))
    )
