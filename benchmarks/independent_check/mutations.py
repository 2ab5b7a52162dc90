"""Shows that each check can fail: inserts one violation at a time into a copy of a record with faults."""

import copy
import dataclasses
from collections import Counter

import numpy as np

from .check_streams import PUBLISHER_SILENCE_S
from .record import FRAME, GAP, KEEPALIVE, Fault, PublisherConnection, Record, Request
from .report import find_violations
from .timeline import DEADLINE_S, Timeline
from .workload import FIRST_FAULT_TIME_S

MUTATIONS = [
    *("redirect", "viewer_failover", "interruption:other_path", "gap:slow_parent"),
    *("order:duplicate", "order:omission", "order:resume", "payload", "numbering", "keyframe_start", "gap", "stall"),
    *("stale_backlog", "delay", "keyframe_delay", "slow_answer", "interruption", "feasible_refusal", "wrong_answer"),
    *("slow_reader", "publisher", "epoch_conflict", "epoch_order", "unsaved_epoch", "lost_epoch", "failover"),
    *("unconfirmed_start", "process", "loop", "capacity", "byte_limit", "slow_heal", "relay_repair"),
    *("relay_stall", "stall:second_fault", "feasible_refusal:failover", "overload:lag", "overload:wait"),
    *("slow_heal:retry", "slow_heal:keyframe", "bill", "slow_heal:unrelated_fault", "slow_heal:late_fault"),
    *("slow_heal:second_cut", "slow_heal:publisher", "slow_heal:no_majority", "stall:short_pause", "stall:replay"),
    *("gap:after_pause", "gap:slow_reader", "interruption:after_pause", "interruption:after_restart"),
    *("wrong_answer:end", "feasible_refusal:healed", "slow_reader:earlier_kill", "epoch_order:repeat"),
    *("unconfirmed_start:old_epoch", "missing_evidence", "keyframe_delay:after_pause", "publisher:after_restart"),
    *("stall:pause_and_fault", "stall:pause_and_healed_fault", "stall:pause_and_unrelated_fault"),
    *("slow_heal:cached_frames", "slow_heal:no_keyframe", "slow_heal:first_keyframe", "slow_heal:other_refusal"),
    *("slow_answer:redirect", "slow_answer:replay", "stall:slow_edge", "stall:keepalives", "interruption:leader"),
    *("feasible_refusal:leader", "feasible_refusal:present_channel", "join_headroom"),
]
HEAL_TIME_S = 9.0  # Of an inserted fault. Its deadline precedes FIRST_FAULT_TIME_S.


def select_stream(record: Record, timeline: Timeline) -> int:
    """Return the index of a stream that had only frames, without a stall, from the run's start to its first fault."""
    observations = record.observations
    end_time_s = observations.start_time_s + FIRST_FAULT_TIME_S
    stream_counts: Counter[str] = Counter()
    for index, request in enumerate(observations.requests):
        rows = request.rows[request.rows["time_s"] < end_time_s]
        intervals_s = np.diff(np.r_[observations.start_time_s + 1, rows["time_s"], end_time_s])
        if request.behavior == "steady" and (rows["kind"] == FRAME).all() and intervals_s.max() < PUBLISHER_SILENCE_S:
            stream_counts[request.channel] += 1
            # `numbering` needs a second stream of the channel.
            if (
                stream_counts[request.channel] > 1
                and timeline.publications[request.channel].connections[0].close_time_s > end_time_s
            ):
                return index
    raise ValueError(f"no channel has two streams with continuous frames in the first {FIRST_FAULT_TIME_S} s")


def insert_fault(record: Record, action: str, name: str, start_time_s: float, end_time_s: float) -> Fault:
    record.observations.faults.append(fault := Fault(action, "node", [name], None, start_time_s, end_time_s))
    record.observations.faults.sort(key=lambda each: each.start_time_s)
    return fault


def insert_planner_outage(record: Record, end_time_s: float) -> None:
    planners = sorted(Timeline(record).planners)
    record.observations.faults.insert(0, Fault("pause", "planner:all", planners, None, 0, end_time_s))


def mutate_heal(variant: str, record: Record, request: Request) -> None:
    """Isolate the edge until HEAL_TIME_S, and serve `request` 0.2 s after the deadline."""
    observations, rows = record.observations, request.rows
    heal_time_s = request.start_time_s = observations.start_time_s + HEAL_TIME_S
    deadline_s = heal_time_s + DEADLINE_S
    insert_fault(record, "isolate", request.edge, 0, heal_time_s)
    request.rows = rows[rows["time_s"] > deadline_s + 0.2]
    match variant:
        case "keyframe":
            request.is_keyframe_start = True
        case "retry":
            observations.requests.append(
                dataclasses.replace(request, start_time_s=0, close_time_s=heal_time_s, rows=rows[:10])
            )
            request.previous_close_time_s = heal_time_s
        case "cached_frames":
            cached_rows, close_time_s = rows[:10].copy(), heal_time_s + 0.1
            cached_rows["time_s"] = close_time_s
            observations.requests.append(
                dataclasses.replace(request, close_time_s=close_time_s, outcome="ended", rows=cached_rows)
            )
            request.start_time_s = request.previous_close_time_s = close_time_s
        case "no_keyframe" | "first_keyframe" | "other_refusal":
            mutate_keyframe_wait(variant, record, request, deadline_s + 0.1)
        case "unrelated_fault":
            insert_fault(record, "isolate", "unrelated-edge", heal_time_s + 1, heal_time_s + 1.1)
        case "late_fault":
            parent = find_parent(record, request, deadline_s + 0.1)
            insert_fault(record, "isolate", parent, deadline_s + 0.1, deadline_s + 0.15)
        case "second_cut":
            insert_fault(record, "isolate", request.edge, deadline_s + 0.1, deadline_s + 0.15)
        case "publisher":
            connections = Timeline(record).publications[request.channel].connections
            connections.insert(1, PublisherConnection(heal_time_s + 1, connections[0].close_time_s))
            connections[0].close_time_s = heal_time_s + 1
        case "no_majority":
            insert_planner_outage(record, deadline_s + 0.5)
            request.rows, request.close_time_s = rows[:0], deadline_s + 0.2
            refuse_request(request, "capacity", "2 of 1 Mbit/s")


def mutate_keyframe_wait(variant: str, record: Record, request: Request, refusal_time_s: float) -> None:
    """Refuse `start=keyframe`. Only in `first_keyframe` is the refusal correct, and its retry is served late."""
    sent, rows = Timeline(record).publications[request.channel].rows, request.rows
    rows = rows[rows["kind"] == FRAME][-1:].copy()
    if variant != "no_keyframe":
        is_active = sent["connection"] == sent["connection"][request.rows["number"][0]]
        keyframe_number = np.argmax((sent["time_s"] >= refusal_time_s) & is_active)
        sent["flags"][:keyframe_number], sent["flags"][keyframe_number] = 0, 1
        rows["number"], rows["time_s"] = keyframe_number, sent["time_s"][keyframe_number] + 0.45
    request.is_keyframe_start, request.outcome = True, "left"
    if variant == "first_keyframe":
        record.observations.requests.append(
            dataclasses.replace(request, start_time_s=refusal_time_s, previous_close_time_s=refusal_time_s, rows=rows)
        )
    request.rows, request.close_time_s = rows[:0], refusal_time_s
    refuse_request(request, "unreachable" if variant == "other_refusal" else "no_keyframe", "no frame in 1.65 s")


def find_parent(record: Record, request: Request, time_s: float) -> str:
    subscriptions = Timeline(record).subscriptions[request.channel, request.edge]
    return next(parent for parent, grant_time_s, close_time_s in subscriptions if grant_time_s <= time_s < close_time_s)


def refuse_request(request: Request, reason: str, message: str) -> None:
    request.outcome, request.status, request.error = "refused", 503, {"reason": reason, "message": message}


def mutate_stream(name: str, record: Record, request: Request) -> None:
    """Change `request`, which `select_stream` selected."""
    rows = request.rows = request.rows.copy()
    if name.partition(":")[0] in ("interruption", "feasible_refusal", "wrong_answer", "slow_answer"):
        request.close_time_s, request.rows = request.start_time_s + (2.1 if name == "slow_answer" else 1.5), rows[:0]
    match name:
        case "order:duplicate":
            request.rows = np.insert(rows, 10, rows[10])
        case "slow_answer:redirect":
            request.redirect_duration_s = 0.6
        case "slow_answer:replay":
            request.after, request.rows = int(rows["sequence"][0]) - 1, rows[:1]
            rows["time_s"][0], request.close_time_s = request.start_time_s + 1.9, request.start_time_s + 2.1
        case "stall:slow_edge":
            insert_fault(record, "slow", request.edge, *rows["time_s"][[9, 200]]).level = 0.5
            rows["time_s"][10:] = np.maximum(rows["time_s"][10:], rows["time_s"][9] + 2.05)
        case "stall:keepalives":
            insert_planner_outage(record, rows["time_s"][200])
            rows["kind"][10:200] = KEEPALIVE
        case "interruption:leader":
            time_s, request.outcome = request.close_time_s, "ended"
            fault = insert_fault(record, "pause", find_parent(record, request, time_s), time_s - 1, time_s)
            fault.target, fault.processes = "site:leader", [*fault.processes, "planner-1"]
        case "feasible_refusal:leader":
            request.is_keyframe_start = True
            insert_fault(
                record, "pause", "planner-1", request.start_time_s, request.close_time_s
            ).target = "planner:leader"
            refuse_request(request, "capacity", "2 of 1 Mbit/s")
        case "feasible_refusal:present_channel":
            request.start_time_s = request.close_time_s
            insert_planner_outage(record, request.close_time_s)
            refuse_request(request, "capacity", "2 of 1 Mbit/s")
        case "join_headroom":
            request.start_time_s, request.close_time_s, request.rows = 1, 2, rows[:0]
            insert_planner_outage(record, 10)
            refuse_request(request, "capacity", "2 of 1 Mbit/s")
            record.observations.requests.append(request)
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
        case "stall:short_pause":
            insert_fault(record, "pause", request.edge, rows["time_s"][9], rows["time_s"][9] + 0.3)
            rows["time_s"][10:] = np.maximum(rows["time_s"][10:], rows["time_s"][9] + 0.85)
        case "stall:pause_and_fault" | "stall:pause_and_healed_fault" | "stall:pause_and_unrelated_fault":
            origin, time_s = record.network.channels[request.channel].origin, rows["time_s"][9]
            target, duration_s, stall_s = {
                "stall:pause_and_fault": (origin, 3, 2.05),
                "stall:pause_and_healed_fault": (origin, 0.1, 1.55),
                "stall:pause_and_unrelated_fault": ("unrelated-edge", 3, 1.55),
            }[name]
            insert_fault(record, "isolate", target, time_s, time_s + duration_s)
            insert_fault(record, "pause", request.edge, time_s + 0.2, time_s + 1)
            rows["time_s"][10:] = np.maximum(rows["time_s"][10:], time_s + stall_s)
        case "stall:replay":
            request.after = int(rows["sequence"][0]) - 1
            rows["time_s"][:3] += (1, 2, 3)
            rows["time_s"][3:] = np.maximum(rows["time_s"][3:], rows["time_s"][0] + 2.5)
        case "gap:after_pause" | "gap:slow_reader":
            rows["kind"][20], rows["number"][20] = GAP, rows["sequence"][20]
            if name == "gap:slow_reader":
                request.behavior = "slow"
            else:
                insert_fault(record, "pause", request.edge, 0, request.start_time_s)
        case "keyframe_delay:after_pause":
            for index in np.flatnonzero(rows["flags"])[:4]:
                insert_fault(record, "pause", request.edge, 0, rows["time_s"][index] - 1)
                rows["time_s"][index] += 0.4
        case "interruption:after_pause":
            insert_fault(record, "pause", request.edge, 0, request.start_time_s - 0.1)
            request.outcome = "ended"
        case "interruption:after_restart":
            insert_fault(record, "kill", request.edge, request.start_time_s - 0.2, request.start_time_s - 0.1)
            request.outcome = "broken"
        case "feasible_refusal:healed":
            insert_planner_outage(record, request.close_time_s + 1)
            for age_s in (2, 3):
                insert_fault(record, "pause", request.edge, request.start_time_s - age_s, request.start_time_s - 1)
            refuse_request(request, "unreachable", "no parent")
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
            refuse_request(request, "unreachable", "no parent")
        case "relay_repair" | "relay_stall":
            parent = find_parent(record, request, rows["time_s"][5])
            record.observations.faults.insert(0, Fault("kill", "edge", [parent], None, *rows["time_s"][[5, 20]]))
            if name == "relay_repair":
                rows["kind"][10], rows["number"][10] = GAP, rows["sequence"][10]
            else:
                rows["time_s"][10:] = np.maximum(rows["time_s"][10:], rows["time_s"][9] + 0.31)
        case "interruption:other_path":
            time_s = request.close_time_s
            insert_fault(record, "pause", find_parent(record, request, time_s), time_s - 1, time_s)
            request.outcome = "ended"
        case "gap:slow_parent":
            insert_fault(record, "slow", find_parent(record, request, rows["time_s"][5]), *rows["time_s"][[5, 200]])
            rows["kind"][150], rows["number"][150] = GAP, rows["sequence"][150]
        case "redirect" | "viewer_failover":
            sites, time_s, request.steered_viewer = record.network.node_sites, request.start_time_s - 2.1, -1
            is_same_site, outcome = (False, "redirected") if name == "redirect" else (True, "broken")
            edges = [edge for edge in record.network.edges if (sites[edge] == sites[request.edge]) == is_same_site]
            edge = next(edge for edge in edges if edge != request.edge)
            insert_fault(record, "kill", edge, time_s, time_s + 0.1)
            record.observations.requests.append(
                dataclasses.replace(
                    request, edge=edge, start_time_s=0, close_time_s=time_s, outcome=outcome, rows=rows[:1]
                )
            )
        case "interruption" | "wrong_answer:end":
            request.outcome, request.error = "ended", {}
        case "feasible_refusal" | "wrong_answer":
            message = "the link is full" if name == "wrong_answer" else "2 of 1 Mbit/s"
            refuse_request(request, "capacity", message)
        case "slow_reader" | "slow_reader:earlier_kill":
            if name == "slow_reader:earlier_kill":
                insert_fault(record, "kill", request.edge, request.start_time_s - 1, request.start_time_s - 0.5)
            request.behavior, request.outcome, request.close_time_s = "slow", "broken", request.start_time_s + 1


def mutate_cluster(name: str, record: Record, request: Request) -> None:
    observations = record.observations
    timeline = Timeline(record)
    events = timeline.events
    time_s, process, epoch, epoch_hash = observations.polled_epochs[0]
    match name:
        case "publisher":
            connection = observations.publications[0].connections[0]
            connection.error, connection.close_time_s = "reset", observations.start_time_s
        case "publisher:after_restart":
            origin, time_s = record.network.channels[request.channel].origin, observations.start_time_s
            insert_fault(record, "kill", origin, time_s, time_s + 2)
            record.events.append({"event": "process_started", "process": origin, "time_s": time_s + 1})
            timeline.publications[request.channel].connections.append(
                PublisherConnection(time_s, time_s + 3.1, "reset")
            )
        case "epoch_order:repeat":
            record.events.append(events["epoch_adopted"][0].copy())
        case "missing_evidence":
            record.events = [event for event in record.events if event.get("child") != request.edge]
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
            # A recorded leader fault may overlap another planner fault, which leaves no majority and no deadline.
            time_s = observations.start_time_s + 1
            fault = Fault("pause", "planner:leader", ["planner-1"], None, time_s, time_s + 2)
            observations.faults.insert(0, fault)
            for event in events["epoch_saved"]:
                event["time_s"] += 1.6 * (event["time_s"] > fault.start_time_s)
        case "unconfirmed_start":
            insert_planner_outage(record, observations.start_time_s + 2)
        case "unconfirmed_start:old_epoch":
            for event in events["epoch_adopted"]:
                event["epoch"] *= event["process"] != request.edge
            record.events.append({"event": "process_started", "process": request.edge, "time_s": request.start_time_s})
        case "process":
            observations.unready_processes.append(process)
        case "loop":
            time_s = request.rows["time_s"][5]
            fields = {"channel": request.channel, "parent": request.edge, "child": find_parent(record, request, time_s)}
            record.events.append(events["subscription_granted"][0] | fields | {"time_s": time_s, "subscription": -1})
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
    request_index = select_stream(original, Timeline(original))
    original_counts, results = count_violations(original), []
    for name in MUTATIONS:
        record, (kind, _, variant) = copy.deepcopy(original), name.partition(":")
        request = record.observations.requests[request_index]
        if kind == "slow_heal":
            mutate_heal(variant, record, request)
        else:
            mutate_stream(name, record, request)
            mutate_cluster(name, record, request)
        record.events.sort(key=lambda event: event["time_s"])
        results.append(count_violations(record)[kind] > original_counts[kind])
        print(f"{name}: {'detected' if results[-1] else 'NOT DETECTED'}")
    return all(results)
