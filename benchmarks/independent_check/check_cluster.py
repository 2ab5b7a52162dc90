"""Promises 3 and 4: epochs, reservations and loops, from polled statuses, event logs and link records."""

import graphlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from .record import FRAME, Record, Violation
from .timeline import INFINITY, SIGNAL_LAG_S, Timeline

FAILOVER_DEADLINE_S = 1.5
BURST_DURATION_S = 0.05
BURST_BYTES = 65536


def check_epochs(record: Record, timeline: Timeline) -> Iterator[Violation]:
    observations = record.observations
    logged = [
        (event["time_s"], event["process"], event["epoch"], event["epoch_hash"])
        for event in record.events
        if event["event"] in ("epoch_adopted", "epoch_saved")
    ]
    store_times_s: dict[tuple[int, str], dict[str, float]] = defaultdict(dict)
    for event in timeline.events["epoch_stored"]:
        store_times_s[event["epoch"], event["epoch_hash"]].setdefault(event["process"], event["time_s"])
    hashes: dict[int, str] = {}
    for source, rows in (("event log", logged), ("status", observations.polled_epochs)):
        latest_epochs: dict[str, int] = {}
        for time_s, name, epoch, epoch_hash in rows:
            subject = f"epoch {epoch} in the {source} of {name}"
            if hashes.setdefault(epoch, epoch_hash) != epoch_hash:
                yield Violation("epoch_conflict", time_s, f"{subject} has hash {epoch_hash}, not {hashes[epoch]}")
            if 2 * sum(
                t <= time_s + observations.clock_offset_s for t in store_times_s[epoch, epoch_hash].values()
            ) <= len(timeline.planners):
                yield Violation("unsaved_epoch", time_s, f"{subject} was not stored by a majority")
            # A restarted replica logs its old epochs again, but its status must not go back.
            if epoch < latest_epochs.get(name, 0) and (source == "status" or name not in timeline.planners):
                yield Violation("epoch_order", time_s, f"{subject} follows epoch {latest_epochs[name]}")
            latest_epochs[name] = epoch
    for epoch, epoch_hash in observations.final_hashes.items():
        if epoch_hash != hashes[epoch]:
            yield Violation(
                "lost_epoch", observations.end_time_s, f"the leader has hash {epoch_hash} for epoch {epoch}"
            )


def check_repeated_adoptions(record: Record) -> Iterator[Violation]:
    """Only a restart allows a node to adopt the same epoch again."""
    epochs: dict[str, int] = {}
    for event in record.events:
        name = event["process"]
        if event["event"] == "process_started":
            epochs.pop(name, None)
        elif event["event"] == "epoch_adopted":
            if epochs.get(name) == event["epoch"]:
                yield Violation("epoch_order", event["time_s"], f"{name} adopted epoch {event['epoch']} twice")
            epochs[name] = event["epoch"]


def list_total_outages(timeline: Timeline) -> Iterator[tuple[float, float]]:
    """Yield the periods in which no two replicas can have been running and connected."""
    for fault in timeline.faults:
        if fault.target == "planner:all":
            restart_times_s = [
                event["time_s"]
                for event in timeline.events["process_started"]
                if fault.action == "kill"
                and event["process"] in fault.processes
                and fault.start_time_s < event["time_s"] < fault.end_time_s
            ]
            yield fault.start_time_s, min([fault.end_time_s - SIGNAL_LAG_S, *restart_times_s[1:]])


def check_starts(record: Record, timeline: Timeline) -> Iterator[Violation]:
    """A starting node serves no viewer or child until it has reached a majority and adopted the latest saved epoch."""
    service_times_s = defaultdict(list)
    for request in record.observations.requests:
        if len(request.rows) and request.behavior != "slow":
            service_times_s[request.edge].append(request.rows["time_s"][0])
    for event in timeline.events["subscription_granted"]:
        service_times_s[event["parent"]].append(event["time_s"])
    outages_s = list(list_total_outages(timeline))
    for event in timeline.events["process_started"]:
        name, start_time_s = event["process"], event["time_s"]
        time_s = min((time_s for time_s in service_times_s[name] if time_s > start_time_s), default=None)
        if time_s is None:
            continue
        saved_epoch = max((epoch for epoch, t in timeline.save_times_s.items() if t < start_time_s), default=0)
        if not any(epoch >= saved_epoch and start_time_s < t <= time_s for epoch, t in timeline.adoptions[name]):
            yield Violation("unconfirmed_start", time_s, f"{name} served before adopting epoch {saved_epoch} or later")
        if any(start_s < start_time_s and time_s < end_s for start_s, end_s in outages_s):
            yield Violation("unconfirmed_start", time_s, f"{name} served without a planner majority")


def check_evidence(record: Record, timeline: Timeline) -> Iterator[Violation]:
    """Delivered frames need subscription events and link records, or `loop` and `byte_limit` would check nothing."""
    names = list(record.network.node_sites)
    links = {(names[link & 0xFFFF], names[link >> 16]) for link in np.unique(record.link_rows["link"])}
    for request in record.observations.requests:
        if (request.rows["kind"] == FRAME).any() and not any(
            grant_time_s <= request.close_time_s
            and ((parent, request.edge) in links or record.observations.clock_offset_s)
            for parent, grant_time_s, _ in timeline.subscriptions.get((request.channel, request.edge), [])
        ):
            message = f"{request.channel} at {request.edge} has frames, but no subscription with link records"
            yield Violation("missing_evidence", request.close_time_s, message)


def check_recovery(record: Record, timeline: Timeline) -> Iterator[Violation]:
    observations, save_times_s = record.observations, timeline.save_times_s.values()
    for fault in timeline.faults:
        deadline_s = fault.start_time_s + FAILOVER_DEADLINE_S
        has_majority = not any(
            start_s < deadline_s and fault.start_time_s < end_s for start_s, end_s in timeline.outages
        )
        if fault.target.endswith(":leader") and fault.action != "slow" and has_majority:
            # A save in the first 50 ms may have been acknowledged before the fault.
            time_s = min((t for t in save_times_s if t > fault.start_time_s + 0.05), default=INFINITY)
            is_brief = fault.action in ("pause", "isolate") and fault.end_time_s - fault.start_time_s < 0.6
            if time_s > deadline_s and not is_brief:
                yield Violation(
                    "failover", fault.start_time_s, f"the next save took {time_s - fault.start_time_s:.2f} s"
                )
    kill_counts = Counter(name for fault in timeline.faults if "kill" in fault.action for name in fault.processes)
    start_counts = Counter(event["process"] for event in timeline.events["process_started"])
    for name in [*record.network.node_sites, *timeline.planners]:
        if start_counts[name] != kill_counts[name] + 1:
            message = f"{name} logged {start_counts[name]} starts after {kill_counts[name]} kills"
            yield Violation("process", observations.end_time_s, message)
    for name in observations.unready_processes:
        yield Violation("process", observations.end_time_s, f"{name} is not ready at the end of the run")


def check_loops(timeline: Timeline, clock_offset_s: float) -> Iterator[Violation]:
    """Only a grant can close a loop, so search the ancestors of the parent at each grant."""
    for (channel, child), subscriptions in timeline.subscriptions.items():
        for parent, time_s, close_time_s in subscriptions:
            graph, pending = {child: [parent]}, [parent] if close_time_s > time_s + clock_offset_s else []
            while pending:
                if (node := pending.pop()) not in graph:
                    others = timeline.subscriptions.get((channel, node), [])
                    graph[node] = [
                        other for other, start_s, end_s in others if start_s <= time_s < end_s - clock_offset_s
                    ]
                    pending += graph[node]
            try:
                graphlib.TopologicalSorter(graph).prepare()
            except graphlib.CycleError as error:
                yield Violation("loop", time_s, f"{channel}: {error.args[1]}")


def replay_reservations(timeline: Timeline) -> Iterator[tuple[dict, dict[tuple[str, str], int]]]:
    """Yield each epoch's first `epoch_saved` event, and the links whose reserved kbit/s it changed."""
    first_events = {event["epoch"]: event for event in reversed(timeline.events["epoch_saved"])}
    links: set[tuple[str, str]] = set()
    for _, event in sorted(first_events.items()):
        changes = dict.fromkeys(links, 0) if event["is_snapshot"] else {}
        changes |= {(source, target): rate_kbps for source, target, rate_kbps in event["links"]}
        links.update(changes)
        yield event, changes


def check_capacity(record: Record, timeline: Timeline) -> Iterator[Violation]:
    network, rates_kbps, totals_kbps = record.network, Counter(), Counter()
    limits_mbps = network.egress_mbps | network.trunk_capacities_mbps
    for event, changes in replay_reservations(timeline):
        for link, rate_kbps in changes.items():
            sites = tuple(network.node_sites[name] for name in link)
            for resource in [link[0], sites][: len(set(sites))]:
                totals_kbps[resource] += rate_kbps - rates_kbps[link]
            rates_kbps[link] = rate_kbps
        for resource, total_kbps in totals_kbps.items():
            if total_kbps > limits_mbps.get(resource, 0) * 1000:
                yield Violation(
                    "capacity", event["time_s"], f"epoch {event['epoch']}: {total_kbps} kbit/s on {resource}"
                )


def check_bill(record: Record, timeline: Timeline) -> Iterator[Violation]:
    """The bill that the leader reports after the last fault is the price of all reservations of its epoch."""
    network, status, time_s = record.network, record.observations.final_cluster_status, record.observations.end_time_s
    if status is None:  # Older records lack the field.
        return
    if not status:
        yield Violation("bill", time_s, "the leader did not answer GET /v1/cluster")
        return
    rates_kbps: dict[tuple[str, str], int] = {}
    for event, changes in replay_reservations(timeline):
        if event["epoch"] <= status["saved_epoch"]:
            rates_kbps |= changes
    expected_total = sum(
        rate_kbps / 1000 * network.prices_per_mbps[network.node_sites[source], network.node_sites[target]]
        for (source, target), rate_kbps in rates_kbps.items()
    )
    if not math.isclose(total := status["bill"]["total"], expected_total, rel_tol=1e-6):
        message = f"epoch {status['saved_epoch']} has the bill {total}, but its reservations cost {expected_total}"
        yield Violation("bill", time_s, message)


def find_excess_bytes(rows: np.ndarray, change_times_s: np.ndarray, rates: np.ndarray) -> tuple[float, float] | None:
    """Return the end and the excess of an interval over the byte limit. rates[i], in bytes/s, begins at change i."""
    integrals = np.r_[0, np.cumsum(np.diff(change_times_s) * rates[:-1])]

    def integrate_rate(times_s: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        indexes = np.searchsorted(change_times_s, times_s, "right") - 1
        return integrals[indexes] + (times_s - change_times_s[indexes]) * rates[indexes], indexes

    # Reads of two connections can overlap, so an interval starts at the earliest send time of all its reads.
    begin_integrals, begin_indexes = integrate_rate(np.minimum.accumulate(rows["earliest_time_s"][::-1])[::-1])
    end_integrals, end_indexes = integrate_rate(rows["latest_time_s"])
    totals = np.cumsum(rows["byte_count"], dtype=np.int64)
    begin_levels, end_levels = totals - rows["byte_count"] - begin_integrals, totals - end_integrals
    # For intervals that end in one period, the burst size depends only on the period in which they begin.
    overruns = end_levels - np.minimum.accumulate(begin_levels) - rates[end_indexes] * BURST_DURATION_S - BURST_BYTES
    for period in np.unique(end_indexes[overruns > 0]):
        first, last = np.searchsorted(end_indexes, [period, period + 1])
        bursts = np.maximum.accumulate(rates[period::-1])[::-1][begin_indexes[:last]] * BURST_DURATION_S + BURST_BYTES
        excesses = (end_levels[:last] - np.minimum.accumulate(begin_levels[:last] + bursts))[first:]
        if excesses.max() > 0:
            return rows["latest_time_s"][first + excesses.argmax()], excesses.max()
    return None


def check_byte_limits(record: Record, timeline: Timeline) -> Iterator[Violation]:
    changes_by_link = defaultdict(lambda: [(0, 0)])
    for event, changes in replay_reservations(timeline):
        for link, rate_kbps in changes.items():
            changes_by_link[link].append((event["epoch"], rate_kbps * 125))
    saves = sorted(timeline.save_times_s.items())
    names, rows = list(record.network.node_sites), record.link_rows
    order = np.argsort(rows["link"], kind="stable")
    for indexes in np.split(order, np.flatnonzero(np.diff(rows["link"][order])) + 1):
        link_rows = rows[indexes]
        link_rows = link_rows[np.argsort(link_rows["latest_time_s"], kind="stable")]
        link = names[link_rows["link"][0] & 0xFFFF], names[link_rows["link"][0] >> 16]
        change_epochs, rates = np.array(changes_by_link[link]).T
        for view, history in (("the latest saved", saves), ("the sender's", timeline.adoptions[link[0]])):
            epochs, times_s = np.array([(0, 0.0), *history]).T
            epoch_rates = rates[np.searchsorted(change_epochs, epochs, "right") - 1]
            is_change = np.r_[True, np.diff(epoch_rates) != 0]
            if excess := find_excess_bytes(link_rows, times_s[is_change], epoch_rates[is_change]):
                yield Violation(
                    "byte_limit", excess[0], f"{link}: {excess[1]:.0f} bytes over the limit of {view} epoch"
                )


def check_cluster(record: Record, timeline: Timeline) -> Iterator[Violation]:
    yield from check_epochs(record, timeline)
    yield from check_repeated_adoptions(record)
    yield from check_starts(record, timeline)
    yield from check_evidence(record, timeline)
    yield from check_recovery(record, timeline)
    yield from check_loops(timeline, record.observations.clock_offset_s)
    yield from check_capacity(record, timeline)
    yield from check_bill(record, timeline)
    if not record.observations.clock_offset_s:
        yield from check_byte_limits(record, timeline)
