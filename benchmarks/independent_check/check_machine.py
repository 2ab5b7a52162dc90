"""A run is valid only if its instruments kept time and its nodes got the CPU."""

from collections.abc import Iterator

import numpy as np

from .record import FRAME, Record, Violation

MAX_P99_LAG_S = 0.05
MAX_LAG_S = 0.4
MAX_WAIT_SHARE = 0.25
SAMPLES_PER_SECOND = 4


def compute_wait_shares(record: Record) -> np.ndarray:
    """Return, for the second that begins with each CPU sample, the share of it that the mean node waited for a CPU.

    A timer cannot show this: the scheduler serves a nearly idle process at once, while busy ones wait.
    """
    shares = [
        np.mean([usage[1] for name, usage in sample.usage.items() if name in record.network.node_sites])
        / sample.duration_s
        for sample in record.observations.cpu_samples
    ]
    return np.convolve(shares, np.ones(SAMPLES_PER_SECOND) / SAMPLES_PER_SECOND, "valid")


def get_max_lag_s(record: Record, start_time_s: float, end_time_s: float) -> float:
    return max(
        float(rows["lag_s"][slice(*rows["time_s"].searchsorted([start_time_s, end_time_s]))].max(initial=0))
        for rows in record.observations.lags.values()
    )


def check_machine(record: Record) -> Iterator[Violation]:
    observations = record.observations
    for name, rows in observations.lags.items():
        p99_lag_s, max_lag_s = np.percentile(rows["lag_s"], [99, 100])
        if p99_lag_s > MAX_P99_LAG_S or max_lag_s > MAX_LAG_S:
            message = f"{name}: timer lag p99 {p99_lag_s:.3f} s, max {max_lag_s:.3f} s"
            yield Violation("overload", rows["time_s"][rows["lag_s"].argmax()], message)
    if (shares := compute_wait_shares(record)).max() > MAX_WAIT_SHARE:
        message = f"the nodes waited for a CPU for {shares.max():.0%} of one second; the limit is {MAX_WAIT_SHARE:.0%}"
        yield Violation("overload", observations.cpu_samples[shares.argmax()].time_s, message)


def summarize_machine(record: Record) -> dict:
    observations = record.observations
    seconds = np.arange(observations.start_time_s, observations.end_time_s + 0.5)
    frame_rates = sum(
        np.histogram(request.rows["time_s"][request.rows["kind"] == FRAME], seconds)[0]
        for request in observations.requests
        if len(request.rows)
    )
    idle_core_count = np.mean([sample.idle_core_count for sample in observations.cpu_samples])
    return {
        "process_count": len({event["process"] for event in record.events}),
        "core_count": observations.core_count,
        "mean_busy_core_count": round(observations.core_count - idle_core_count, 1),
        "mean_stolen_core_count": round(np.mean([sample.stolen_core_count for sample in observations.cpu_samples]), 1),
        "frames_per_second": {"mean": round(np.mean(frame_rates)), "max": int(np.max(frame_rates))},
        "max_node_wait_share": round(compute_wait_shares(record).max(), 3),
        "worst_p99_lag_s": round(
            max(float(np.percentile(rows["lag_s"], 99)) for rows in observations.lags.values()), 4
        ),
        "max_lag_s": round(get_max_lag_s(record, 0, np.inf), 4),
    }
