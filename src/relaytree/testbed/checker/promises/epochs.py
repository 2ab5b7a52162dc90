"""Epochs are stored by a majority before use, have one hash each, and are adopted in increasing order."""

import math
from collections.abc import Iterator

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.history.events import Event


def check_saved_epochs(observations: Observations) -> Iterator[Violation]:
    """A saved epoch that the planners lost shows here too, because its number is then saved with another hash."""
    first_events: dict[int, Event] = {}
    reported_keys = set()
    for event in (
        *observations.history.select_events("epoch_saved"),
        *observations.history.select_events("epoch_adopted"),
    ):
        key, first_event = (event.epoch, event.epoch_hash), first_events.setdefault(event.epoch, event)
        majority_time_s = observations.epochs.majority_times_s.get(key, math.inf)
        if key in reported_keys:
            continue
        if event.epoch_hash != first_event.epoch_hash:
            reported_keys.add(key)
            message = f"has hash {event.epoch_hash}; {first_event.process} had logged {first_event.epoch_hash}"
            yield _create_violation(Kind.EPOCH_CONFLICT, event, message)
        elif event.time_s + observations.clock_offset_s < majority_time_s:
            reported_keys.add(key)
            when = "never" if majority_time_s == math.inf else f"only at {observations.format_time(majority_time_s)}"
            yield _create_violation(Kind.UNSAVED_EPOCH, event, f"was stored by a majority of replicas {when}")


def check_adoptions(observations: Observations) -> Iterator[Violation]:
    for node in observations.topology.nodes:
        epoch = 0
        start_time_s: float | None = None  # Set from the start of a process until its first adoption.
        for event in observations.history.events.get(node.name, []):
            if event.event == "process_started":
                start_time_s = event.time_s
            elif event.event == "subscription_granted" and start_time_s is not None:
                message = f"{node.name} granted {event.channel} to {event.child} before it adopted an epoch"
                yield Violation(Kind.UNCONFIRMED_START, event.time_s, message, f"events/{node.name}.jsonl")
            elif event.event == "epoch_adopted":
                if event.epoch < epoch or (event.epoch == epoch and start_time_s is None):
                    yield _create_violation(Kind.EPOCH_ORDER, event, f"follows the adoption of epoch {epoch}")
                if start_time_s is not None:
                    yield from _check_first_adoption(observations, event, start_time_s)
                epoch, start_time_s = max(epoch, event.epoch), None


def _check_first_adoption(observations: Observations, event: Event, start_time_s: float) -> Iterator[Violation]:
    first_time_s, last_time_s = start_time_s - observations.clock_offset_s, event.time_s + observations.clock_offset_s
    if event.epoch < (saved_epoch := observations.epochs.get_latest_epoch(first_time_s)):
        message = f"is older than epoch {saved_epoch}, which was saved before the process started"
        yield _create_violation(Kind.UNCONFIRMED_START, event, message)
    lasting_outages = observations.faults.select_lasting_outages(first_time_s, last_time_s)
    # Replicas may find a way around any cut trunk.
    if not observations.faults.has_planner_majority(tuple(each for each in lasting_outages if each.fault.planners)):
        message = "came while there had been no planner majority since the process started"
        yield _create_violation(Kind.UNCONFIRMED_START, event, message)


def _create_violation(kind: Kind, event: Event, message: str) -> Violation:
    description = f"{event.process}: {event.event} {event.epoch} {message}"
    return Violation(kind, event.time_s, description, f"events/{event.process}.jsonl, {event.event} {event.epoch}")
