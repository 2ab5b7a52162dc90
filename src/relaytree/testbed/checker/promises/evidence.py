"""The history is complete. The other checks find nothing wrong in records that are missing, so this one must."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.streams import Pair
from relaytree.testbed.checker.timelines.epochs import LinkKey
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.history.tables import LINK_BYTES, PUBLISHED_FRAMES, RECEIVED_FRAMES

# The test bed may be this late in playing a demand row or a fault.
_SCHEDULE_TOLERANCE_S = 1.0
_MIN_PUBLISHED_SHARE = 0.9


def check_logs(observations: Observations) -> Iterator[Violation]:
    history, manifest = observations.history, observations.manifest
    for description in manifest.unexpected_exits:
        yield Violation(Kind.PROCESS_EXIT, manifest.end_time_s, description, "run.json")
    required_events = [(node.name, "epoch_adopted") for node in observations.topology.nodes]
    required_events += [(node.name, "process_started") for node in observations.topology.nodes]
    for name, kind in (*required_events, *((name, "epoch_stored") for name in manifest.planners)):
        if not any(event.event == kind for event in history.events.get(name, [])):
            yield _create_violation(observations, f"{name} logged no {kind} event", f"events/{name}.jsonl")
    previous_number = 0
    for epoch in observations.epochs.saved_epochs:
        if epoch.number != previous_number + 1 and not epoch.event.is_snapshot:
            yield _create_violation(observations, f"no planner logged epoch_saved {epoch.number - 1}", "events/")
        previous_number = epoch.number
    adopted_number = max((event.epoch for event in history.select_events("epoch_adopted")), default=1)
    if adopted_number > previous_number:
        yield _create_violation(observations, f"no planner logged epoch_saved {adopted_number}", "events/")

    last_time_s = manifest.end_time_s - manifest.start_time_s - _SCHEDULE_TOLERANCE_S
    scheduled_faults = Counter(
        (each.action, each.target) for each in history.scenario.faults if each.time_s < last_time_s
    )
    for action, target in scheduled_faults - Counter((each.action, each.target) for each in history.faults):
        yield _create_violation(observations, f"the scenario's fault {action} {target} was not applied", "faults.json")
    operations = Counter((row.action, row.target) for row in history.scenario.operations if row.time_s < last_time_s)
    for operation in operations - Counter((row.action, row.target) for row in manifest.operations):
        yield _create_violation(observations, f"the operation {' '.join(operation)} was not applied", "run.json")


def check_observers(observations: Observations, lag_samples: dict[str, NDArray[Any]]) -> Iterator[Violation]:
    """Each load worker and emulator recorded until the end of the run."""
    directory, workers = observations.history.directory, observations.history.workers
    for path in (*PUBLISHED_FRAMES.list_paths(directory), *RECEIVED_FRAMES.list_paths(directory)):
        if path.stem not in workers:
            yield _create_violation(observations, f"load worker {path.stem} did not finish", f"load/{path.stem}.json")
    for name in (*workers, *(path.stem for path in LINK_BYTES.list_paths(directory))):
        times_s = lag_samples[name]["time_s"] if name in lag_samples else np.empty(0)
        if np.max(times_s, initial=0) < observations.manifest.end_time_s - _SCHEDULE_TOLERANCE_S:
            message = f"the scheduling lag of {name} was not recorded until the end of the run"
            yield _create_violation(observations, message, f"lag/{name}.bin")


def check_publishers(observations: Observations) -> Iterator[Violation]:
    manifest = observations.manifest
    for index, channel in enumerate(observations.topology.channels):
        if not manifest.load.is_channel_played(index):
            continue
        available_s = manifest.end_time_s - manifest.start_time_s - _SCHEDULE_TOLERANCE_S
        for outage in observations.faults.outages:
            if channel.origin in outage.nodes or outage.fault.planners:
                available_s -= outage.end_time_s + RECOVERY_LIMIT_S - outage.start_time_s
        expected_count = max(0.0, available_s) / manifest.load.get_frame_period_s(channel)
        publication = observations.publications[index]
        frame_count = publication.count_frames(manifest.start_time_s, manifest.end_time_s)
        if frame_count < _MIN_PUBLISHED_SHARE * expected_count or not publication.connections:
            message = f"{channel.name}: {frame_count} frames were published; expected at least {expected_count:.0f}"
            yield _create_violation(observations, message, "load/*.published")


def check_demand(observations: Observations) -> Iterator[Violation]:
    """A request was open, or about to be retried, at the start and at the end of every period of demand."""
    manifest = observations.manifest
    intervals_s = defaultdict(list)
    for worker in observations.history.workers.values():
        for request in worker.requests:
            intervals_s[request.get_demand_pair()].append((request.start_time_s, request.end_time_s))
    if not intervals_s:
        yield _create_violation(observations, "no viewer request was recorded", "load/")
    for (channel, edge), period_s in _find_demand_periods_s(observations):
        for time_s in (manifest.start_time_s + each for each in period_s):
            if not any(
                start_time_s - _SCHEDULE_TOLERANCE_S <= time_s <= end_time_s + _SCHEDULE_TOLERANCE_S
                for start_time_s, end_time_s in intervals_s[channel, edge]
            ):
                names = f"{observations.topology.channels[channel].name} at {observations.topology.nodes[edge].name}"
                yield Violation(Kind.MISSING_EVIDENCE, time_s, f"{names}: there is demand but no request", "load/")
                break


def _find_demand_periods_s(observations: Observations) -> Iterator[tuple[tuple[int, int], tuple[float, float]]]:
    manifest = observations.manifest
    rows = manifest.load.select_played_demand(observations.history.scenario)
    duration_s = manifest.end_time_s - manifest.start_time_s
    start_times_s: dict[tuple[int, int], float] = {}
    for time_s, channel, edge, viewer_count in rows[rows["time_s"] < duration_s].tolist():
        if viewer_count:
            start_times_s.setdefault((channel, edge), time_s)
        elif time_s - (start_time_s := start_times_s.pop((channel, edge), time_s)) > _SCHEDULE_TOLERANCE_S:
            yield (channel, edge), (start_time_s, time_s)
    for pair, start_time_s in start_times_s.items():
        if duration_s - start_time_s > _SCHEDULE_TOLERANCE_S:
            yield pair, (start_time_s, duration_s)


class DeliveryCheck:
    """Delivered frames came over subscriptions that were logged, and over links whose bytes were recorded."""

    def __init__(self, observations: Observations) -> None:
        self._observations = observations
        self._last_frame_times_s: dict[int, float] = {}  # By edge: the latest send time of a frame that reached it.
        self._last_read_times_s: dict[int, float] = {}  # By target.
        self._recorded_links: set[LinkKey] = set()

    def check_pair(self, pair: Pair) -> Iterator[Violation]:
        origins, offset_s = self._observations.faults.list_origins(pair.channel), self._observations.clock_offset_s
        for stream in pair.streams:
            if len(stream.sequences):
                first_time_s, last_time_s = stream.send_times_s[-1] - offset_s, stream.receive_times_s[-1] + offset_s
                self._last_frame_times_s[pair.edge] = max(first_time_s, self._last_frame_times_s.get(pair.edge, 0.0))
                upstream = self._observations.subscriptions.select_upstream(
                    pair.channel, pair.edge, first_time_s, last_time_s
                )
                if stream.is_intact[-1] and not any(each.parent in origins for each in upstream):
                    message = "a frame arrived, but the event logs have no chain of subscriptions from the origin"
                    yield stream.create_violation(Kind.MISSING_EVIDENCE, last_time_s, message)

    def add_link(self, link: LinkKey, records: NDArray[Any]) -> None:
        self._recorded_links.add(link)
        self._last_read_times_s[link[1]] = max(records["read_time_s"][-1], self._last_read_times_s.get(link[1], 0.0))

    def check_totals(self) -> Iterator[Violation]:
        """Call after every pair and link."""
        observations = self._observations
        if not self._last_frame_times_s:
            yield _create_violation(observations, "no frame was delivered", "load/*.received")
        if not observations.manifest.has_link_records:
            return
        subscribed_links = {
            (each.parent, each.child)
            for each in observations.subscriptions.subscriptions
            if min(each.close_time_s, observations.manifest.end_time_s) - each.grant_time_s > RECOVERY_LIMIT_S
        }
        for link in sorted(subscribed_links - self._recorded_links):
            message = f"{observations.format_link(*link)} had a subscription, but no bytes were recorded"
            yield _create_violation(observations, message, "links/")
        for edge, time_s in self._last_frame_times_s.items():
            if self._last_read_times_s.get(edge, 0.0) < time_s:
                message = f"{observations.topology.nodes[edge].name} received frames after its last link record"
                yield Violation(Kind.MISSING_EVIDENCE, float(time_s), message, "links/")


def _create_violation(observations: Observations, message: str, evidence: str) -> Violation:
    return Violation(Kind.MISSING_EVIDENCE, observations.manifest.start_time_s, message, evidence)
