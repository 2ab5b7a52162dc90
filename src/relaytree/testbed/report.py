"""report.json: the checker's verdict on a run directory, with the bill and the viewers' statistics."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.errors import InputError
from relaytree.model.json_files import write_json_file
from relaytree.model.plan import LEASE_DTYPE, LINK_DTYPE
from relaytree.model.scenario import Scenario
from relaytree.planning.bill import Bill, LinkPricing, create_bill
from relaytree.planning.steiner.lower_bound import compute_average_lower_bound
from relaytree.testbed.bill_model.metro_bound import compute_metro_lower_bound
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.delay import compute_p99
from relaytree.testbed.checker.promises.overload import is_saturated_by_nodes, read_lag_samples
from relaytree.testbed.checker.runner import check_run
from relaytree.testbed.checker.violations import SAFETY_KINDS, Kind, Violation
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.served_demand import remove_refused_periods
from relaytree.testbed.video.settings import scale_bitrates
from relaytree.testbed.viewer_statistics import FaultEffect, ViewerStatistics

REPORT_FILE_NAME = "report.json"
_MAX_LISTED_VIOLATIONS_PER_KIND = 200


class TimeSeries(msgspec.Struct):
    """Element k describes the second that begins at scenario time k."""

    bill: list[float]
    frame_count: list[int]
    gap_frame_count: list[int]
    request_count: list[int]
    refusal_count: list[int]
    epoch_count: list[int]
    p50_delay_ms: list[int | None]
    p99_delay_ms: list[int | None]


class Report(msgspec.Struct):
    """docs/histories.md defines the fields."""

    verdict: Literal["passed", "failed", "invalid"]
    duration_s: float
    bill: Bill
    lower_bound: float
    metro_lower_bound: float | None
    request_count: int
    retry_count: int
    redirected_request_count: int
    twice_redirected_request_count: int
    refusal_count: int
    epoch_count: int
    moved_branch_count: int
    pair_count: int
    frame_count: int
    gap_frame_count: int
    requested_pair_time_s: float
    unserved_share: float
    worst_p99_delay_ms: float
    worst_keyframe_p99_delay_ms: float
    p99_first_frame_ms: float
    max_stall_ms: float
    max_scheduling_lag_ms: float
    max_cpu_wait_share: float
    node_cpu_us_per_frame: float | None
    load: LoadSettings
    has_link_records: bool
    faults: list[FaultEffect]
    violation_counts: dict[Kind, int]
    violations: list[Violation]
    time_series: TimeSeries


def create_report(directory: Path) -> Report:
    """Check the history in `directory`, and write the result to its report.json."""
    history = read_run_history(directory)
    observations, manifest = Observations(history), history.manifest
    duration_s = manifest.end_time_s - manifest.start_time_s
    if not duration_s > 0:
        raise InputError(f"{directory / 'run.json'}: end_time_s is not after start_time_s")
    viewers = ViewerStatistics(observations)
    violations = sorted(check_run(observations, viewers.measure_pair), key=lambda violation: violation.time_s)
    violation_counts = Counter(violation.kind for violation in violations)

    # An epoch that is saved before time 0 is in effect at time 0, so the bill counts it and the counts do not.
    save_times_s = np.array(observations.epochs.save_times_s) - manifest.start_time_s
    is_in_run = (save_times_s >= 0) & (save_times_s < duration_s)
    epochs = [
        epoch for epoch, is_counted in zip(observations.epochs.saved_epochs, is_in_run, strict=True) if is_counted
    ]
    boundaries_s = np.append(np.arange(viewers.second_count), duration_s)
    costs_by_second = np.diff(_integrate_costs(observations, save_times_s, boundaries_s), axis=0)
    played_demand = manifest.load.select_played_demand(history.scenario)
    sent_topology = scale_bitrates(observations.topology, manifest.load.bitrate_factor)
    served_scenario = Scenario(sent_topology, remove_refused_periods(played_demand, viewers.refused_periods_s))
    node_cpu_time_s = sum(manifest.cpu_time_s_by_role.get(role, 0.0) for role in ("origin", "edge"))
    timed_frame_count = int(viewers.frames_by_second.sum())  # Like the CPU time, it excludes the warm-up.
    overload_count = violation_counts[Kind.OVERLOAD] - is_saturated_by_nodes(observations, viewers.frames_by_second)
    report = Report(
        verdict="invalid"
        if overload_count and SAFETY_KINDS.isdisjoint(violation_counts)
        else "failed"
        if violations
        else "passed",
        duration_s=round(duration_s, 3),
        bill=create_bill(costs_by_second.sum(axis=0) / duration_s),
        lower_bound=compute_average_lower_bound(served_scenario, duration_s),
        metro_lower_bound=compute_metro_lower_bound(served_scenario, duration_s) if manifest.load.is_steered else None,
        request_count=int(viewers.requests_by_second.sum()),
        retry_count=viewers.retry_count,
        redirected_request_count=viewers.redirected_request_count,
        twice_redirected_request_count=viewers.twice_redirected_request_count,
        refusal_count=int(viewers.refusals_by_second.sum()),
        epoch_count=len(epochs),
        moved_branch_count=sum(epoch.event.moved_branch_count for epoch in epochs),
        pair_count=viewers.pair_count,
        frame_count=viewers.frame_count,
        gap_frame_count=int(viewers.gap_frames_by_second.sum()),
        requested_pair_time_s=round(viewers.requested_pair_time_s, 1),
        unserved_share=round(viewers.unserved_pair_time_s / (viewers.requested_pair_time_s or 1), 6),
        worst_p99_delay_ms=_convert_to_ms(viewers.worst_p99_delay_s),
        worst_keyframe_p99_delay_ms=_convert_to_ms(viewers.worst_keyframe_p99_delay_s),
        p99_first_frame_ms=_convert_to_ms(compute_p99(np.array(viewers.first_frame_delays_s))),
        max_stall_ms=_convert_to_ms(viewers.max_stall_s),
        max_cpu_wait_share=round(observations.manifest.peak_cpu_wait.share, 3),
        max_scheduling_lag_ms=_convert_to_ms(
            max((rows["lag_s"].max(initial=0) for rows in read_lag_samples(observations).values()), default=0)
        ),
        node_cpu_us_per_frame=(
            round(node_cpu_time_s * 1e6 / timed_frame_count, 1) if node_cpu_time_s and timed_frame_count else None
        ),
        load=manifest.load,
        has_link_records=manifest.has_link_records,
        faults=viewers.fault_effects,
        violation_counts=dict(violation_counts),
        violations=_select_listed_violations(violations, manifest.start_time_s),
        time_series=TimeSeries(
            bill=(costs_by_second.sum(axis=1) / np.diff(boundaries_s)).round(4).tolist(),
            frame_count=viewers.frames_by_second.tolist(),
            gap_frame_count=viewers.gap_frames_by_second.tolist(),
            request_count=viewers.requests_by_second.tolist(),
            refusal_count=viewers.refusals_by_second.tolist(),
            epoch_count=np.histogram(save_times_s, boundaries_s)[0].tolist(),
            p50_delay_ms=viewers.compute_delay_percentiles_ms(0.5),
            p99_delay_ms=viewers.compute_delay_percentiles_ms(0.99),
        ),
    )
    write_json_file(directory / REPORT_FILE_NAME, report)
    return report


def _integrate_costs(observations: Observations, save_times_s: NDArray[Any], times_s: NDArray[Any]) -> NDArray[Any]:
    """Return [time, bill category]: the integral of the latest saved epoch's bill up to each of `times_s`."""
    pricing = LinkPricing(observations.topology)
    link_kbps: Counter[tuple[int, int]] = Counter()
    cost_changes, unused_costs = np.zeros((2, len(save_times_s), 3))
    sites, leases = {site.name: index for index, site in enumerate(observations.topology.sites)}, []
    for index, epoch in enumerate(observations.epochs.saved_epochs):
        changes = epoch.changed_links_kbps
        sources, targets = np.array(list(changes), np.intp).reshape(-1, 2).T
        increases_kbps = {link: reserved_kbps - link_kbps[link] for link, reserved_kbps in changes.items()}
        link_kbps.update(increases_kbps)
        bill = pricing.compute_bill(sources, targets, np.array(list(increases_kbps.values())))
        cost_changes[index] = bill.origin, bill.trunk, bill.local
        if epoch.event.leases is not None:
            rows = (row for row in epoch.event.leases if row[0] in sites and row[1] in sites)
            leases = [(sites[source], sites[target], leased_kbps, 0) for source, target, leased_kbps in rows]
        if leases:
            links = np.array([(*link, rate_kbps, 0, 0, 0, 0) for link, rate_kbps in link_kbps.items()], LINK_DTYPE)
            unused_costs[index] = pricing.compute_unused_costs(links, np.array(leases, LEASE_DTYPE)).sum(axis=0)
    cost_changes += np.diff(unused_costs, axis=0, prepend=0)
    integrals: NDArray[Any] = np.maximum(times_s[:, None] - save_times_s, 0) @ cost_changes
    return integrals


def _select_listed_violations(violations: Iterable[Violation], start_time_s: float) -> list[Violation]:
    """Return the earliest violations of each kind, in scenario time."""
    counts: Counter[Kind] = Counter()
    listed_violations = []
    for violation in violations:
        counts[violation.kind] += 1
        if counts[violation.kind] <= _MAX_LISTED_VIOLATIONS_PER_KIND:
            listed_violations.append(
                msgspec.structs.replace(violation, time_s=round(violation.time_s - start_time_s, 3))
            )
    return listed_violations


def _convert_to_ms(duration_s: float) -> float:
    return round(float(duration_s) * 1000, 1)
