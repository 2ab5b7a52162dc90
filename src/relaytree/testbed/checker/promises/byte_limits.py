"""No link exceeds its reservation in any interval, in the sender's epoch or in the latest saved epoch."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.timelines.epochs import LinkKey
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.history.tables import LINK_BYTES, group_rows

# A reservation of R bit/s permits R / 8 * (T + BURST_DURATION_S) + BURST_SIZE_BYTES bytes in any T seconds.
BURST_DURATION_S = 0.05
BURST_SIZE_BYTES = 65536
BYTES_PER_KBIT = 125
_ROUNDING_BYTES = 1.0


class Excess(NamedTuple):
    excess_bytes: float
    first_index: int
    last_index: int
    max_rate_kbps: float


def read_link_records(observations: Observations) -> Iterator[tuple[LinkKey, NDArray[Any]]]:
    """Yield each link's LINK_BYTES rows, sorted by `read_time_s`."""
    parts: dict[int, list[NDArray[Any]]] = defaultdict(list)
    for path in LINK_BYTES.list_paths(observations.history.directory):
        rows = LINK_BYTES.read_rows(path)
        for target, target_rows in group_rows(rows, rows["target"]):
            parts[target].append(target_rows)
    for target in sorted(parts):
        rows = np.concatenate(parts.pop(target))
        for source, link_rows in group_rows(rows, rows["source"]):
            yield (source, target), link_rows.take(link_rows["read_time_s"].argsort(kind="stable"))


def check_byte_limit(observations: Observations, link: LinkKey, records: NDArray[Any]) -> Iterator[Violation]:
    epochs = observations.epochs
    epoch_indexes, rates_kbps = epochs.link_changes.get(link, ([], []))
    sender_events = observations.history.events.get(observations.topology.nodes[link[0]].name, [])
    adoptions = [event for event in sender_events if event.event == "epoch_adopted"]
    adoption_indexes = np.maximum.accumulate([event.epoch for event in adoptions]).searchsorted(
        [epochs.saved_epochs[index].number for index in epoch_indexes]
    )
    change_times_s = {
        "the sender's epoch": np.array([*(event.time_s for event in adoptions), np.inf])[adoption_indexes],
        "the latest saved epoch": np.array([epochs.save_times_s[index] for index in epoch_indexes]),
    }
    for description, times_s in change_times_s.items():
        if excess := find_largest_excess(records, times_s, np.array(rates_kbps, float)):
            rows = records[excess.first_index : excess.last_index + 1]
            first_time_s, last_time_s = rows["earliest_time_s"][0], float(rows["read_time_s"][-1])
            yield Violation(
                Kind.BYTE_LIMIT,
                last_time_s,
                f"{observations.format_link(*link)} carried {rows['byte_count'].sum()} bytes in "
                f"{last_time_s - first_time_s:.3f} s, {excess.excess_bytes:.0f} more than {description} permits "
                f"(reserved_kbps up to {excess.max_rate_kbps:.0f}; the latest saved epoch was "
                f"{epochs.get_latest_epoch(last_time_s)})",
                f"links/*.bin, source {link[0]}, target {link[1]}",
            )
            return


def find_largest_excess(
    records: NDArray[Any], change_times_s: NDArray[np.float64], rates_kbps: NDArray[np.float64]
) -> Excess | None:
    """Search all intervals of `records`, for a rate that is 0 at first and `rates_kbps[k]` from `change_times_s[k]`.

    Records i to j were sent between the earliest time of i and the read time of j. With B the cumulative bytes and P
    the integral of the rate, their excess is (B[j] - P(read j)) - (B[i - 1] - P(earliest i)) - burst, so a running
    minimum finds the worst i for every j. The burst depends on the largest rate of the interval: for each rate, the
    minimum restarts after every period with a larger one.
    """
    read_times_s = records["read_time_s"]
    # Records of concurrent connections overlap, and an interval must contain all of its records.
    earliest_times_s = np.minimum.accumulate(records["earliest_time_s"][::-1])[::-1]
    times_s = np.clip(np.append(-np.inf, change_times_s), earliest_times_s[0], np.nextafter(read_times_s[-1], np.inf))
    has_duration = np.append(times_s[1:] > times_s[:-1], True)
    times_s, rates_kbps = times_s[has_duration], np.append(0.0, rates_kbps)[has_duration]
    rates_bytes = rates_kbps * BYTES_PER_KBIT
    integrals = np.append(0.0, np.cumsum(rates_bytes[:-1] * np.diff(times_s)))
    first_periods = times_s.searchsorted(earliest_times_s, "right") - 1
    last_periods = times_s.searchsorted(read_times_s, "right") - 1
    total_bytes = np.cumsum(records["byte_count"], dtype=np.float64)
    start_levels = total_bytes - records["byte_count"] - integrals[first_periods]
    start_levels -= rates_bytes[first_periods] * (earliest_times_s - times_s[first_periods])
    end_levels = (
        total_bytes - integrals[last_periods] - rates_bytes[last_periods] * (read_times_s - times_s[last_periods])
    )
    end_levels -= BURST_SIZE_BYTES + _ROUNDING_BYTES

    # The rate at an interval's end is a lower bound of its largest rate, so this pass can only overstate the excess.
    upper_bounds = end_levels - np.minimum.accumulate(start_levels) - rates_bytes[last_periods] * BURST_DURATION_S
    if upper_bounds.max() <= 0:
        return None
    largest_excess = None
    restart_step = np.ptp(np.concatenate([start_levels, end_levels])) + 1
    for rate_kbps in np.unique(rates_kbps[rates_kbps >= rates_kbps[last_periods[upper_bounds > 0]].min()]):
        restart_counts = np.append(0, np.cumsum(rates_kbps > rate_kbps))
        shifted_starts = start_levels - restart_step * restart_counts[first_periods]
        shifted_ends = end_levels - restart_step * restart_counts[last_periods + 1]
        excesses = shifted_ends - np.minimum.accumulate(shifted_starts) - rate_kbps * BYTES_PER_KBIT * BURST_DURATION_S
        last_index = int(excesses.argmax())
        if excesses[last_index] > (largest_excess.excess_bytes - _ROUNDING_BYTES if largest_excess else 0):
            first_index = int(shifted_starts[: last_index + 1].argmin())
            largest_excess = Excess(excesses[last_index] + _ROUNDING_BYTES, first_index, last_index, rate_kbps)
    return largest_excess
