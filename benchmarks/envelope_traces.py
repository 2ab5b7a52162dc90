"""Play frame-size traces through the origin's envelope meter in virtual time; print queueing delay and reservation.

    python benchmarks/envelope_traces.py TRACE_DIRECTORY [--set NAME=VALUE ...]

A trace is a CSV file, optionally gzip-compressed, with the columns `size_bytes` and `keyframe`. Its channel is declared
with the trace's mean rate and keyframe ratio, and carried as MPEG-TS, which is 5% larger. Two links are modelled:
a *full* link that has nothing to spare beyond the envelope, and a link on which the channel is *alone*.
"""

import csv
import gzip
import math
from collections import deque
from dataclasses import replace
from pathlib import Path
from typing import Annotated, NamedTuple

import numpy as np
import typer

from relaytree.model import sizing
from relaytree.model.topology import Channel
from relaytree.node.ingest.envelope import EnvelopeMeter, MeterSettings

FPS = 25
TRANSPORT_STREAM_OVERHEAD = 1.05
GRANT_DELAY_S = 0.4
QUEUE_DELAY_MS = 50
_STEPS_PER_FRAME = 8


class Trace(NamedTuple):
    channel: Channel
    sizes_bytes: np.ndarray
    is_keyframe: np.ndarray


def read_trace(path: Path) -> Trace:
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
        rows = [(int(row["size_bytes"]), row["keyframe"] == "1") for row in csv.DictReader(file)]
    sizes_bytes, is_keyframe = map(np.array, zip(*rows, strict=True))
    channel = Channel(
        name=path.name.partition(".")[0],
        origin=0,
        bitrate_kbps=float(sizes_bytes.mean()) * FPS / 125,
        fps=FPS,
        keyframe_interval_s=float(1 / is_keyframe.mean()) / FPS,
        keyframe_ratio=float(sizes_bytes[is_keyframe].mean() / sizes_bytes[~is_keyframe].mean()),
    )
    return Trace(channel, (sizes_bytes * TRANSPORT_STREAM_OVERHEAD).astype(int), is_keyframe)


def measure_envelopes(trace: Trace, settings: MeterSettings) -> list[sizing.Envelope]:
    """Return the granted envelope at each frame, when the planner grants each request after `GRANT_DELAY_S`."""
    granted = sizing.compute_declared_envelope(trace.channel)
    meter = EnvelopeMeter(trace.channel, granted, settings)
    requests = deque([granted] * round(GRANT_DELAY_S * FPS))
    envelopes = []
    for index, size_bytes in enumerate(trace.sizes_bytes.tolist()):
        granted = requests.popleft()
        assert meter.record_frame(size_bytes, trace.is_keyframe[index], True, granted, index / FPS) is None
        requests.append(meter.requested_envelope)
        envelopes.append(granted)
    return envelopes


def compute_delays_ms(sizes_bytes: np.ndarray, rates_kbps: np.ndarray, depths_bytes: np.ndarray) -> np.ndarray:
    """Return each frame's delay in a token bucket with the given rate and depth at each frame time."""
    arrived_bytes = np.cumsum(sizes_bytes + sizing.FRAME_OVERHEAD_BYTES)
    sent_bytes, token_bytes, sent_by_step = 0.0, math.inf, []
    for total_bytes, rate_kbps, depth_bytes in zip(arrived_bytes, rates_kbps, depths_bytes, strict=True):
        for _ in range(_STEPS_PER_FRAME):
            token_bytes = min(depth_bytes, token_bytes + rate_kbps * 125 / FPS / _STEPS_PER_FRAME)
            step_bytes = min(token_bytes, total_bytes - sent_bytes)
            sent_bytes, token_bytes = sent_bytes + step_bytes, token_bytes - step_bytes
            sent_by_step.append(sent_bytes)
    departure_steps = np.searchsorted(sent_by_step, arrived_bytes - 0.01)
    return (departure_steps / _STEPS_PER_FRAME - np.arange(len(sizes_bytes))) / FPS * 1000


def evaluate_envelopes(trace: Trace, envelopes: list[sizing.Envelope]) -> list[float]:
    rates_kbps, bursts_bytes = np.array([(envelope.rate_kbps, envelope.burst_bytes) for envelope in envelopes]).T
    alone_kbps = np.array(
        [sizing.compute_required_kbps(*sizing.compute_channel_load(e), QUEUE_DELAY_MS) for e in envelopes]
    )
    alone_depths_bytes = alone_kbps * 125 * sizing.BURST_DURATION_S + sizing.BURST_SIZE_BYTES
    full_ms = compute_delays_ms(trace.sizes_bytes, rates_kbps * sizing.RATE_MARGIN, bursts_bytes)
    alone_ms = compute_delays_ms(trace.sizes_bytes, alone_kbps, alone_depths_bytes)
    return [
        *np.percentile(full_ms, [99, 100]),
        np.percentile(full_ms[trace.is_keyframe], 99),
        *np.percentile(alone_ms, [99, 100]),
        np.percentile(alone_ms[trace.is_keyframe], 99),
        rates_kbps.mean() / trace.channel.bitrate_kbps,
        alone_kbps.mean() / trace.channel.bitrate_kbps,
        np.count_nonzero(np.diff(rates_kbps + bursts_bytes)),
    ]


def main(
    trace_directory: Path,
    assignments: Annotated[list[str] | None, typer.Option("--set", help="NAME=VALUE of MeterSettings.")] = None,
    declared: Annotated[bool, typer.Option(help="Keep the declared envelope, for comparison.")] = False,
) -> None:
    overrides = {name: float(value) for name, value in (item.split("=") for item in assignments or [])}
    settings = replace(MeterSettings(), **overrides)
    print(f"{'':28}{'full link, ms':>27}{'alone, ms':>27}{'reserved / mean':>18}")
    titles = ["p99", "max", "key p99"] * 2 + ["rate", "alone", "changes"]
    print(f"{'trace':28}" + "".join(f"{title:>9}" for title in titles))
    for path in sorted(trace_directory.glob("*.csv*")):
        trace = read_trace(path)
        if declared:
            envelopes = [sizing.compute_declared_envelope(trace.channel)] * len(trace.sizes_bytes)
        else:
            envelopes = measure_envelopes(trace, settings)
        *delays_ms, rate_ratio, alone_ratio, change_count = evaluate_envelopes(trace, envelopes)
        delay_columns = "".join(f"{delay_ms:9.0f}" for delay_ms in delays_ms)
        print(f"{trace.channel.name:28}{delay_columns}{rate_ratio:9.2f}{alone_ratio:9.2f}{change_count:9d}")


if __name__ == "__main__":
    typer.run(main)
