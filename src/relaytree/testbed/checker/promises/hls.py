"""Promises 1 and 2 for HLS viewers: the same numbers and bytes at all edges, no silent loss, and timely parts."""

import itertools
from collections.abc import Callable, Collection, Iterator
from functools import cache, partial

from relaytree.testbed.checker.obligations import find_obligation
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.streams import NO_FRAMES, Pair, Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.history.clients import HlsFailure, HlsPart, HlsViewerRecord, ViewerRequest

LISTING_LIMIT_S = 0.1  # After the edge has a part's last frame.
# Only the next picture ends a part, so longer frame periods extend `LISTING_LIMIT_S`.
_NORMAL_FRAME_PERIOD_S = 0.05
_PART_DURATION_S = 0.41
_MAX_LATE_SHARE = 0.01
_MIN_SEGMENT_DURATION_S = 2.0
_START_SEGMENT_COUNT = 4  # A session waits for a keyframe and three segments, if the origin has no history yet.


def check_hls_viewers(observations: Observations) -> Iterator[Violation]:
    first_parts: dict[tuple[int, int, int], HlsPart] = {}
    records = [record for worker in observations.history.workers.values() for record in worker.hls_viewers]
    if not records and len(observations.manifest.load.select_played_demand(observations.history.scenario, is_hls=True)):
        yield Violation(
            Kind.MISSING_EVIDENCE, observations.manifest.start_time_s, "no HLS viewer was recorded", "load/"
        )
    get_pair = cache(partial(Pair, observations, ""))
    for record in records:
        viewer = _ViewerCheck(observations, record, partial(get_pair, record.channel))
        yield from viewer.check_answers()
        yield from viewer.check_progress()
        if payload_violations := list(viewer.check_payloads()):
            yield from payload_violations  # The other rules rely on the frame numbers.
            continue
        yield from viewer.check_numbering(first_parts)
        yield from viewer.check_continuity()
        yield from viewer.check_delay()


class _ViewerCheck:
    def __init__(self, observations: Observations, record: HlsViewerRecord, get_pair: Callable[[int], Pair]) -> None:
        self._observations, self._record, self._faults = observations, record, observations.faults
        self._channel = channel = observations.topology.channels[record.channel]
        self._publication = observations.publications[record.channel]
        self._parts = [part for part in record.parts if not part.is_gap]
        self._period_s = observations.manifest.load.get_frame_period_s(channel)
        self._get_pair = get_pair  # By edge.
        segment_duration_s = max(channel.keyframe_interval_s, _MIN_SEGMENT_DURATION_S)
        self._start_limit_s = RECOVERY_LIMIT_S + _START_SEGMENT_COUNT * segment_duration_s
        # After a loss, parts with media continue at the next keyframe.
        self._keyframe_wait_s = segment_duration_s + _PART_DURATION_S

    def check_payloads(self) -> Iterator[Violation]:
        checksums = self._publication.checksums
        for part in self._parts:
            wrong_numbers = [
                number for number, checksum in part.frames if number >= len(checksums) or checksums[number] != checksum
            ]
            # An origin that fails may have sent only the start of its last picture.
            is_cut = wrong_numbers == [number for number, _ in part.frames[-1:] if number < len(checksums)]
            if not part.frames or (wrong_numbers and not (is_cut and self._has_fault_during_part(part))):
                yield self._create_violation(
                    Kind.PAYLOAD,
                    part.list_time_s,
                    f"{_describe_part(part)} has no frame, or frames {wrong_numbers} that were not published",
                )

    def check_numbering(self, first_parts: dict[tuple[int, int, int], HlsPart]) -> Iterator[Violation]:
        for part in self._parts:
            first = first_parts.setdefault((self._record.channel, part.segment_index, part.part_index), part)
            is_equal = first.checksum == part.checksum
            shorter = min(first, part, key=lambda each: len(each.frames))
            if not is_equal and self._has_fault_during_part(shorter):  # That edge lacks its last frames.
                numbers = ([number for number, _ in other.frames] for other in (first, part))
                is_equal = first.frames != part.frames and all(a == b for a, b in zip(*numbers, strict=False))
            if not is_equal or first.discontinuity_index != part.discontinuity_index:
                edge_name = self._observations.topology.nodes[first.edge].name
                message = f"{_describe_part(part)} has other bytes or another discontinuity number than at {edge_name}"
                yield self._create_violation(Kind.NUMBERING, part.list_time_s, message)

    def check_continuity(self) -> Iterator[Violation]:
        """Frames are consecutive, except across a gap or a discontinuity, which needs a fault upstream."""
        previous: tuple[HlsPart, int] | None = None
        gaps: list[HlsPart] = []  # Since the previous frame.
        for part in self._record.parts:
            if part.is_gap:
                gaps.append(part)
            for number, _ in part.frames:
                if previous is not None and (problem := self._find_break(*previous, part, number, gaps)):
                    message = f"frame {number} in {_describe_part(part)} follows frame {previous[1]}: {problem[1]}"
                    yield self._create_violation(problem[0], part.list_time_s, message)
                previous, gaps = (part, number), []

    def _find_break(
        self, earlier: HlsPart, earlier_number: int, part: HlsPart, number: int, gaps: list[HlsPart]
    ) -> tuple[Kind, str] | None:
        if part.discontinuity_index < earlier.discontinuity_index:
            return Kind.ORDER, "the discontinuity number has fallen"
        if part.discontinuity_index == earlier.discontinuity_index:
            if (
                number <= earlier_number
                or self._publication.is_backup[number] != self._publication.is_backup[earlier_number]
            ):
                return Kind.ORDER, "expected a later frame of the same origin"
            if not self._publication.count_frames_between(earlier_number, number):
                return None
            step = part.segment_index - earlier.segment_index
            is_adjacent = (step, part.part_index) in ((0, earlier.part_index), (0, earlier.part_index + 1), (1, 0))
            if (
                is_adjacent
                and not gaps
                and part.edge == earlier.edge
                and not self._has_failure(earlier.list_time_s, part.list_time_s)
            ):
                return Kind.GAP, "the frames between them are missing without GAP=YES"
        first_time_s, is_backup = self._publication.send_times_s[earlier_number], self._publication.is_backup
        if self._has_fault({earlier.edge, part.edge}, first_time_s, part.list_time_s):
            return None
        if self._has_failure(earlier.list_time_s, part.list_time_s):  # `check_answers` judges that.
            return None
        # The playlist of a switchover's new origin can begin with one gap that stands for no frame.
        is_switchover = is_backup[number] != is_backup[earlier_number]
        if (
            is_switchover
            and len(gaps) <= 1
            and all(gap.discontinuity_index > earlier.discontinuity_index for gap in gaps)
        ):
            return None
        return Kind.GAP, "a gap or a discontinuity without a fault upstream"

    def check_answers(self) -> Iterator[Violation]:
        """A 503 is judged like the refusal of a stream. Other errors need a fault on the session's paths."""
        next_time_s = 0.0  # Of a viewer's retries, report one in every 2 s.
        for failure in self._record.failures:
            time_s, message = failure.time_s, f"a request failed with {failure.status} {failure.reason}"
            if failure.status == 503:
                if time_s >= next_time_s and (evidence := self._find_obligation(failure)):
                    next_time_s = time_s + RECOVERY_LIMIT_S
                    yield self._create_violation(Kind.FEASIBLE_REFUSAL, time_s, f"{message}, but {evidence}")
            elif failure.status not in (None, 403, 404) or not self._has_fault(
                {failure.edge, *self._list_session_edges(time_s)}, time_s, time_s
            ):
                yield self._create_violation(Kind.WRONG_ANSWER, time_s, message)

    def _find_obligation(self, failure: HlsFailure) -> str | None:
        first_time_s = failure.time_s - RECOVERY_LIMIT_S - self._observations.clock_offset_s
        if not self._publication.is_connected_throughout(first_time_s, failure.time_s):
            return None
        request = ViewerRequest(0, self._record.channel, failure.edge, failure.time_s, reason=failure.reason)
        request.end_time_s, request.outcome = failure.time_s, "refused"
        return find_obligation(Stream(self._get_pair(failure.edge), request, NO_FRAMES, None))

    def check_progress(self) -> Iterator[Violation]:
        """A part with media follows within 2 s, or after a fault within 2 s and the segment that the loss damages."""
        record = self._record
        times_s = [record.start_time_s, *(part.list_time_s for part in self._parts), record.end_time_s]
        for index, (time_s, next_time_s) in enumerate(itertools.pairwise(times_s)):
            deadline_s = time_s + self._period_s + RECOVERY_LIMIT_S
            if next_time_s <= deadline_s:
                continue
            for start_s, extended_deadline_s in sorted(self._list_stall_causes(time_s, next_time_s, not index)):
                if start_s <= deadline_s:
                    deadline_s = max(deadline_s, extended_deadline_s)
            if next_time_s > deadline_s + self._observations.clock_offset_s:
                kind = Kind.STALL if index else Kind.SLOW_ANSWER
                yield self._create_violation(kind, next_time_s, f"no part for {next_time_s - time_s:.3f} s")

    def _list_stall_causes(
        self, first_time_s: float, last_time_s: float, is_start: bool
    ) -> Iterator[tuple[float, float]]:
        """Yield when each cause of a stall began, and the deadline that it sets."""
        record = self._record
        edges = {edge for time_s in (first_time_s, last_time_s) for edge in self._list_session_edges(time_s)}
        for start_s, end_s in self._list_fault_windows_s(edges):
            yield start_s, end_s + self._keyframe_wait_s
        for start_s, end_s in self._observations.operations.list_stalls_s(record.channel):
            yield start_s, end_s + RECOVERY_LIMIT_S
        for failure in record.failures:  # `check_answers` judges each.
            yield failure.time_s, failure.time_s + RECOVERY_LIMIT_S + self._keyframe_wait_s
        if is_start or self._has_failure(first_time_s, last_time_s):
            for time_s in self._list_history_start_times_s():
                yield time_s, time_s + self._start_limit_s

    def check_delay(self) -> Iterator[Violation]:
        """The history lacks a frame's arrival at the edge, so the limit includes the whole delay bound."""
        limit_s = self._channel.delay_bound_ms / 1000 + LISTING_LIMIT_S + self._observations.clock_offset_s
        limit_s += max(0.0, self._period_s - _NORMAL_FRAME_PERIOD_S)
        delays_s = [
            (part.list_time_s, part.list_time_s - self._publication.send_times_s[part.frames[-1][0]])
            for part in self._parts
            if self._is_bound_applicable(part)
        ]
        late_delays_s = [entry for entry in delays_s if entry[1] > limit_s]
        if len(late_delays_s) > _MAX_LATE_SHARE * len(delays_s):
            time_s, delay_s = max(late_delays_s, key=lambda entry: entry[1])
            message = f"{len(late_delays_s)} of {len(delays_s)} parts were listed up to {delay_s:.3f} s "
            message += f"after their last frame; expected at most {limit_s:.3f} s"
            yield self._create_violation(Kind.DELAY, time_s, message)

    def _is_bound_applicable(self, part: HlsPart) -> bool:
        send_time_s, list_time_s = self._publication.send_times_s[part.frames[-1][0]], part.list_time_s
        stalls_s = self._observations.operations.list_stalls_s(self._record.channel)
        return not (
            # A session begins with cached parts.
            any(
                send_time_s <= time_s <= list_time_s <= time_s + RECOVERY_LIMIT_S for time_s, _ in self._record.sessions
            )
            or self._has_failure(send_time_s - RECOVERY_LIMIT_S, list_time_s)
            or self._has_fault([part.edge], send_time_s, list_time_s)
            or self._get_pair(part.edge).is_behind_backlog(list_time_s)
            or any(send_time_s < end_s and start_s < list_time_s for start_s, end_s in stalls_s)
        )

    def _list_session_edges(self, time_s: float) -> list[int]:
        sessions = reversed(self._record.sessions)
        return next((edges for start_s, edges in sessions if start_s <= time_s), [self._record.edge])

    def _list_history_start_times_s(self) -> list[float]:
        """Return when a publisher connected or another origin became active. Neither has earlier segments."""
        times_s = [connection.start_time_s for connection in self._publication.connections]
        return times_s + self._faults.list_origin_change_times_s(self._record.channel)

    def _list_fault_windows_s(self, edges: Collection[int]) -> Iterator[tuple[float, float]]:
        """Yield the intervals in which faults may affect the channel at `edges`. Planner faults have none."""
        faults = self._faults
        for pair in map(self._get_pair, edges):
            yield from map(pair.get_recovery_window_s, pair.upstream_outages)
            for start_s, end_s in pair.slowdown_intervals_s:
                yield start_s, end_s + RECOVERY_LIMIT_S
            for outage in faults.outages:  # Without a path, the pair waits for the heal.
                start_s, end_s = outage.start_time_s, outage.end_time_s
                others = faults.select_outages(start_s, outage.latest_start_time_s + RECOVERY_LIMIT_S)
                is_cut_off = not outage.is_planner_fault and faults.is_cut_off(pair.channel, pair.edge, others)
                absences_s = [
                    absence_end_s
                    for absence_start_s, absence_end_s in faults.majority_absences_s
                    if absence_start_s <= start_s + RECOVERY_LIMIT_S and start_s <= absence_end_s
                ]
                if is_cut_off:  # A restarted node also waits for a majority.
                    absences_s = [each[1] for each in faults.majority_absences_s if outage.overlaps(*each)]
                    yield start_s, max([end_s, *absences_s * outage.is_kill]) + RECOVERY_LIMIT_S
                elif absences_s and outage in pair.upstream_outages:  # The repair may need an epoch.
                    yield start_s, max(absences_s) + RECOVERY_LIMIT_S

    def _has_fault(self, edges: Collection[int], first_time_s: float, last_time_s: float) -> bool:
        windows_s = self._list_fault_windows_s(edges)
        return any(start_s <= last_time_s and first_time_s <= end_s for start_s, end_s in windows_s)

    def _has_fault_during_part(self, part: HlsPart) -> bool:
        send_time_s = self._publication.send_times_s.take(part.frames[-1][0], mode="clip") if part.frames else 0.0
        return self._has_fault([part.edge], send_time_s, part.list_time_s)

    def _has_failure(self, first_time_s: float, last_time_s: float) -> bool:
        return any(first_time_s <= failure.time_s <= last_time_s for failure in self._record.failures)

    def _create_violation(self, kind: Kind, time_s: float, message: str) -> Violation:
        edge_name = self._observations.topology.nodes[self._record.edge].name
        return Violation(
            kind, time_s, f"{self._channel.name} as HLS at {edge_name}: {message}", "load/*.json, hls_viewers"
        )


def _describe_part(part: HlsPart) -> str:
    return f"part {part.segment_index}.{part.part_index}"
