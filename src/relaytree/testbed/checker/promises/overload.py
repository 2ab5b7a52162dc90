"""A run that overloads its machine is invalid: its timestamps, or its nodes' timing, then cannot be trusted."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.delay import compute_p99
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.history.manifest import CPU_WAIT_WINDOW_S
from relaytree.testbed.history.tables import SCHEDULING_LAG

# A quarter of the default delay bound, and the whole of it.
MAX_P99_LAG_S = 0.1
MAX_LAG_S = 0.4
# Runs kept every promise at up to 0.45, and had late frames from 0.68. See journal/independent-check.md.
MAX_CPU_WAIT_SHARE = 0.6
# Nodes that wait handle frames in larger batches, so more load or less CPU lowers their CPU time per frame.
_MAX_CPU_TIME_RATIO = 1.5


def read_lag_samples(observations: Observations) -> dict[str, NDArray[Any]]:
    """Return each observer's samples from the start of the warm-up to the end of the run."""
    manifest, samples = observations.manifest, {}
    for path in SCHEDULING_LAG.list_paths(observations.history.directory):
        rows = SCHEDULING_LAG.read_rows(path)
        is_in_run = rows["time_s"] >= manifest.start_time_s - manifest.load.warm_up_s
        samples[path.stem] = rows[is_in_run & (rows["time_s"] - rows["lag_s"] <= manifest.end_time_s)]
    return samples


def check_overload(lag_samples: dict[str, NDArray[Any]]) -> Iterator[Violation]:
    for name, rows in lag_samples.items():
        p99_lag_s, max_lag_s = compute_p99(rows["lag_s"]), np.max(rows["lag_s"], initial=0)
        if p99_lag_s > MAX_P99_LAG_S or max_lag_s > MAX_LAG_S:
            yield Violation(
                Kind.OVERLOAD,
                float(rows["time_s"][rows["lag_s"].argmax()]),
                f"the machine was overloaded: the timers of {name} ran {p99_lag_s * 1000:.0f} ms late at p99 and "
                f"{max_lag_s * 1000:.0f} ms at worst; the limits are {MAX_P99_LAG_S * 1000:.0f} and "
                f"{MAX_LAG_S * 1000:.0f} ms",
                f"lag/{name}.bin",
            )


def check_cpu_wait(observations: Observations) -> Iterator[Violation]:
    if (peak := observations.manifest.peak_cpu_wait).share > MAX_CPU_WAIT_SHARE:
        message = (
            f"the machine was overloaded: the nodes waited for a CPU for {peak.share:.0%} of {CPU_WAIT_WINDOW_S:g} s; "
            f"the limit is {MAX_CPU_WAIT_SHARE:.0%}"
        )
        yield Violation(Kind.OVERLOAD, peak.start_time_s, message, "run.json")


def is_saturated_by_nodes(observations: Observations, frames_by_second: NDArray[Any]) -> bool:
    """Return whether the nodes waited because their own CPU time rose beyond the rise of the delivered frames."""
    peak = observations.manifest.peak_cpu_wait
    second = max(0, round(peak.start_time_s - observations.manifest.start_time_s))
    frame_count = frames_by_second[second : second + round(CPU_WAIT_WINDOW_S)].max(initial=0)
    load_ratio = max(1.0, float(frame_count / max(1.0, np.median(frames_by_second))))
    return peak.share > MAX_CPU_WAIT_SHARE and peak.cpu_time_ratio > _MAX_CPU_TIME_RATIO * load_ratio
