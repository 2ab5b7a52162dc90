"""Promises 1 and 2 for HLS viewers: the same numbers and bytes at all edges, no silent loss, and timely parts."""

import itertools
from collections.abc import Iterator

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.answers import RESOURCE_REASONS
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S, Outage
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.history.clients import HlsPart, HlsViewerRecord

LISTING_LIMIT_S = 0.1  # After the edge has the picture that ends a part.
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
    for record in records:
        viewer = _ViewerCheck(observations, record)
        yield from viewer.check_answers()
        yield from viewer.check_progress()
        if payload_violations := list(viewer.check_payloads()):
            yield from payload_violations  # The other rules rely on the frame numbers.
            continue
        yield from viewer.check_numbering(first_parts)
        yield from viewer.check_continuity()
        yield from viewer.check_delay()


class _ViewerCheck:
    def __init__(self, observations: Observations, record: HlsViewerRecord) -> None:
        self._observations, self._record, self._faults = observations, record, observations.faults
        self._channel = channel = observations.topology.channels[record.channel]
        self._publication = observations.publications[record.channel]
        self._parts = [part for part in record.parts if not part.is_gap]
        self._period_s = observations.manifest.load.get_frame_period_s(channel)
        self._segment_duration_s = max(channel.keyframe_interval_s, _MIN_SEGMENT_DURATION_S)
        self._start_limit_s = RECOVERY_LIMIT_S + _START_SEGMENT_COUNT * self._segment_duration_s

    def check_payloads(self) -> Iterator[Violation]:
        checksums = self._publication.checksums
        for part in self._parts:
            wrong_numbers = [
                number for number, checksum in part.frames if number >= len(checksums) or checksums[number] != checksum
            ]
            # An origin that fails may have sent only the start of its last picture.
            is_cut = wrong_numbers == [number for number, _ in part.frames[-1:] if number < len(checksums)]
            if not part.frames or (wrong_numbers and not (is_cut and self._select_recent_outages(part.list_time_s))):
                yield self._create_violation(
                    Kind.PAYLOAD,
                    part.list_time_s,
                    f"{_describe_part(part)} has no frame, or frames {wrong_numbers} that were not published",
                )

    def check_numbering(self, first_parts: dict[tuple[int, int, int], HlsPart]) -> Iterator[Violation]:
        for part in self._parts:
            first = first_parts.setdefault((self._record.channel, part.segment_index, part.part_index), part)
            is_equal = first.checksum == part.checksum
            if not is_equal and self._select_recent_outages(part.list_time_s):  # One edge lacks its last frames.
                numbers = ([number for number, _ in other.frames] for other in (first, part))
                is_equal = first.frames != part.frames and all(a == b for a, b in zip(*numbers, strict=False))
            if not is_equal or first.discontinuity_index != part.discontinuity_index:
                edge_name = self._observations.topology.nodes[first.edge].name
                message = f"{_describe_part(part)} has other bytes or another discontinuity number than at {edge_name}"
                yield self._create_violation(Kind.NUMBERING, part.list_time_s, message)

    def check_continuity(self) -> Iterator[Violation]:
        """Frames are consecutive, except across a gap or a discontinuity, which needs a fault."""
        previous: tuple[HlsPart, int] | None = None
        has_gap = False
        for part in self._record.parts:
            has_gap |= part.is_gap
            for number, _ in part.frames:
                if previous is not None and (problem := self._find_break(*previous, part, number, has_gap)):
                    message = f"frame {number} in {_describe_part(part)} follows frame {previous[1]}: {problem[1]}"
                    yield self._create_violation(problem[0], part.list_time_s, message)
                previous, has_gap = (part, number), False

    def _find_break(
        self, earlier: HlsPart, earlier_number: int, part: HlsPart, number: int, has_gap: bool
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
                and not has_gap
                and part.edge == earlier.edge
                and not self._has_failure(earlier.list_time_s, part.list_time_s)
            ):
                return Kind.GAP, "the frames between them are missing without GAP=YES"
        if self._is_disturbed(earlier.list_time_s, part.list_time_s):
            return None
        return Kind.GAP, "a gap or a discontinuity without a fault"

    def check_answers(self) -> Iterator[Violation]:
        for failure in self._record.failures:
            is_resource_refusal = failure.status == 503 and failure.reason in RESOURCE_REASONS
            is_early = failure.status == 503 and not any(time_s < failure.time_s for time_s, _ in self._record.sessions)
            is_excused = failure.status in (None, 403, 404, 503) and self._is_disturbed(failure.time_s, failure.time_s)
            if not (is_resource_refusal or is_early or is_excused):
                message = f"a request failed with {failure.status} {failure.reason}"
                yield self._create_violation(Kind.WRONG_ANSWER, failure.time_s, message)

    def check_progress(self) -> Iterator[Violation]:
        """A part with media follows within 2 s, or after a fault within 2 s and the segment that the loss damages."""
        record = self._record
        times_s = [record.start_time_s, *(part.list_time_s for part in self._parts), record.end_time_s]
        for index, (time_s, next_time_s) in enumerate(itertools.pairwise(times_s)):
            deadline_s = time_s + self._period_s + (RECOVERY_LIMIT_S if index else self._start_limit_s)
            if next_time_s <= deadline_s:
                continue
            edges = next((edges for start_s, edges in reversed(record.sessions) if start_s <= time_s), [record.edge])
            for start_s, extended_deadline_s in sorted(self._list_stall_causes(time_s, next_time_s, edges)):
                if start_s <= deadline_s:
                    deadline_s = max(deadline_s, extended_deadline_s)
            if next_time_s > deadline_s + self._observations.clock_offset_s:
                yield self._create_violation(Kind.STALL, next_time_s, f"no part for {next_time_s - time_s:.3f} s")

    def _list_stall_causes(
        self, first_time_s: float, last_time_s: float, edges: list[int]
    ) -> Iterator[tuple[float, float]]:
        """Yield when each cause of a stall began, and the deadline that it sets."""
        faults, record = self._faults, self._record
        outages = faults.select_outages(first_time_s - RECOVERY_LIMIT_S, last_time_s)
        is_cut_off = all(faults.is_cut_off(record.channel, edge, outages) for edge in edges)
        is_without_planner = (
            faults.find_planner_absence_time_s(first_time_s - RECOVERY_LIMIT_S, last_time_s) is not None
        )
        for outage in outages:
            # A player waits for an edge that accepts its request.
            is_edge_silent = not outage.is_kill and not outage.nodes.isdisjoint(edges)
            if is_cut_off or is_without_planner or is_edge_silent or outage.is_slowdown or not record.parts:
                yield outage.start_time_s, outage.end_time_s + self._start_limit_s
            elif not outage.is_planner_fault:
                has_failed = self._has_failure(first_time_s, last_time_s, 503)
                limit_s = (
                    self._start_limit_s
                    if has_failed
                    else RECOVERY_LIMIT_S + self._segment_duration_s + _PART_DURATION_S
                )
                yield outage.start_time_s, outage.latest_start_time_s + limit_s
        for start_s, end_s in self._list_source_changes_s():
            yield start_s, end_s + self._start_limit_s
        for failure in record.failures:
            if failure.reason in RESOURCE_REASONS:
                yield failure.time_s, failure.time_s + self._start_limit_s

    def check_delay(self) -> Iterator[Violation]:
        limit_s = (
            self._channel.delay_bound_ms / 1000 + self._period_s + LISTING_LIMIT_S + self._observations.clock_offset_s
        )
        delays_s = [
            (part.list_time_s, part.list_time_s - self._publication.send_times_s[part.frames[-1][0]])
            for part in self._parts
            if part.list_time_s > self._parts[0].list_time_s + RECOVERY_LIMIT_S
            and not self._is_disturbed(part.list_time_s, part.list_time_s)
        ]
        late_delays_s = [entry for entry in delays_s if entry[1] > limit_s]
        if len(late_delays_s) > _MAX_LATE_SHARE * len(delays_s):
            time_s, delay_s = max(late_delays_s, key=lambda entry: entry[1])
            message = f"{len(late_delays_s)} of {len(delays_s)} parts were listed up to {delay_s:.3f} s "
            message += f"after their last frame; expected at most {limit_s:.3f} s"
            yield self._create_violation(Kind.DELAY, time_s, message)

    def _list_source_changes_s(self) -> list[tuple[float, float]]:
        """Return the intervals of operations, and of the stalls of the channel's publisher."""
        manifest, stalls_s = (
            self._observations.manifest,
            self._observations.history.scenario.list_stalls_s(self._record.channel),
        )
        intervals_s = [
            (operation.start_time_s, operation.end_time_s or operation.start_time_s)
            for operation in manifest.operations
        ]
        return intervals_s + [
            (manifest.start_time_s + start_s, manifest.start_time_s + end_s) for start_s, end_s in stalls_s
        ]

    def _select_recent_outages(self, time_s: float) -> tuple[Outage, ...]:
        return self._faults.select_outages(time_s - self._start_limit_s, time_s + self._observations.clock_offset_s)

    def _is_disturbed(self, first_time_s: float, last_time_s: float) -> bool:
        first_time_s, last_time_s = first_time_s - self._start_limit_s, last_time_s + self._observations.clock_offset_s
        return (
            bool(self._faults.select_outages(first_time_s, last_time_s))
            or any(start_s <= last_time_s and first_time_s <= end_s for start_s, end_s in self._list_source_changes_s())
            or any(
                failure.reason in RESOURCE_REASONS and first_time_s <= failure.time_s <= last_time_s
                for failure in self._record.failures
            )
        )

    def _has_failure(self, first_time_s: float, last_time_s: float, status: int | None = None) -> bool:
        failures = (failure for failure in self._record.failures if status in (None, failure.status))
        return any(first_time_s <= failure.time_s <= last_time_s for failure in failures)

    def _create_violation(self, kind: Kind, time_s: float, message: str) -> Violation:
        edge_name = self._observations.topology.nodes[self._record.edge].name
        return Violation(
            kind, time_s, f"{self._channel.name} as HLS at {edge_name}: {message}", "load/*.json, hls_viewers"
        )


def _describe_part(part: HlsPart) -> str:
    return f"part {part.segment_index}.{part.part_index}"
