"""Runs every check and summarizes the record."""

import json
from collections import Counter

import numpy as np

from .check_cluster import check_cluster
from .check_heals import check_heals
from .check_machine import check_machine, get_max_lag_s, summarize_machine
from .check_steering import check_steering
from .check_streams import check_streams, classify_refusal, compute_pair_delays
from .record import FRAME, GAP, Fault, Record, Violation
from .timeline import DEADLINE_S, Timeline

PRINTED_VIOLATIONS_PER_KIND = 6
TARGET_KINDS = {"relay_stall", "failover"}  # Speed targets that are shorter than any promised deadline.


def find_violations(record: Record, timeline: Timeline) -> list[Violation]:
    violations = [*check_streams(record, timeline), *check_heals(record, timeline), *check_steering(record, timeline)]
    violations += [*check_cluster(record, timeline), *check_machine(record)]
    return sorted(violations, key=lambda violation: violation.time_s)


def describe_fault(fault: Fault, record: Record, timeline: Timeline) -> str:
    """Describe the effect in the first 2 s on the downstream streams that stayed reachable."""
    start_s, end_s = fault.start_time_s, fault.start_time_s + DEADLINE_S
    stalls_s, gap_count, end_count = [], 0, 0
    for request in record.observations.requests:
        pair, rows = (request.channel, request.edge), request.rows
        if request.behavior == "slow" or not len(rows) or not rows["time_s"][0] < start_s < request.close_time_s:
            continue
        if fault in timeline.get_upstream_faults(*pair) and not timeline.is_cut_off(*pair, start_s + 0.1):
            rows = rows[(rows["time_s"] > start_s) & (rows["time_s"] < end_s)]
            times_s = np.r_[start_s, rows["time_s"][rows["kind"] != 3], min(end_s, request.close_time_s)]
            stalls_s.append(np.diff(times_s).max())
            gap_count += int((rows["kind"] == GAP).any())
            end_count += request.outcome == "ended" and request.close_time_s < end_s
    target = fault.trunk or fault.processes[0] + (f" +{len(fault.processes) - 1}" if fault.processes[1:] else "")
    level = f" to {fault.level:.0%}" if fault.level < 1 else ""
    return (
        f"t={start_s - record.observations.start_time_s:.2f} for {fault.end_time_s - start_s:.2f} s: {fault.action} "
        f"{fault.target} {target}{level}; {len(stalls_s)} streams, "
        f"longest stall {max(stalls_s, default=0):.2f} s, {gap_count} with a gap, {end_count} ended"
    )


def select_verdict(kinds: set[str]) -> str:
    if "overload" in kinds:
        return "invalid"
    return "failed" if kinds - TARGET_KINDS else "missed_target" if kinds else "passed"


def create_report(record: Record) -> dict:
    timeline, observations = Timeline(record), record.observations
    violations, requests = find_violations(record, timeline), observations.requests
    counts = Counter(violation.kind for violation in violations)
    delays_s = [(kind, delay_s) for kind, _, delay_s, _, _ in compute_pair_delays(record, timeline)]
    outage_joins = [
        request
        for request in requests
        if request.after is None
        and any(start_s < request.start_time_s < end_s - 2 for start_s, end_s in timeline.outages)
    ]
    return {
        "verdict": select_verdict(set(counts)),
        "violation_counts": counts,
        "statistics": {
            "frame_count": sum(int((request.rows["kind"] == FRAME).sum()) for request in requests),
            "pair_count": len({(request.channel, request.edge) for request in requests}),
            "outcomes": Counter(f"{request.behavior} {request.outcome}" for request in requests),
            "refusals": Counter(
                f"{request.error.get('reason')} {classify_refusal(request, timeline)}"
                for request in requests
                if request.outcome == "refused"
            ),
            "joins_without_planners": Counter(request.error.get("reason", request.outcome) for request in outage_joins),
            "worst_p99_delay_s": {name: max(d for kind, d in delays_s if kind == name) for name in dict(delays_s)},
            "epoch_count": len(timeline.save_times_s),
            "subscription_count": len(timeline.events["subscription_granted"]),
            "link_read_count": len(record.link_rows),
            "machine": summarize_machine(record),
        },
        "faults": [describe_fault(fault, record, timeline) for fault in observations.faults],
        "violations": [
            {
                "kind": violation.kind,
                "time_s": round(violation.time_s - observations.start_time_s, 3),
                "message": violation.message,
                "lag_s": round(get_max_lag_s(record, violation.time_s - 0.5, violation.time_s + 0.5), 3),
            }
            for violation in violations
        ],
    }


def print_report(report: dict) -> None:
    print(*report["faults"], sep="\n")
    for name, value in report["statistics"].items():
        print(f"{name}: {json.dumps(value)}")
    for kind, count in report["violation_counts"].items():
        print(f"{kind}: {count} violations")
        violations = [violation for violation in report["violations"] if violation["kind"] == kind]
        for violation in violations[:: -(-count // PRINTED_VIOLATIONS_PER_KIND)]:
            print(f"  t={violation['time_s']} {violation['message']} [lag up to {violation['lag_s'] * 1000:.0f} ms]")
    print(report["verdict"])
