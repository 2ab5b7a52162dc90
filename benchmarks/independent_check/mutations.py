"""Shows that each check can fail: inserts one violation at a time into a copy of a record with faults."""

import copy
import dataclasses
from collections import Counter

import numpy as np

from .record import FRAME, GAP, Fault, Record, Request
from .report import find_violations
from .timeline import Timeline
from .workload import FIRST_FAULT_TIME_S

MUTATIONS = [
    *("order:duplicate", "order:omission", "order:resume", "payload", "numbering", "keyframe_start", "gap", "stall"),
    *("stale_backlog", "delay", "keyframe_delay", "slow_answer", "interruption", "feasible_refusal", "wrong_answer"),
    *("slow_reader", "publisher", "epoch_conflict", "epoch_order", "unsaved_epoch", "lost_epoch", "failover"),
    *("unconfirmed_start", "process", "loop", "capacity", "byte_limit", "slow_heal", "relay_repair"),
    *("relay_stall", "stall:second_fault", "feasible_refusal:failover", "overload:lag", "overload:wait"),
    *("slow_heal:retry", "slow_heal:keyframe", "bill"),
]


def mutate_stream(name: str, record: Record, request: Request) -> None:
    """Change `request`, whose first 200 records are frames from before the first fault."""
    rows = request.rows = request.rows.copy()
    if name.partition(":")[0] in ("interruption", "feasible_refusal", "wrong_answer", "slow_answer"):
        request.close_time_s, request.rows = request.start_time_s + (2.1 if name == "slow_answer" else 1.5), rows[:0]
    match name:
        case "order:duplicate":
            request.rows = np.insert(rows, 10, rows[10])
        case "order:omission":
            request.rows = np.delete(rows, 10)
        case "order:resume":
            request.after = int(rows["sequence"][0])
        case "payload":
            rows["checksum"][10] ^= 1
        case "numbering":
            rows["sequence"] += 1
        case "keyframe_start":
            request.is_keyframe_start, request.rows = True, rows[np.argmin(rows["flags"]) :]
        case "gap":
            rows["kind"][10], rows["number"][10] = GAP, rows["sequence"][10]
        case "stall":
            rows["time_s"][10:] = np.maximum(rows["time_s"][10:], rows["time_s"][9] + 2.05)
        case "delay":
            rows["time_s"][1:] += 0.4
        case "keyframe_delay":
            rows["time_s"][np.flatnonzero(rows["flags"])[:4]] += 0.4
        case "stale_backlog":
            pause = Fault("pause", "edge", [request.edge], None, rows["time_s"][9], rows["time_s"][9] + 3)
            record.observations.faults.insert(0, pause)
            rows["time_s"][10:] = np.maximum(rows["time_s"][10:], pause.end_time_s)
        case "slow_heal" | "slow_heal:retry" | "slow_heal:keyframe":
            heal_time_s = request.start_time_s = record.observations.start_time_s + 9
            record.observations.faults.insert(0, Fault("isolate", "edge", [request.edge], None, 0, heal_time_s))
            request.rows = rows[rows["time_s"] > heal_time_s + 2]
            request.is_keyframe_start = name == "slow_heal:keyframe"
            if name == "slow_heal:retry":
                request.previous_close_time_s = heal_time_s
                previous_stream = dataclasses.replace(request, start_time_s=0, close_time_s=heal_time_s, rows=rows[:10])
                record.observations.requests.append(previous_stream)
        case "stall:second_fault":
            origin, time_s = record.network.channels[request.channel].origin, rows["time_s"][9]
            record.observations.faults[:0] = [
                Fault("isolate", "origin", [origin], None, s, s + 0.1) for s in (time_s, time_s + 1)
            ]
            rows["time_s"][10:] = np.maximum(rows["time_s"][10:], time_s + 2.05)
        case "feasible_refusal:failover":
            time_s = request.close_time_s
            record.observations.faults.insert(
                0, Fault("pause", "planner:leader", ["planner-1"], None, time_s - 1, time_s)
            )
            request.outcome, request.status, request.error = (
                "refused",
                503,
                {"reason": "unreachable", "message": "no parent"},
            )
        case "relay_repair" | "relay_stall":
            parent = Timeline(record).subscriptions[request.channel, request.edge][0][0]
            record.observations.faults.insert(0, Fault("kill", "edge", [parent], None, *rows["time_s"][[5, 20]]))
            if name == "relay_repair":
                rows["kind"][10], rows["number"][10] = GAP, rows["sequence"][10]
            else:
                rows["time_s"][10:] = np.maximum(rows["time_s"][10:], rows["time_s"][9] + 0.31)
        case "interruption":
            request.outcome = "ended"
        case "feasible_refusal" | "wrong_answer":
            message = "the link is full" if name == "wrong_answer" else "2 of 1 Mbit/s"
            request.outcome, request.status, request.error = "refused", 503, {"reason": "capacity", "message": message}
        case "slow_reader":
            request.behavior, request.outcome, request.close_time_s = "slow", "broken", request.start_time_s + 1


def mutate_cluster(name: str, record: Record, request: Request) -> None:
    observations = record.observations
    events = Timeline(record).events
    time_s, process, epoch, epoch_hash = observations.polled_epochs[0]
    match name:
        case "publisher":
            connection = observations.publications[0].connections[0]
            connection.error, connection.close_time_s = "reset", observations.start_time_s
        case "epoch_conflict":
            observations.polled_epochs[0] = time_s, process, epoch, "other"
        case "epoch_order":
            observations.polled_epochs.append((observations.end_time_s, process, epoch, epoch_hash))
        case "unsaved_epoch":
            for event in events["epoch_stored"]:
                event["time_s"] += 0.1 * (event["process"] != "planner-1")
        case "lost_epoch":
            observations.final_hashes[epoch] = None
        case "failover":
            fault = next(fault for fault in observations.faults if fault.target.endswith(":leader"))
            fault.end_time_s += 1
            for event in events["epoch_saved"]:
                event["time_s"] += 1.6 * (event["time_s"] > fault.start_time_s)
        case "unconfirmed_start":
            fault = next(fault for fault in observations.faults if fault.target == "planner:all")
            times_s = fault.start_time_s, fault.start_time_s + 2
            request = next(
                each
                for each in observations.requests
                if each.behavior == "steady"
                and len(each.rows)
                and each.rows["time_s"][0] < times_s[0] < times_s[1] < each.rows["time_s"][-1]
            )
            record.events.append(
                {"event": "process_started", "process": request.edge, "time_s": fault.start_time_s + 1}
            )
            request.rows = request.rows[request.rows["time_s"] > fault.start_time_s + 1]
        case "process":
            observations.unready_processes.append(process)
        case "loop":
            grant = events["subscription_granted"][0]
            record.events.append(grant | {"parent": grant["child"], "child": grant["parent"], "subscription": -1})
        case "capacity":
            event = next(event for event in events["epoch_saved"] if event["links"])
            event["links"][0][2] = 1000 * record.network.egress_mbps[event["links"][0][0]] + 1
        case "bill":
            observations.final_cluster_status["bill"]["total"] *= 0.999
        case "byte_limit":
            record.link_rows["byte_count"] = record.link_rows["byte_count"] * 1.1
        case "overload:lag":
            next(iter(observations.lags.values()))["lag_s"][0] = 0.5
        case "overload:wait":
            for sample in observations.cpu_samples[:4]:
                sample.usage = dict.fromkeys(sample.usage, (0, 0.26 * sample.duration_s, 1))


def count_violations(record: Record) -> Counter:
    return Counter(violation.kind for violation in find_violations(record, Timeline(record)))


def check_mutations(original: Record) -> bool:
    """Return whether every mutation adds a violation of its own kind."""
    observations = original.observations
    request_index = next(
        index
        for index, request in enumerate(observations.requests)
        if request.behavior == "steady"
        and request.start_time_s < observations.start_time_s + 1
        and len(request.rows) > 200
        and (request.rows["kind"][:200] == FRAME).all()
        and request.rows["time_s"][200] < observations.start_time_s + FIRST_FAULT_TIME_S
    )
    original_counts, results = count_violations(original), []
    for name in MUTATIONS:
        record, kind = copy.deepcopy(original), name.partition(":")[0]
        for mutate in (mutate_stream, mutate_cluster):
            mutate(name, record, record.observations.requests[request_index])
        results.append(count_violations(record)[kind] > original_counts[kind])
        print(f"{name}: {'detected' if results[-1] else 'NOT DETECTED'}")
    return all(results)
