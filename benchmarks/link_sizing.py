"""Compares the sizing rule with hindsight on single links: python -m benchmarks.link_sizing [--frame-traces DIRECTORY].

Each link carries random channels of curlew for 600 s, at the rate that their published descriptors require. The oracle
is the lowest constant rate at which no frame of that link waits longer than `MAX_WAIT_S`.
"""

import numpy as np
import typer
from numba import njit
from numpy.typing import NDArray

from relaytree.model import sizing
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S, VideoKind, VideoSettings

CHANNEL_COUNTS, POOL_SIZE = (1, 2, 4, 8, 16, 32, 64, 128), 900
DURATION_S, SLOTS_PER_S = 600, 50
QUEUE_DELAY_MS, MAX_WAIT_S = 130.0, 0.28
BURST_SIZE_KBIT = sizing.BURST_SIZE_BYTES * sizing.KBIT_PER_BYTE

Floats = NDArray[np.float64]


@njit
def count_late_slots(sizes_kbit: Floats, weights: Floats, rates_kbps: Floats) -> float:
    """Return the summed `weights` of the slots that wait longer than `MAX_WAIT_S`. `rates_kbps` is by second."""
    deficit_kbit = late_count = 0.0
    for slot, size_kbit in enumerate(sizes_kbit):
        rate_kbps = rates_kbps[slot // SLOTS_PER_S]
        deficit_kbit = max(deficit_kbit - rate_kbps / SLOTS_PER_S, 0.0) + size_kbit
        if deficit_kbit > BURST_SIZE_KBIT + rate_kbps * (sizing.BURST_DURATION_S + MAX_WAIT_S):
            late_count += weights[slot]
    return late_count


def find_oracle_kbps(sizes_kbit: Floats) -> float:
    low_kbps, high_kbps = sizes_kbit.mean() * SLOTS_PER_S, sizes_kbit.max() * SLOTS_PER_S
    while high_kbps > 1.002 * low_kbps:
        rate_kbps = (low_kbps * high_kbps) ** 0.5
        is_late = count_late_slots(sizes_kbit, sizes_kbit, np.full(DURATION_S, rate_kbps)) > 0
        low_kbps, high_kbps = (rate_kbps, high_kbps) if is_late else (low_kbps, rate_kbps)
    return float(high_kbps)


def record_channels(video: VideoSettings) -> tuple[Floats, Floats, Floats]:
    """Return the kbit and the keyframes by [channel, slot], and the loads by [channel, second, element]."""
    channels = load_scenario("curlew").topology.channels[:POOL_SIZE]
    origins, loads = Origins(channels, video, DEFAULT_STREAM_AGE_S), np.empty((POOL_SIZE, DURATION_S, 3))
    sizes_kbit, keyframe_counts = np.zeros((2, POOL_SIZE, DURATION_S * SLOTS_PER_S))
    descriptors = dict(enumerate(map(sizing.compute_declared_descriptor, channels)))
    for second in range(DURATION_S):
        for channel, descriptor in (descriptors | origins.pop_descriptors()).items():
            loads[channel, second:] = sizing.compute_channel_load(descriptor)
        descriptors, frames = {}, origins.publish_frames(second + 1.0)
        cells = frames["channel"], (frames["time_s"] * SLOTS_PER_S).astype(np.intp)
        np.add.at(sizes_kbit, cells, frames["size_kbit"])
        np.add.at(keyframe_counts, cells, frames["is_keyframe"])
    return sizes_kbit, keyframe_counts, loads


def main(video: VideoKind = VideoKind.VBR, frame_traces: str | None = None, link_count: int = 200) -> None:
    sizes_kbit, keyframe_counts, loads = record_channels(VideoSettings(kind=video, trace_directory=frame_traces))
    rng = np.random.default_rng(1)
    print(f"| channels | rule / mean | oracle / mean | late keyframes per million |\n|{' ---: |' * 4}")
    for channel_count in CHANNEL_COUNTS:
        results = []
        for _ in range(link_count):
            rows = rng.choice(POOL_SIZE, channel_count, replace=False)
            link_kbit, counts, link_loads = (table[rows].sum(axis=0) for table in (sizes_kbit, keyframe_counts, loads))
            rates_kbps = np.array([sizing.compute_required_kbps(m, b, v, QUEUE_DELAY_MS) for m, b, v in link_loads])
            mean_kbps, late_count = link_kbit.mean() * SLOTS_PER_S, count_late_slots(link_kbit, counts, rates_kbps)
            oracle_kbps = find_oracle_kbps(link_kbit)
            results.append((rates_kbps.mean() / mean_kbps, oracle_kbps / mean_kbps, 1e6 * late_count / counts.sum()))
        print("| {} | {:.2f} | {:.2f} | {:.0f} |".format(channel_count, *np.mean(results, axis=0)), flush=True)


if __name__ == "__main__":
    typer.run(main)
