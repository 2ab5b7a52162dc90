"""Joins what each viewer request received with what was published and with the faults above it."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.errors import InputError
from relaytree.model.records import KEYFRAME_FLAG
from relaytree.testbed.checker.backlogs import find_backlogs
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S, Outage
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.history.clients import GapRecord, ViewerRequest
from relaytree.testbed.history.tables import RECEIVED_FRAMES, group_rows

REPLAY_BUFFER_S = 3.0
NO_FRAMES = np.empty(0, RECEIVED_FRAMES.dtype)


class FrameIdentity(NamedTuple):
    sequence: int
    frame_number: int


class Pair:
    """One (channel, edge) pair with its requests, in the order in which they were sent."""

    def __init__(self, observations: Observations, worker_name: str, channel: int, edge: int) -> None:
        self.observations, self.worker_name, self.channel, self.edge = observations, worker_name, channel, edge
        specification = observations.topology.channels[channel]
        self.name = f"{specification.name} at {observations.topology.nodes[edge].name}"
        self.delay_bound_s = specification.delay_bound_ms / 1000
        self.frame_period_s = observations.manifest.load.get_frame_period_s(specification)
        self.publication = observations.publications[channel]
        self.pauses = observations.faults.select_pauses(edge)
        slowdowns = [each for each in observations.faults.outages if each.is_slowdown]
        self.slowdown_intervals_s = [interval_s for each in slowdowns for interval_s in self._find_dependencies_s(each)]
        # A slow edge pauses in every period.
        self.own_slowdowns = [each for each in slowdowns if each.fault.action == "slow" and edge in each.nodes]
        is_downstream = partial(observations.subscriptions.is_downstream, channel, edge)
        outages = list(filter(is_downstream, observations.faults.outages))
        # A stop by SIGTERM is no failure, unless it leaves the pair without a path.
        self.avoidable_stops = list(filter(self._is_avoidable_stop, outages))
        self.upstream_outages = [outage for outage in outages if outage not in self.avoidable_stops]
        self.backlogs = list(find_backlogs(observations, channel, edge))
        self.streams: list[Stream] = []

    def is_behind_backlog(self, time_s: float) -> bool:
        return any(each.start_time_s <= time_s <= each.end_time_s for each in self.backlogs)

    def _is_avoidable_stop(self, outage: Outage) -> bool:
        if not outage.fault.is_planned:
            return False
        faults = self.observations.faults
        outages = faults.select_outages(outage.start_time_s - RECOVERY_LIMIT_S, outage.latest_start_time_s)
        return not faults.is_cut_off(self.channel, self.edge, outages)

    def _find_dependencies_s(self, slowdown: Outage) -> Iterator[tuple[float, float]]:
        """Yield the intervals of `slowdown` in which no path avoided both it and the other faults."""
        faults, (first_time_s, last_time_s) = self.observations.faults, (slowdown.start_time_s, slowdown.end_time_s)
        if not self.observations.subscriptions.is_downstream(self.channel, self.edge, slowdown, last_time_s):
            return
        outages = faults.select_outages(first_time_s, last_time_s)
        times_s = {time_s for each in outages for time_s in (each.start_time_s, each.end_time_s)}
        for start_s, end_s in pairwise(sorted(each for each in times_s if first_time_s <= each <= last_time_s)):
            active_outages = tuple(each for each in outages if each.start_time_s <= start_s < each.end_time_s)
            if faults.is_cut_off(self.channel, self.edge, active_outages):
                yield start_s, end_s

    def extend_deadline_s(self, deadline_s: float) -> float:
        """A slow edge may be stopped at `deadline_s`, and then cannot write until its next period."""
        slowdowns = (each for each in self.own_slowdowns if each.overlaps(deadline_s, deadline_s))
        return deadline_s + sum(map(self._compute_extension_s, slowdowns))

    def _compute_extension_s(self, slowdown: Outage) -> float:
        """Return one period, but at most the time for which the edge is stopped while it runs for 2 s."""
        stopped_time_s = RECOVERY_LIMIT_S / (slowdown.fault.level or 1) - RECOVERY_LIMIT_S
        return min(self.observations.faults.find_slow_period_s(slowdown), stopped_time_s)

    def get_recovery_window_s(self, outage: Outage) -> tuple[float, float]:
        """Return the interval in which one of `upstream_outages` may affect the pair's viewers."""
        last_time_s = outage.end_time_s if outage in (*self.pauses, *self.own_slowdowns) else outage.latest_start_time_s
        offset_s = self.observations.clock_offset_s
        return outage.start_time_s - offset_s, last_time_s + RECOVERY_LIMIT_S + offset_s

    def is_recovering(self, time_s: float) -> bool:
        windows_s = map(self.get_recovery_window_s, self.upstream_outages)
        return any(first_time_s <= time_s <= last_time_s for first_time_s, last_time_s in windows_s)

    def is_cut_off_throughout(self, first_time_s: float, last_time_s: float) -> bool:
        faults, offset_s = self.observations.faults, self.observations.clock_offset_s
        outages = faults.select_lasting_outages(first_time_s - offset_s, last_time_s + offset_s)
        return bool(outages) and not faults.select_connected_origins(self.channel, self.edge, outages)

    def is_site_cut_off(self, outages: tuple[Outage, ...]) -> bool:
        faults, site = self.observations.faults, self.observations.topology.nodes[self.edge].site
        return all(faults.is_cut_off(self.channel, edge, outages) for edge in faults.site_edges[site])

    def describe_last_fault(self, time_s: float) -> str:
        outages = [outage for outage in self.upstream_outages + self.avoidable_stops if outage.start_time_s <= time_s]
        if not outages:
            return "there was no fault upstream"
        fault = max(reversed(outages), key=lambda outage: outage.start_time_s).fault
        action = fault.describe_action()
        return f"the last fault upstream ({action} {fault.target}) was {time_s - fault.start_time_s:.3f} s earlier"


class Stream:
    """One request and its frames. The arrays have one element for each frame, in the order of arrival."""

    def __init__(
        self, pair: Pair, request: ViewerRequest, frames: NDArray[Any], previous_stream: "Stream | None"
    ) -> None:
        self.pair, self.request = pair, _end_at_death_of_edge(pair, request, frames)
        self.sequences: NDArray[np.uint64] = frames["sequence"].copy()
        self.frame_numbers: NDArray[np.int64] = frames["frame_number"].astype(np.int64)
        self.receive_times_s: NDArray[np.float64] = frames["receive_time_s"].copy()
        self.is_keyframe: NDArray[np.bool_] = (frames["flags"] & KEYFRAME_FLAG) != 0
        publication = pair.publication
        self.is_intact: NDArray[np.bool_] = self.frame_numbers < len(publication.send_times_s)
        self.send_times_s = self.receive_times_s
        if self.is_intact.any():
            self.is_intact &= publication.checksums.take(self.frame_numbers, mode="clip") == frames["checksum"]
            self.is_intact &= publication.flags.take(self.frame_numbers, mode="clip") == self.is_keyframe
            send_times_s = publication.send_times_s.take(self.frame_numbers, mode="clip")
            self.send_times_s = np.where(self.is_intact, send_times_s, self.receive_times_s)
        self.delays_s: NDArray[np.float64] = self.receive_times_s - self.send_times_s
        self.is_live: NDArray[np.bool_] = self.delays_s <= pair.delay_bound_s + pair.observations.clock_offset_s
        self.first_frame_time_s = float(self.receive_times_s[0]) if len(frames) else math.inf
        self.first_record_time_s = min([self.first_frame_time_s, *(gap.time_s for gap in request.gaps[:1])])
        self.previous_stream = previous_stream  # The same viewer's, at any edge.
        self.is_continued = False  # It is the `previous_stream` of another.
        # The last frame that the same viewer received on an earlier request.
        self.resumed_frame: FrameIdentity | None = (
            self.previous_stream.get_frame_before(len(self.previous_stream.sequences)) if self.previous_stream else None
        )

    @property
    def is_refused(self) -> bool:
        """An `end` record before the first frame is a refusal too."""
        return self.request.outcome == "refused" or (self.request.outcome == "ended" and not len(self.sequences))

    @property
    def was_admitted(self) -> bool:
        """The viewer has received a frame, on this request or on one that it retries."""
        return self.get_frame_before(len(self.sequences)) is not None

    @property
    def redirect(self) -> "Stream | None":
        """The stream whose answer sent the viewer to this edge."""
        previous_stream = self.previous_stream
        return previous_stream if previous_stream and previous_stream.request.outcome == "redirected" else None

    @property
    def arrival_time_s(self) -> float:
        """When the viewer asked, before any redirect. The time at a paused or slow edge does not count."""
        if (redirect := self.redirect) is None or any(
            each.overlaps(redirect.request.start_time_s, redirect.request.end_time_s)
            for each in (*redirect.pair.pauses, *redirect.pair.own_slowdowns)
        ):
            return self.request.start_time_s
        return redirect.arrival_time_s

    def list_viewer_streams(self) -> "list[Stream]":
        """Return the viewer's streams up to this one."""
        streams = [self]
        while (previous_stream := streams[-1].previous_stream) is not None:
            streams.append(previous_stream)
        return streams[::-1]

    def get_frame_before(self, index: int) -> FrameIdentity | None:
        if index:
            return FrameIdentity(int(self.sequences[index - 1]), int(self.frame_numbers[index - 1]))
        return self.resumed_frame

    def get_idle_keepalive_times_s(self) -> NDArray[np.float64]:
        """Return the keepalives that were truthful: the publisher had been silent, and the edge was not cut off."""
        times_s = np.array(self.request.keepalive_times_s)
        last_times_s = times_s - self.pair.delay_bound_s
        frame_counts = self.pair.publication.count_frames(last_times_s - 2 * self.pair.frame_period_s, last_times_s)
        is_cut_off = np.array(list(map(self.pair.is_cut_off_throughout, last_times_s, times_s)), bool)
        idle_times_s: NDArray[np.float64] = times_s[(frame_counts == 0) & ~is_cut_off]
        return idle_times_s

    def count_lost_frames(self, gap: GapRecord) -> int:
        """Return the published frames that `gap` stands for, without the sequence numbers that an origin skipped."""
        sequence_count = gap.last_sequence - gap.first_sequence + 1
        previous_frame = self.get_frame_before(gap.frame_count)
        if previous_frame is not None and gap.frame_count < len(self.frame_numbers):
            frame_numbers = previous_frame.frame_number, int(self.frame_numbers[gap.frame_count])
            return min(sequence_count, self.pair.publication.count_frames_between(*frame_numbers))
        return sequence_count if sequence_count <= len(self.pair.publication.send_times_s) else 0

    def create_violation(self, kind: Kind, time_s: float, message: str) -> Violation:
        evidence = f"load/{self.pair.worker_name}.json, request {self.request.number}"
        return Violation(kind, float(time_s), f"{self.pair.name}: {message}", evidence)


def _end_at_death_of_edge(pair: Pair, request: ViewerRequest, frames: NDArray[Any]) -> ViewerRequest:
    """An edge that dies with its machine sends no reset, so the viewer's request stays open although it has ended."""
    if request.outcome in ("closed", "lost"):
        last_time_s = max([request.start_time_s, *frames["receive_time_s"][-1:], *request.keepalive_times_s[-1:]])
        for kill in pair.observations.faults.select_kills(pair.edge):
            # A record that arrives later shows that the request reached the next process.
            if kill.overlaps(last_time_s, request.end_time_s):
                end_time_s = max(last_time_s, kill.start_time_s)
                return msgspec.structs.replace(request, end_time_s=float(end_time_s), outcome="lost")
    return request


def read_pairs(observations: Observations) -> Iterator[Pair]:
    """Yield every pair that was requested. Only one worker's frames are in memory at a time."""
    for name, worker in observations.history.workers.items():
        path = RECEIVED_FRAMES.get_path(observations.history.directory, name)
        rows = RECEIVED_FRAMES.read_rows(path) if path.exists() else NO_FRAMES
        frames_by_request = dict(group_rows(rows, rows["request"]))
        requests_by_channel: dict[int, list[ViewerRequest]] = defaultdict(list)
        for request in worker.requests:
            requests_by_channel[request.channel].append(request)
        for channel, requests in requests_by_channel.items():
            pairs = {edge: Pair(observations, name, channel, edge) for edge in {request.edge for request in requests}}
            last_streams: dict[tuple[int, int], Stream] = {}  # By the viewer's pair in demand.csv.
            for request in requests:
                frames = frames_by_request.pop(request.number, NO_FRAMES)
                if request.gaps and request.gaps[-1].frame_count > len(frames):
                    raise InputError(f"{path} is missing or truncated: it lacks frames of request {request.number}")
                previous_stream = last_streams.get(request.get_demand_pair()) if request.is_retry else None
                if previous_stream is not None:
                    previous_stream.is_continued = True
                pair = pairs[request.edge]
                pair.streams.append(Stream(pair, request, frames, previous_stream))
                last_streams[request.get_demand_pair()] = pair.streams[-1]
            for pair in pairs.values():
                yield pair
                # Breaks the reference cycle, so that the arrays are freed without the garbage collector.
                pair.streams.clear()
